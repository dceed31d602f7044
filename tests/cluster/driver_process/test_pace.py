"""A driver waits only for its own backlog, and then says so. pacer.cpp is the program."""

import os
import resource
import signal
import subprocess
import time
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually


class PaceTest(ClusterTest):
    def begin(self, way: str, **variables: str) -> None:
        self.output = self.scratch / "output"
        if self.dir.exists():
            variables.update(TROTH_CLUSTER=str(self.dir), TROTH_COMMAND=str(BIN / "troth"))
        with self.output.open("w") as output, (self.scratch / "errors").open("w") as errors:
            self.driver = subprocess.Popen([BIN.parent / "tests/pacer", way], cwd=self.scratch,
                                           env={**self.environment, "TROTH_WORKERS": "2", **variables},
                                           stdin=subprocess.DEVNULL, stdout=output, stderr=errors)

    def expect(self, *lines: object) -> None:
        eventually(f"it has printed {lines}", lambda: self.output.read_text().split() == list(map(str, lines)))

    def own_job(self) -> Any:
        return eventually("it has a job", lambda: self.status()["jobs"][0])

    def end(self, *lines: object) -> None:
        self.assertEqual(self.driver.wait(PATIENCE_SECONDS), 0, (self.scratch / "errors").read_text())
        self.expect(*lines)


class CreditTest(PaceTest):
    def test_one_calls_many_tasks_hold_up_no_later_call(self) -> None:
        self.begin("beside")
        self.expect(10000)
        self.release()
        self.end(10000, 6000)

    def test_unfinished_calls_hold_up_later_calls_but_no_get(self) -> None:
        self.up(2)
        self.begin("behind")
        self.expect(3)
        job = self.own_job()["id"]
        eventually("calls pile up", lambda: self.job(job)["tasks_waiting"] > 3000)
        self.await_checkpoint(job)
        self.assertLess(self.job(job)["tasks_waiting"], 6000)
        self.release()
        self.end(3, 8999)


class LogTest(PaceTest):
    TOTAL = 39960 + sum(20000 * (i % 7) for i in range(1000, 40001, 1000))

    def test_a_log_that_no_checkpoint_shortens_goes_to_a_file_and_is_sent_again(self) -> None:
        self.up(2)
        self.begin("log")
        self.expect(0)
        job = self.own_job()["id"]
        nodes = [self.node_pid(machine["name"]) for machine in self.status()["machines"]]
        for pid in *nodes, self.driver.pid:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
        (self.scratch / "go").mkdir()
        eventually("it says why it waits", lambda: "the driver waits" in (self.scratch / "errors").read_text())
        resource.prlimit(self.driver.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        self.expect(0, self.TOTAL)
        self.assertEqual(self.job(job)["attempts"], 1)
        os.kill(nodes[0], signal.SIGKILL)
        self.release()
        self.end(0, self.TOTAL, self.TOTAL)
        self.assertLess(self.wait(job)["history"][-1]["restored_tasks"], 1000)


class PauseTest(PaceTest):
    def test_holds_leave_a_memo_open(self) -> None:
        self.up(1)
        self.begin("memo", TROTH_SUBMIT="--machines 1", TROTH_CHECKPOINT_MS="50")
        self.expect(184756)
        job = self.own_job()["id"]
        self.up(2)
        self.await_checkpoint(job, 2)
        # The final cut waits, with the job paused, until this keeper has its copy of the one before.
        partner = self.machine("m1")["keeper_pid"]
        os.kill(partner, signal.SIGSTOP)
        time.sleep(0.3)
        hold = self.start("hold", "--dir", self.dir, job)
        time.sleep(0.8)
        os.kill(partner, signal.SIGCONT)
        hold.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual(self.job(job)["state"], "held")
        self.troth("resume", job)
        self.release()
        self.end(184756, 118264581564861424)

    def test_a_driver_that_drops_many_remotes_takes_back_its_machines(self) -> None:
        self.up(2)
        self.begin("drop")
        self.expect(2)
        job = self.own_job()["id"]
        lowly = self.submit_held(options=("--priority", -5))
        eventually("the machines are lent", lambda: self.job(lowly).get("machines") == 2)
        urgent = self.submit("--until", self.scratch / "never", options=("--priority", 5))
        eventually("the urgent job runs", lambda: self.job(urgent).get("checkpoints", 0) > 0)
        (self.scratch / "go").mkdir()
        eventually("the driver calls", lambda: not self.job(job)["idle"])
        time.sleep(4)  # for which the call has waited when the job starts
        self.troth("cancel", urgent)
        self.end(2, 42)
