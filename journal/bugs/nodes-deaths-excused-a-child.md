# Nodes' deaths counted towards excusing a killed child

- **Found by** a model testing the core.
- **Showed as** a wrong result after 15 kills of nodes in one long task, and then two of its tool.
- **Cause.** [Sixteen deaths in a row](child-killed-alone.md) prove a habit of the program's, and any death counted.
- **Fix.** Only those of children count.
- **Test.** `ChildDeaths.NodesOwnDeathsProveNoHabit`.
- **Cost.** One more number in a job's record.
