# The catalog removed a sound member, and kept a broken leader

The test of a coordinator that drops packets of over 1,400 bytes failed in 3 runs of 120. In all three,
the healer had removed etcd's member on a sound machine.

If the broken machine leads etcd, its appends go out and the small answers come back. A member that forwards it a large
write blocks its own stream, fails its reads, and so looks lost. Without that member, every quorum needs the broken
machine. The last holder found the coordinator unfit again and again, and never won the catalog's record.

Now the healer passes the lead to another working member before it removes one whose keeper still answers, and waits
three seconds. It does so once, until that member works again. A dead or silent keeper's member goes as soon as before.

With the broken machine made leader, and one large write sent to another member:

| | Runs | A sound member was removed |
|---|---|---|
| Before | 8 | 7 |
| After | 8 | 0 |

In those seven the member was added again before the second stream blocked, so the catalog got through.
The first guess was the watch on the coordinator, which proved right in every run.
Adding a successor before each removal was not tried: a cluster of three has none.
