"""`troth rekey` gives the new credentials only to machines that the operator has started or states."""

import pathlib
import shutil
import unittest

from harness import eventually
from isolation import isolate
from test_commands import RekeyCase
from test_site import SiteCase


def key_in(folder: pathlib.Path) -> bytes:
    return (folder / "credentials/authority.key").read_bytes()


class ThiefCase(RekeyCase):
    def join_thief(self, name: str, count: int, *options: object) -> pathlib.Path:
        folder = self.scratch / name
        joining = ("--join", self.machine("m0")["address"], "--credentials", self.dir / "credentials")
        self.succeed("keeper", "--dir", folder, "--name", name, "--workers", 1, *joining, *options, "--detach")
        self.troth("ready", "--machines", count)
        return folder

    def assert_out(self, thief: pathlib.Path, machines: int) -> None:
        self.assertNotEqual(key_in(thief), key_in(self.dir), "the thief has the new key")
        address = self.machine("m0")["address"]
        self.assert_refused("does not accept", "status", "--dir", self.copy_of(thief), "--connect", address)
        again = ("--name", "alias", "--join", address, "--credentials", thief / "credentials", "--detach")
        self.assert_refused("credentials", "keeper", "--dir", self.scratch / "alias", *again)
        self.assertEqual(self.wait(self.submit())["machines"], machines)

    def copy_of(self, folder: pathlib.Path) -> pathlib.Path:
        return shutil.copytree(folder / "credentials", self.scratch / "copy/credentials").parent


class LeftOutTest(ThiefCase):
    def test_a_thief_who_has_joined_does_not_get_the_new_credentials(self) -> None:
        self.up(3)
        thief = self.join_thief("thief", 4)
        before = key_in(self.dir)
        listed = f'"thief" at "{self.machine("thief")["address"]}", not started from this folder'
        for force in ([], ["--force"]):
            self.assert_refused(listed, "rekey", "--dir", self.dir, *force)
        self.assert_refused("any machine can take a name", "rekey", "--dir", self.dir, "--to", "m0,thief")
        self.assertEqual(key_in(self.dir), before)
        said = self.troth("rekey", "--to", "m0,m1," + self.machine("m2")["address"])
        self.assertEqual(said.count("in: "), 3, said)
        self.assert_out(thief, 3)

    def test_nor_under_the_name_of_a_machine_that_is_down(self) -> None:
        self.up(3)
        self.kill_machines("m2")
        eventually("it is missed", lambda: self.machine("m2")["state"] == "down")
        thief = self.join_thief("m2", 3)
        self.assert_refused("say who gets", "rekey", "--dir", self.dir)
        self.troth("rekey", "--to", "m0,m1")
        self.assert_out(thief, 2)

    def test_nor_at_its_port(self) -> None:
        self.up(3)
        address = self.machine("m2")["address"]
        self.kill_machines("m2")
        eventually("it is missed", lambda: self.machine("m2")["state"] == "down")
        thief = self.join_thief("m2", 3, "--listen", address)
        self.assert_refused("say who gets", "rekey", "--dir", self.dir)
        self.assert_refused("it is down", "rekey", "--dir", self.dir, "--to", "m0,m1," + address)
        self.troth("rekey", "--to", "m0,m1")
        self.assert_out(thief, 2)

    def test_nor_by_joining_during_a_change_that_up_finishes(self) -> None:
        self.up(3)
        self.cut_rekey_short()
        thief = self.join_thief("thief", 4)
        self.troth("up")
        self.assert_out(thief, 3)

    def test_nor_as_the_coordinator_and_a_holder_of_the_catalog(self) -> None:
        self.up(3)
        eventually("etcd has the catalog", lambda: len(self.status()["catalog"]["holders"]) == 3)
        self.wait(job := self.submit("--say", "kept"))
        out = self.status()["coordinator"]
        self.troth("rekey", "--to", ",".join({"m0", "m1", "m2"} - {out}))
        self.troth("up")
        self.assertNotEqual(key_in(self.folder(out)), key_in(self.dir))
        self.assertNotIn(out, [machine["name"] for machine in self.status()["machines"]])
        self.assertEqual(self.troth("result", job), "kept\n")
        self.assertEqual(self.wait(self.submit())["machines"], 2)

    def test_nor_as_one_of_two_holders(self) -> None:
        self.up(1)
        thief = self.join_thief("thief", 2)
        eventually("it holds the catalog", lambda: "thief" in self.status()["catalog"]["holders"])
        self.troth("rekey", "--to", "m0")
        self.assert_out(thief, 1)

    def test_most_of_the_catalog_is_forgotten_only_by_the_user(self) -> None:
        self.up(1)
        thief = self.join_thief("thief", 2)
        self.join_thief("twin", 3)
        eventually("they hold the catalog", lambda: len(self.status()["catalog"]["holders"]) == 3)
        self.assert_refused("run troth forget", "rekey", "--dir", self.dir, "--to", "m0")
        self.troth("forget", "--force", "thief", "twin")
        self.assert_out(thief, 1)

    def test_a_keeper_cannot_be_left_out_through_its_own_folder(self) -> None:
        self.up(2)
        other = self.machine("m1")["address"]
        self.assert_refused("add its machine m0", "rekey", "--dir", self.folder("m0"), "--to", other)


class SiteLeftOutTest(SiteCase):
    def test_a_coordinator_that_is_left_out_gives_up_the_sites_etcd(self) -> None:
        self.up(3, *self.site.options)
        out = self.status()["coordinator"]
        self.troth("rekey", "--to", ",".join({"m0", "m1", "m2"} - {out}))
        self.assertNotEqual(key_in(self.folder(out)), key_in(self.dir))
        self.assertEqual(self.wait(self.submit())["machines"], 2)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
