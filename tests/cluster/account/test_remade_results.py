"""After a restore, a job has made its set-aside result again."""

import unittest

from account.test_deletions import WaitingCase
from isolation import isolate


class RemadeResultTest(WaitingCase):
    def test_a_set_aside_result_is_read_while_its_job_keeps_the_same_bytes(self) -> None:
        self.up(1)
        digest = self.wait_for_room()
        self.await_a_release()
        self.assertEqual(self.troth("result", f"a@{digest}", "--out", self.out), "1\n")

    def test_a_set_aside_result_keeps_its_name_once_its_job_is_done_with_the_same_bytes(self) -> None:
        _, name = self.set_result_aside()
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        self.wait("a")
        self.await_a_release()
        self.assertEqual(self.troth("result", name, "--out", self.out), "1\n")
        self.assertEqual(self.written(), {"out-0": b"monday"})
        self.assert_refused(name, "delete", "--dir", self.dir, name)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
