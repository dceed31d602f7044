# A submission that went round a full coordinator never sent its files again

- **Found by** a model reading the code, and then reproduced.
- **Showed as** a `submit` that waited out its time, after the one machine with its files had died, although others had room.
- **Cause.** Once the request named that machine, the coordinator no longer said which files it lacked. A machine that died during the upload also ended the command.
- **Fix.** The client sends its files again if that machine is down or has restarted, and passes over one that does not answer. The time of that upload no longer counts against `--timeout`.
- **Test.** tests/limits/test_room.py, `test_files_that_went_round_a_full_coordinator_are_sent_again_if_their_machine_dies`.
- **Cost.** Two more requests each time that such a client asks.
