# `troth down` left a killed keeper's escaped children

- **Found by** the author of the families, who listed it as open.
- **Showed as** a task's child under `timeout` that ran on after its keeper was killed and the cluster was stopped.
- **Cause.** Only the folder's next keeper looked for such processes.
- **Fix.** `down` looks too, in one pass for all the folders that it was given. It spares the processes of a folder that has a keeper again.
- **Test.** `test_down_ends_a_child_that_a_killed_keeper_left`.
- **Cost.** One system call for each process of the host.
- **Left.** On another host nothing of Troth's runs that could look, until `troth down` or the keeper is run there.
