# A late `resume` undid a later `hold`, and the other way round

- **Found by** a model checking histories.
- **Showed as** a held job that ran, or a resumed one that was held for good, after packets had been lost during one command.
- **Cause.** Those requests named only the life. `forget` and `retire` named only a machine, which may have joined again.
- **Fix.** [Permits](../storage/fencing-late-requests.md).
- **Test.** tests/cluster/fences/test_late_requests.py.
- **Cost.** One more round trip for each of those four.
- **Left.** A `forget` that rebuilds a stalled catalog has no coordinator to give it a permit.
