# An attempt never learnt that its inputs had moved

**Found by** a model reviewing the keeper, and two testing groups and clients. Once both holders of an input had drained, a job went back to its checkpoint, and groups made no progress at all.

**Cause.** The holders were fixed in the order when the trunk's attempt began.

**Fix.** A reader whom no holder answers asks the coordinator where the file is. Making the holders wait for their readers was considered, but notice does not wait, and nor does a crash.

**Tests.** `test_a_reader_follows_a_file_whose_holders_have_left`.

**Cost.** None until a read fails.
