"""Open bugs of clusters that are copied, moved or restored."""

import shutil
import subprocess

from bugs import TRIGGER, BugTest
from harness import eventually

ISOLATED = True  # or another test could take the port of a machine that is down


class RestoringTest(BugTest):
    def test_a_running_cluster_gives_the_emitted_files_of_a_job_that_is_set_aside(self) -> None:
        self.up()
        self.copy_cluster("backup")
        self.troth("up")
        name = "{id}@{life}".format(**self.wait(self.launch("pen_pal", "write", "note", "text")))
        if TRIGGER:
            self.troth("down")
            subprocess.run(["cp", "-a", f"{self.scratch}/backup/.", self.dir], check=True)
            self.troth("up")
            eventually("it is set aside", lambda: self.status()["set_aside"])
        self.attempt("result", "--dir", self.dir, name, "--out", "out")
        self.assertTrue((self.scratch / "out/note").exists(), "its file is not given")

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
