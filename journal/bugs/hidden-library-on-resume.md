# A resume missed a library that hid the one which a task had opened

- **Showed as** the old library's answer, if no remaining task opened it.
- **Cause.** It was compared only at the path where it had been found.
- **Fix.** A checkpoint lists the calls of `dlopen`, each with its caller, whether or not it succeeded. On a resume the loader lists what each would load, as for `ldd`, so no code runs.
- **Tests.** `SearchTest` in tests/launching/test_resume.py.
- **Cost.** One or two short processes for each distinct call, at a resume. A library's call is tried with the program's search path too, which can refuse a resume needlessly.

| Weighed, and not built | Why not |
|---|---|
| Compare every file of that name in the search path | A library that is opened by its path, and has a namesake in the system, could never resume |
| Record those namesakes at each checkpoint | One that is installed between the opening and the checkpoint would pass |
| Search as the loader does | It would have to repeat the cache, `glibc-hwcaps`, `$ORIGIN` and the order of `RPATH` |

A search that the program makes itself [has its own notes](../interfaces/files-on-resume.md). `dlopen` is not seen in a program that is wholly static, or under a sanitizer.
