# With a thread in main(), a machine's lines were all marked as its first node's

- **Found by:** a model testing the clients.
- **How it showed:** `troth logs --node 1` was empty.
- **Cause:** Then one process is every node, and has one standard output.
- **Fix:** Its log is renamed for the whole range of nodes.
- **Test:** tests/attempts/test_attempts.py, `test_nodes_that_share_a_process_share_a_log`.
- **Cost:** Nothing.
