"""The processes that tasks start end with their keeper, and leave no zombies."""

import os
import pathlib
import select
import signal

from harness import BIN, ClusterTest, eventually


class FamiliesTest(ClusterTest):
    def shell(self, script: str) -> str:
        return self.troth("submit", "--", BIN.parent / "tests/shell_task", f"cd {self.scratch}; {script}").strip()

    def start_child(self, launcher: str) -> tuple[str, int]:
        """Gives the job, and a descriptor of the first run's child. A second run ends at once."""
        self.up()
        job = self.shell(f"test -e pid || {launcher} sh -c 'echo $$ > pid; exec sleep 300'; true")
        child = os.pidfd_open(int(eventually("it has a child", (self.scratch / "pid").read_text)))
        self.addCleanup(os.close, child)
        return job, child

    def kill_keeper(self) -> None:
        keeper = self.machine("m0")["keeper_pid"]
        os.kill(keeper, signal.SIGKILL)
        eventually("it has died", lambda: keeper not in self.processes())

    def test_a_child_dies_with_the_keeper(self) -> None:
        _, child = self.start_child("")
        self.kill_keeper()
        self.assertTrue(select.select([child], [], [], 30)[0])

    def test_the_next_keeper_kills_one_that_had_left_the_group(self) -> None:
        job, child = self.start_child("setsid --wait")
        self.kill_keeper()
        self.troth("up")
        self.assertEqual(self.wait(job)["result"], "0")
        self.assertTrue(select.select([child], [], [], 0)[0])

    def test_down_ends_a_child_that_a_killed_keeper_left(self) -> None:
        _, child = self.start_child("timeout 300")
        self.kill_keeper()
        self.troth("down")
        self.assertTrue(select.select([child], [], [], 1)[0])

    def test_another_folders_keeper_does_not(self) -> None:
        _, child = self.start_child("setsid --wait")
        self.kill_keeper()
        self.succeed("up", "--dir", self.scratch / "other")
        self.succeed("down", "--dir", self.scratch / "other")
        self.assertFalse(select.select([child], [], [], 0)[0])
        signal.pidfd_send_signal(child, signal.SIGKILL)

    def test_orphans_are_reaped_while_the_job_runs(self) -> None:
        self.up()
        job = self.shell("for i in $(seq 50); do (sleep 0.1 & echo $!; setsid sleep 0.1 & echo $!); done > draft; "
                         f"mv draft pids; until test -e {self.release_file}; do sleep 0.1; echo; done")
        orphans = eventually("they have begun", (self.scratch / "pids").read_text).split()
        self.assertEqual(len(orphans), 100)
        eventually("they have gone", lambda: not any(pathlib.Path("/proc", pid).exists() for pid in orphans))
        self.release()
        self.assertEqual(self.wait(job)["attempts"], 1)
