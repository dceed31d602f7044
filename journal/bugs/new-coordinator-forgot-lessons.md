# A new coordinator forgot what attempts had taught

- **Found by** a model reviewing the keeper, and reproduced by one testing its leads.
- **Showed as** a large trunk whose sound checkpoint was sent to one machine, did not fit, and was thrown away.
- **Cause.** The trunk's width was guessed from whether there was a crew. Like the machines to avoid, the memory that the job needs and most counts of retries, it was only in the coordinator's memory.
- **Fix.** Each policy lists such members as `Lessons`, which are in the record. A trunk whose parts do not reach one machine goes back to all, and losses no longer narrow one that is known to be large.
- **Test.** `OneThatIsRebuiltFromTheRecordDecidesAsTheFirstWould`, and `test_a_large_trunk_keeps_its_machines_under_a_new_coordinator`.
- **Cost.** A few hundred bytes in a running job's record.
- **Left.** A list of over 2 KiB is learnt again. So is what concerns machines once the whole cluster has restarted, since that is how they get more memory or other libraries.
