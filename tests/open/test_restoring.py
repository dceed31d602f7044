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

    def test_a_machine_that_is_restored_to_when_it_was_alone_denies_no_later_job(self) -> None:
        self.up()
        self.copy_cluster("backup")
        self.up(2)
        self.wait(job := self.submit())
        self.troth("down")
        keeper = self.scratch / "backup/machines/m0" if TRIGGER else self.folder("m0")
        self.succeed("keeper", "--dir", keeper, "--restored", "--detach")
        said = self.attempt("wait", "--dir", keeper, job, "--timeout", 20)[2]
        self.assertFalse("there is no job" in said, "it denies a job that is done")

    def test_a_lost_machine_is_forgotten_after_a_move_if_others_have_its_files(self) -> None:
        def restore(index: int, *options: object) -> str:
            address = ("--listen", f"127.0.0.1:{7100 + index}") * TRIGGER
            folder = self.folder(f"m{index}")
            return self.succeed("keeper", "--dir", folder, "--restored", "--detach", *address, *options)

        self.up(3)
        self.wait(self.submit())
        self.troth("retire", "m0")  # so that the result is on m1 and m2
        shutil.rmtree(self.folder("m0"))
        self.troth("up")
        self.copy_cluster("moved")
        shutil.rmtree(self.dir)
        self.dir = self.scratch / "moved"
        restore(1, "--join", restore(0).strip(), "--credentials", self.folder("m0") / "credentials")
        self.succeed("forget", "--dir", self.folder("m0"), "m2")
