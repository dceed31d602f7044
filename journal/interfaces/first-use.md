# What trips a new user

Two programs were written from the docs alone: `examples/salesman.cpp` and `examples/colouring.cpp`. Neither compiled at
first. About 80 small programs then made one likely mistake each, and were compiled with GCC 12 against an installed Troth.

| Found | Now |
|---|---|
| A struct with bit-fields `{1, 2}` came back as `{32639, -1882033072}` | It works |
| A `T&` parameter silently changed a copy | A compile error |
| `std::map` and `std::set` were refused, and a graph wants both | They are values |
| A wrong argument to `spawn` gave about 30 lines of candidates | 10 or 11 lines, whose only error says what to write |
| A C array or a base class gave 50 lines from inside Boost.PFR | The first error names the cause |
| GCC 12.2's temporary-struct error came after a misleading one | It is the only one |
| `f.get()`, awaiting a coroutine that was called directly, `co_return` of a future, a root of the wrong type | Each says what to write |
| Errors placed the root in `job.hpp` | They give the line of `troth::run` |

The wrong answer came from taking a struct apart into a tuple of references, with PFR. A reference to a bit-field or a
packed member binds to a temporary, which was gone before the encoder read it. Refusing such structs was simpler, but
packed ones whose bytes are their encoding already crossed the network correctly. So members are now passed to a visitor
while their bindings live. That also shows their declared types, so a reference member is refused too.

Unordered containers stay refused. A decoded copy may iterate in another order than the original, which is a trap in a
system that promises the same bits.

Still the compiler's own words: bare braces as an argument of `spawn`, an overloaded or member function, a generic or
capturing lambda, and `co_await` of a promise or a vector. `docs/programs/api.md` has a table for the common ones.

## Why each flag that a program inherits is there

| Setting | Why |
|---|---|
| C++20 | Tasks may be coroutines. |
| `-ffp-contract=off` | A result must not depend on where the compiler fused a multiply and an add. |
| `-Wl,--wrap=pthread_create`, `-Wl,--undefined=__wrap_pthread_create` | A thread that a task starts gets one OpenMP thread, and its stack overflow names the task. |
| `-Wl,--export-dynamic-symbol=__cxa_get_globals`, and the same with `_fast` | Shared libraries see the program's exceptions in flight. |
| `--wrap` for `sync_with_stdio` and `__libc_start_main`, and `--eh-frame-hdr` | No output is lost, no library pins the program to a core, and `-static` works. |
| Static libstdc++, libgcc and, where it can be, OpenSSL | `troth submit` ships one file, to machines that may have only the C library. Link your other libraries statically too. |
