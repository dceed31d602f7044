"""Commands that reach only some of the keepers."""

import subprocess
import threading
import time
import unittest

import test_isolated
from harness import BIN, eventually
from isolation import isolate, shell
from site_etcd import SiteEtcd


class CutOffTest(test_isolated.IsolatedCase):
    def there(self, name: str, command: str, *options: str) -> "subprocess.CompletedProcess[str]":
        words = ["nsenter", f"--net=/run/netns/{name}", BIN / "troth", command, "--dir", self.folder(name)]
        return subprocess.run([*words, *options], env=self.environment, text=True, capture_output=True, check=False)

    def assert_down_fails(self, name: str) -> None:
        outcome = self.there(name, "down")
        self.assertEqual(outcome.returncode, 1)
        self.assertIn("may still be running", outcome.stderr)

    def test_down_fails_if_keepers_that_it_cannot_reach_may_be_running(self) -> None:
        self.up_apart(3)
        alone = self.status()["coordinator"]
        self.split([alone])
        eventually("it gives the others up", lambda: self.there(alone, "status", "--json").stdout.count('"down"') == 2)
        self.assert_down_fails(alone)

    def test_so_it_does_for_one_that_reports_and_takes_no_calls(self) -> None:
        self.up_apart(3)
        coordinator = self.status()["coordinator"]
        deaf = next(name for name in ("m0", "m1") if name != coordinator)
        rule = "type filter hook input priority 0; tcp flags & (syn | ack) == syn drop;"
        shell(f"nsenter --net=/run/netns/{deaf} nft table ip deaf {{ chain c {{ {rule} }}; }}")
        # Its fault shows once it is chosen to keep a job's copy.
        eventually("it has a fault", lambda: self.submit() and any(each["fault"] for each in self.status()["machines"]))
        self.assert_down_fails(coordinator)

    def test_so_it_does_if_it_reaches_none(self) -> None:
        self.up_apart(2)
        peers = self.folder("m0") / "peers"
        eventually("it knows the other", lambda: peers.exists() and self.host("m1") in peers.read_text())
        self.kill_machines("m0")
        self.split(["m0"])
        self.assert_down_fails("m0")


class CutRekeyTest(test_isolated.IsolatedCase):
    there = CutOffTest.there

    def up_apart(self, count: int) -> None:
        super().up_apart(count)
        self.to = "--to=" + ",".join(machine["address"] for machine in self.status()["machines"])

    def authority(self, name: str) -> bytes:
        return (self.folder(name) / "credentials/authority.pem").read_bytes()

    def generation(self, name: str) -> int:
        return int((self.folder(name) / "credentials/lineage").read_text().split()[1])

    def test_a_forced_rekey_that_reaches_a_minority_changes_nothing(self) -> None:
        self.up_apart(3)
        near = self.status()["coordinator"]
        before = self.authority(near)
        for name in set(self.names) - {near}:
            shell(f"ip route add unreachable {self.host(name)}")
            self.addCleanup(shell, f"ip route delete unreachable {self.host(name)}")
        self.assert_refused("too few are left", "rekey", "--dir", self.folder(near), "--force", self.to)
        self.assertEqual(self.authority(near), before)

    def force_unfinished_change_on_m2(self) -> None:
        self.up_apart(3)
        secrets = [self.folder(name) / "credentials" for name in ("m0", "m1")]
        for each in secrets:
            each.chmod(0o750)
        self.assertIn("unfinished on " + self.host("m0"), self.there("m2", "rekey", self.to).stderr)
        for each in secrets:
            each.chmod(0o700)
        self.split(["m2"])
        self.assertIn("too few are left", self.there("m2", "rekey", "--force", self.to).stderr)
        self.assertNotEqual(self.authority("m2"), self.authority("m0"))

    def test_a_change_that_was_forced_on_a_minority_can_be_finished_from_there(self) -> None:
        self.force_unfinished_change_on_m2()
        old = self.authority("m0")
        self.heal()
        outcome = self.there("m2", "rekey", self.to)
        self.assertEqual(outcome.returncode, 0, outcome.stderr)
        (new,) = {self.authority(name) for name in self.names}
        self.assertNotEqual(new, old)

    def test_of_forced_rekeys_on_both_sides_the_majoritys_set_replaces_the_other(self) -> None:
        self.force_unfinished_change_on_m2()
        eventually("the majority has changed", lambda: self.there("m0", "rekey", "--force", self.to).returncode == 0)
        self.assertGreater(self.generation("m0"), self.generation("m2"))
        wanted = self.authority("m0")
        self.there("m2", "down")
        self.there("m2", "keeper", "--credentials", str(self.folder("m0") / "credentials"), "--detach")
        self.assertEqual({self.authority(name) for name in self.names}, {wanted})


class SiteCutOffTest(test_isolated.IsolatedCase):
    """The machine that is cut off still reaches the site's etcd, and the clients."""

    def keeper_options(self) -> tuple[object, ...]:
        return SiteEtcd(self, 7100, "10.0.0.254").options

    def test_a_coordinator_is_replaced_though_clients_keep_it_writing(self) -> None:
        self.up_apart(4)
        old = self.status()["coordinator"]
        rest = self.split([old])
        over = threading.Event()

        def use() -> None:
            while not over.wait(0.1):
                self.attempt("delete", "--dir", self.dir, "--connect", f"{self.host(old)}:7000", "absent")

        user = threading.Thread(target=use)
        user.start()
        self.addCleanup(user.join)
        self.addCleanup(over.set)
        logs = [self.folder(name) / "keeper.log" for name in rest]
        eventually("another coordinates", lambda: any("coordinating, in term" in log.read_text() for log in logs))

    def test_another_machine_does_not_seize_the_lead(self) -> None:
        self.up_apart(4)
        alone = self.bystanders()[0]
        peers = self.folder(alone) / "peers"
        eventually("it knows the others", lambda: peers.exists() and peers.read_text().count(":") == 3)
        term = self.status()["term"]
        self.split([alone])
        time.sleep(12)
        self.assertNotIn(f"in term {term + 1}", (self.folder(alone) / "keeper.log").read_text())


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
