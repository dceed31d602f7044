# Forgetting one holder excused the damage on the others

- **Found by** a model reading the code. The case of empty disks was then shown on a cluster.
- **Showed as** `forget m4` going on from one copy of five, although three of the rest had come back empty. A record that was damaged in every other copy was dropped by the same rule.
- **Cause.** One flag meant both "this machine is gone" and "I accept any loss". While a holder is silent, the others' disks have not been read, so `status` could not have said.
- **Fix.** Such a `forget` is refused, and names the loss, unless it has `--force` or names those machines too.
- **Test.** tests/cluster/operator/test_consent.py has the empty disks. The damaged record has no test of its own. It costs nothing.
