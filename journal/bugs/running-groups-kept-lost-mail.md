# Running groups went on with a message that the catalog had lost

- **Found by** a model testing the kept files. 0.3.0 has the bug too.
- **How it showed.** A site's etcd returned from a snapshot under running keepers, and the operator went on with `troth forget --force`. Three groups had read `A`, and `Z` was now confirmed under that name. The job was done with `AAA`, or `ZAA`. In the same way a job was done without files that its groups had emitted.
- **Cause.** Groups outlast a change of coordinator. [Marks](groups-skipped-lost-emits.md) were compared with the catalog only when an attempt began, so never for a group that ran on, or had ended.
- **Fix.** A group's result has the marks of each of its machines. If that group began before the trunk's present attempt, the dispatcher asks the coordinator about them first, and runs the group again unless the catalog has them. The root's machine takes those marks on, for its own emits and salvaged parts.
  One machine can emit what another has computed from a message. So the audit that precedes each emit gathers every machine's mark of messages, and the emit carries them all.
- **Not chosen.** To stop every group at `forget --force`. A catalog can go back with no such command, and nothing on the board says that it has.
- **Cost.** An audit's answer and an emit are about 100 bytes longer for each distinct mark. After a restart of the trunk, one request for each earlier group that has used mail. If no coordinator answers for 30 s, that group runs again. A group that neither emits nor asks for another message runs to its end before it is found out.
- **Since replaced** by [timelines](../reports/timelines.md).
- **Test.** `RunningTest` in `fences_lost_mail`.
