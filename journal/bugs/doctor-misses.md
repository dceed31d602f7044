# `doctor` passed clusters that could run no job

**Found by** a model testing histories.

**Cause.** A cluster whose keepers were all silent counted as stopped, which is a warning. A site's etcd and `--checkpoint-dir` were not looked at.

**Fix.** Silence is a problem, the site's etcd is asked for its version, and the folder is written to.

**Test.** `tests/keepers/test_site.py`, `test_the_doctor_asks_the_etcd`. It costs nothing.
