"""What follows troth::run runs in the root's process alone, and the result counts only if that exits with 0."""

import os
import pathlib
import signal
import subprocess
import sys
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

GUEST = BIN.parent / "tests/after_run"
SECOND = "troth::run was called a second time"


class AfterRunCase(ClusterTest):
    def begin(self, *habits: str, options: tuple[object, ...] = (), program: pathlib.Path = GUEST) -> str:
        (self.scratch / "after").write_text("")
        return self.troth("submit", *options, "--", program, self.scratch, *habits).strip()

    def went_on(self) -> list[int]:
        return list(map(int, (self.scratch / "after").read_text().split()))

    def await_main(self, count: int = 1) -> int:
        return eventually("main() goes on", lambda: self.went_on()[count - 1:])[0]

    def assert_done(self, job: str, times: int) -> Any:
        report = self.wait(job)
        self.assertEqual((report["result"], len(self.went_on())), ("2", times))
        return report

    def assert_fails(self, job: str, words: str) -> None:
        report = self.wait(job, "failed")
        self.assertIn(words, report["error"])
        self.assertIsNone(report["result"])
        self.assertEqual(self.attempt("result", "--dir", self.dir, job)[:2], (1, ""))


class ExitTest(AfterRunCase):
    def execute(self, *command: object, text: str = "") -> "subprocess.CompletedProcess[str]":
        return subprocess.run(list(map(str, command)), input=text, env=self.environment, cwd=self.scratch, text=True,
                              capture_output=True, timeout=PATIENCE_SECONDS)

    def test_a_direct_run_goes_on_once_and_refuses_a_second_call(self) -> None:
        self.environment["TROTH_NODES"] = "2"
        ended = self.execute(GUEST, self.scratch, "prints", "tool")
        self.assertEqual((ended.returncode, ended.stdout, len(self.went_on())), (0, "2\nmain goes on", 1))
        ended = self.execute(GUEST, self.scratch, "prints", "again")
        self.assertEqual((ended.returncode, ended.stdout), (1, "2\nmain goes on"))
        self.assertIn(SECOND, ended.stderr)

    def test_only_the_roots_process_goes_on(self) -> None:
        self.troth("up", "--machines", 3, "--nodes", 2, "--workers", 1)
        for habits in ((), ("groups",), ("tool",)):
            with self.subTest(habits):
                job = self.begin("prints", *habits)
                report = self.assert_done(job, 1)
                self.assertEqual(self.troth("logs", job).count("main goes on"), 1)
                self.assertEqual(report["groups"] is not None, "groups" in habits)

    def test_so_it_is_among_nodes_that_share_no_memory(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 2, "--workers", 1, "--transport", "tcp")
        self.assert_done(self.begin(), 1)

    def test_any_other_end_fails_the_job_and_gives_no_result(self) -> None:
        self.up(2)
        (out := self.scratch / "out").mkdir()
        ends = {"again": SECOND, "fails": "exited with status 3 after troth::run had returned",
                "handler": "exited with status 4 after", "aborts": "(SIGABRT) after troth::run had returned"}
        for habit, words in ends.items():
            with self.subTest(habit):
                job = self.begin(habit, options=("--out", out))
                self.assert_fails(job, words)
                self.assertEqual(list(out.rglob("made")), [])
        self.troth("down")
        self.assertEqual(self.attempt("result", "--dir", self.dir, job)[:2], (1, ""))

    def test_a_script_goes_on_too_and_cannot_run_a_second_job(self) -> None:
        self.up(2)
        script = self.scratch / "script"
        ends = {'"$@" again; true': SECOND, f'"$@"; {GUEST} "$@"': SECOND, '"$@"; exit 7': "status 7"}
        for text, words in ends.items():
            with self.subTest(text):
                script.write_text(f"#!/bin/sh\n{GUEST} {text}\n")
                script.chmod(0o755)
                self.assert_fails(self.begin(program=script), words)

    def test_nor_while_the_first_has_no_result(self) -> None:
        self.up()
        script = self.scratch / "script"
        first = f"{GUEST.with_name('tool_runner')} system 1 'touch begun; exec sleep 1000' &"
        for end in ("", "kill -9 $!; wait"):
            with self.subTest(end):
                lines = ("#!/bin/sh", first, "until rm begun; do sleep 0.01; done", end, f'{GUEST} "$@"')
                script.write_text("\n".join(lines))
                script.chmod(0o755)
                self.assert_fails(self.begin(program=script), SECOND)

    def test_a_program_whose_script_has_closed_its_descriptors_says_so(self) -> None:
        self.up()
        script = self.scratch / "script"
        script.write_text(f"#!{sys.executable}\nimport subprocess, sys\nsubprocess.run(['{GUEST}', *sys.argv[1:]])\n")
        script.chmod(0o755)
        self.assert_fails(self.begin(program=script), "close_fds=False")

    def test_main_reads_on_in_the_submitters_input(self) -> None:
        ended = self.execute(BIN / "troth", "run", "--machines", 2, "--workers", 1, "--", GUEST, self.scratch, "reads",
                             text="12\n")
        self.assertEqual((ended.returncode, ended.stdout), (0, "2\n"), ended.stderr)
        self.assertGreater(len(self.went_on()), 0)


