"""Founding and growing a cluster, with faults at each step. Its keepers have fixed ports."""

import json
import os
import shutil
import signal
import time
import unittest

from harness import ClusterTest, eventually
from isolation import isolate, shell

FIRST = "127.0.0.1:7000"


class KeeperCase(ClusterTest):
    def keeper(self, index: int, machines: int = 3, *options: str) -> None:
        """The manual's command, which is the same on every machine."""
        if not (self.dir / "credentials").exists():
            self.succeed("credentials", self.dir / "credentials")
        own = ("--dir", self.folder(f"m{index}"), "--name", f"m{index}", "--listen", f"127.0.0.1:{7000 + index}")
        common = ("--credentials", self.dir / "credentials", "--machines", machines, "--join", FIRST)
        self.succeed("keeper", *own, *common, *options, "--workers", 1, "--detach")

    def replace_all_that_m2_knows(self) -> None:
        for index in range(3):
            self.keeper(index)
        self.troth("ready", "--machines", 3)
        self.kill_machines("m2")
        for index in (3, 4):
            self.keeper(index)
        self.troth("ready", "--machines", 4)
        self.troth("retire", "m0", "m1")

    def start_copy(self, host: str = "127.0.0.2") -> None:
        """Copies m0 to m2, which are stopped, to copy0 to copy2, and starts those at other addresses."""
        for index in range(3):
            copy = shutil.copytree(self.folder(f"m{index}"), self.scratch / f"copy{index}")
            elsewhere = ("--listen", f"{host}:{7100 + index}", "--join", f"{host}:7100")
            keys = ("--credentials", "copy0/credentials") * (index != 0)
            self.succeed("keeper", "--dir", copy, "--copy", *keys, *elsewhere, "--detach")
        self.succeed("ready", "--dir", "copy0", "--machines", 3)

    def start_copied(self, index: int, origin: str = "--copy") -> None:
        """The others join copy1, whose saved --join names the original's founder."""
        copy = shutil.copytree(self.folder(f"m{index}"), self.scratch / f"copy{index}")
        joining = ("--join", "127.0.0.2:7101", "--credentials", "copy1/credentials") * (index != 1)
        self.succeed("keeper", "--dir", copy, origin, "--listen", f"127.0.0.2:{7100 + index}", *joining, "--detach")


