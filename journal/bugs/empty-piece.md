# An empty future among a file's pieces was skipped

- **Found by:** a model testing the clients.
- **How it showed:** The job was done with a part of the file missing.
- **Cause:** `ResultWriter::start` left out pieces that were not valid.
- **Fix:** It fails the job, and names the file.
- **Test:** tests/attempts/test_attempts.py, `test_an_empty_future_among_a_files_pieces_fails_the_job`.
- **Cost:** Nothing.
