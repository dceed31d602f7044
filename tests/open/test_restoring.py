"""Open bugs of clusters that are copied, moved or restored, and of jobs that go back to a checkpoint."""

import os
import shutil
import signal
import subprocess

from bugs import TRIGGER, BugTest, within
from harness import eventually

ISOLATED = True  # or another test could take the port of a machine that is down


class RestoringTest(BugTest):
    def set_aside(self) -> str:
        self.up()
        self.copy_cluster("backup")
        self.troth("up")
        name = "{id}@{life}".format(**self.wait(self.launch("pen_pal", "write", "note", "text")))
        if TRIGGER:
            self.troth("down")
            subprocess.run(["cp", "-a", f"{self.scratch}/backup/.", self.dir], check=True)
            self.troth("up")
            eventually("it is set aside", lambda: self.status()["set_aside"])
        return name

    def test_a_moved_cluster_keeps_the_checkpoints_in_its_checkpoint_dir(self) -> None:
        self.up(2, "--checkpoint-dir", self.scratch / "checkpoints")
        job = self.sweep(prepare=1_000_000)
        self.await_steps(100)
        self.troth("hold", job)
        self.copy_cluster("moved")
        if not TRIGGER:
            shutil.rmtree(self.dir)
        self.dir = self.scratch / "moved"
        self.troth("up", "--restored")
        self.troth("resume", job)
        self.await_steps(len(self.steps()) + 20)
        self.assertLess(self.repeats(), 10, "it started again from its root")

    def test_a_copy_of_a_cluster_with_retired_machines_starts(self) -> None:
        self.up(6)
        if TRIGGER:
            self.troth("retire", "m0", "m1", "m2")
        self.copy_cluster("copy")
        self.troth("up")
        self.succeed("up", "--dir", self.scratch / "copy", "--copy")

    def test_a_message_to_a_job_that_is_set_aside_is_refused(self) -> None:
        name = self.set_aside()
        sender = self.begin("send", name, "note", "/dev/null", "--timeout", 1)
        self.assertTrue(within(5, sender.poll), "the command does not return")

    def test_a_prefetch_that_is_repeated_after_a_restore_leaks_nothing(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.troth("up", "--machines", 2, "--nodes", 1, "--workers", 2)
        job = self.launch("early_prefetch", self.release_file, int(TRIGGER))
        eventually("it is saved as it runs", lambda: self.job(job)["checkpoints"] >= 4)
        os.kill(eventually("its node is known", lambda: self.machine("m1")["node_pids"][0]), signal.SIGKILL)
        self.await_checkpoint(job, 2)
        self.release()
        self.assertEqual(self.wait(job)["leaked_promises"], 0, "promises have leaked")

    def test_a_running_cluster_gives_the_emitted_files_of_a_job_that_is_set_aside(self) -> None:
        name = self.set_aside()
        self.attempt("result", "--dir", self.dir, name, "--out", "out")
        self.assertTrue((self.scratch / "out/note").exists(), "its file is not given")
