# `troth result` needed room for the whole result in TMPDIR

- **Found by** a model testing the clients.
- **Showed as** "No space left on device", with a roomy `--out`.
- **Cause.** The packed result was downloaded there first.
- **Fix.** It is taken apart as it arrives, and the files get their names once its checksum has passed.
- **Test.** tests/limits/test_room.py, `test_a_result_needs_room_only_for_its_files`.
- **Cost.** None.
