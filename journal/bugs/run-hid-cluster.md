# A refused `run --dir` cut a folder off from its running keepers

- **Found by:** a model testing the operator's tools.
- **How it showed:** `status` then said "not running", and `down` left two keepers.
- **Cause:** `run` put up with the hosts' refusals as `up` does, started the stopped host, and wrote its address alone. Likewise a
  `run` that lost the race for a local folder stopped the winner's keepers.
- **Fix:** `run` stops at the first refusal, before it changes anything. `up` keeps the old addresses when it misses a host. A
  lease stops only keepers that hold its own pipe.
- **Test:** tests/launching/test_ssh.py, `test_a_refused_run_leaves_a_running_cluster_as_it_was`.
- **Cost:** Nothing.
