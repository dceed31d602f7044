"""After a restore, a job has made its set-aside result again, and waits for room in its `--out`."""

from account.test_deletions import WaitingCase
from bugs import TRIGGER

ISOLATED = True


class RemadeResultTest(WaitingCase):
    def test_a_set_aside_result_is_read_while_its_job_keeps_the_same_bytes(self) -> None:
        self.up(1)
        digest = self.wait_for_room()
        if not TRIGGER:
            self.troth("cancel", "a")
        self.await_a_release()
        self.troth("result", f"a@{digest}", "--out", self.out)
