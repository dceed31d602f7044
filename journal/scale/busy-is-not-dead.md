# Busy is not dead

## The problem

100 nodes on two busy cores did no work for 90 s, with false reports that they could not reach each other. With four stand-ins of 25 nodes over TCP, beside four busy loops, c341a142 showed three causes:

1. The transport said of each stall that the peer's machine had answered. The keeper complained all the same.
2. The keeper was meant to wait for a second report. It read the clock twice, so the first report already seemed to have lasted.
3. The keeper and etcd each had one share among 25 nodes, and the catalog did not answer for most of the run.

## Options

| For the reports | Verdict |
|---|---|
| Excuse a peer whose kernel acknowledges | So does a middlebox that swallows the bytes. Reasoned. |
| Stretch the patience by the load | It would delay every true report on a loaded host, by minutes. Reasoned. |
| Ask whether the node still talks to its keeper | Its housekeeper may run while its agent waits for a core. Reasoned. |
| **Ask both keepers whether a node is runnable and gets under a tenth of a core** | Chosen. It needs no bound, since a job that a broken link holds up soon has nothing to run. It costs nothing until a first report. |

| For the keeper's share | Verdict |
|---|---|
| Raise the keeper | It takes a privilege |
| Lower all nodes | A job would yield to every other program on the host |
| **Lower them only beyond four workers a core, until together they weigh as one for each core** | Chosen |

## Figures

`troth-bench tree-search`, with `--seconds` 0.1 and 0.005, on a host that others were loading too. Each is one run, and the changes were not timed apart.

| | c341a142 | Now |
|---|---|---|
| 100 nodes, on two cores with four busy loops | A machine sat out after 40 s, and the job had not ended at 50 | One attempt, of 65 s |
| 1,000 nodes, as 10 × 100 on four cores | Not run. 6777516b had not started after 150 s. | One attempt, of 41 s, of which 9 were its start |
