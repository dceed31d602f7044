# A job was done with files from two builds of a library

- **Found by** a model that tested `--continue`.
- **Showed as** exit status 0, with a file that a task had emitted before the library was replaced, beside the results of the new one. Two attempts of any job could do the same.
- **Cause.** Only checkpoints listed the libraries that tasks had opened. An emitted file outlasts its attempt with no checkpoint, and is compared only if it is emitted again under its name.
- **Fix.** The job's record gets the libraries before it gets the file, and `--resume` keeps them beside the letters. Each later file and the result are compared with them.
- **Test.** `tests/clients/test_emitters_libraries.py`.
- **Cost.** One more write to the catalog for each library that is open when a file is emitted.
