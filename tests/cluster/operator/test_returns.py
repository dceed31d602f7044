"""Machines that return to surroundings which have changed."""

import contextlib
import os
import shutil
import signal
import unittest

from by_hand import ByHand
from harness import eventually
from isolation import isolate, shell


class ReturnTest(ByHand):
    def test_a_holder_that_missed_many_restarts_stops_nothing_though_its_log_is_damaged(self) -> None:
        self.start_keepers(3)
        self.wait(self.submit(options=("--id", "a")))
        self.stop_all()
        self.start_keepers(3)
        self.await_in_log("m2", "job/a")
        self.kill_machines("m2")
        self.await_holders("m0", "m1")
        for _ in range(10):
            self.stop_all()
            self.start_keepers(2)
        self.spoil_log("m2", "job/a")
        self.keeper(2, 3)
        self.await_holders("m0", "m1", "m2")
        self.wait(self.submit())

    def test_a_keeper_starts_though_another_cluster_has_its_only_peers_port(self) -> None:
        self.start_keepers(2)
        self.stop_all()
        self.restart(self.scratch / "stranger", "--machines", 1, "--workers", 1, "--listen", "127.0.0.1:7001")
        self.restart(self.folder("m0"))
        self.restart(self.folder("m1"), "--listen", "127.0.0.1:7002")
        self.troth("ready", "--machines", 2)

    def test_a_disk_that_returns_after_an_empty_one_stood_in_for_it_has_its_later_jobs_set_aside(self) -> None:
        self.start_keepers(2)
        self.wait(self.submit(options=("--id", "early")))
        records = self.folder("m0") / "catalog/records"
        snapshot = records.read_bytes()
        self.wait(self.submit("--say", "kept", options=("--id", "late")))
        self.stop_all()
        records.write_bytes(snapshot)
        unmounted = self.folder("m1").rename(self.scratch / "unmounted")
        shutil.rmtree(self.folder("m0") / "kept")
        self.start_keepers(2)
        self.kill_machines("m1")
        shutil.rmtree(self.folder("m1"))
        unmounted.rename(self.folder("m1"))
        self.keeper(1, 2)
        (aside,) = eventually("it is listed", lambda: self.status().get("set_aside"))
        self.assertEqual(self.troth("result", aside["name"]), "kept\n")
        self.assert_refused("gone back", "wait", "--dir", self.dir, "late")

    def test_a_start_on_a_disk_that_fills_ends_and_the_keeper_is_found_once_there_is_room(self) -> None:
        disk = self.folder("m1")
        disk.mkdir(parents=True)
        shell(f"mount -t tmpfs -o size=400m,mode=700 disk {disk}")
        self.addCleanup(shell, f"umount -l {disk}")
        self.start_keepers(2)
        peer = self.machine("m0")["keeper_pid"]
        self.kill_machines("m1")
        os.kill(peer, signal.SIGSTOP)  # so the greeting, which comes before the address, takes seconds
        (disk / "keeper.log").unlink()
        with self.start("keeper", "--dir", disk, "--detach") as start, contextlib.ExitStack() as ending:
            ending.callback(start.kill)
            log = disk / "keeper.log"
            eventually("it listens", lambda: log.exists() and "listens on" in log.read_text())
            shell(f"mount -o remount,size={shutil.disk_usage(disk).used + (1 << 20)} {disk}")
            with self.assertRaises(OSError):
                (disk / "other").write_bytes(bytes(2 << 20))
            os.kill(peer, signal.SIGCONT)
            eventually("the command ends", lambda: start.poll() is not None)
            self.assertIn("No space left", start.communicate()[1])
        (disk / "other").unlink()
        eventually("it notes its address", (disk / "address").exists)
        self.troth("ready", "--machines", 2)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
