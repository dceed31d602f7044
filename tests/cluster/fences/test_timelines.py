"""Nothing that ran or followed before a catalog went back counts afterwards, wherever that catalog is kept."""

import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time
import unittest
from typing import Any

from envoys import EnvoyCase, contents
from harness import BIN, PATIENCE_SECONDS, eventually
from isolation import isolate
from mail.test_mail import PEN_PAL
from site_etcd import SiteEtcd

DEALER = BIN.parent / "tests/dealer"
PACKAGE = pathlib.Path(__file__).resolve().parents[3] / "python"
PYTHON_FOLLOWER = """
import sys, troth
job = troth.Cluster.join(sys.argv[1]).job(sys.argv[2])
for file in job.emitted():
    file.save("out")
print(job.result())
"""
PYTHON_SENDER = """
import sys, troth
job = troth.Cluster.join(sys.argv[1]).job(sys.argv[2])
job.send("in-0", b"monday")
print("sent", flush=True)
input()
job.read("out-0", timeout=10)
"""


class TimelineCase(EnvoyCase):
    """A subclass has start_cluster(), back_up() and go_back(). The last returns once the catalog answers."""

    machines = 1  # that are up

    def start_cluster(self) -> None:
        raise NotImplementedError

    def back_up(self) -> None:
        raise NotImplementedError

    def go_back(self) -> None:
        raise NotImplementedError

    def revive(self, *names: str) -> None:
        for name in names:
            self.succeed("keeper", "--dir", self.folder(name), "--detach")

    def await_up(self, *names: str) -> None:
        eventually("they are up", lambda: all(self.machine(name)["state"] == "up" for name in names))

    def await_no_message(self, job: str) -> None:
        eventually("the catalog has gone back", lambda: self.job(job).get("messages") == 0)


class Following(TimelineCase):
    def follow(self, job: str) -> "subprocess.Popen[str]":
        return self.start("result", "--dir", self.dir, job, "--follow", "--out", "out")

    def follow_in_python(self, job: str, script: str = PYTHON_FOLLOWER) -> "subprocess.Popen[str]":
        environment = {**self.environment, "PYTHONPATH": str(PACKAGE), "PATH": f"{BIN}:{os.environ['PATH']}"}
        command = [sys.executable, "-c", script, self.dir, job]
        pipes: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        return subprocess.Popen(command, env=environment, cwd=self.scratch, text=True, **pipes)


class Followers(Following):
    def sleep_through(self, fault: Any, follow: Any) -> tuple[int, str]:
        """The follower has the answer to "monday", and hears no more until the job has ended."""
        self.start_cluster()
        job = self.troth("submit", "--", PEN_PAL, "echo").strip()
        eventually("it waits", lambda: "in-0" in self.job(job).get("note", ""))
        self.back_up()
        follower = follow(job)
        self.tell(job, "in-0", "monday")
        eventually("it has the answer", (self.scratch / "out/out-0").exists)
        follower.send_signal(signal.SIGSTOP)
        fault(job)
        self.tell(job, "in-1", "")
        self.wait(job)
        follower.send_signal(signal.SIGCONT)
        errors = follower.communicate(timeout=PATIENCE_SECONDS)[1]
        self.job_id = job
        return follower.returncode, errors

    def assert_fails_by_name(self, follow: Any) -> None:
        def ask_otherwise(job: str) -> None:
            self.go_back()
            self.await_no_message(job)
            self.tell(job, "in-0", "tuesday")

        status, errors = self.sleep_through(ask_otherwise, follow)
        self.assertEqual(status, 1, errors)
        self.assertIn("the catalog has gone back, so files that job", errors)
        self.troth("result", self.job_id, "--out", "again")
        self.assertEqual(contents(self.scratch / "again"), {"out-0": "tuesday"})

    def test_a_follower_fails_by_name(self) -> None:
        self.assert_fails_by_name(self.follow)

    def test_so_does_one_in_python(self) -> None:
        self.assert_fails_by_name(self.follow_in_python)


