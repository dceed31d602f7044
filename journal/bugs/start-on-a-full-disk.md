# `up` never returned if a disk filled as its keeper started

- **Found by** a model testing the operator's tools.
- **Showed as** just that, even after there was room again.
- **Cause.** The keeper tried once to write `address`, for which its launcher waits.
- **Fix.** It tries until it can. The launcher tries a write there every five seconds, and fails with the disk's error.
- **Test.** tests/cluster/operator/test_returns.py.
- **Weighed.** A deadline would fail a sound keeper whose peers are silent, since it greets each of them first.
- **What failed.** The first test kept the peer paused until the disk had room again, and so passed without the keeper's retry.
