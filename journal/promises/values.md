# Which types travel, and who may write a buffer

## Types

The codec took whatever looked like a container or a struct. So a class derived from `std::map` passed as a map, a struct whose first member
was a reference was counted as having no members, and a buffer took any trivially copyable type, pointers and all. Each gave a wrong answer.

Containers are now matched by exact template. A struct is taken apart by a structured binding, which does not compile unless it names every
member, and the one case that skipped the binding, a count of zero, must be an empty class. Everything else needs `value_traits`.

| Choice | Why |
|---|---|
| The hook saves to other values, and not to a byte stream | The parts are checked by the same rules, and futures and buffers among them are still counted. A stream would let a hook write a pointer. |
| A buffer's struct may have C arrays | Such programs were right. Their members are counted with `{}` initialisers, which a whole array takes as one. |
| Over 64 bytes of alignment is refused | A coroutine's `operator new` is not told its frame's alignment, so the runtime could not honour it. |

`tests/api/generate_types.py` builds random types with their own fill and hash code, and plants each of 30 flaws at a random depth. It found that Clang
answers a deleted conversion to an anonymous union by initialising the union's first member; the probe's conversion is private for that reason.

## Buffers

`mutable_data()` threw after a send, but a pointer taken earlier still wrote into what readers shared. None of these options was timed.

| Option | Verdict |
|---|---|
| Copy at each send that is not a move | One buffer sent to a thousand tasks would take a thousand times the memory. |
| Hash at the first send, check when the buffer dies | Misses contents that change and change back. |
| Write-protect the pages | No cost for each send, but it needs a signal handler, splits the heap's huge pages, and breaks `read` into the buffer. |
| **Keep a snapshot, and compare at each send** | Chosen. Always right, and shared while unchanged. A move costs nothing. |

## Sharing decoded values

Every reader of a vector or map decoded its own, even by `const&`. 200,000 tasks of 10 µs on 8 workers took 1.88 s with a vector of 2 MiB and 4.02 s with a map of 4,096 entries,
against 0.33 s with a buffer. With one decoded copy for each process, both take 0.35 s (medians of three alternating runs on a quiet 32-core machine).

| Choice | Why |
|---|---|
| A copy holds no reference, and expires | One that held its parcel would have to be dropped before a job could end or memory could be freed, and only its own process can destroy it. |
| The first reader decodes privately | Most values have one reader, and would fill the cache for nothing. |
| Not for `mutable` members, or hooks that do not ask | One reader could change what the next sees. |
| Eigen's matrices are viewed, not cached | A lone reader then copies nothing either. The view writes Eigen's three words, and checks them. |

## Updating in place

Making `mutable_data()` copy on write would have needed no new call. But a pointer from an earlier `data()` would then alias the output on some schedules and not on others.
`writable` consumes its argument, so no such pointer is meant to survive. A value is taken only within the epoch in which it was set, when no checkpoint can hold it.

## Reading in place

Coroutines still decoded their own copies, and all of a round's readers that began together each decoded one before any was shared.

| Change | Outcome |
|---|---|
| An await, and a coroutine's `const&` parameter, hold a share of the decoded copy | 2,000 awaits of a map of 10^4 entries took 2.5 ms against 131, and 2.4 as plain tasks' parameters. With 10^5 they took 16 against 15 (medians of three, on 8 quiet cores). Replays share too, or a restore would need more memory than the job did. |
| Readers wait for a copy of 1 MiB or more that is being made | Not timed alone. It bounds the copies at two, where it was one for each worker. |
| A plain task's `const std::vector<T>&` of flat elements points into the parcel | No copy. The encoding pads such elements to 16 bytes, since a program may count on the alignment of `new`. The vector's three words are checked, and another layout is copied. |

A coroutine outlives the parcel, so it shares nothing that holds a future or a buffer.

A task that takes a vector by value, changes it and returns it still decodes once and encodes once: 1.0 ms for 8 MB, beside 0.4 for one plain copy, as before.
Passing the object itself was not built. It would lie in one process's `malloc`, where no other node, peer, checkpoint or eviction could read it, and the budget would not count it. A `buffer` with `writable` copies nothing.

## Fine points of copies, loops and errors in 0.4.0

To give many tasks one large table, pass them `ready(std::move(table))` and take it as `const T&`. From 1 kB up, a plain task reads a vector of numbers in place, and other values are decoded about twice in each process and then shared.
Each task decodes its own copy of a value that it takes by value, that has a `mutable` member, or whose `save` is not declared `shareable`.
So does a coroutine, if it awaits a temporary or the value holds a future or buffer. Reading a buffer copies nothing, unless its elements have a `mutable` member.

A reduction's type is the wider of what `term` and `combine` return, or that of a `combine` that takes and returns one type.
Any other pair is a compile error, and so is a parameter of `combine` that cannot hold the total. A range that does not fit the type of `i` throws.

By default a loop makes up to a few thousand tasks. `{begin, end, grain}` asks for at most `grain` indices in each, though a long reduction of scalars may take 16. If a term is tiny, or large like a histogram, let it cover a block of indices.

A loop may ignore `grain` if its arguments or results hold an `any`, or a [type with a `save`](../../docs/programs/api.md) that is not `shareable` (arguments) or `exact` (results), or if an argument has a `mutable` member.
Declare a large argument `shareable`, or each task must decode it, and there may be as few as 64 tasks.

A machine remembers one uncaught error for every 32 KiB of its budget, and at least 4,096. Any more lose their messages if they go to another machine, and the count may be low.
