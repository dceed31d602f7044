"""What only a catalog that has been lost could tell."""

import shutil

from account.test_receipts import LostHoldersCase
from bugs import TRIGGER, within

ISOLATED = True


class LostRecordTest(LostHoldersCase):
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
