"""Notice, retiring, growing, holding and priorities lose no work."""

import collections
import contextlib
import os
import shutil
import signal
import subprocess
from typing import Any

from harness import BIN, ClusterTest, eventually

# No deadline of a drain can pass, however loaded the host, and a keeper that waits one out fails its test.
LONG_GRACE = ("--grace", 1000)


class RaceCase(ClusterTest):
    marks: tuple[str, ...] = ()

    def race(self, *options: object) -> str:
        """Returns once it runs. It makes no checkpoint unless it is asked to."""
        self.log = self.scratch / "legs"
        self.environment.setdefault("TROTH_CHECKPOINT_MS", "1000000")
        program = (BIN.parent / "tests/relay_race", self.log, self.release_file)
        job = self.troth("submit", *options, "--", *program, *self.marks).strip()
        self.await_legs()
        return job

    def legs(self) -> list[str]:
        return self.log.read_text().split() if self.log.exists() else []

    def await_legs(self) -> None:
        before = len(self.legs())
        eventually("the job works", lambda: len(self.legs()) > before + 50)

    def await_running(self, job: str, machines: int) -> None:
        def runs() -> bool:
            last = (self.job(job).get("history") or [{}])[-1]
            return bool(last.get("machines") == machines and last["running_at"] and not last["ended_at"])

        eventually(f"it runs on {machines}", runs)

    def assert_nothing_repeated(self, job: str) -> Any:
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["leaked_promises"]), ("16", 0))
        repeated = [leg for leg, count in collections.Counter(self.legs()).items() if count > 1]
        # A machine that hears of the pause late may run a leg after the cut.
        self.assertLess(len(repeated), 50, report["history"])
        self.assertNotIn(0, [attempt["checkpoint"] for attempt in report["history"][1:]])
        return report

    def settle(self) -> Any:
        eventually("the catalog has its holders", lambda: not self.status()["catalog"]["healing"])
        return self.status()

    def names(self) -> list[str]:
        return [machine["name"] for machine in self.status()["machines"]]

    def give_notice(self, *names: str) -> None:
        pids = {each["keeper_pid"] for each in self.status()["machines"] if each["name"] in names}
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        eventually("they have stopped", lambda: not pids & set(self.processes()))

    def wipe(self, *names: str) -> None:
        for name in names:
            for part in ("kept", "cache", "checkpoints", "catalog"):
                shutil.rmtree(self.folder(name) / part, ignore_errors=True)

    def add(self, name: str) -> None:
        join = ",".join(each["address"] for each in self.status()["machines"] if each["state"] == "up")
        options = ("--name", name, "--workers", 1, "--join", join, "--credentials", self.dir / "credentials")
        self.succeed("keeper", "--dir", self.folder(name), "--detach", *options)


class NoticeTest(RaceCase):
    def test_half_of_sixteen_leave_with_the_coordinator_and_every_holder(self) -> None:
        self.up(16, *LONG_GRACE)
        done = [self.wait(self.submit("--say", number, options=("--machines", 1))) for number in range(4)]
        self.environment["TROTH_CHECKPOINT_MS"] = "2000"
        job = self.race()
        status = self.settle()
        first = [status["coordinator"], *status["catalog"]["holders"]]
        first += [copy["machine"] for copy in done[0]["result_copies"]]
        partners = [f"m{(int(name[1:]) + 8) % 16}" for name in first]
        leaving = list(dict.fromkeys(first + partners + self.names()))[:8]
        self.give_notice(*leaving)
        self.wipe(*leaving)
        self.await_running(job, 8)
        report = self.assert_nothing_repeated(job)
        self.assertEqual([attempt["machines"] for attempt in report["history"]], [16, 8])
        self.assertEqual([self.troth("result", each["id"]) for each in done], [f"{n}\n" for n in range(4)])
        self.troth("up")
        self.assertEqual(self.wait(self.submit())["machines"], 16)

    def test_all_stop_whole(self) -> None:
        self.up(4, *LONG_GRACE)
        job = self.race()
        self.give_notice(*self.names())
        self.troth("up")
        self.assert_nothing_repeated(job)

    def test_a_job_that_cannot_cut_goes_on_from_its_last_checkpoint(self) -> None:
        self.up(4, "--grace", 20)
        job = self.submit_held("--stops-saving-while", self.scratch / "pause")
        self.await_checkpoint(job)
        (self.scratch / "pause").mkdir()
        pair = ("m1", "m3") if self.settle()["coordinator"] in ("m0", "m2") else ("m0", "m2")
        for name in pair:
            os.kill(self.machine(name)["keeper_pid"], signal.SIGTERM)
        eventually("status says why they stay", lambda: f"cannot stop yet: job {job}" in self.troth("status"))
        self.await_running(job, 2)
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0)