class SlowMainTest(AfterRunCase):
    def machine_of_main(self, job: str) -> str:
        def find() -> list[str]:
            return self.job(job)["waiting"].split("what follows troth::run, on ")[1:]

        return eventually("status says what runs", find)[0]

    def test_no_result_is_given_meanwhile_and_a_signal_costs_only_time(self) -> None:
        self.up(2)
        job = self.begin("waits")
        for count, number in enumerate((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP), 1):
            main = self.await_main(count)
            self.machine_of_main(job)
            self.assertEqual(self.job(job)["state"], "running")
            self.assertEqual(self.attempt("result", "--dir", self.dir, job)[:2], (1, ""))
            os.kill(main, number)
        self.await_main(4)
        self.release()
        self.assert_done(job, 4)

    def test_a_failure_stands_although_another_machine_is_lost_meanwhile(self) -> None:
        self.up(4)
        job = self.begin("waits", "fails")
        self.await_main()
        spared = (self.machine_of_main(job), self.status()["coordinator"])
        self.kill_machines(lost := next(name for name in ("m3", "m2", "m1") if name not in spared))
        eventually("it is given up", lambda: self.machine(lost)["state"] == "down")
        self.release()
        self.assert_fails(job, "status 3")

    def test_no_coordinator_takes_up_a_result_whose_exit_is_unknown(self) -> None:
        self.up(4)
        for habits in (("fails",), ()):
            for lost in ("root", "coordinator"):
                with self.subTest(habits=habits, lost=lost):
                    job = self.begin("waits", *habits)
                    self.await_main()
                    self.kill_machines(self.machine_of_main(job) if lost == "root" else self.status()["coordinator"])
                    self.await_main(2)
                    self.release()
                    self.assert_fails(job, "status 3") if habits else self.assert_done(job, 2)
                    self.release_file.rmdir()
                    self.troth("up")

    def test_it_gives_way_to_an_urgent_job(self) -> None:
        self.up(2)
        job = self.begin("waits")
        self.await_main()
        self.assertEqual(self.wait(self.submit(options=("--priority", 5, "--machines", 2)))["result"], "hello")
        self.await_main(2)
        self.release()
        self.assert_done(job, 2)

    def test_it_can_be_held_and_cancelled(self) -> None:
        self.up(2)
        job = self.begin("waits")
        main = self.await_main()
        self.attempt("hold", "--dir", self.dir, job)
        self.assertEqual(self.job(job)["state"], "held")
        eventually("it is stopped", lambda: main not in self.processes())
        self.troth("resume", job)
        main = self.await_main(2)
        self.troth("cancel", job)
        self.assertIsNone(self.wait(job, "cancelled")["result"])
        eventually("it is stopped", lambda: main not in self.processes())

    def test_a_drain_of_its_machine_costs_only_time(self) -> None:
        self.up(4, "--grace", 4)
        job = self.begin("waits")
        self.await_main()
        os.kill(self.machine(self.machine_of_main(job))["keeper_pid"], signal.SIGTERM)
        self.await_main(2)
        self.release()
        self.assert_done(job, 2)
