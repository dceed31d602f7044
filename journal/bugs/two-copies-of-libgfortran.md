# A shared Fortran library's `CLOSE` did nothing

Found by a model testing as a newcomer. A library opened a file, read its first number and closed it. Three calls gave three different numbers, with status 0.

**Cause.** The manual's flags link libgfortran statically, and the library brings the shared one. The library used the program's `OPEN`, which the program exported, and the shared copy's `CLOSE`, which the program lacked. A library opened with `dlopen` saw none of the program's units.

| Option | Verdict |
|---|---|
| Link the shared library | One copy, but every machine would need it, in the same build. Released programs need only the C library. |
| Hide the static copy | The library would not see the program's units, and would write to `fort.10` in silence |
| Link the whole archive | It brings `MATMUL`, so every Fortran job would need like processors |
| Link and export each member that has state | Chosen: `gfortran.ld` and `gfortran.exports` |

The list could go stale, so a test derives it from the compiler's own archive.

**Test.** tests/programs/fortran, by pkg-config and CMake, linked and opened. **Cost.** A program has the rest of the library's input and output.
