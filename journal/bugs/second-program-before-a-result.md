# A script's second program began before the first had a result

- **Found by** a model that tried the [code after `run`](../interfaces/code-after-run.md) with scripts.
- **Showed as** a job that never ended. With `prog a & prog b; wait` one process took the other's orders. With two different programs the job began again for ever, since "the nodes differ in build".
- **Cause.** A second `started` was refused only once the first program had a result.
- **Fix.** Any second `started` ends the attempt as a node's death does, and names the second call. So the job fails at the 20th attempt with no checkpoint between.
- **What failed.** The first fix only complained, and a complaint is dropped once the result is made. A quick first program still hung its job, so the root's exit now looks too.
- **Why not at once.** A script also goes on to its next command, or tries again, when its program has been killed. That is a fault that passes.
- **Test.** `test_nor_while_the_first_has_no_result` in `test_after_run.py`.
