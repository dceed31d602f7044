# Variables that a job lacks, or takes from its machine

- **Found by** a model reading what the documents admit.
- **Outcome.** A refusal was built and failed, as told below. The rest stay by design.

| What happens | Why it stays |
|---|---|
| A program that took a variable from its keeper, or one that `troth run` leaves out, computes with its own default since 0.3.0. | An unset variable is an input like any other, and the job gives the right answer for it, on every machine and attempt. Only its author knows whether the default was meant. [Every way to make it loud](../interfaces/recorded-environment.md#a-program-that-relied-on-a-keepers-variable) guesses, and would now refuse programs that follow 0.3.0's manual. |
| A submitted job has `TZ=UTC0`, `LANG=C.UTF-8` and the system's `PATH`. | The same. Going back to the keeper's would mix machines' answers again, and taking the client's would change the results of 0.3.0's jobs in silence. |
| `TMPDIR` and the lists of GPUs come from each keeper. | They name what a machine lends, as its host name does. A task whose value depends on one is not deterministic, and comparing them would refuse every job under Slurm. |
| `any_worker`, `TROTH_ANY_PROCESSOR`, `--keeper-env` and `TROTH_KEEPER_ENV` turn a check into the user's word. | Each is off by default, and exists to say what Troth cannot know. |

## Refusing a program that asks

That a program called `getenv` for a name which its keeper or caller has, and it lacks, is a fact. [A trial](../../experiments/refusing-withheld-variables/refuse.c) ended any such program.
It ran twelve commands that a task might start, with a submitted job's variables, and with `SEED` and ten of a login's withheld.

| Outcome | Commands |
|---|---|
| Refused for nothing | `cc` for `TERM`; `git` and `curl` for `HOME` |
| Took a default for `SEED` unseen, since they read `environ` | `sh`, `awk` and `python3` |
| Rightly left alone | The other six |

Nor can a better one exist. Take a program that prints `SEED` or a default, a keeper with `SEED=2`, and a plain `submit`. The manual of 4e8ca06 promises 2, and that of 0.3.0 the default, whatever shell started the keeper.
Nothing tells the two users apart, so any outcome but the default breaks the later release. The same holds for `TZ`, `LANG`, `PATH` and what `run` leaves out.
