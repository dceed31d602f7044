"""Every retry makes progress, or is counted."""

import fcntl
import os
import re
import signal

from envoys import EnvoyCase
from harness import eventually


class RetryTest(EnvoyCase):
    def await_end_within(self, job: str, attempts: int) -> None:
        ends = ("done", "failed")
        eventually("it ends", lambda: (now := self.job(job))["attempts"] > attempts or now["state"] in ends)
        self.assertLessEqual(self.job(job)["attempts"], attempts)

    def test_checkpoints_with_no_new_work_do_not_excuse_a_task_that_kills_its_node(self) -> None:
        self.up()
        job = self.envoy("perish", options=("--env", "TROTH_CHECKPOINT_MS=50"))
        self.await_end_within(job, 30)
        report = self.wait(job, "failed")
        self.assertIn("nodes died in 20 attempts", report["error"])
        self.assertGreater(report["checkpoints"], 1)

    def test_a_shared_input_that_does_not_open_ends_the_attempt(self) -> None:
        self.up(2)
        (self.scratch / "loads").write_text("12345")
        self.submit_held()
        job = self.envoy("stamp", self.release_file, options=("--shared-input", "loads"))
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with (self.scratch / "loads").open() as leased:
            fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # whoever else opens it now waits
            self.release()
            eventually("it is named", lambda: "loads has not opened" in self.job(job)["last_failure"])
        self.wait(job)

    def test_a_checkpoint_that_cannot_be_replayed_is_not_fetched_for_ever(self) -> None:
        self.up(2)
        job = self.envoy("stamp", self.release_file, options=("--machines", 1, "--env", "TROTH_CHECKPOINT_MS=100"))
        eventually("it has run for a while", lambda: self.job(job)["tasks"] > 2)
        self.await_checkpoint(job)
        os.kill(next(pid for machine in self.status()["machines"] for pid in machine["node_pids"]), signal.SIGKILL)
        self.release()
        self.await_end_within(job, 10)
        self.assertGreater(self.wait(job)["attempts"], 2)

    def test_the_catalog_knows_since_when_a_job_has_waited(self) -> None:
        self.up()
        self.submit_held(options=("--priority", 5))
        self.submit()
        records = self.folder("m0") / "catalog/records"
        eventually("it is recorded", lambda: re.search(rb'watched_since\W+[1-9]', records.read_bytes()))