class SmallNoticeTest(RaceCase):
    def test_a_lone_machine_stops_whole(self) -> None:
        self.up(1, *LONG_GRACE)
        job = self.race()
        self.give_notice("m0")
        self.troth("up")
        self.assert_nothing_repeated(job)

    def test_both_holders_of_a_mirror_leave(self) -> None:
        (self.scratch / "not-a-program").touch()
        self.up(4, *LONG_GRACE, "--etcd", self.scratch / "not-a-program")
        job = self.wait(self.submit())["id"]
        holders = self.settle()["catalog"]["holders"]
        self.give_notice(*holders)
        self.wipe(*holders)
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_the_only_machine_that_stays_gets_everything(self) -> None:
        self.up(4, *LONG_GRACE)
        report = self.wait(self.submit())
        first = [copy["machine"] for copy in report["result_copies"]] + self.settle()["catalog"]["holders"]
        leaving = list(dict.fromkeys(first))[:3]
        self.give_notice(*leaving)
        self.wipe(*leaving)
        self.troth("forget", *leaving)
        self.assertEqual(self.troth("result", report["id"]), "hello\n")

    def test_a_job_of_one_machine_outlasts_that_and_its_spare(self) -> None:
        self.up(4, *LONG_GRACE)
        self.environment["TROTH_CHECKPOINT_MS"] = "1000"
        job = self.race("--machines", 1)
        self.give_notice("m0", "m1")
        self.wipe("m0", "m1")
        self.assert_nothing_repeated(job)


class ResizingTest(RaceCase):
    def test_several_machines_retire_in_one_restart(self) -> None:
        self.up(6)
        self.environment["TROTH_CHECKPOINT_MS"] = "2000"
        job = self.race()
        first = int(self.settle()["coordinator"][1:])
        self.troth("retire", *(f"m{(first + step) % 6}" for step in (3, 0, 1)))
        report = self.assert_nothing_repeated(job)
        self.assertEqual([attempt["machines"] for attempt in report["history"]], [6, 3])

    def test_a_new_machine_is_used_without_waiting_for_a_checkpoint(self) -> None:
        self.up(3)
        job = self.race()
        self.add("m3")
        self.await_running(job, 4)
        self.assert_nothing_repeated(job)


class SlowHoldTest(ClusterTest):
    def test_a_hold_waits_for_nodes_whose_keeper_has_yet_to_hear_of_it(self) -> None:
        self.up(3)
        job = self.submit_held()
        self.await_checkpoint(job)
        status = self.status()
        slow, other = (each for each in status["machines"] if each["name"] != status["coordinator"])
        node = self.node_pid(other["name"])
        os.kill(slow["keeper_pid"], signal.SIGSTOP)
        os.kill(node, signal.SIGKILL)
        self.troth("hold", job)
        self.assertEqual(self.machine(slow["name"])["state"], "down", "its nodes run, and it is not given up")


