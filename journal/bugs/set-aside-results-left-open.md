# Three bugs of results that are set aside, and one of moved checkpoints

A model testing the operator's tools found these. All are open, with no test, and no fix was tried. Their causes were read, not traced.

| Showed as | Cause |
|---|---|
| `delete --all` erased a set-aside result whose holders were off | `Coordinator::list_lives` goes by what this coordinator has heard, and not by the inventory. |
| A result that was made again was erased after a second restore | `Repairer::is_spent` keeps a deleted result's hash for good. The folders had revoked that deletion, but the restored catalog had not. |
| Stopped folders called a result deleted, after its job was cancelled while taking it up | `Job::end` sets `discarded_result` for a found result too. |
| A held job began from its root after a change of `--checkpoint-dir` | `bring_along` refuses only for lack of room. It logs other errors, and skips a folder inside the old one. |
