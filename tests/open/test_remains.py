"""Processes that a job leaves behind."""

import os
import select
import signal

from bugs import BUILT, TRIGGER
from harness import ClusterTest, eventually


class RemainsTest(ClusterTest):
    def test_down_ends_a_child_that_a_killed_keeper_left(self) -> None:
        self.up()
        note = self.scratch / "pid"
        self.troth("submit", "--", BUILT / "shell_task", f"timeout 300 sh -c 'echo $$ > {note}; exec sleep 300'; true")
        child = os.pidfd_open(int(eventually("it has a child", note.read_text)))
        if TRIGGER:
            keeper = self.machine("m0")["keeper_pid"]
            os.kill(keeper, signal.SIGKILL)
            eventually("it has died", lambda: keeper not in self.processes())
        self.troth("down")
        if not select.select([child], [], [], 1)[0]:
            signal.pidfd_send_signal(child, signal.SIGKILL)
            self.fail("it runs on")
