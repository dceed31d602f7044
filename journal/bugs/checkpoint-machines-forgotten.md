# A job with `--machines` lost its checkpoint at `down` and `up`

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** it began from its root on other machines, with every disk intact.
- **Cause.** Only the board said where the checkpoint lay, and only jobs of all machines asked those that were left out.
- **Fix.** The record names the checkpoint's machines, and any job asks those of them that are up before it starts over.
- **Test.** tests/placement/test_placement.py, `test_after_down_and_up_a_job_goes_back_to_the_machines_with_its_checkpoint`.
- **Cost.** The record gains those names, unless the job takes all of over 256 machines.
