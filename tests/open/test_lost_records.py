"""What only a catalog that has been lost could tell."""

import shutil

from account.test_receipts import LostHoldersCase
from bugs import TRIGGER, within

ISOLATED = True


class LostRecordTest(LostHoldersCase):
    def test_forget_spares_a_set_aside_result_that_no_receipt_names(self) -> None:
        _, holders = self.restore_without_holders()
        if TRIGGER:
            shutil.rmtree(self.dir / "receipts")
        self.assertNotEqual(self.attempt("forget", "--dir", self.dir, *holders)[0], 0, "the result is given up")

    def test_the_inputs_of_a_job_that_an_earlier_version_deleted_go(self) -> None:
        self.up()
        self.back_up("m0/catalog")
        self.troth("up")
        job = self.submit_held()
        if TRIGGER:
            # Such a version left no record of the job, and no note of whose its inputs were.
            self.restore("m0/catalog")
            shutil.rmtree(self.folder("m0") / "owners")
            self.troth("up")
        else:
            self.troth("cancel", job)
        self.await_a_release()
        self.assertTrue(within(1, lambda: not self.kept(job)), "its inputs stay")
