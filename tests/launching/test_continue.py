"""Old work goes on only after Slurm has requeued that very job, or with --continue."""

import fcntl
import json
import os
import shutil
import signal

from harness import PATIENCE_SECONDS, eventually
from test_resume import GUEST, NAMED, AllocationTest

UNTOLD = tuple(word for word in NAMED if word != "--continue")


class ContinueTest(AllocationTest):
    """The job's answer comes from a file that is no input, by way of a tool."""

    def setUp(self) -> None:
        super().setUp()
        self.options = UNTOLD
        self.seed.write_text("1")
        self.command = (self.script(f"exec {GUEST} {self.scratch} word $(env -i cat {self.seed})"),)

    def be_job(self, number: object, restarts: object = "", cluster: str = "bay") -> None:
        self.variables |= {"SLURM_JOB_ID": str(number), "SLURM_RESTART_COUNT": str(restarts)}
        self.variables["SLURM_CLUSTER_NAME"] = cluster if number else ""

    def leave_slurm(self) -> None:
        self.be_job("")
        self.variables["SLURMD_NODENAME"] = self.variables["SLURM_MEM_PER_NODE"] = ""

    def saved(self) -> dict[object, bytes]:
        return {file: file.read_bytes() for file in self.scratch.glob("saved/**/*") if file.is_file()}

    def assert_must_be_told(self) -> None:
        before = self.saved()
        self.assert_refused("unfinished work of an earlier command", "add --continue", "another name")
        self.assertEqual(self.saved(), before)

    def test_a_command_that_is_typed_again_gets_no_old_answer(self) -> None:
        self.leave_slurm()
        self.preempt()
        self.seed.write_text("2")
        self.assert_must_be_told()
        self.options = (*UNTOLD[:-1], "edited")
        self.assertEqual(self.finish(), ("2", False))
        self.seed.write_text("1")
        self.options = NAMED
        self.assertEqual(self.finish(), ("1", True))

    def test_only_a_requeue_of_that_job_goes_on_untold(self) -> None:
        self.be_job(7)
        self.preempt()
        for other in ((8,), (8, 1), (7,), (7, 0), (7, 1, "other cluster")):
            with self.subTest(other):
                self.be_job(*other)
                self.assert_must_be_told()
        self.be_job(7, 1)
        self.assertEqual(self.finish(), ("1", True))

    def test_each_requeue_goes_on_but_no_second_command_in_it(self) -> None:
        # The first count is one that it has inherited from the job that submitted it.
        for restarts, how in ((3, signal.SIGKILL), (1, signal.SIGTERM)):
            self.be_job(7, restarts)
            self.preempt(how)
            eventually("nothing of it is left", lambda: not self.processes())
        self.assert_must_be_told()
        self.be_job(7)  # a new job, once the site's ids have started again
        self.assert_must_be_told()
        self.be_job(7, 2)
        self.assertEqual(self.finish(), ("1", True))

    def test_a_requeue_takes_no_work_of_another_job_beside_its_own(self) -> None:
        self.be_job(7)
        self.preempt(signal.SIGKILL)
        eventually("nothing of it is left", lambda: not self.processes())
        with next(self.scratch.glob("saved/*/*/lock")).open() as lingering:
            fcntl.flock(lingering, fcntl.LOCK_SH)
            self.seed.write_text("2")
            self.be_job(8)
            self.preempt()
        self.be_job(8, 1)
        self.assert_must_be_told()

    def test_continue_is_harmless_with_nothing_to_go_on_from(self) -> None:
        self.release()
        self.options = NAMED
        self.assertEqual(self.finish(), ("1", False))
        self.options = ("--continue",)
        self.assert_refused("--continue requires --resume")

    def test_a_stop_says_how_to_go_on(self) -> None:
        for words in ("troth: a requeue or this command", "troth: this command"):
            job = self.start()
            job.terminate()
            self.assertIn(f"{words} with --continue will resume", job.communicate(timeout=PATIENCE_SECONDS)[1])
            shutil.rmtree(self.scratch / "saved")
            self.leave_slurm()

    def test_a_requeue_compares_an_input_by_its_bytes(self) -> None:
        for self.options in ((*UNTOLD, "--input", "seed"), (*UNTOLD, "--shared-input", str(self.seed))):
            for restarts, seed in enumerate("121"):
                self.be_job(7, restarts)
                self.seed.write_text(seed)
                os.utime(self.seed, (1, 1) if restarts < 2 else None)
                if restarts == 0:
                    self.preempt()
                elif seed == "2":
                    self.assert_refused("seed has changed")
            self.assertEqual(self.finish(), ("1", True))

    def test_the_work_of_a_release_that_noted_no_slurm_job_goes_on_when_told(self) -> None:
        self.be_job(7)
        self.preempt()
        (note,) = self.scratch.glob("saved/*/*/job")
        note.write_text(json.dumps({key: json.loads(note.read_text())[key] for key in ("job", "fingerprint")}))
        self.be_job(7, 1)
        self.assert_must_be_told()
        self.options = NAMED
        self.assertEqual(self.finish(), ("1", True))

    def test_nothing_is_preloaded_into_the_job(self) -> None:
        self.release()
        self.command = (self.script(f"exec {GUEST} {self.scratch} word ${{LD_PRELOAD-nothing}}"),)
        self.assertEqual(self.finish(), ("nothing", False))
