# A copy of a cluster went on using its original's addresses

- **Found by** a model reviewing [the last fix](copy-called-the-founder.md), and by the one that wrote the tests for this.
- **Showed as** the original's keepers being expelled, or as one side's jobs in the other's list. There were four ways:
  - The copy's coordinator took in a new host at the original's first address.
  - A restarted keeper greeted the `--join` that came with its folder.
  - The copy's catalog called a first machine that had not been copied.
  - On the same host, the copy's catalog listened on the original's ports.
- **Cause.** No keeper knew that it was a copy, and the answers of whoever it called cannot always tell.
- **Fix.** A keeper that starts from a copied folder at a new address notes the addresses that came with it, and its catalog takes another port.
  Once every machine is up elsewhere or down, it calls none of them, its catalog drops the contacts that it has not heard, and the cluster drops such founders for good.
  A machine that is up at one of those addresses shows that the folder was only restored, and the note is deleted.
- **Test.** tests/keepers/test_founding.py, `CopyTest` and `PartialCopyTest`.
- **Wrong guess.** The note first had only the eight peers that a folder names, and in a large cluster the founder is seldom among them. It now takes in what the records name too.
- **Rejected.** A new id for the copy would close every way at once. But holders that are restored on new hosts look the same, and would lock out the machines that stayed.
  A change of address alone is no sign either: an absent founder must still be called after the others' addresses have changed.
- **Cost.** If a whole cluster is restored on new hosts, a machine that stays behind and is off at the time needs `--join`. With a disk from when it was alone, it is not told otherwise.
- **Left** until [copies got ids of their own](../storage/copied-folders.md). A machine that is new in the copy has no note. So it can greet a machine that was neither copied nor forgotten.
  A copy that was first started by an earlier version, or at the original's very addresses, has no note.
