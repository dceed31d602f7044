"""`troth run` on this host, while its user stops keepers or changes the credentials."""

import json
import os
import signal
import subprocess
from typing import Any

from harness import PATIENCE_SECONDS, ClusterTest, eventually


class RunTest(ClusterTest):
    def start_held(self, machines: int, *options: object) -> "subprocess.Popen[str]":
        shape = ("--machines", machines, "--workers", 1, "--nodes", 1)
        command = self.start("run", *shape, *options, "--json", *self.scripted("--until", self.release_file))
        if "--dir" not in options:
            self.dir = eventually("it has a folder", lambda: list(self.scratch.glob("tmp/troth-run-*")))[0]
        eventually("the job saves", lambda: any(job["checkpoints"] for job in self.jobs()))
        return command

    def jobs(self) -> Any:
        return json.loads(self.attempt("status", "--dir", self.dir, "--json")[1] or "{}").get("jobs", [])

    def end(self, pids: list[int]) -> None:
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
        eventually("they have gone", lambda: not set(pids) & set(self.processes()))

    def assert_finishes(self, command: "subprocess.Popen[str]") -> None:
        self.release()
        output, errors = command.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual(command.returncode, 0, errors)
        self.assertEqual(json.loads(output)["result"], "hello")

    def assert_gives_up(self, command: "subprocess.Popen[str]", lost: list[str]) -> None:
        errors = command.communicate(timeout=PATIENCE_SECONDS)[1]
        self.assertEqual(command.returncode, 1)
        self.assertIn(f"cannot go on without {', '.join(sorted(lost))};", errors)
        self.release()
        self.troth("up")
        (job,) = self.jobs()
        self.assertEqual(self.wait(job["id"])["result"], "hello")

    def test_the_job_goes_on_without_a_keeper_that_was_stopped(self) -> None:
        command = self.start_held(2)
        self.end([self.machine("m1")["keeper_pid"]])
        self.assert_finishes(command)

    def test_a_named_folder_keeps_the_job_for_a_keeper_that_was_stopped(self) -> None:
        command = self.start_held(2, "--dir", self.dir)
        self.end([self.machine("m1")["keeper_pid"]])
        self.assert_gives_up(command, ["m1"])

    def test_a_named_folder_keeps_the_job_whose_inputs_are_on_stopped_keepers(self) -> None:
        command = self.start_held(5, "--dir", self.dir)
        (job,) = self.jobs()
        holders = [copy["machine"] for copy in job["input_copies"]]
        pids = {machine["name"]: machine["keeper_pid"] for machine in self.status()["machines"]}
        for pid in pids.values():
            os.kill(pid, signal.SIGSTOP)  # or they would copy it again
        for file in self.dir.glob("machines/*/cache/*"):
            file.unlink()  # as if the others had not been sent the program yet
        self.end([pids.pop(name) for name in holders])
        for pid in pids.values():
            os.kill(pid, signal.SIGCONT)
        eventually("it waits for them", lambda: "program and inputs need" in self.job(job["id"]).get("waiting", ""))
        self.assert_gives_up(command, holders)

    def test_the_job_outlives_a_change_of_credentials(self) -> None:
        command = self.start_held(2, "--dir", self.dir)
        self.troth("rekey")
        self.assert_finishes(command)
