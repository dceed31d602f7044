"""What a driver has sent and been given, checked after its job has met the cluster's other features."""

import contextlib
import os
import pathlib
import signal
import subprocess

from harness import BIN, PATIENCE_SECONDS, eventually
from lives.test_set_aside import SetAsideCase
from test_driver import DriverTest


class RecordTest(DriverTest):
    def await_gets(self) -> None:
        """Waits for more than can have been on their way."""
        before = self.record.read_text().count("get")
        eventually("it goes on", lambda: self.record.read_text().count("get") > before + 100)

    def cut_power(self, driver: int) -> None:
        spared = {driver, *map(int, pathlib.Path(f"/proc/{driver}/task/{driver}/children").read_text().split())}
        victims = set(self.processes()) - spared
        for how in (signal.SIGSTOP, signal.SIGKILL):
            for pid in victims:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, how)
        eventually("all have gone", lambda: set(self.processes()) <= spared)

    def test_every_value_and_file_is_right_under_a_tight_budget_whatever_befalls_the_job(self) -> None:
        self.up(4, "--memory", "64M")
        self.record = self.scratch / "record"
        with self.record.open("w") as record, (self.scratch / "errors").open("w") as errors:
            driver = subprocess.Popen(
                [BIN.parent / "tests/bookkeeper", self.release_file],
                env={**self.environment, "TROTH_CLUSTER": str(self.dir), "TROTH_COMMAND": str(BIN / "troth")},
                cwd=self.scratch,
                stdout=record,
                stderr=errors,
            )
        self.await_gets()
        job = self.status()["jobs"][0]["id"]

        self.troth("hold", job)
        self.troth("resume", job)
        self.await_gets()
        self.wait(self.submit(options=("--priority", 9, "--machines", 2)))
        self.await_gets()
        self.cut_power(driver.pid)
        self.troth("up")
        self.await_gets()
        self.troth("retire", self.root(job)["name"])
        self.await_gets()
        self.kill_machines(self.status()["coordinator"])
        self.await_gets()
        self.restart(job)
        self.await_gets()
        self.release()

        self.assertEqual(driver.wait(PATIENCE_SECONDS), 0)
        lines = [line.split(maxsplit=2) for line in self.record.read_text().splitlines()]
        self.assertEqual({kind for kind, _, _ in lines}, {"get", "emit"})
        for kind, first, second in lines:
            self.assertEqual(first if kind == "get" else (self.scratch / first).read_text(), second)
        report = self.wait(job)
        self.assertEqual(report["leaked_promises"], 0)
        self.assertGreater(report["evicted_bytes"], 0)


class PastTest(DriverTest, SetAsideCase):
    def test_a_catalog_that_has_gone_back_gives_no_second_value(self) -> None:
        self.up(2)
        job = self.connect(TROTH_CHECKPOINT_MS=100)
        self.await_checkpoint(job)
        self.back_up("m0", "m1")
        self.troth("up")
        self.order("clock time")
        self.assertRegex(self.ask("get time"), "^[0-9]+$")
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        self.restore("m0", "m1")
        self.troth("up")
        self.assertRegex(self.ask("get time"), "^error: .* lost .* promise #[0-9a-f]{16}")
        self.order("fib later 11")
        self.assertEqual(self.ask("get later"), "89")
        self.end(1)

    def test_a_catalog_that_lacks_the_job_says_so(self) -> None:
        self.up(2)
        self.back_up("m0", "m1")
        self.troth("up")
        self.connect()
        self.restore("m0", "m1")
        self.troth("up")
        self.assertRegex(self.ask("get first"), "^error: .* which this catalog lacks")
        self.end()
