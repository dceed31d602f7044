# Retiring the catalog's holders at the same time left it only in their folders

**Found by** a model that checked clients' histories against the promises.

**How it showed.** One `troth retire` for each holder, all started together on a healthy cluster of four, stopped every one of those keepers. The machine that stayed
waited for them for ever. Their keepers refused to start, and said to delete their folders, which would have destroyed every job's record.

**Cause.** The coordinator let a machine go if the holders were up, even if it had just let them go too.

**Fix.**

- One machine at a time has the turn to stop, whether or not it is a holder, since any may become one. The turn ends when it is forgotten, or 10 s after it was last asked for.
- The turn is in the members' record before it is given, so the next coordinator honours it. The record has a new key, `departing`, which older ones may lack.
- A command can stand still for longer than its turn. So the keeper asks the coordinator again as its last step, and stays if the answer has changed.
- A holder that `troth forget` has taken off the roster was not waited for, though the catalog still counted on it. Now it is. Nor does a machine go while it is the
  only holder, or while no machine that stays is up.
- The keeper of a retired folder says to delete only the file `retired`. That is what `up --hosts` does, and it is right whether or not the cluster still needs the folder.

Having each new coordinator wait for 10 s, in place of the record, was rejected: it would delay every retirement that follows a coordinator's.

**Tests.** `tests/lives/test_departures.py`. The three conditions of the fourth point have no test of their own.

**Cost.** Commands that run together take as long as if they ran in turn, and each machine takes 0.2 s more. After a command is killed in its turn, the next waits for up to 10 s.