class FoundingTest(KeeperCase):
    def test_the_founder_may_restart_before_the_others_come(self) -> None:
        for early in ((), (1,)):
            self.keeper(0)
            for index in early:
                self.keeper(index)
            self.troth("down")
        for index in (2, 0, 1):
            self.keeper(index)
        self.troth("ready", "--machines", 3, "--timeout", 40)

    def test_the_founder_may_be_told_a_smaller_number(self) -> None:
        self.keeper(0)
        self.troth("down")
        self.keeper(0, machines=1)
        self.troth("ready", "--machines", 1, "--timeout", 40)

    def test_a_new_machine_joins_once_its_disk_takes_the_clusters_id(self) -> None:
        self.keeper(0, machines=1)
        self.troth("ready", "--machines", 1)
        founder, folder = self.machine("m0")["keeper_pid"], self.folder("m1")
        os.kill(founder, signal.SIGSTOP)
        keeper = self.start("keeper", "--dir", folder, "--credentials", self.dir / "credentials", "--name", "m1",
                            "--listen", "127.0.0.1:7001", "--join", FIRST, "--workers", 1)
        self.addCleanup(keeper.communicate)
        self.addCleanup(keeper.kill)
        assert keeper.stderr
        self.assertTrue(any("listens on" in line for line in keeper.stderr))
        (folder / "keeper.spare.new").mkdir()
        (folder / "keeper.spare.new/in the way").touch()
        os.kill(founder, signal.SIGCONT)
        self.assertTrue(any("keeper.spare.new" in line for line in keeper.stderr))
        shutil.rmtree(folder / "keeper.spare.new")
        self.troth("ready", "--machines", 2, "--timeout", 40)

    def test_an_interrupted_up_is_finished_by_repeating_it(self) -> None:
        for step in ("m0/keeper.json", "m0/address", "m2/keeper.json", "m0/catalog/records"):
            with self.start("up", "--dir", self.dir, "--machines", 3, "--workers", 1) as up:
                while not (self.dir / "machines" / step).exists() and up.poll() is None:
                    pass
                up.send_signal(signal.SIGINT)
                up.communicate()
            self.up(3)
            self.troth("down")
            shutil.rmtree(self.dir)

    def test_the_founder_rejoins_with_an_empty_disk_and_its_first_command(self) -> None:
        for count, founded_with in ((3, 3), (2, 2), (3, 1)):
            for index in range(count):
                self.keeper(index, founded_with)
            self.troth("ready", "--machines", count)
            job = self.submit()
            self.wait(job)
            self.kill_machines("m0")
            shutil.rmtree(self.folder("m0"))
            if count == 3:
                eventually("it is missed", lambda: self.machine("m0")["state"] == "down")
            self.keeper(0, founded_with)
            self.succeed("ready", "--dir", self.folder("m0"), "--machines", count, "--timeout", 40)
            self.assertEqual(self.succeed("result", "--dir", self.folder("m0"), job), "hello\n")
            self.troth("down")
            shutil.rmtree(self.dir)

    def test_the_founder_rejoins_although_a_new_machine_greets_it_first(self) -> None:
        for index in range(3):
            self.keeper(index)
        self.troth("ready", "--machines", 3)
        self.kill_machines("m0")
        shutil.rmtree(self.folder("m0"))
        eventually("it is missed", lambda: self.machine("m0")["state"] == "down")
        for index in (3, 0, 4):
            self.keeper(index)
        self.succeed("ready", "--dir", self.folder("m1"), "--machines", 5, "--timeout", 40)


