# Cached inputs of ended jobs filled a small disk

- **Found by** a model testing the operator's tools.
- **Showed as** "the disk is full" for the fifteenth input of 40 MB on a disk of 600 MB, though every earlier job was deleted.
- **Cause.** Under 1 GiB the cache kept a file for a day, whatever needed the room.
- **Fix.** Before a file is refused, idle programs and inputs go, the oldest first. Results, and uploads whose job is still to come, stay.
- **Test.** tests/cluster/test_isolated.py, `test_the_cached_inputs_of_ended_jobs_give_way_to_a_new_one`.
- **Cost.** None. Checkpoints and logs do not make the cache give way.
