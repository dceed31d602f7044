"""Retiring machines, and changing the credentials."""

import os
import shutil
import signal
import subprocess
import time

from harness import ClusterTest, eventually


class RetireTest(ClusterTest):
    def names(self) -> list[str]:
        return [machine["name"] for machine in self.status()["machines"]]

    def test_a_cluster_shrinks_to_one_machine_and_loses_nothing(self) -> None:
        self.up(4)
        done = [self.submit("--say", f"result {number}") for number in range(4)]
        for job in done:
            self.wait(job)
        running = self.submit_held()
        queued = self.submit("--say", "queued")
        self.await_checkpoint(running)
        first = self.status()["coordinator"]
        last, *others = [name for name in self.names() if name != first]
        for leaving in ([first], others):
            self.troth("retire", *leaving)
            for name in leaving:
                for part in ("kept", "cache", "checkpoints", "catalog"):
                    shutil.rmtree(self.folder(name) / part)
        self.troth("up")
        self.assertEqual(self.names(), [last])
        self.assert_refused("retired", "keeper", "--dir", self.folder(first), "--detach")
        self.assert_refused("no other machine", "retire", "--dir", self.dir, last)

        self.release()
        history = self.wait(running)["history"]
        self.assertEqual([attempt["machines"] for attempt in (history[0], history[-1])], [4, 1])
        self.assertNotIn(0, [attempt["checkpoint"] for attempt in history[1:]], history)
        self.assertEqual(self.wait(queued)["result"], "queued")
        for number, job in enumerate(done):
            self.assertEqual(self.troth("result", job), f"result {number}\n")

    def test_a_machine_that_cannot_go_is_used_again(self) -> None:
        self.up(3)
        self.assert_refused("no machine m7", "retire", "--dir", self.dir, "m7")
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: self.machine("m2")["node_pids"])
        self.assert_refused(f"job {job} runs there", "retire", "--dir", self.dir, "--timeout", 1, "m2")
        self.assertTrue(self.machine("m2")["retiring"])
        eventually("m2 is back in use", lambda: not self.machine("m2")["retiring"])
        self.release()
        self.assertEqual(self.wait(job)["attempts"], 1)
        self.assertEqual(self.wait(self.submit())["machines"], 3)


class RekeyTest(ClusterTest):
    def keep_credentials(self, name: str) -> list[object]:
        """Returns the options of a client that has the credentials of this moment."""
        shutil.copytree(self.dir / "credentials", self.scratch / name / "credentials")
        addresses = ",".join(machine["address"] for machine in self.status()["machines"])
        return ["--dir", self.scratch / name, "--connect", addresses]

    def test_jobs_stay_and_the_old_key_gets_nothing(self) -> None:
        self.up(3)
        done = self.submit("--say", "kept")
        self.wait(done)
        running = self.submit_held()
        self.await_checkpoint(running)
        for name in ("first", "second"):
            thief = self.keep_credentials(name)
            self.succeed("status", *thief)
            self.troth("rekey")
            self.assert_refused("does not accept these credentials", "status", *thief)
            self.assertEqual(self.troth("result", done), "kept\n")
        keys = {path.read_bytes() for path in self.dir.rglob("authority.key")}
        self.assertEqual(keys, {(self.dir / "credentials" / "authority.key").read_bytes()})

        # A service that names its first copy of the credentials goes on working.
        self.kill_machines("m1")
        stale = self.scratch / "first" / "credentials"
        self.succeed("keeper", "--dir", self.folder("m1"), "--credentials", stale, "--detach")
        self.troth("ready", "--machines", 3)
        self.release()
        self.assertNotIn(0, [attempt["checkpoint"] for attempt in self.wait(running)["history"][1:]])

    def test_a_machine_that_missed_the_change_gets_it_from_up(self) -> None:
        self.up(3)
        self.kill_machines("m2")
        eventually("the catalog is without m2", lambda: "m2" not in self.status()["catalog"]["holders"])
        eventually("m2 is missed", lambda: self.machine("m2")["state"] == "down")
        self.assert_refused("m2 (down) would be locked out", "rekey", "--dir", self.dir)
        self.troth("rekey", "--force")
        self.assert_refused("credentials", "keeper", "--dir", self.folder("m2"), "--detach")
        self.troth("up")
        self.assertEqual(self.wait(self.submit())["machines"], 3)

    def test_a_coordinator_that_a_forced_change_locked_out_stops_and_gets_it_from_up(self) -> None:
        self.up(3)
        eventually("etcd has the catalog", lambda: self.status()["catalog"]["backend"] == "etcd")
        old = self.machine(self.status()["coordinator"])
        children = subprocess.check_output(["pgrep", "--parent", str(old["keeper_pid"])]).split()
        host = [old["keeper_pid"], *map(int, children)]
        for pid in host:
            os.kill(pid, signal.SIGSTOP)
        eventually("it is given up", lambda: self.machine(old["name"])["state"] == "down")
        self.troth("rekey", "--force")
        for pid in host:
            os.kill(pid, signal.SIGCONT)
        deadline = time.monotonic() + 20
        while old["keeper_pid"] in self.processes():
            self.assertLess(time.monotonic(), deadline, "the locked-out keeper runs on")
            time.sleep(0.2)
        self.troth("up")

    def test_a_forced_change_that_leaves_out_the_catalog_is_finished_by_repeating_it(self) -> None:
        self.up(7)
        eventually("five hold the catalog", lambda: len(self.status()["catalog"]["holders"]) == 5)
        obstacles = [self.folder(name) / "credentials" for name in self.status()["catalog"]["holders"][:3]]
        for obstacle in obstacles:
            obstacle.chmod(0o750)
        with self.start("rekey", "--dir", self.dir, "--force") as change:
            status = ("status", "--dir", self.dir)
            eventually("the others lack the catalog", lambda: "is waiting for" in self.attempt(*status)[1])
            change.kill()
            change.communicate()
        for obstacle in obstacles:
            obstacle.chmod(0o700)
        self.troth("rekey")
        self.assertEqual(self.wait(self.submit())["machines"], 7)

    def test_a_stranger_at_a_dead_machines_address_does_not_pass_for_a_change(self) -> None:
        self.up(2)
        coordinator = self.machine(self.status()["coordinator"])
        dead = self.machine("m1" if coordinator["name"] == "m0" else "m0")
        self.kill_machines(dead["name"])
        self.succeed("credentials", "secret")
        shape = ("--machines", 1, "--workers", 1, "--listen", dead["address"], "--detach")
        self.succeed("keeper", "--dir", "stranger", "--credentials", "secret", *shape)
        time.sleep(10)  # for an exit that must not come
        self.assertIn(coordinator["keeper_pid"], self.processes())

    def test_a_running_keepers_damaged_set_is_replaced_like_any_other(self) -> None:
        self.up(2)
        (self.folder("m1") / "credentials" / "format").write_text("damaged")
        self.troth("rekey")
        self.assertEqual(self.wait(self.submit())["machines"], 2)

    def test_an_unfinished_change_is_finished_by_repeating_it(self) -> None:
        self.up(2)
        done = self.submit("--say", "kept")
        self.wait(done)
        obstacle = self.folder("m1") / "credentials"
        obstacle.chmod(0o750)
        self.assert_refused("unfinished on m1", "rekey", "--dir", self.dir)
        obstacle.chmod(0o700)
        self.troth("rekey")
        self.assertEqual(self.troth("result", done), "kept\n")
