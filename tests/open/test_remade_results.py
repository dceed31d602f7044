"""After a restore, a job has made its set-aside result again."""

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

    def test_a_set_aside_result_keeps_its_name_once_its_job_is_done_with_the_same_bytes(self) -> None:
        _, name = self.set_result_aside()
        self.troth("resume", "a")
        self.converse(b"monday" if TRIGGER else b"tuesday", b"")
        self.wait("a")
        self.await_a_release()
        self.troth("result", name, "--out", self.out)
