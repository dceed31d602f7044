# Tasks read the standard input at positions that depend on placement (open)

- **Found by:** the project's own manual, which admits it.
- **How it shows:** two tasks on two machines each read the whole input, where in a direct run the second finds it used up.
- **Cause:** each domain opens the input for itself.
- **Tried, and undone:** the keeper shared each domain's description, and failed the job by name if its position moved after
  `main` in any domain but the first. A model testing that found that it failed programs which follow the manual: the root is
  not pinned, so it is stolen in about one job of 200 on six machines, and after a loss it is replayed anywhere. That was worse
  than a wrong answer from tasks that are not deterministic.
- **Left to try:** have the coordinator fail a job whose position moved in more than one domain.
- **Test:** tests/open/test_machine.py.
