"""A job that resumes puts together no two runs that contradict each other."""

import contextlib
import fcntl
import json
import shutil
import signal

from courier_case import COURIER, RESUME, SMALL, TROTH, ResumingCase, texts_in
from harness import eventually


class OnePastTest(ResumingCase):
    def test_a_changed_library_is_named_although_there_is_no_checkpoint(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        library = shutil.copy(COURIER.parent / "seed_1/libseed.so", self.scratch)
        job = (*RESUME, "--env", f"LD_PRELOAD={library}", "--", COURIER, "script", "x=1", "go")
        self.stop_after("x", self.start_run(*job)[0], signal.SIGKILL)
        shutil.copy(COURIER.parent / "seed_2/libseed.so", library)
        for _ in range(2):
            refused = self.execute(TROTH, "run", *SMALL, *job)
            self.assertEqual(refused.returncode, 1)
            self.assertIn("whose code differs in libseed.so", refused.stderr)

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

    def test_a_file_whose_envelope_has_gone_is_made_again(self) -> None:
        steps = ("x=1", "y=2", "go")
        self.stop_after("y", self.begin(*steps)[0])
        shutil.rmtree(self.out)
        next(self.scratch.glob("saved/*/*/emitted/x")).unlink()
        self.assertEqual(self.finish(*steps).returncode, 0)
        self.assertEqual(texts_in(self.out), {"x": "1", "y": "2"})

    def test_a_checkpoint_that_lost_a_message_does_not_return_with_another(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        steps = ("word", "x=", "go", "word")
        run, job = self.begin(*steps)
        self.tell(job, "word", "A")
        self.stop_after("x", run)
        next(self.scratch.glob("saved/*/*/sent/word")).unlink()
        run, job = self.begin(*steps)
        self.tell(job, "word", "B")
        self.stop_after("x", run, signal.SIGKILL)
        self.assertEqual(json.loads(self.finish(*steps).stdout)["result"], "BB")

    def test_a_checkpoint_is_not_given_the_files_of_other_processors(self) -> None:
        self.environment |= {"TROTH_KEEPER_ENV": "GLIBC_TUNABLES,BITS", "BITS": "fused",
                             "TROTH_CHECKPOINT_MS": "1000000"}
        steps = ("word", "x=$BITS", "go")
        run, job = self.begin(*steps)
        eventually("it waits for its message", lambda: "message" in "{note}{waiting}".format(**self.job(job)))
        run.terminate()
        self.end_of(run)
        self.environment |= {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4", "BITS": "plain"}
        run, job = self.begin(*steps)
        self.tell(job, "word", "kept")
        self.stop_after("x", run, signal.SIGKILL)
        self.environment |= {"GLIBC_TUNABLES": "", "BITS": "fused"}
        run, job = self.begin(*steps)
        self.await_text("x", "fused", run)
        self.tell_last(job, "go")
        self.assertEqual(self.end_of(run).returncode, 0)

    def test_a_file_that_an_older_run_lacks_does_not_condemn_a_later_checkpoint(self) -> None:
        steps = ("x=", "word", "y=", "go")
        run, job = self.begin(*steps)
        self.tell(job, "word", "A")
        self.stop_after("y", run)
        for lost in ("sent/word", "emitted/x", "emitted/y"):
            next(self.scratch.glob(f"saved/*/*/{lost}")).unlink()
        shutil.rmtree(self.out)
        self.stop_after("x", self.begin(*steps)[0])
        run, job = self.begin(*steps)
        self.tell(job, "word", "A")
        self.tell_last(job, "go")
        self.assertIn("resuming from", self.end_of(run).stderr)

    def test_no_message_overtakes_the_inherited_ones(self) -> None:
        steps = ("word", "x=", "go")
        run, job = self.begin(*steps)
        for name in ("a", "b", "word"):  # the first two widen the moment
            self.tell(job, name, "first" if name == "word" else "x" * (40 << 20))
        self.stop_after("x", run)
        shutil.rmtree(self.dir, ignore_errors=True)
        run = self.start("run", *SMALL, *RESUME, "--", COURIER, "script", *steps)
        self.dir = eventually("it has a keeper", lambda: list(self.scratch.glob("tmp/*/machines")))[0].parent

        def find_job() -> str:
            ended = self.execute(TROTH, "status", "--json", "--dir", self.dir)
            return "".join(each["id"] for each in json.loads(ended.stdout or "{}").get("jobs", []))

        job = eventually("it is listed", find_job)
        refused = self.execute(TROTH, "send", "--dir", self.dir, job, "word", "-", input="second")
        self.assertIn("with other bytes", refused.stderr)
        self.tell_last(job, "go")
        self.assertEqual(json.loads(self.end_of(run).stdout)["result"], "first")
