"""forget, down, rekey and retire, when they are refused, cut short, or given a cluster that is not well."""

import pathlib
import shutil
import subprocess

from harness import ClusterTest, eventually


class ForgetTest(ClusterTest):
    def finish(self) -> tuple[str, set[str]]:
        job = self.submit()
        return job, {copy["machine"] for copy in self.wait(job)["result_copies"]}

    def test_a_forget_that_is_refused_changes_nothing(self) -> None:
        self.up(3)
        eventually("a result is on m0 and m1", lambda: self.finish()[1] == {"m0", "m1"})
        self.finish()
        self.troth("down")
        backup = shutil.copytree(self.folder("m2"), self.scratch / "backup")
        self.troth("up")
        job, _ = self.finish()
        self.troth("down")
        shutil.rmtree(self.folder("m2"))
        backup.rename(self.folder("m2"))
        self.succeed("keeper", "--dir", self.folder("m2"), "--detach")
        self.assert_refused("last copies", "forget", "--dir", self.dir, "m0", "m1")
        self.assertIsNone(self.status()["coordinator"])
        self.troth("up")
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_forgetting_every_holder_is_refused(self) -> None:
        no_etcd = self.scratch / "not-a-program"
        no_etcd.touch()
        self.up(3, "--etcd", no_etcd)
        holders = self.status()["catalog"]["holders"]
        (other,) = {"m0", "m1", "m2"} - set(holders)
        eventually("it knows them", lambda: holders[1].encode() in (self.folder(other) / "catalog/peers").read_bytes())
        self.troth("down")
        self.succeed("keeper", "--dir", self.folder(other), "--detach")
        self.assertNotIn("forget", self.status()["problem"])
        self.assert_refused("no other machine has the catalog", "forget", "--dir", self.dir, *holders)


class StalledUpTest(ClusterTest):
    def test_a_cluster_that_waits_for_the_operator_stays_up(self) -> None:
        self.up(2)
        eventually("it has noted its peer", (self.folder("m0") / "peers").exists)
        self.troth("down")
        (self.folder("m1") / "retired").touch()  # as a retirement leaves it, if the power then fails
        self.assert_refused("troth forget m1", "up", "--dir", self.dir)
        self.troth("forget", "m1")
        self.wait(self.submit())


class DownTest(ClusterTest):
    def test_keepers_without_a_coordinator_are_all_stopped(self) -> None:
        self.up(5)
        peers = [self.folder(f"m{index}") / "peers" for index in range(5)]
        for each in peers:
            eventually("it knows the others", lambda: each.exists() and each.read_text().count(":") == 4)
        self.troth("down")
        addresses = [self.succeed("keeper", "--dir", each.parent, "--detach").strip() for each in peers[:4]]
        shutil.copytree(self.dir / "credentials", self.scratch / "client/credentials")
        self.succeed("down", "--dir", self.scratch / "client", "--connect", addresses[0])
        eventually("all have gone", lambda: not self.processes())


class RepeatedTest(ClusterTest):
    def authorities(self) -> set[bytes]:
        return {file.read_bytes() for file in self.dir.glob("**/credentials/authority.pem")}

    def cut_rekey_short(self) -> None:
        """Leaves the new credentials on every disk but m1's, and the old in use."""
        obstacle = self.folder("m1") / "credentials/format"
        saved = obstacle.read_text()
        obstacle.write_text("damaged")
        self.assert_refused("unfinished on m1", "rekey", "--dir", self.dir)
        obstacle.write_text(saved)

    def test_up_finishes_a_change_of_credentials(self) -> None:
        self.up(3)
        job = self.submit()
        self.wait(job)
        for stop in (lambda: self.troth("down"), lambda: self.kill_machines("m0")):
            before = self.authorities()
            self.cut_rekey_short()
            stop()
            self.troth("up")
            self.assertEqual((len(self.authorities()), self.authorities() & before), (1, set()))
            self.assertEqual(self.troth("result", job), "hello\n")
            before = self.authorities()
            self.troth("rekey")
            self.assertEqual((len(self.authorities()), self.authorities() & before), (1, set()))

    def test_a_repeated_rekey_includes_a_machine_that_joined_meanwhile(self) -> None:
        self.up(3)
        self.cut_rekey_short()
        joining = ("--join", self.machine("m0")["address"], "--credentials", self.dir / "credentials")
        self.succeed("keeper", "--dir", self.dir / "late", "--name", "late", "--workers", 1, *joining, "--detach")
        self.troth("ready", "--machines", 4)
        self.troth("rekey")
        self.assertEqual(len(self.authorities()), 1)

    def test_a_forced_rekey_is_new_although_an_earlier_one_was_never_closed(self) -> None:
        self.up(3)
        self.cut_rekey_short()
        self.troth("down")
        self.troth("up")
        self.kill_machines("m2")
        stolen = (self.folder("m2") / "credentials/authority.pem").read_bytes()
        eventually("m2 is left behind", lambda: self.status()["catalog"]["holders"] == ["m0", "m1"])
        self.troth("rekey", "--force")
        self.assertNotEqual((self.folder("m0") / "credentials/authority.pem").read_bytes(), stolen)

    def test_the_note_of_an_old_retirement_does_not_hinder_a_new_one(self) -> None:
        self.up(2)
        (self.dir / "retiring-m1").write_text("127.0.0.1:1\n")
        self.troth("retire", "m1")
        self.assertEqual(len(self.status()["machines"]), 1)

    def kill_once(self, command: "subprocess.Popen[str]", file: pathlib.Path) -> None:
        with command:
            while not file.exists() and command.poll() is None:
                pass
            command.kill()
            command.communicate()

    def test_a_retirement_that_is_killed_is_finished_by_repeating_it(self) -> None:
        self.up(2)
        job = self.submit()
        self.wait(job)
        self.kill_once(self.start("retire", "--dir", self.dir, "m1"), self.folder("m1") / "retired")
        self.troth("retire", "m1")
        self.assertEqual([machine["name"] for machine in self.status()["machines"]], ["m0"])
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_a_machine_can_be_retired_through_its_own_address(self) -> None:
        self.up(3)
        leaving = self.machine(self.status()["coordinator"])
        shutil.copytree(self.dir / "credentials", self.scratch / "client/credentials")
        self.succeed("retire", "--dir", self.scratch / "client", "--connect", leaving["address"], leaving["name"])
        self.assertEqual(len(self.status()["machines"]), 2)
