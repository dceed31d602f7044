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
