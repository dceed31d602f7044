# A direct run received its own emitted file

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** a message that was overwritten, and a job that took its question for the answer.
- **Cause.** With one folder for both, a file's name did not say which it was.
- **Fix.** In such a folder, to receive a name that the job has emitted fails it, and so does emitting over a file with other bytes, which stays.
- **Test.** `DirectTest` in tests/clients/test_passing_on.py.
- **Cost.** A second run that emits other bytes among its messages is refused. A file that an earlier run emitted there is still a message to a job that asks for it first.