class RecallTest(KeeperCase):
    def lose_the_founder(self) -> str:
        """Returns a job that is done."""
        for index in range(4):
            self.keeper(index)
        self.troth("ready", "--machines", 4)
        job = self.submit()
        self.wait(job)
        self.kill_machines("m0")
        shutil.rmtree(self.folder("m0"))
        eventually("it is missed", lambda: self.machine("m0")["state"] == "down")
        self.troth("ready", "--machines", 3)
        return job

    def assert_rejoins(self, job: str) -> None:
        self.keeper(0)
        self.succeed("ready", "--dir", self.folder("m0"), "--machines", 4, "--timeout", 40)
        self.assertEqual(self.succeed("result", "--dir", self.folder("m0"), job), "hello\n")

    def test_the_founder_rejoins_after_it_was_forgotten(self) -> None:
        job = self.lose_the_founder()
        self.troth("forget", "m0")
        self.assert_rejoins(job)

    def found_alone(self, name: str, folder: str = "m0") -> None:
        own = ("--dir", self.folder(folder), "--credentials", self.dir / "credentials", "--name", name)
        self.succeed("keeper", *own, "--listen", FIRST, "--machines", 1, "--workers", 1, "--detach")

    def lose_a_lone_founder(self, machines: int) -> str:
        """Returns a job that is done."""
        self.succeed("credentials", self.dir / "credentials")
        self.found_alone("m0")
        for index in range(1, machines):
            self.keeper(index, machines=1)
        self.troth("ready", "--machines", machines)
        job = self.submit()
        self.wait(job)
        self.kill_machines("m0")
        shutil.rmtree(self.folder("m0"))
        eventually("it is missed", lambda: machines == 2 or self.machine("m0")["state"] == "down")
        return job

    def assert_lone_founder_rejoins(self, machines: int, forgotten: bool = False) -> None:
        job = self.lose_a_lone_founder(machines)
        if forgotten:
            self.troth("forget", "m0")
        self.found_alone("m0")
        self.succeed("ready", "--dir", self.folder("m0"), "--machines", machines, "--timeout", 40)
        self.assertEqual(self.succeed("result", "--dir", self.folder("m0"), job), "hello\n")

    def test_a_forgotten_founder_with_no_join_rejoins_with_its_first_command(self) -> None:
        self.assert_lone_founder_rejoins(3, forgotten=True)

    def assert_founds_anew(self, name: str, folder: str) -> None:
        self.lose_a_lone_founder(3)
        self.troth("forget", "m0")
        self.found_alone(name, folder)
        self.succeed("ready", "--dir", self.folder(folder), "--machines", 1)
        machines = json.loads(self.succeed("status", "--dir", self.folder(folder), "--json"))["machines"]
        self.assertEqual([each["name"] for each in machines], [name])

    def test_a_keeper_of_another_name_founds_a_new_cluster_in_its_place(self) -> None:
        self.assert_founds_anew("new", "m0")

    def test_so_does_one_in_another_folder(self) -> None:
        self.assert_founds_anew("m0", "m9")

    def test_a_founder_that_began_alone_rejoins_with_its_first_command(self) -> None:
        self.assert_lone_founder_rejoins(3)

    def test_so_it_does_if_the_only_other_machine_cannot_coordinate(self) -> None:
        self.assert_lone_founder_rejoins(2)

    def test_the_founder_rejoins_although_the_others_now_join_each_other(self) -> None:
        job = self.lose_the_founder()
        eventually("it is replaced", lambda: sorted(self.status()["catalog"]["holders"]) == ["m1", "m2", "m3"])
        self.troth("ready", "--machines", 3)
        self.troth("down")
        for index in (1, 2, 3):
            neighbour = f"127.0.0.1:{7001 + index % 3}"
            self.succeed("keeper", "--dir", self.folder(f"m{index}"), "--join", neighbour, "--detach")
        self.troth("ready", "--machines", 3)
        self.assert_rejoins(job)

    def test_a_machine_rejoins_although_all_that_it_knew_have_left(self) -> None:
        self.replace_all_that_m2_knows()
        self.keeper(2)
        self.succeed("ready", "--dir", self.folder("m3"), "--machines", 3, "--timeout", 40)

    def test_a_machine_rejoins_although_a_new_one_has_a_retired_holders_name(self) -> None:
        self.replace_all_that_m2_knows()
        joining = ("--join", "127.0.0.1:7003", "--credentials", self.dir / "credentials", "--workers", 1)
        self.succeed("keeper", "--dir", "new", "--name", "m0", *joining, "--detach")
        self.succeed("ready", "--dir", self.folder("m3"), "--machines", 3)
        self.keeper(2)
        self.succeed("ready", "--dir", self.folder("m3"), "--machines", 4)

    def test_a_copy_of_the_cluster_does_not_call_the_originals_machine(self) -> None:
        for index in range(3):
            self.keeper(index)
        self.troth("ready", "--machines", 3)
        self.keeper(3)
        self.troth("ready", "--machines", 4)
        self.troth("down")
        self.start_copy()
        self.keeper(3)
        self.assert_refused("3 of 4", "ready", "--dir", "copy0", "--machines", 4, "--timeout", 20)

    def test_a_new_cluster_is_founded_there_by_leaving_out_join(self) -> None:
        self.lose_the_founder()
        self.troth("forget", "m0")
        common = ("--credentials", self.dir / "credentials", "--workers", 1, "--detach")
        self.succeed("keeper", "--dir", "first", "--name", "first", "--listen", FIRST, "--machines", 2, *common)
        time.sleep(2)  # for several calls
        self.succeed("keeper", "--dir", "second", "--name", "second", "--join", FIRST, *common)
        self.succeed("ready", "--dir", "first", "--machines", 2, "--timeout", 40)
        machines = json.loads(self.succeed("status", "--dir", "first", "--json"))["machines"]
        self.assertEqual([each["name"] for each in machines], ["first", "second"])


