"""A job does without a silent machine before it is down, where the cluster's record allows that."""

import os
import signal
import time
import unittest
from typing import Any

from harness import ClusterTest, eventually


class SilenceCase(ClusterTest):
    def silences(self) -> Any:
        return eventually("a coordinator answers", lambda: self.status()["silences"])

    def log(self) -> str:
        return "".join(log.read_text() for log in self.dir.glob("machines/*/keeper.log"))

    def plain_machines(self) -> list[Any]:
        """Those that run the job, and have neither the catalog nor other keepers under them."""
        status = self.status()
        special = {status["coordinator"], *status["catalog"]["holders"]}
        special |= {each["parent"] for each in status["machines"]}
        return [
            each
            for each in status["machines"]
            if each["name"] not in special and each["state"] == "up" and each["node_pids"]
        ]

    def send(self, machine: Any, number: signal.Signals) -> None:
        for pid in (machine["keeper_pid"], *machine["node_pids"]):
            os.kill(pid, number)

    def await_running(self, job: str, attempt: int) -> Any:
        def entry() -> Any:
            last = self.job(job)["history"][-1]
            return last["attempt"] >= attempt and last["running_at"] and last

        return eventually(f"attempt {attempt} runs", entry)


class SilenceTest(SilenceCase):
    def try_to_become_quick(self, machines: int, options: tuple[object, ...]) -> str:
        """Gives a new cluster a job and one silent loss. Returns the job, unless the host has made it pause."""
        self.clean_up()
        self.dir = self.scratch / f"cluster-{time.monotonic_ns()}"
        self.up(machines, "--memory", "256M")
        job = self.submit_held(options=options)
        self.await_running(job, 1)
        self.assertIsNone(self.silences()["limit_seconds"])
        self.send(self.plain_machines()[-1], signal.SIGSTOP)
        self.await_running(job, 2)
        self.assertEqual(self.silences()["quick_give_ups"], 0)
        eventually("it has been watched", lambda: self.silences()["watched_seconds"] > 10)
        return job if (self.silences()["limit_seconds"] or 9) < 1 else ""

    def quick_job(self, machines: int = 8, options: tuple[object, ...] = ()) -> str:
        return eventually("a cluster is quick", lambda: self.try_to_become_quick(machines, options))

    def test_a_job_does_without_a_silent_machine_which_is_then_down_as_usual(self) -> None:
        job = self.quick_job()
        victim = self.plain_machines()[0]
        self.send(victim, signal.SIGSTOP)
        self.assertNotEqual(self.await_running(job, 3)["checkpoint"], 0)
        eventually("it is down", lambda: self.machine(victim["name"])["state"] == "down")
        record = self.silences()
        self.assertEqual((record["quick_give_ups"], record["false_alarms"], record["silent_losses"]), (1, 0, 2))
        self.release()
        self.assertEqual(self.wait(job)["history"][1]["lost"]["names"], [victim["name"]])

    def test_a_false_alarm_costs_only_a_restart_and_enters_the_record(self) -> None:
        def raise_false_alarm() -> Any:
            job = self.quick_job()
            victim, term = self.plain_machines()[0], self.status()["term"]
            self.send(victim, signal.SIGSTOP)
            eventually("it is written off", lambda: f"jobs do without {victim['name']}," in self.log())
            self.send(victim, signal.SIGCONT)
            eventually("it is back", lambda: self.machine(victim["name"])["state"] == "up")
            # On a starved host, this test may itself be too late to wake it.
            return self.silences()["silent_losses"] == 1 and (job, victim["name"], term)

        job, name, term = eventually("a machine wakes in time", raise_false_alarm)
        record = self.silences()
        self.assertEqual((record["false_alarms"], record["longest_pauses"][0]["machine"]), (1, name))
        self.assertGreater(record["limit_seconds"] or 9, record["longest_pauses"][0]["seconds"])
        self.assertNotIn(f"{name} is down", self.log())
        self.assertEqual((self.status()["term"], self.machine(name)["sitting_out"]), (term, False))
        self.assertIn(f"attempt 2 stops: {name} was lost", self.log())
        self.release()
        self.wait(job)

    def test_a_job_with_no_checkpoints_waits_until_the_machine_is_down(self) -> None:
        job = self.quick_job(options=("--no-checkpoints",))
        self.send(self.plain_machines()[0], signal.SIGSTOP)
        self.await_running(job, 3)
        self.assertEqual(self.silences()["quick_give_ups"], 0)

    def test_machines_that_fall_silent_together_get_the_usual_time(self) -> None:
        job = self.quick_job(machines=10)
        for victim in self.plain_machines():
            self.send(victim, signal.SIGSTOP)
        eventually("they are down", lambda: self.silences()["silent_losses"] == 5)
        self.assertEqual(self.silences()["quick_give_ups"], 0)
        self.assertEqual(self.job(job)["state"], "running")


if __name__ == "__main__":
    unittest.main()
