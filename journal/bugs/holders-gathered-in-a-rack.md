# New holders were taken from one failure domain

- **Found by** the project's own documents.
- **Showed as** three of five holders in one rack, for some seconds after a holder drained.
- **Cause.** The catalog filled a place by name. Only the coordinator knew the domains, and it moved holders after 3 s of quiet.
- **Fix.** Each machine tells the holders its domain, and a place goes to the domain that has fewest.
- **Test.** tests/cluster/membership/test_racks.py, `test_a_holder_that_leaves_is_replaced_from_its_own_rack`.
- **Cost.** The label, in each of the catalog's greetings.
- **Left.** In a large cluster the holders hear only the coordinator's children, so a domain that has none of those is still reached by a later move.
  With two domains one must have most holders, and no fix is possible: if either could go on alone, both would when the link between them failed.