class OldFounderTest(KeeperCase):
    """Keepers that answer at the founder's address with the cluster's id."""

    def assert_the_copy_leaves_the_original(self, whole: bool) -> None:
        for index in range(3):
            self.keeper(index)
        self.troth("ready", "--machines", 3)
        eventually("three hold the catalog", lambda: len(self.status()["catalog"]["holders"]) == 3)
        self.troth("submit", "--id", "both", *self.scripted())
        self.wait("both")
        self.troth("down")
        self.start_copy()
        copy = ("--dir", "copy1")

        def founders_copy() -> dict:
            machines = json.loads(self.succeed("status", *copy, "--json")).get("machines", [])
            return next((each for each in machines if each["name"] == "m0"), {})

        # It must not coordinate, since the original refuses a call under its own name.
        os.kill(founders_copy()["keeper_pid"], signal.SIGKILL)
        eventually("it is missed", lambda: founders_copy().get("state") == "down")
        if whole:
            self.succeed("keeper", "--dir", "copy0", "--detach")
            self.succeed("ready", *copy, "--machines", 3)
        self.succeed("submit", *copy, "--id", "copys", *self.scripted())
        self.succeed("wait", *copy, "copys")
        self.keeper(0)
        time.sleep(8)  # for several calls, while it waits for the other holders
        for index in (1, 2):
            self.keeper(index)
        original = ("--dir", self.folder("m0"))
        self.succeed("ready", *original, "--machines", 3, "--timeout", 40)
        self.succeed("submit", *original, "--id", "originals", *self.scripted())
        for folder, job in ((original, "originals"), (copy, "copys")):
            jobs = json.loads(self.succeed("status", *folder, "--json"))["jobs"]
            self.assertEqual([each["id"] for each in jobs], ["both", job])

    def test_a_whole_copy_does_not_call_the_originals_founder(self) -> None:
        self.assert_the_copy_leaves_the_original(whole=True)

    def test_a_copy_without_the_founder_does_not_call_it(self) -> None:
        self.assert_the_copy_leaves_the_original(whole=False)

    def test_a_forgotten_founder_rejoins_with_a_disk_from_when_it_was_alone(self) -> None:
        self.keeper(0, machines=1)
        self.troth("ready", "--machines", 1)
        self.troth("down")
        old = shutil.copytree(self.folder("m0"), self.scratch / "old")
        for index in range(4):
            self.keeper(index, machines=1)
        self.troth("ready", "--machines", 4)
        job = self.submit()
        self.wait(job)
        self.kill_machines("m0")
        shutil.rmtree(self.folder("m0"))
        eventually("it is replaced", lambda: sorted(self.status()["catalog"]["holders"]) == ["m1", "m2", "m3"])
        self.troth("ready", "--machines", 3)
        self.troth("forget", "m0")
        old.rename(self.folder("m0"))
        self.keeper(0, 1, "--restored")
        self.succeed("ready", "--dir", self.folder("m0"), "--machines", 4, "--timeout", 40)
        self.assertEqual(self.succeed("result", "--dir", self.folder("m0"), job), "hello\n")


