# A chain of resumed runs forgot files, and refused its own

- **Found by** a model testing the clients.
- **Showed as** the old answer after an edit to a file that the second run had read, once a fourth had failed. And a third run was refused for a file that the first had read and the second had written.
- **Cause.** A host's notes had one name in every run, so the oldest replaced the others when they were inherited. Each earlier run was judged by its own notes.
- **Fix.** Inherited notes bear their run's name, and all are judged together.
- **Test.** `ChainTest` in tests/launching/test_hidden_uses.py.
- **Cost.** A chain keeps one file of notes for each host of each run.
- **Left.** A run that fails takes its notes with it, so a file that it wrote is refused needlessly.
