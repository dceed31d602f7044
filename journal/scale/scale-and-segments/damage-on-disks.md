# Additions to [damage-on-disks.md](../../storage/damage-on-disks.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

Damage to the structure of the database can hide a write with no checksum failing. A running etcd has an index in memory, misses the entry and stops. A restarted one builds its index from the damaged file.
So a handover now reads every copy whose log is as new, all at once, and gives each key the state that most have. A lagging copy gets no vote, since a key that only it has may have been deleted since.
A lone machine writes its file twice, which doubles the syncs of a write.
