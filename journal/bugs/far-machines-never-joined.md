# Machines that were 100 ms apart never all joined

- **Found by** a model testing the core on delayed links.
- **Showed as** holders of the catalog that were never listed, with no problem in `status`.
- **Cause.** A keeper gave the catalog half a second to name the coordinator, and a read that a second member confirms takes about five round trips.
- **Fix.** Every fourth reading in a row that might fail gets 4 s, and later ones get twice what the last answer took. To make them all patient would delay the search for a live coordinator while the catalog is away.
- **Test.** `test_machines_join_although_each_answer_of_the_catalog_takes_over_half_a_second` in tests/cluster/keepers/test_site.py. The finder's three machines at 120 ms now join in 13 s.
- **Cost.** While the catalog does not answer, one search in four begins 3.5 s later.
- **Left.** Other calls to the catalog get 1 or 2 s, and round trips of over 120 ms have not been tried.
