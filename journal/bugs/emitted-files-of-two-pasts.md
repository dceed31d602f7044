# A stopped cluster gave emitted files of another run

- **Found by** models testing upkeep and following up suspected bugs.
- **Showed as** exit 0 with a stale file or with too many; no result at all, with the program blamed; and a file that had never been confirmed.
- **Cause.** A result only counted its files, and the reader took every file of the life.
- **Fix.** The reader takes the hashes that the result names. With no result it takes only copies that their holder knows the catalog to have had, and none if some message or file has two values.
- **Test.** tests/cluster/fences/test_pasts.py.
- **Cost.** None for reading.
- **Left.** A result of 180993d5 still only counts. Too many files are refused, but a folder with a stale file in place of each missing one cannot be told from a right one.
