# A machine was never recruited after a holder had changed its port

- **Found by** a model checking histories of requests.
- **Showed as** five machines that were up, with four holders and `healing` for good. Two losses then stalled the cluster.
- **Cause.** A machine greeted each holder only where it had last heard it. One that had missed a holder's return with an empty disk called the dead port for ever.
  That holder was in charge of recruiting, and knows only the outsiders that greet it.
- **Fix.** A holder that is silent is also greeted at the contact that the layout gives.
- **Test.** tests/catalog/test_upkeep.py, `test_a_machine_that_missed_a_holders_new_port_is_recruited`.
