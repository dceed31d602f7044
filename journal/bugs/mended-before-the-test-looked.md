# A test missed a file that was mended at once

**Found by** a model running the timed tests over and over, at a load of about 200.

**How it showed.** `test_the_file_that_names_etcds_folder_is_made_again` gave up waiting, though the log said that all three files had been written again.

**Cause.** The test was wrong. It spoilt the file, read it back, and waited for it to differ from what it had read. If the keeper mended it before that read, it waited for a sound file to change.

**Fix.** It compares with the bytes that it wrote. Its limit, and the restart that proves the files sound, are unchanged.
