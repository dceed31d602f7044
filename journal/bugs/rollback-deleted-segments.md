# An earlier release deleted a done result's segments

- **Found by** a model following up suspected bugs.
- **Showed as** a head with no segments, after 4e8ca06 had run on a backup and deleted another job of that id.
- **Cause.** That release knows no annexes. It takes a kept file with no noted life for an input of the job that it deletes.
- **Fix.** The folder notes every annex under its life with `~` in front, which that release reads as a later job's. The true life would not do: terms go back with the catalog, so it may sort first.
- **Test.** tests/cluster/fences/test_earlier_releases.py checks the notes.
- **Cost.** A job's notes are rewritten in the background, by a thread that works a tenth of the time at most.
- **Left.** Releases from before those notes delete whatever their catalog does not list. They were [barred later](old-release-on-a-copied-backup.md).