class CopyTest(KeeperCase):
    def setUp(self) -> None:
        super().setUp()
        for index in range(3):
            self.keeper(index)
        self.troth("ready", "--machines", 3)
        files = [self.folder(f"m{index}") / "peers" for index in range(3)]
        eventually("they know each other", lambda: all(f.exists() and len(f.read_text().split()) == 2 for f in files))
        self.troth("down")

    def test_a_restarted_keeper_does_not_greet_the_originals_founder(self) -> None:
        for index in (1, 0, 2):
            self.start_copied(index)
        self.succeed("ready", "--dir", "copy1", "--machines", 3)
        self.succeed("submit", "--dir", "copy1", "--id", "copys", *self.scripted())
        self.succeed("wait", "--dir", "copy1", "copys")
        self.succeed("down", "--dir", "copy1")
        self.keeper(0)
        self.succeed("keeper", "--dir", "copy1", "--detach")  # which returns once it has greeted
        self.succeed("keeper", "--dir", "copy2", "--detach")
        self.assert_refused("of 3", "ready", "--dir", "copy1", "--machines", 3, "--timeout", 5)
        self.succeed("keeper", "--dir", "copy0", "--detach")
        for index in (1, 2):
            self.keeper(index)
        for folder, jobs in ((self.folder("m0"), []), ("copy1", ["copys"])):
            self.succeed("ready", "--dir", folder, "--machines", 3)
            status = json.loads(self.succeed("status", "--dir", folder, "--json"))
            self.assertEqual([each["id"] for each in status["jobs"]], jobs)

    def test_no_coordinator_calls_a_new_host_at_the_originals_first_address(self) -> None:
        for index in range(3):
            (self.folder(f"m{index}") / "peers").write_text("")  # in a large cluster, few name the founder
        self.start_copy()
        common = ("--credentials", self.dir / "credentials", "--workers", 1, "--detach")
        first_command = ("--listen", FIRST, "--join", FIRST, "--machines", 3)
        self.succeed("keeper", "--dir", "n0", "--name", "n0", *first_command, *common)
        self.assert_refused("3 of 4", "ready", "--dir", "copy1", "--machines", 4, "--timeout", 3)
        common = ("--credentials", "copy0/credentials", *common[2:])
        for name in ("n1", "n2"):
            self.succeed("keeper", "--dir", name, "--name", name, "--join", "127.0.0.2:7101", *common)
        self.succeed("ready", "--dir", "n1", "--machines", 5)
        self.succeed("retire", "--dir", "n1", "m0", "m1", "m2")
        self.succeed("ready", "--dir", "n1", "--machines", 2)
        self.assert_refused("2 of 3", "ready", "--dir", "n1", "--machines", 3, "--timeout", 3)

    def test_a_copy_on_the_same_host_leaves_the_original_its_catalogs_ports(self) -> None:
        self.start_copy("127.0.0.1")
        self.succeed("submit", "--dir", "copy1", "--id", "copys", *self.scripted())
        for index in range(3):
            self.keeper(index)
        self.troth("ready", "--machines", 3, "--timeout", 30)
        self.assertEqual(self.status()["jobs"], [])
        self.succeed("wait", "--dir", "copy1", "copys")

    def test_every_keeper_of_a_copy_needs_the_keys_that_the_first_has_drawn(self) -> None:
        self.start_copied(1)
        self.succeed("credentials", "unrelated")
        for index in (0, 2):
            copy = shutil.copytree(self.folder(f"m{index}"), self.scratch / f"copy{index}")
            start = ("keeper", "--dir", copy, "--listen", f"127.0.0.2:{7100 + index}", "--detach")
            start += ("--join", "127.0.0.2:7101")
            self.assert_refused("--restored", *start, "--credentials", "copy1/credentials")
            for wrong in ("unrelated", self.dir / "credentials"):
                self.assert_refused("not the credentials of a copy", *start, "--copy", "--credentials", wrong)
            self.assert_refused("does not accept these credentials", *start, "--copy")
            self.succeed(*start, "--copy", "--credentials", "copy1/credentials")
        self.succeed("ready", "--dir", "copy1", "--machines", 3)
        original = ("keeper", "--dir", self.folder("m0"), "--detach", "--copy")
        self.assert_refused("not a new copy", *original)
        self.assert_refused("not a new copy", *original, "--credentials", "copy1/credentials")

    def test_a_machine_that_is_restored_elsewhere_still_calls_the_founder(self) -> None:
        self.start_copied(1, "--restored")
        for index in (0, 2, 3):
            self.keeper(index)
        self.succeed("ready", "--dir", "copy1", "--machines", 4)
        self.succeed("retire", "--dir", "copy1", "m0", "m2", "m3")
        shutil.rmtree(self.folder("m0"))
        self.keeper(0)
        self.succeed("ready", "--dir", "copy1", "--machines", 2)


