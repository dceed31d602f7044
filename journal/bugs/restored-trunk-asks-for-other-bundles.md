# A restored trunk asks for other bundles

- **Found by** two models that checked the clients' record.
- **Shows as** a running group that begins again after a restore of its trunk, as by `hold` and `resume`, or when the trunk leaves its machines to its groups.
- **Cause.** A group is known by the hash of its bundle, which three things can change:
  - A marked task that reads the group's future has become ready, and `tied_sets` now joins the two.
  - The trunk has let go of a future inside the group, and the bundle says which are read.
  - Two arguments share a buffer of over 256 bytes from another machine. The bundle says which buffers are one, and the root's copies become so only in a restore.
- **Still open.** The first two need the trunk's checkpoint to record what was offered, which changes its format. For the third, a bundle could share buffers by their bytes. Neither was tried.
- **Tests.** The three `test_a_running_group_outlasts_a_restore_*` of tests/open/test_neglected_groups.py.
