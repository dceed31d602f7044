"""G9 under `troth run` and --resume: no letter is lost or takes a second value."""

import contextlib
import json
import os
import shutil
import signal
import subprocess

from courier_case import COURIER, RESUME, SMALL, TROTH, CourierCase, ResumingCase, texts_in
from harness import decay, eventually


class ResumeTest(ResumingCase):
    def test_letters_outlive_a_cluster_that_had_no_checkpoint(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        steps = ("read", "x=1", "go", "unread")
        run, job = self.begin(*steps)
        self.tell(job, "unread", "b")
        self.tell(job, "read", "a")
        self.stop_after("x", run, signal.SIGKILL)
        run, job = self.begin(*steps)
        refused = self.execute(TROTH, "send", "--dir", self.dir, job, "read", "-", input="other")
        self.assertIn("with other bytes", refused.stderr)
        self.tell_last(job, "go")
        ended = self.end_of(run)
        report = json.loads(ended.stdout)
        self.assertEqual((report["result"], report["messages"], report["emitted_files"]), ("ab", 3, 1))
        self.assertNotIn("wrote", ended.stderr)
        self.assertEqual(list((self.scratch / "saved").iterdir()), [])

    def test_letters_alone_are_work_that_needs_continue(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        steps = ("x=1", "go")
        self.stop_after("x", self.begin(*steps)[0], signal.SIGKILL)
        untold = (word for word in RESUME if word != "--continue")
        refused = self.execute(TROTH, "run", *SMALL, *untold, "--", COURIER, "script", *steps)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("add --continue", refused.stderr)
        self.assertTrue(list(self.scratch.glob("saved/*/*/emitted/x")))

    def test_many_files_are_counted_and_written_in_their_order(self) -> None:
        names = [f"f{number * 37 % 100}" for number in range(70)]
        steps = (*(f"{name}={name}" for name in names), "go")
        self.stop_after(names[-1], self.begin(*steps)[0])
        shutil.rmtree(self.out)
        ended = self.finish(*steps)
        self.assertEqual([line.rpartition("/")[2] for line in ended.stderr.splitlines() if "wrote" in line], names)
        self.assertEqual(json.loads(ended.stdout)["emitted_files"], 70)

    def test_a_file_takes_no_second_value(self) -> None:
        steps = ("x=first", "go", "x=second")
        self.stop_after("x", self.begin(*steps)[0])
        self.assertIn("has other bytes already", self.finish(*steps).stderr)
        self.assertEqual(texts_in(self.out), {"x": "first"})

    def test_the_result_takes_no_files_place(self) -> None:
        steps = ("x=first", "y=", "go", "x:result")
        self.stop_after("y", self.begin(*steps)[0])
        self.assertEqual(self.finish(*steps).returncode, 1)
        self.assertEqual(texts_in(self.out), {"x": "result", "x.result": "first", "y": ""})

    def test_a_file_whose_envelope_is_damaged_is_made_again(self) -> None:
        steps = ("x=1", "y=2", "go")
        self.stop_after("y", self.begin(*steps)[0])
        shutil.rmtree(self.out)
        decay(next(self.scratch.glob("saved/*/*/emitted/x")))
        self.assertEqual(self.finish(*steps).returncode, 0)
        self.assertEqual(texts_in(self.out), {"x": "1", "y": "2"})

    def test_an_emitted_file_that_an_argument_names_is_no_new_input(self) -> None:
        self.out = self.scratch
        steps = ("go=mesh", "go")
        self.stop_after("go", self.begin(*steps)[0])
        self.assertEqual(self.finish(*steps).returncode, 0)

    def test_a_changed_library_is_named_although_files_were_emitted(self) -> None:
        library = shutil.copy(COURIER.parent / "seed_1/libseed.so", self.scratch)
        job = (*RESUME, "--env", f"LD_PRELOAD={library}", "--", COURIER, "script", "x=1", "go")
        self.stop_after("x", self.start_run(*job)[0])
        shutil.copy(COURIER.parent / "seed_2/libseed.so", library)
        self.assertIn("whose code differs in libseed.so", self.execute(TROTH, "run", *SMALL, *job).stderr)

    def test_a_resumed_run_that_fails_leaves_its_messages(self) -> None:
        steps = ("x=first", "go", "x=second")
        self.stop_after("x", self.begin(*steps)[0])
        self.assertEqual(self.finish(*steps).returncode, 1)
        again = self.execute(TROTH, "run", *SMALL, "--out", self.out, *RESUME, "--", COURIER, "script", *steps)
        self.assertEqual(json.loads(again.stdout)["messages"], 1)

    def test_the_result_counts_the_files_that_an_earlier_coordinator_left(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        run, job = self.begin("x=1", "y=2", "go")
        eventually("both are written", (self.out / "y").exists)
        for _ in range(2):
            self.await_checkpoint(job)
        self.kill_machines("m0")
        eventually("it is back", lambda: self.attempt("jobs", "--dir", self.dir)[0] == 0)
        self.tell_last(job, "go")
        with open(json.loads(self.end_of(run).stdout)["result_copies"][0]["path"], "rb") as result:
            self.assertEqual(json.loads(result.readline()).get("files_emitted"), 2)

    def test_one_damaged_copy_of_the_checkpoint_costs_nothing(self) -> None:
        steps = ("x=1", "go")
        run, _ = self.start_run("--machines", 2, *RESUME, "--", COURIER, "script", *steps)
        self.stop_after("x", run)
        first, _ = sorted(self.scratch.glob("saved/*/*/troth-*"))
        damaged = [file for file in first.glob("*/files/*") if file.stat().st_size > 0]
        self.assertTrue(damaged)
        for file in damaged:
            file.write_bytes(bytes(file.stat().st_size))
        self.assertGreater(json.loads(self.finish(*steps).stdout)["restored_tasks"], 0)

    def test_the_work_stays_until_the_user_has_the_result(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        steps = ("x=1", "go", "r:2")
        (self.out / "r/in-the-way").mkdir(parents=True)
        run, job = self.begin(*steps)
        eventually("it commits", lambda: list(self.scratch.glob("saved/*/*/*/*/committed")))
        self.tell_last(job, "go")
        self.assertEqual(self.end_of(run).returncode, 1)
        shutil.rmtree(self.out)
        ended = self.execute(TROTH, "run", *SMALL, "--out", self.out, *RESUME, "--", COURIER, "script", *steps)
        self.assertIn("resuming from", ended.stderr)
        self.assertEqual((ended.returncode, texts_in(self.out)), (0, {"x": "1", "r": "2"}))


class RunTest(CourierCase):
    def test_asking_for_the_standard_input_drops_no_message(self) -> None:
        run, job = self.start_run(COURIER, "ask", text="input")
        self.tell(job, "a", "<")
        eventually("it starts again", (self.dir / f"receipts/{job}-input.life").exists)
        self.tell_last(job, "b", ">")
        self.assert_gives("<input>", self.end_of(run))

    def test_no_other_job_is_taken_for_that_second_start(self) -> None:
        self.up()
        self.execute(TROTH, "submit", "--dir", self.dir, "--id", "mesh", COURIER, "plain", input="1")
        self.wait("mesh", "failed")
        self.script("a", options=("--id", "mesh-input"))
        self.assert_refused("has ended", "send", "--dir", self.dir, "mesh", "a", os.devnull)

    def test_a_keeper_that_is_killed_between_the_starts_comes_back(self) -> None:
        command = list(map(str, (TROTH, "run", "--dir", self.dir, *SMALL, COURIER, "ask")))
        run = subprocess.Popen(command, env=self.environment, cwd=self.out, text=True,
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        assert run.stdin and run.stderr
        job = eventually("it is submitted", lambda: next(self.dir.glob("receipts/*.life"))).stem
        self.tell(job, "a", "<")
        next(line for line in run.stderr if "it starts again" in line)
        self.kill_machines("m0")
        run.stdin.close()
        run.stdin = None
        eventually("it starts again", (self.dir / f"receipts/{job}-input.life").exists)
        self.tell_last(job, "b", ">")
        self.assert_gives("<>", self.end_of(run))

    def test_a_file_that_cannot_be_written_costs_only_itself(self) -> None:
        (self.out / "b/in-the-way").mkdir(parents=True)
        ended = self.execute(TROTH, "run", *SMALL, "--out", self.out, COURIER, "script", "a=1", "b=2", "c=3", "r:4")
        self.assertIn("not every emitted file is written: b: ", ended.stderr)
        self.assertEqual((ended.returncode, texts_in(self.out)), (1, {"a": "1", "c": "3", "r": "4"}))

    def test_so_does_one_that_is_lost(self) -> None:
        self.up(2)
        job = self.script("a=1", "b=doomed", "c=3", "r:4")
        self.wait(job)
        for copy in [*self.dir.glob("machines/*/kept/*/*"), *self.dir.glob("machines/*/cache/*")]:
            with contextlib.suppress(FileNotFoundError):
                if copy.read_bytes().endswith(b"doomed"):
                    copy.unlink()
        self.assert_refused("'b'", "result", "--dir", self.dir, job, "--out", self.out)
        self.assertEqual(texts_in(self.out), {"a": "1", "c": "3", "r": "4"})

    def test_the_result_takes_no_spare_name_of_an_emitted_file(self) -> None:
        (self.out / "mesh").write_text("input")
        ended = self.execute(TROTH, "run", *SMALL, "--out", self.out, "--input", "out/mesh", "--",
                             COURIER, "script", "mesh=first", "mesh.result:second")
        self.assertEqual((ended.returncode, set(texts_in(self.out).values())), (1, {"input", "first", "second"}))

    def test_nor_does_a_later_emitted_file(self) -> None:
        (self.out / "mesh").write_text("input")
        ended = self.execute(TROTH, "run", *SMALL, "--out", self.out, "--input", "out/mesh", "--",
                             COURIER, "script", "mesh=first", "mesh.result=second")
        self.assertEqual((ended.returncode, set(texts_in(self.out).values())), (1, {"input", "first", "second"}))

    def test_a_run_that_will_resume_prints_what_its_tasks_did(self) -> None:
        run, _ = self.start_run(*RESUME, "--", COURIER, "ask")
        eventually("it has asked", (self.out / "asked").exists)
        run.terminate()
        self.assertIn("about to ask", self.end_of(run).stderr)
