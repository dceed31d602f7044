# Five conditions that no fix can lift

Each has two worlds that give Troth the same evidence, and need different outcomes. So each is stated among the guarantees' conditions, and has no detector.

| Condition | One world | The other |
|---|---|---|
| A file that is no input changes before a job resumes | It is a log or database that has no bearing on the answer, and a requeued job must go on | It is an edited model, and the job must not. Both meet the same calls. Declaring it with `--input` tells them apart. |
| A tool hides a kill | `make` exits with 2 for a bad input, which is the right answer | It exits with 2 for a killed compiler. Its parent sees the same. |
| A variable was not given | The program asks for `SEED`, and should get its default | It relied on the keeper's. The keeper, the command and the calls are the same. |
| Every holder is restored while the others are off | They have the bytes of some moment, from a backup | They lost power at that moment, and the cluster must open |
| An image is started without `--copy` | Its original is off, and will run again | The machine has returned with an old disk. They differ only in the future, and a live twin is refused. |

The manual and a message used to advise ending a command with `|| exit 1`, which hides a kill from outside too. That advice is gone.
