"""A site's etcd is restored, and so is every keeper that knew of its later writes. So nobody sees a loss."""

import os
import shutil
import signal
import unittest
from typing import Any

from harness import PATIENCE_SECONDS, eventually
from isolation import isolate
from mail.test_mail import PEN_PAL
from site_etcd import SiteEtcd
from test_lost_mail import HeraldCase
from test_timelines import PYTHON_SENDER, Dealing, Following


class RestoreCase(HeraldCase, Following):
    def setUp(self) -> None:
        super().setUp()
        self.site = SiteEtcd(self, 7100)

    def back_up_marks(self, *names: str) -> None:
        for name in names:
            shutil.copytree(self.folder(name) / "catalog", self.scratch / name, ignore=shutil.ignore_patterns("*.*"))

    def restore_marks(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.folder(name) / "catalog")
            (self.scratch / name).rename(self.folder(name) / "catalog")


class StoppedTest(RestoreCase):
    def test_a_group_does_not_go_on_from_a_message_of_the_lost_past(self) -> None:
        self.up(2, *self.site.options, "--checkpoint-dir", self.scratch / "checkpoints")
        job = self.herald("read", "wait", "emit")
        self.troth("hold", job)
        self.tell(job, "begin", "")
        self.troth("down")
        shutil.copytree(self.dir, self.scratch / "backup", symlinks=True)
        self.site.back_up("snapshot")
        self.troth("up")
        self.tell(job, "load", "monday")
        self.troth("resume", job)
        self.await_gate()
        before = eventually("groups are counted", lambda: self.job(job)["groups"])["checkpoints"]
        eventually("it has saved that", lambda: self.job(job)["groups"]["checkpoints"] > before + 5)
        self.troth("down")
        self.site.restart("snapshot")
        shutil.rmtree(self.dir)
        (self.scratch / "backup").rename(self.dir)
        self.troth("up", "--restored")
        self.tell(job, "load", "tuesday")
        self.release()
        self.troth("resume", job)
        self.assert_ends_with(job, "tuesday", {"word": "tuesday"})


class SleeperTest(RestoreCase):
    """One keeper sleeps from before the backup until after the restore, and then coordinates."""

    def await_down(self, *names: str) -> None:
        eventually(f"{names} are missed", lambda: all(self.machine(name)["state"] == "down" for name in names))

    def assert_a_follower_is_told(self, sleeper_leads: bool, from_snapshot: bool = False) -> None:
        self.up(3, *self.site.options)
        job = self.troth("submit", "--", PEN_PAL, "echo").strip()
        self.troth("hold", job)
        leader = self.status()["coordinator"]
        sleeper = self.machine(leader if sleeper_leads else min({"m0", "m1", "m2"} - {leader}))
        others = sorted({"m0", "m1", "m2"} - {sleeper["name"]})
        pids = [self.machine(name)["keeper_pid"] for name in others]
        self.back_up_marks(*others)
        os.kill(sleeper["keeper_pid"], signal.SIGSTOP)
        if not sleeper_leads:  # or news of later writes would wait in its socket
            self.await_down(sleeper["name"])
        for pid in pids:  # so that the backup has no successor
            os.kill(pid, signal.SIGSTOP)
        (self.site.save_snapshot if from_snapshot else self.site.back_up)("snapshot")
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        self.await_down(sleeper["name"])
        with self.follow_in_python(job, PYTHON_SENDER) as sender:
            self.assertEqual(sender.stdout.readline(), "sent\n")
            self.kill_machines(*others)
            self.restore_marks(*others)
            self.site.restart("snapshot")
            os.kill(sleeper["keeper_pid"], signal.SIGCONT)
            self.await_down(*others)
            self.revive(*others)
            self.await_no_message(job)
            self.assertIn("the catalog has gone back", sender.communicate("\n", PATIENCE_SECONDS)[1])

    def test_a_follower_that_takes_over_begins_a_timeline(self) -> None:
        self.assert_a_follower_is_told(sleeper_leads=False)

    @unittest.skipUnless(shutil.which("etcdctl"), "needs etcdctl")
    def test_also_in_an_etcd_whose_terms_have_begun_again(self) -> None:
        self.assert_a_follower_is_told(sleeper_leads=False, from_snapshot=True)

    def test_so_does_a_coordinator_whose_successor_has_left_no_trace(self) -> None:
        self.assert_a_follower_is_told(sleeper_leads=True)


class NoRestoreTest(Dealing):
    machines = 3

    def start_cluster(self) -> None:
        self.site = SiteEtcd(self, 7100)
        self.up(self.machines + 1, *self.site.options)

    def timeline(self) -> Any:
        return self.site.records(rb"/records/timeline")

    def test_neither_a_restart_of_the_etcd_nor_a_later_death_of_the_coordinator_begins_a_timeline(self) -> None:
        job = self.begin()
        first = self.timeline()
        self.assertTrue(first)
        self.site.restart("data")
        self.deal(job, "kept")
        self.await_groups(job)
        self.await_checkpoint(job)
        leader = self.status()["coordinator"]
        self.kill_machines(leader)
        eventually("another coordinates", lambda: self.status()["coordinator"] not in (None, leader))
        self.assert_ends_in(job, "kept")
        self.assertEqual(self.timeline(), first)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