class Dealing(TimelineCase):
    def words(self, past: str) -> list[str]:
        return [f"{past}{index}" for index in range(self.machines)]

    def begin(self) -> str:
        self.start_cluster()
        options = ("--machines", self.machines, "--env", "TROTH_CHECKPOINT_MS=200")
        job = self.troth("submit", *options, "--", DEALER, self.release_file).strip()
        eventually("it waits", lambda: "load" in self.job(job).get("note", ""))
        return job

    def deal(self, job: str, past: str) -> None:
        self.tell(job, "load", " ".join(self.words(past)))
        for word in self.words(past):
            eventually(f"{word} has been dealt", self.release_file.with_suffix(f".reached-{word}").exists)

    def await_groups(self, job: str) -> Any:
        def settled() -> Any:
            report = self.job(job)
            groups = report.get("groups") or {}
            is_narrow = groups.get("trunk_machines") == 1 and not report["waiting"]
            return is_narrow and report["history"][-1]["running_at"] and groups["running"] == self.machines and report

        return eventually("every machine has a group", settled)

    def open_gates(self, past: str) -> None:
        for word in self.words(past):
            pathlib.Path(f"{self.release_file}-{word}").touch()

    def assert_ends_in(self, job: str, past: str) -> None:
        self.open_gates(past)
        self.assertEqual(self.wait(job)["result"], " ".join(self.words(past)))
        self.troth("result", job, "--out", "out")
        self.assertEqual(contents(self.scratch / "out"), {word: word for word in self.words(past)})

    def bystander(self) -> Any:
        """A machine that neither coordinates nor holds the catalog."""
        status = self.status()
        busy = [status["coordinator"], *status["catalog"]["holders"]]
        return [each for each in status["machines"] if each["state"] == "up" and each["name"] not in busy][-1]


class Groups(Dealing):
    def lose_the_message(self) -> str:
        job = self.begin()
        self.back_up()
        self.deal(job, "lost")
        self.await_groups(job)
        return job

    def test_a_group_emits_nothing_from_a_lost_message_in_its_arguments(self) -> None:
        job = self.lose_the_message()
        self.go_back()
        self.await_no_message(job)
        self.open_gates("lost")
        time.sleep(2)  # in which they would emit
        self.deal(job, "new")
        self.assert_ends_in(job, "new")

    def test_nor_on_a_machine_that_returns_later(self) -> None:
        job = self.lose_the_message()
        sleeper = self.bystander()
        os.kill(sleeper["keeper_pid"], signal.SIGSTOP)
        self.go_back()
        self.await_no_message(job)
        self.open_gates("lost")
        self.tell(job, "load", " ".join(self.words("new")))
        eventually("the job goes on", lambda: (self.job(job)["groups"] or {}).get("running"))
        os.kill(sleeper["keeper_pid"], signal.SIGCONT)
        self.await_up(sleeper["name"])
        time.sleep(2)
        self.assert_ends_in(job, "new")


class SiteTest(Followers, Groups):
    machines = 3

    def start_cluster(self) -> None:
        self.site = SiteEtcd(self, 7100)
        self.up(self.machines + 1, *self.site.options)
        self.away = self.bystander()["name"]
        self.kill_machines(self.away)  # so that nothing is written back
        eventually("it is missed", lambda: self.machine(self.away)["state"] == "down")

    def back_up(self) -> None:
        self.site.back_up("snapshot")

    def go_on_from_the_snapshot(self) -> None:
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])
        self.troth("forget", "--force", self.site.url)

    def go_back(self) -> None:
        self.site.restart("snapshot")
        self.go_on_from_the_snapshot()

    def restart(self, name: str) -> None:
        self.kill_machines(name)
        self.revive(name)
        eventually("a coordinator is elected", lambda: self.status()["coordinator"])
        self.await_up(name)

    def machine_with_two_nodes(self) -> Any:
        """The trunk's comes first, and then its group's."""
        return next(each for each in self.status()["machines"] if len(each["node_pids"]) == 2)

    def test_a_job_begins_again_from_its_root(self) -> None:
        job = self.begin()
        self.deal(job, "kept")
        self.await_groups(job)
        self.await_checkpoint(job)
        self.back_up()
        self.tell(job, "spare", "a write for the snapshot to lack")
        self.go_back()
        self.assert_ends_in(job, "kept")
        report = self.wait(job)
        self.assertIn("the catalog has gone back", [each["ended_because"] for each in report["history"]])
        self.assertEqual(report["restored_tasks"], 0)

    def test_machines_obey_a_root_whose_attempt_has_a_lower_number(self) -> None:
        job = self.begin()
        self.deal(job, "kept")
        self.await_groups(job)
        self.back_up()
        for is_last in (False, False, False, False, True):  # so the next dispatcher has a high number
            attempts = self.await_groups(job)["attempts"]
            root = eventually("the root is known", self.machine_with_two_nodes)
            if is_last:
                self.restart(root["name"])
            else:
                os.kill(root["node_pids"][0], signal.SIGKILL)
            eventually("the trunk restarts", lambda before=attempts: self.job(job).get("attempts", 0) > before)
        self.await_groups(job)
        self.go_back()
        self.assert_ends_in(job, "kept")

    def test_a_machine_that_returns_obeys_a_coordinator_whose_term_is_lower(self) -> None:
        job = self.begin()
        self.back_up()
        for _ in range(4):
            self.restart(self.status()["coordinator"])
        self.deal(job, "lost")
        sleeper = self.bystander()
        others = {each["name"] for each in self.status()["machines"]} - {sleeper["name"], self.away}
        os.kill(sleeper["keeper_pid"], signal.SIGSTOP)
        self.kill_machines(*others)
        self.site.restart("snapshot")
        self.revive(*others)
        self.go_on_from_the_snapshot()
        self.await_no_message(job)
        os.kill(sleeper["keeper_pid"], signal.SIGCONT)
        self.await_up(sleeper["name"])
        self.troth("hold", job)
        self.troth("resume", job)
        self.deal(job, "new")
        self.await_groups(job)
        self.assert_ends_in(job, "new")

    def test_a_write_back_stops_no_group_and_no_follower(self) -> None:
        job = self.begin()
        self.revive(self.away)
        self.await_up(self.away)
        self.back_up()
        follower = self.follow(job)
        self.deal(job, "kept")
        self.await_groups(job)
        self.site.restart("snapshot")
        self.open_gates("kept")
        report = self.wait(job)
        self.assertEqual(report["groups"]["restarts"], 0)
        self.assertNotIn("the catalog has gone back", [each["ended_because"] for each in report["history"]])
        self.assertEqual(follower.communicate(timeout=PATIENCE_SECONDS)[0].split(), self.words("kept"))
        self.assertEqual(follower.returncode, 0)


