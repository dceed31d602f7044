"""A machine goes only on evidence that nothing needs it."""

import os
import signal

from giving_way.test_giving_way import LONG_GRACE, RaceCase
from harness import BIN, eventually


class StarterTest(RaceCase):
    def hold_licensed(self, *licensed: str) -> str:
        self.up(3)
        for name in licensed:
            (self.scratch / name).touch()
        job = self.troth("submit", "--machines", 1, "--", BIN.parent / "tests/licensed", self.scratch).strip()
        eventually("it has worked", (self.scratch / "log").exists)
        self.await_running(job, 1)
        self.troth("hold", job)
        return job

    def finish(self, job: str) -> None:
        self.troth("resume", job)
        self.troth("send", job, "end", os.devnull)
        self.assertEqual(self.wait(job)["result"], "0")

    def test_the_only_machine_that_can_start_a_held_job_retires_once_that_has_ended(self) -> None:
        job = self.hold_licensed("m0")
        retire = ("retire", "--dir", self.dir, "--timeout", 2, "m0")
        self.assert_refused("is not yet retired", *retire)
        eventually("it says why", lambda: "on m2, licensed did not start" in self.attempt(*retire)[2])
        self.finish(job)
        self.troth("retire", "m0")

    def test_a_trial_start_finds_another_machine_and_runs_no_task(self) -> None:
        job = self.hold_licensed("m0", "m2")
        self.troth("retire", "m0")
        self.assertEqual(((self.scratch / "log").read_text(), self.job(job)["attempts"]), ("m0\n", 1))
        eventually("the trials leave nothing", lambda: not list(self.dir.glob("machines/m[12]/*/trial-*")))
        self.finish(job)

    def test_a_job_that_starts_nowhere_keeps_no_machine(self) -> None:
        self.up(3)
        self.submit_held()
        self.troth("submit", "--", BIN.parent / "tests/licensed", self.scratch)
        self.troth("retire", "m1")

    def test_a_job_that_comes_after_the_command_needs_no_trial(self) -> None:
        self.up(3)
        blocker = self.submit_held(options=("--no-checkpoints",))
        self.await_running(blocker, 3)
        name = next(name for name in self.names() if name != self.settle()["coordinator"])
        with self.start("retire", "--dir", self.dir, "--timeout", 60, name) as retiring:
            eventually("it is retiring", lambda: self.machine(name)["retiring"])
            self.submit("--main-seconds", 1000)
            self.release()
            self.assertEqual(retiring.communicate()[0], f"{name} is retired\n")

    def test_an_idle_coordinator_waits_for_a_job_that_cannot_save(self) -> None:
        self.up(3)
        coordinator = self.settle()["coordinator"]
        jobs = [self.submit_held(options=("--machines", 1, "--no-checkpoints")) for _ in range(3)]
        for job in jobs:
            self.await_running(job, 1)
        (own,) = self.machine(coordinator)["jobs"]
        self.troth("cancel", own)
        self.assert_refused("it coordinates job", "retire", "--dir", self.dir, "--timeout", 2, coordinator)
        self.release()
        self.assertEqual([self.wait(job)["attempts"] for job in jobs if job != own], [1, 1])
        self.troth("retire", coordinator)


class EvidenceTest(RaceCase):
    def finish_apart(self, machines: int) -> tuple[str, list[str], list[str]]:
        """Returns a done job, the holders of its result, and the other machines."""
        self.up(machines, *LONG_GRACE)
        report = self.wait(self.submit())
        holders = [copy["machine"] for copy in report["result_copies"]]
        self.settle()
        self.keepers = {each["name"]: each["keeper_pid"] for each in self.status()["machines"]}
        return report["id"], holders, [name for name in self.keepers if name not in holders]

    def running(self, names: list[str]) -> list[str]:
        processes = self.processes()
        return [name for name in names if self.keepers[name] in processes]

    def assert_notice_waits_for(self, words: str, names: list[str]) -> None:
        for name in names:
            os.kill(self.keepers[name], signal.SIGTERM)

        def is_decided() -> bool:
            needs = [self.machine(name).get("draining") or "" for name in self.running(names)]
            return not needs or any(words in need for need in needs)

        eventually("they say what they wait for", is_decided)
        self.assertTrue(self.running(names))

    def assert_result_outlasts(self, job: str, names: list[str]) -> None:
        eventually("they have stopped", lambda: not self.running(names))
        self.wipe(*names)
        self.troth("forget", *names)
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_notice_waits_for_a_machine_that_stays_and_is_away(self) -> None:
        job, holders, (other,) = self.finish_apart(3)
        self.kill_machines(other)
        eventually("it is down", lambda: self.machine(other)["state"] == "down")
        self.assert_notice_waits_for("no machine that stays is up", holders)
        self.succeed("keeper", "--dir", self.folder(other), "--detach")
        self.assert_result_outlasts(job, holders)

    def test_notice_waits_for_a_copy_that_only_the_catalog_says_is_there(self) -> None:
        job, (staying, holder), (other,) = self.finish_apart(3)
        kept = self.folder(staying) / "kept"
        kept.rename(self.scratch / "lost")
        kept.touch()
        eventually("the loss is seen", lambda: self.job(job)["note"] or list(self.folder(other).glob("kept/*/*")))
        self.assert_notice_waits_for("must be copied", [holder, other])
        kept.unlink()
        self.assert_result_outlasts(job, [holder, other])