class PartialCopyTest(KeeperCase):
    def test_a_new_machine_of_a_copy_does_not_greet_one_that_was_not_copied(self) -> None:
        for index in range(4):
            self.keeper(index)
            if index >= 2:
                self.troth("ready", "--machines", index + 1)
        self.troth("down")
        self.start_copy()
        joining = ("--join", "127.0.0.2:7100", "--credentials", "copy0/credentials", "--workers", 1)
        self.succeed("keeper", "--dir", "new", "--name", "new", *joining, "--detach")
        self.succeed("ready", "--dir", "new", "--machines", 4)
        peers = self.scratch / "new/peers"
        eventually("it knows the others", lambda: peers.exists() and len(peers.read_text().split()) == 4)
        self.succeed("down", "--dir", "new")
        # A keeper that knew only strangers would stop.
        self.assertNotIn("127.0.0.1:7003", "".join(file.read_text() for file in self.scratch.glob("copy?/peers")))
        for index in range(4):
            self.keeper(index)
        self.troth("ready", "--machines", 4)
        self.attempt("keeper", "--dir", "new", "--detach")
        self.attempt("ready", "--dir", self.dir, "--machines", 5, "--timeout", 5)
        self.assertEqual([each["name"] for each in self.status()["machines"]], ["m0", "m1", "m2", "m3"])

    def test_a_copy_without_the_first_machine_leaves_it_to_the_original(self) -> None:
        for index in range(3):
            self.keeper(index, machines=1)
            self.troth("ready", "--machines", index + 1)
        self.troth("down")
        for index in (1, 2):
            self.start_copied(index)
        self.succeed("forget", "--dir", "copy1", "--unheard", "m0")
        self.succeed("ready", "--dir", "copy1", "--machines", 2)
        self.keeper(0, machines=1)
        self.succeed("down", "--dir", "copy1")
        for index in (1, 2):  # the first searches while it is alone
            self.succeed("keeper", "--dir", f"copy{index}", "--detach")
            self.assert_refused("of 3", "ready", "--dir", "copy1", "--machines", 3, "--timeout", 2)
        self.succeed("ready", "--dir", "copy1", "--machines", 2)
        for index in (1, 2):
            self.keeper(index, machines=1)
        self.troth("ready", "--machines", 3)


class GrowingTest(ClusterTest):
    def test_no_job_is_accepted_while_the_catalog_is_on_one_of_two_machines(self) -> None:
        self.up(1)
        obstacle = self.folder("m1") / "catalog/writable.new"
        obstacle.mkdir(parents=True)
        (self.folder("m1") / "kept").mkdir()
        (self.folder("m1") / "keeper.lock").touch()
        self.up(2)
        self.assert_refused("one machine only", "submit", "--dir", self.dir, "--timeout", 3, *self.scripted())
        obstacle.rmdir()
        self.wait(self.submit())
        self.assertEqual(self.status()["catalog"]["holders"], ["m0", "m1"])

    def give_small_disks(self, *names: str) -> None:
        for name in names:
            self.folder(name).mkdir(parents=True)
            shell(f"mount -t tmpfs -o size=50m disk {self.folder(name)}")
            self.addCleanup(shell, f"umount --lazy {self.folder(name)}")

    def test_a_mirror_whose_disk_fills_is_replaced(self) -> None:
        self.give_small_disks("m0", "m1", "m2")
        self.up(3)
        job = self.submit()
        self.wait(job)
        full = self.status()["catalog"]["holders"][1]
        with self.assertRaises(OSError):
            (self.folder(full) / "ballast").write_bytes(bytes(60 << 20))
        self.troth("submit", "--id", "next", "--timeout", 40, *self.scripted())
        self.wait("next")
        eventually("its stale copy is gone", lambda: not (self.folder(full) / "catalog/records").exists())
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_the_catalog_stays_in_files_while_its_disks_have_no_room_for_etcd(self) -> None:
        self.give_small_disks("m0", "m1")
        self.up(2)
        self.up(3)
        self.wait(self.submit())
        self.assertEqual(self.status()["catalog"]["backend"], "mirror")
        for name in ("m0", "m1"):
            shell(f"mount -o remount,size=600m {self.folder(name)}")
        eventually("it moves", lambda: self.status()["catalog"]["backend"] == "etcd")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
