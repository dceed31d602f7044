# A power cut cost a group all its work

- **Found by** a model testing power cuts, in two ways.
- **Showed as** a group that began again from its start, although its checkpoint was on a disk.
- **Cause.** A machine deleted the group's last checkpoint, and then noted the new one. A power cut between the two left a note that named nothing. And a partner's copy was never synced, so a group whose own machine came back late had none.
- **Fix.** The note comes first. If it cannot be written, as on a full disk, it follows the deletion as before. Copies are [now synced](unsynced-copies-of-checkpoints.md), which also keeps `retire` and `forget` from counting on one that is not.
- **Cost.** The old checkpoint stays for two more syncs.
- **Left.** A group does not wait for machines. If both of its holders come back late, it begins again.
- **Test.** `last_copies_GroupNote`.
