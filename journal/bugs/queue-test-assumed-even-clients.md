# A test of a full cluster assumed that its clients keep pace

- **Found by** repeats of the whole suite under load.
- **Showed as** a `KeyError` in `test_a_full_cluster_refuses_a_job_until_one_is_deleted`.
- **Cause.** Eight clients shared 300 jobs, of which about 265 fit, and each had to end with a refusal. One had all of its 37 accepted before the slower ones had filled the cluster. The system was right.
- **Fix.** Each client has enough jobs to fill the cluster alone, and the bound on the accepted ones is asserted by itself.
