"""Steps and allocations that lose a node, and a resume that is refused needlessly."""

import os
import shutil

import test_resume
import test_slurm
from bugs import TRIGGER, within
from harness import eventually
from test_resume import GUEST
from test_slurm import HOLD, NAMED, SRUN


class LostNodeTest(test_slurm.SlurmTest):
    @classmethod
    def setUpClass(cls) -> None:
        test_slurm.setUpModule()

    def lose(self, node: str) -> None:
        self.lab("kill", node).check_returncode()
        self.lab("sh", "root", "login", f"scontrol update nodename={node} state=down reason=test").check_returncode()

    def test_a_heterogeneous_job_ends_though_its_scripts_node_died(self) -> None:
        self.batch(HOLD, "--nodes=1 --no-requeue : --nodes=2 --no-kill --mem=0", f"{SRUN} --het-group=1")
        self.await_checkpoint()
        self.lose("n1")
        self.release()
        self.assertTrue(within(20, lambda: not self.ada("squeue --noheader --states=running").stdout), "it is held")

    def test_a_slow_standard_input_outlasts_a_node(self) -> None:
        numbers = "echo 0; until test -e release; do sleep 0.1; done; seq 1000000"
        self.batch("-- guest sum", "--nodes=3 --no-requeue", f"({numbers}) | {SRUN}")
        eventually("the job wants its input",
                   lambda: '"failed"' in self.ada("troth jobs --json --dir troth-slurm-*").stdout)
        if TRIGGER:
            self.lose("n3")
        self.release()
        self.assertTrue(within(30, lambda: list(self.home.glob("troth-1.*/result.txt"))), "the input has stopped")

    def test_a_step_outlasts_a_first_task_that_has_not_submitted(self) -> None:
        # It cannot submit while it waits to read an earlier run's note, here a pipe.
        test_slurm.ResumeTest.preempt(self, f"{NAMED} {HOLD}", "--nodes=1", "")
        (note,) = self.home.glob("saved/*/*/job")
        note.unlink()
        os.mkfifo(note)
        self.batch(f"{NAMED} {HOLD}")
        eventually("all have joined", lambda: len(self.ada("cat troth-slurm-*/peers").stdout.split()) == 3)
        _, task = test_slurm.TasksTest.keeper_and_task(self, "n1")
        self.lab("sh", "ada", "n1", f"kill -9 {task}").check_returncode()
        note.unlink()
        self.release()
        self.await_end()
        self.assertTrue(list(self.home.glob("troth-2.0/result.txt")), "the step has failed")


class SearchPathTest(test_resume.AllocationTest):
    def test_a_library_that_only_the_program_would_find_does_not_keep_a_job_from_resuming(self) -> None:
        # The program's RUNPATH becomes own/, which the dlopen() of libopener.so does not search.
        runpath = bytes(GUEST.parent / "seed_1")
        guest = self.scratch / "guest"
        guest.write_bytes(GUEST.read_bytes().replace(runpath, b"$ORIGIN/own".ljust(len(runpath), b"/")))
        guest.chmod(0o755)
        for source, place in (("seed_1/libseed.so", "own/libseed.so"), ("seed_2/libseed.so", "own/libplugin.so"),
                              ("seed_1/libseed.so", "late/libplugin.so"), ("libopener.so", "libopener.so")):
            (self.scratch / place).parent.mkdir(exist_ok=True)
            shutil.copyfile(GUEST.parent / source, self.scratch / place)
        self.command = (self.script(f"exec {guest} {self.scratch} opener {self.scratch}/libopener.so"),)
        self.preempt()
        self.assertEqual(self.finish(), ("1", True))
