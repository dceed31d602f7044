# A drain did not wait for the marked copy of a confirmed file

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in 4 seeds of a million.
- **Cause.** One holder had missed the word to take its mark off, and the catalog went back. A marked copy is not set aside, so the account had no row for its machine. The file was left with one copy until repair had run. It took a further fault to lose that.
- **Fix.** In the account, a marked copy is confirmed if any machine has shown the same file with no mark. Failing that, it keeps its machine while another is down and has not been heard. That holds only for a job that may have a lost past, or that the catalog lacks.
- **Wrong guess.** That the other holder was down. In all four seeds it was up, and had shown its copy.
- **Price.** After a restore or a restart of the cluster, a machine with a truly unconfirmed leftover may wait for an absent one, or for `troth forget`.
- **Not mended.** Nobody waits for a holder that joined after the snapshot and is away.
- **Test.** `account_set_aside`, `test_notice_waits_for_a_marked_copy_whose_other_holder_is_away`. With the fix, seeds 1,091,385, 1,743,305, 1,964,027 and 1,984,797 run as at 2e2eea31 until both copies have been shown, and then copy the file.
- **That test failed once in two runs, for another reason, which is open.** The absent machine returned just after the leaver had ceased to hold the catalog. It held no catalog, and its notes of peers had not been restored. The holders then logged "the catalog has gone on from old disks elsewhere", and the drain did not end in 90 s. Both copies remained. With those notes restored too, four runs of four passed. So CI has that form, with the same assertions, and the one that failed is kept unchanged in tests/open. A model that had not written the test checked this.
