# A `rekey` of the original replaced its copy's keys

- **Found by** a model reading the code, and then shown on a cluster.
- **Showed as** a copy's keeper taking the original's keys at a restart, if its command still had the original's `--credentials`.
- **Cause.** A copy's keys are a successor of its original's, and of two sets the later was kept.
- **Fix.** An authority's name has its family, which `rekey` hands down and `--copy` draws anew. A copy takes only its own family's.
- **Test.** tests/cluster/operator/test_keys.py.
- **Weighed.** A field in `lineage` would have made earlier releases call the file damaged.
- **Left.** A copy that an earlier release made has no family of its own. Copy it again with `--copy`.