class HoldTest(RaceCase):
    def test_a_held_job_frees_its_machines_and_ends_on_others_after_down_and_up(self) -> None:
        self.up(4, *LONG_GRACE)
        job = self.race()
        self.troth("hold", job)
        eventually("its nodes are gone", lambda: not any(each["node_pids"] for each in self.status()["machines"]))
        self.troth("down")
        self.troth("up")
        self.assertEqual(self.wait(self.submit())["machines"], 4)
        self.give_notice("m1", "m3")
        self.wipe("m1", "m3")
        self.assertEqual((self.job(job)["state"], self.job(job)["attempts"]), ("held", 1))
        self.troth("resume", job)
        self.assertEqual(self.assert_nothing_repeated(job)["machines"], 2)

    def test_a_held_jobs_checkpoint_is_copied_again_as_its_machines_die(self) -> None:
        self.up(5)
        job = self.race("--machines", 1)
        self.troth("hold", job)
        for victim in ("m0", "m1"):
            self.settle()
            self.kill_machines(victim)
            self.wipe(victim)
            eventually("it has two", lambda: len(list(self.dir.glob(f"machines/*/checkpoints/{job}/parts/1-*"))) > 1)
        self.troth("resume", job)
        self.assert_nothing_repeated(job)

    def test_a_held_jobs_checkpoint_is_copied_to_a_second_failure_domain(self) -> None:
        self.up(3, "--failure-domain", "old")
        job = self.race()
        self.troth("hold", job)
        self.add("m3")
        parts = self.folder("m3") / "checkpoints" / job / "parts"
        eventually("the machine with no label has every part", lambda: len(list(parts.glob("1-*"))) == 3)
        self.troth("resume", job)
        self.assert_nothing_repeated(job)

    def test_what_can_be_held(self) -> None:
        self.up()
        unsaved = self.submit_held(options=("--no-checkpoints",))
        self.await_running(unsaved, 1)
        self.assert_refused("would lose all its work", "hold", "--dir", self.dir, unsaved)
        queued, cancelled = self.submit(), self.submit()
        for job in (queued, queued, cancelled):
            self.troth("hold", job)
        self.release()
        self.wait(self.submit())
        self.assertEqual(self.job(queued)["state"], "held")
        self.troth("cancel", cancelled)
        self.wait(cancelled, "cancelled")
        self.troth("resume", queued)
        self.wait(queued)
        self.assert_refused("has ended", "hold", "--dir", self.dir, queued)
        self.assert_refused("no job", "resume", "--dir", self.dir, "unknown")


class PriorityTest(RaceCase):
    def submit_until(self, gate: str, *options: object) -> str:
        return self.submit("--until", self.scratch / gate, options=options)

    def test_a_long_job_shrinks_or_waits_for_urgent_ones_and_grows_back(self) -> None:
        self.up(4)
        job = self.race("--machines", "2:4")
        first = self.submit_until("first", "--priority", 1, "--machines", 1)
        self.await_running(first, 1)
        self.await_running(job, 3)
        self.await_legs()
        second = self.submit_until("second", "--priority", 2, "--machines", 2)
        eventually("it waits for both", lambda: set(self.job(job)["waits_for"]) == {first, second})
        self.assertIn("it needs 2 machines, and can have 1", self.troth("status"))
        for gate, urgent in (("first", first), ("second", second)):
            (self.scratch / gate).mkdir()
            self.assertEqual(self.wait(urgent)["attempts"], 1)
        self.await_running(job, 4)
        report = self.assert_nothing_repeated(job)
        # A trunk that is on one machine by then need not stop for the first.
        stoppers = (first, second) if self.marks else (first,)
        self.assertIn(report["history"][0]["ended_because"], [f"it gives way to job {each}" for each in stoppers])

    def test_a_small_job_fills_an_idle_machine_until_an_earlier_job_can_start(self) -> None:
        self.up(3)
        first = self.submit_until("first", "--machines", 2)
        wide = self.submit()
        small = self.race("--machines", 1)
        self.assertEqual(self.job(wide)["waits_for"], [first])
        (self.scratch / "first").mkdir()
        self.assertEqual(self.wait(wide)["machines"], 3)
        self.assert_nothing_repeated(small)

    def test_a_job_that_cannot_cut_gives_way_all_the_same(self) -> None:
        self.up(2)
        job = self.submit_held("--stops-saving-while", self.scratch)
        self.await_running(job, 2)
        self.wait(self.submit(options=("--priority", 1)))
        self.release()
        self.assertIn("could not be saved in time", self.wait(job)["history"][0]["ended_because"])

    def test_a_job_waits_for_its_least_and_holds_up_no_other(self) -> None:
        self.up(1)
        for wrong in ("0", "0:1", "3:2", "1:", ":2", "1:2:3", "-1", "99999999999"):
            self.assert_refused("MIN:MAX", "submit", "--dir", self.dir, f"--machines={wrong}", *self.scripted())
        job = self.submit(options=("--machines", "2:3", "--priority", 5))
        self.wait(self.submit(options=("--no-checkpoints", "--priority", -5)))
        self.assertIn("asks for at least 2", self.job(job)["waiting"])
        self.add("m1")
        self.assertEqual(self.wait(job)["machines"], 2)


