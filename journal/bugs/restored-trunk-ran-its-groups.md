# A restored trunk ran groups that were still under way

- **Found by** a model checking the clients' record.
- **Showed as** 9307 where 6000 is right, with no fault: two runs of a stage shared its scratch file. After the root's machine had drained, holds and drains lost the groups' work. Groups whose arguments shared 128 bytes began again.
- **Cause.** A restored trunk has forgotten which groups are out, and asks for them only once it is quiet. Until then it could run them itself, and there was no dispatcher. A restore also unshares small buffers, which changed a bundle's hash.
- **Fix.** The order says whether the trunk inherits groups. If so, it gives them up, which stops them, before it runs any itself. A bundle never shares a small buffer.
- **Test.** tests/cluster/rounds/test_busy_trunks.py. [A quiet trunk](quiet-trunk-ran-its-groups.md) had the same bug.
- **Cost.** A trunk that stays busy waits up to ten minutes before it runs such stages. A group that an earlier release held begins again if its arguments share a small buffer.
- **Still open.** [A dispatcher that is made without the trunk's asking](../../experiments/presumed-wants.patch) did not pass its test: in seven runs of seven the root's machine never finished its drain, which it does not without that change either. That test is now tests/open/test_neglected_groups.py.
