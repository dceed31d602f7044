# Who gets new credentials

`troth rekey` sent them to every machine that `status` listed, so a thief who had joined kept up with every change.

| Option | Outcome |
|---|---|
| `--without NAME` | The thief joins again under another name |
| A list of names | The thief takes the name of a machine that is down, or as the coordinator gives a name its own address |
| A certificate for each machine, with the authority's key kept off them | The only one that also resists a thief on the network's path. It ends enrolment by copying one folder, and keepers issue their etcd's certificates with that key. Not built. |
| **A list of addresses, from the user or from the launcher's folder** | Chosen. The old credentials do not give an address, and the coordinator need not be asked at all. |

With no list and a machine that the folder did not start, the command could include it, leave it out, or ask. The first is the hole, and the second locks out every cluster that was started by hand. It asks.

Three other paths gave the set away, and were found by reading:

- A repeated `rekey`, or `up`, added whoever had joined since the change began.
- `up` hands the folder's credentials to each of its hosts, so one that is left out is taken off that list before the set is made.
- Any local user can take the port of a stand-in machine that has stopped, so such a port is sent nothing.

A folder's `peers` file looked like the launcher's own record. Only `up --hosts` writes it from what ssh told it. Under Slurm and in a keeper's folder it comes from the cluster, and is not believed.

A wrong guess: that two of three holders would go on without the third. Every recipient restarts, and after that the catalog waits for all its holders, so the first version left the cluster
without a coordinator. The command now forgets one holder, without `--force`. Several may be a majority that runs on with the old credentials, as after a slip in the list, so that is left to the user.