class AllocationTest(RaceCase):
    def test_the_next_allocation_repeats_nothing_whichever_processes_got_the_signal(self) -> None:
        self.log = self.scratch / "legs"
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        options = ("--machines", 3, "--workers", 1, *LONG_GRACE, "--checkpoint-dir", "saved", "--resume", "race")
        program = (BIN.parent / "tests/relay_race", self.log, self.release_file)
        command = list(map(str, (BIN / "troth", "run", *options, "--continue", "--", *program)))
        earlier: list[str] = []
        for whom in ("the command", "all", "none"):
            with subprocess.Popen(command, env=self.environment, cwd=self.scratch, stdin=subprocess.DEVNULL) as run:
                self.await_legs()
                if whom == "none":
                    self.release()
                for pid in {"the command": [run.pid], "all": self.processes(), "none": []}[whom]:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGTERM)
            earlier += self.legs()
            self.log.unlink()  # or it would be an input of the next run
        self.assertEqual(run.returncode, 0)
        self.assertLess(len(earlier) - len(set(earlier)), 50)


class ReplacementTest(RaceCase):
    def test_machines_that_are_replaced_leave_the_list_and_rekey_works(self) -> None:
        self.up(3, *LONG_GRACE)
        job = self.wait(self.submit())["id"]
        for number, end in enumerate((self.kill_machines, self.give_notice, self.kill_machines)):
            self.settle()
            end(f"m{number}")
            eventually("it is down", lambda: self.machine(f"m{number}")["state"] == "down")
            self.add(f"m{number + 3}")
            expected = [f"m{number + step}" for step in (1, 2, 3)]
            eventually("it has left the list", lambda: self.names() == expected)
            eventually("the new one holds the catalog", lambda: self.status()["catalog"]["holders"] == expected)
        self.troth("rekey")
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_machines_with_the_last_copies_stay_listed_and_may_return(self) -> None:
        self.up(5)
        report = self.wait(self.submit())
        holders = [copy["machine"] for copy in report["result_copies"]]
        self.settle()
        stopped = [self.machine(name)["keeper_pid"] for name in holders]
        for pid in stopped:
            os.kill(pid, signal.SIGSTOP)
        eventually("they are down", lambda: all(self.machine(name)["state"] == "down" for name in holders))
        self.add("m5")
        self.add("m6")
        self.troth("ready", "--machines", 5)
        self.settle()
        self.kill_machines("m6")
        eventually("it is down", lambda: self.machine("m6")["state"] == "down")
        self.add("m7")
        eventually("one that has nothing leaves the list", lambda: "m6" not in self.names())
        self.assertLessEqual(set(holders), set(self.names()))
        for pid in stopped:
            os.kill(pid, signal.SIGCONT)
        self.troth("ready", "--machines", 7)
        self.assertEqual(self.troth("result", report["id"]), "hello\n")