class OwnCatalogCase(TimelineCase):
    """Only the holders are restored, and nothing tells them so."""

    options: tuple[str, ...] = ()
    backend = "file"

    def start_cluster(self) -> None:
        self.up(self.machines, *self.options)
        eventually("the catalog has settled", lambda: not self.status()["catalog"]["healing"])
        self.assertEqual(self.status()["catalog"]["backend"], self.backend)
        self.holders = self.status()["catalog"]["holders"]

    def back_up(self) -> None:
        for name in self.holders:
            spare = shutil.ignore_patterns("reserve-*", "*.tmp", "*.new", ".*")
            shutil.copytree(self.folder(name) / "catalog", self.scratch / name, ignore=spare)

    def restart_holders(self, restores: bool) -> None:
        self.kill_machines(*self.holders)
        for name in self.holders if restores else ():
            shutil.rmtree(self.folder(name) / "catalog")
            (self.scratch / name).rename(self.folder(name) / "catalog")
        self.revive(*self.holders)
        eventually("a coordinator is elected", lambda: self.status()["coordinator"])

    def go_back(self) -> None:
        self.restart_holders(True)


class FileTest(OwnCatalogCase, Followers):
    def test_a_follower_outlasts_a_crash_that_loses_nothing(self) -> None:
        status, errors = self.sleep_through(lambda _: self.restart_holders(False), self.follow)
        self.assertEqual(status, 0, errors)

    def test_python_awaits_no_answer_to_a_message_that_is_lost(self) -> None:
        self.start_cluster()
        job = self.troth("submit", "--", PEN_PAL, "echo").strip()
        self.back_up()
        with self.follow_in_python(job, PYTHON_SENDER) as sender:
            self.assertEqual(sender.stdout.readline(), "sent\n")
            self.go_back()
            self.assertIn("the catalog has gone back", sender.communicate("\n", PATIENCE_SECONDS)[1])


class MirrorTest(OwnCatalogCase, Followers, Groups):
    machines = 4
    backend = "mirror"

    def start_cluster(self) -> None:
        (self.scratch / "no-etcd").touch()
        self.options = ("--etcd", str(self.scratch / "no-etcd"))
        super().start_cluster()

    def test_a_group_goes_on_while_one_holder_restarts(self) -> None:
        job = self.begin()
        self.deal(job, "kept")
        self.await_groups(job)
        bystander = self.bystander()
        holder = next(name for name in self.holders if name != self.status()["coordinator"])
        self.kill_machines(holder)
        self.revive(holder)
        self.tell(job, "spare", "the catalog answers again")
        self.await_groups(job)
        self.assertLessEqual(set(bystander["node_pids"]), set(self.machine(bystander["name"])["node_pids"]))
        self.assert_ends_in(job, "kept")


class EtcdTest(OwnCatalogCase, Groups):
    machines = 7
    backend = "etcd"


class RunningKeepersTest(EtcdTest):
    """The holders' files are restored while only their etcd is stopped."""

    machines = 4

    def start_cluster(self) -> None:
        super().start_cluster()
        keepers = ",".join(str(self.machine(name)["keeper_pid"]) for name in self.holders)
        self.members = list(map(int, subprocess.check_output(["pgrep", "--parent", keepers, "etcd"]).split()))

    def signal_members(self, number: int) -> None:
        for pid in self.members:
            os.kill(pid, number)

    def back_up(self) -> None:
        self.signal_members(signal.SIGSTOP)
        super().back_up()
        self.signal_members(signal.SIGCONT)

    def go_back(self) -> None:
        self.signal_members(signal.SIGSTOP)
        for name in self.holders:
            shutil.copytree(self.scratch / name, self.folder(name) / "catalog", dirs_exist_ok=True)
        self.signal_members(signal.SIGKILL)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
