# Libraries that differ were not always compared

**Found by** a model reading the manual for exceptions to the guarantees.

**How it showed.** It was not seen in a job. Two libraries with one build id, and other bytes in a segment of over 64 MiB, had one hash.

**Cause.** Such a segment was left to the build id, to save time.

**Fix.** Every segment is hashed.

**Test.** `library_hash_test`, in tests/unit/libraries.

**Cost.** About 10 ms at each start for every 64 MiB of such segments, and seconds from a cold network disk.

[Another entry](system-libraries-not-compared.md) has libraries of different names, and the system's modules.
