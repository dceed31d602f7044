# `cancel` erased the inputs that the upgrade promised to keep

- **Found by** a model testing the upgrade.
- **Cause.** A job that is too old to go on ended as any other does, and an ended job kept only its result.
- **Fix.** Such a job keeps its copies in its record when it is cancelled or fails. They are repaired and counted as before, until it is deleted. Its variables still go when it ends.
- **Test.** `test_their_inputs_stay_until_they_are_deleted`.
- **Cost.** The room, until `troth delete`.
