"""A job that resumes puts together no two runs that contradict each other."""

import contextlib
import fcntl
import json
import shutil
import signal

from courier_case import COURIER, RESUME, SMALL, TROTH, ResumingCase, texts_in


class OnePastTest(ResumingCase):
    def test_a_changed_library_is_named_although_there_is_no_checkpoint(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        library = shutil.copy(COURIER.parent / "seed_1/libseed.so", self.scratch)
        job = (*RESUME, "--env", f"LD_PRELOAD={library}", "--", COURIER, "script", "x=1", "go")
        self.stop_after("x", self.start_run(*job)[0], signal.SIGKILL)
        shutil.copy(COURIER.parent / "seed_2/libseed.so", library)
        for _ in range(2):
            self.assertIn("whose code differs in", self.execute(TROTH, "run", *SMALL, *job).stderr)

    def test_on_other_processors_it_keeps_its_messages_and_emits_anew(self) -> None:
        self.environment |= {"TROTH_KEEPER_ENV": "GLIBC_TUNABLES,BITS", "BITS": "fused"}
        steps = ("word", "x=$BITS", "go")
        run, job = self.begin(*steps)
        self.tell(job, "word", "kept")
        self.stop_after("x", run)
        self.environment |= {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4", "BITS": "plain"}
        run, job = self.begin(*steps)
        self.await_text("x", "plain", run)
        self.tell_last(job, "go")
        self.assertEqual(json.loads(self.end_of(run).stdout)["result"], "kept")
        self.assertEqual(texts_in(self.out), {"x": "plain"})

    def test_of_two_runs_with_other_messages_the_later_stands(self) -> None:
        steps = ("word", "x=", "go", "word")
        with contextlib.ExitStack() as lingering:
            # Only the first leaves a checkpoint.
            for word, how in (("A", signal.SIGTERM), ("B", signal.SIGKILL)):
                self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
                run, job = self.begin(*steps)
                self.tell(job, "word", word)
                self.stop_after("x", run, how)
                (self.out / "x").unlink()
                for lock in self.scratch.glob("saved/*/*/lock"):
                    fcntl.flock(lingering.enter_context(lock.open()), fcntl.LOCK_SH)
        self.assertEqual(json.loads(self.finish(*steps).stdout)["result"], "BB")
