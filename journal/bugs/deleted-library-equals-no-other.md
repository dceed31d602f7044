# A deleted library with no build id equals no other copy

Still open.

- **Found by** the author of the libraries' hash, who listed it.
- **Shows as** a job that fails for differing copies of a library, although their bytes were the same.
- **Cause.** A library is hashed at the first checkpoint or `dlclose` after it was opened. If its file has gone by then, its data are taken from memory, where the loader has changed them.
- **Weighed, and not built.** To leave the data out would pass copies that do differ. Nothing can run just after `dlopen`, which must return to its caller, and before it the file is known only if the name is a path.
- **Test.** `a_deleted_library_with_no_build_id_equals_its_copy` in tests/open.
