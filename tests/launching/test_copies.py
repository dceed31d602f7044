"""A copy of a cluster's folder: commands that are given it while the original runs, and starting it."""

import json
import pathlib
import shutil
import subprocess
import time

from harness import BIN, ClusterTest, eventually


class CopyTest(ClusterTest):
    def nightly(self, text: str) -> None:
        self.wait(self.submit("--say", text, options=("--id", "nightly")))

    def setUp(self) -> None:
        super().setUp()
        self.up(2)
        self.nightly("monday")
        self.troth("down")
        self.backup = shutil.copytree(self.dir, self.scratch / "backup")
        self.troth("up")
        self.troth("delete", "nightly")
        self.nightly("tuesday")

    def test_a_backup_is_a_stopped_cluster(self) -> None:
        for folder in (self.backup, self.backup / "machines/m0", self.backup / "machines/m1"):
            self.assertEqual(self.succeed("result", "--dir", folder, "nightly"), "monday\n")
            for command in (["delete", "nightly"], ["rekey"], ["retire", "m1"], ["submit", *self.scripted()]):
                self.assert_refused("is a copy", command[0], "--dir", folder, *command[1:])
            self.succeed("down", "--dir", folder)
            self.assertEqual([machine["state"] for machine in self.status()["machines"]], ["up", "up"])
        address = self.machine("m0")["address"]
        self.assertEqual(self.succeed("result", "--dir", self.backup, "--connect", address, "nightly"), "tuesday\n")

    def attempt_at(self, path: pathlib.Path, copy: pathlib.Path, *command: object) -> tuple[int, str, str]:
        """Runs the command as on a host that has `copy` at `path`."""
        if subprocess.run(["unshare", "-m", "true"], capture_output=True, check=False).returncode != 0:
            self.skipTest("needs root, to mount the backup")
        script = 'mount --bind "$1" "$2" && shift 2 && exec "$0" "$@"'
        words = ["unshare", "-m", "sh", "-c", script, BIN / "troth", copy, path, *map(str, command)]
        done = subprocess.run(words, env=self.environment, text=True, capture_output=True, check=False)
        return done.returncode, done.stdout, done.stderr

    def assert_stopped_at_the_originals_path(self, copy: pathlib.Path, text: str) -> None:
        self.assertEqual(self.attempt_at(self.dir, copy, "down", "--dir", self.dir)[0], 0)
        self.assertEqual(self.attempt("status", "--dir", self.dir)[0], 0, "the original was stopped")
        self.assertEqual(self.attempt_at(self.dir, copy, "result", "--dir", self.dir, "nightly")[:2], (0, text))
        self.assertIn("is a copy", self.attempt_at(self.dir, copy, "delete", "--dir", self.dir, "nightly")[2])
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")
        self.assertEqual([machine["state"] for machine in self.status()["machines"]], ["up", "up"])

    def make_backup_as_old_as_e7665cb(self) -> None:
        for folder in self.backup.glob("machines/*"):
            (folder / "keeper.lock").write_text("")
            (folder / "keeper.spare").unlink()
            settings = json.loads((folder / "keeper.json").read_text())
            del settings["last_dir"], settings["home"]
            (folder / "keeper.json").write_text(json.dumps(settings))

    def test_a_backup_at_the_originals_path_on_another_host(self) -> None:
        self.assert_stopped_at_the_originals_path(self.backup, "monday\n")

    def test_an_earlier_versions_backup_at_the_originals_path_on_another_host(self) -> None:
        self.make_backup_as_old_as_e7665cb()
        self.assert_stopped_at_the_originals_path(self.backup, "monday\n")

    def test_a_copy_of_a_running_cluster_at_its_path_on_another_host_is_not_the_original(self) -> None:
        subprocess.run(["cp", "-a", self.dir, self.scratch / "copy"], check=False)  # files may go as it reads
        self.assert_stopped_at_the_originals_path(self.scratch / "copy", "tuesday\n")

    def test_a_copy_made_of_hard_links_is_not_the_original(self) -> None:
        copy = self.scratch / "copy"
        subprocess.run(["cp", "-al", self.dir, copy], check=False)  # files may go as it reads
        self.assert_refused("is a copy", "delete", "--dir", copy, "nightly")
        self.succeed("down", "--dir", copy)
        self.assertEqual([machine["state"] for machine in self.status()["machines"]], ["up", "up"])
        self.troth("delete", "nightly")
        self.troth("down")
        eventually("the original has stopped", lambda: not self.processes())

    def test_a_copy_on_another_host_whose_own_machine_is_off(self) -> None:
        self.up(3)
        self.kill_machines("m1")
        eventually("m1 is down", lambda: self.machine("m1")["state"] == "down")
        own, copy = self.folder("m1"), self.backup / "machines/m1"
        shutil.copy(own / "peers", copy)
        (self.scratch / "nothing").mkdir()
        for shown, given in ((copy, own), (self.scratch / "nothing", copy)):
            for command in (["delete", "nightly"], ["result", "nightly"], ["down"]):
                status, _, errors = self.attempt_at(own, shown, command[0], "--dir", given, *command[1:])
                self.assertEqual(status, 1, command)
                self.assertIn("may be a copy", errors)
        self.assertEqual(self.succeed("result", "--dir", own, "nightly"), "tuesday\n")
        moved = own.rename(self.scratch / "moved")
        self.assertEqual(self.succeed("result", "--dir", moved, "nightly"), "tuesday\n")

    def test_a_shared_folder_whose_locks_do_not_show_is_the_original(self) -> None:
        # As on Lustre with localflock, or sshfs: no lock shows, and the files have other numbers.
        for lock in self.dir.glob("machines/*/keeper.lock"):
            pathlib.Path(shutil.copy(lock, self.scratch / "lock")).rename(lock)
        self.troth("delete", "nightly")
        self.assertEqual(self.status()["jobs"], [])
        eventually("nothing is left of the proof", lambda: not list(self.dir.glob("machines/*/proof*")))

    def test_a_backup_of_a_machine_that_is_off(self) -> None:
        self.troth("down")
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.succeed("down", "--dir", self.backup / "machines/m1")
        self.assertEqual(self.machine("m0")["name"], "m0")
        self.assertIn("m0", self.succeed("status", "--dir", self.folder("m1")))

    def test_the_original_is_stopped_while_its_copy_runs(self) -> None:
        self.troth("down")
        self.succeed("up", "--dir", self.backup, "--copy")
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")
        self.troth("down")
        self.succeed("wait", "--dir", self.backup, "nightly")

    def test_a_copy_starts_only_once_it_is_told_what_it_is(self) -> None:
        self.troth("down")
        for command in (["up"], ["run", *self.scripted()]):
            self.assert_refused("--restored", command[0], "--dir", self.backup, *command[1:])
        for detach in ([], ["--detach"]):
            self.assert_refused("--copy", "keeper", "--dir", self.backup / "machines/m1", *detach)
        self.assertEqual(self.processes(), [])
        self.assert_refused("not a new copy", "up", "--dir", self.dir, "--copy")
        self.dir = self.dir.rename(self.scratch / "renamed")
        self.troth("up")
        self.troth("down")

        self.dir = self.backup
        for flags in (["--restored"], [], ["--restored"]):
            self.troth("up", *flags)
            self.assertEqual(self.troth("result", "nightly"), "monday\n")
            self.troth("down")

    def test_a_copy_keeps_its_jobs_and_shares_nothing_with_its_original(self) -> None:
        self.troth("rekey")
        held = self.submit_held()
        self.await_checkpoint(held)
        self.troth("down")
        clusters = [self.dir]
        for name, how in (("copy", "-a"), ("links", "-al")):
            subprocess.run(["cp", how, clusters[-1], self.scratch / name], check=True)
            clusters.append(self.scratch / name)
            self.succeed("up", "--dir", clusters[-2])
            self.succeed("up", "--dir", clusters[-1], "--copy")
            self.assert_refused("not a new copy", "up", "--dir", clusters[-1], "--copy")
            self.succeed("down", "--dir", clusters[-1])
        self.succeed("up", "--dir", clusters[-1])
        address = self.machine("m0")["address"]
        self.release()
        for self.dir in clusters:
            self.assertGreater(self.wait(held)["history"][-1]["checkpoint"], 0)
            self.assertEqual(self.troth("result", "nightly"), "tuesday\n")
            self.troth("delete", "nightly")
        ids = {json.loads((each / "machines/m1/keeper.json").read_text())["cluster"] for each in clusters}
        keys = {(each / "machines/m1/credentials/authority.pem").read_text() for each in clusters}
        self.assertEqual((len(ids), len(keys)), (3, 3))
        reached = json.loads(self.troth("status", "--json", "--connect", address))["machines"]
        self.assertEqual({pathlib.Path(each["dir"]).parents[1] for each in reached}, {self.dir})

    def test_a_restore_that_is_refused_while_the_original_runs_may_be_called_a_copy(self) -> None:
        self.assert_refused("which is running at", "up", "--dir", self.backup, "--restored")
        self.succeed("up", "--dir", self.backup, "--copy")
        self.assertEqual(self.succeed("result", "--dir", self.backup, "nightly"), "monday\n")

    def test_one_restored_folder_does_not_make_a_cluster_a_copy(self) -> None:
        self.kill_machines("m1")
        shutil.rmtree(self.folder("m1"))
        (self.backup / "machines/m1").rename(self.folder("m1"))
        self.assert_refused("--restored", "up", "--dir", self.dir)
        self.assert_refused("not a new copy", "up", "--dir", self.dir, "--copy")
        self.troth("up", "--restored")
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")

    def outdate(self, *fields: str) -> None:
        """Leaves the cluster as a release did whose settings lacked those."""
        self.troth("down")
        for folder in self.dir.glob("machines/*"):
            if "last_dir" in fields:
                (folder / "keeper.lock").write_text("")
            (folder / "keeper.spare").unlink()
            settings = json.loads((folder / "keeper.json").read_text())
            (folder / "keeper.json").write_text(json.dumps({key: settings[key] for key in settings.keys() - fields}))

    def assert_copies_are_asked(self, *ways: str) -> None:
        for how in ways:
            copy = self.scratch / f"copy{how}"
            subprocess.run(["cp", how, self.dir, copy], check=True)
            self.assert_refused("--restored", "up", "--dir", copy)
            self.assert_refused("--restored", "keeper", "--dir", copy / "machines/m1", "--detach")
        self.dir = self.dir.rename(self.scratch / "renamed")
        self.troth("up")
        self.succeed("up", "--dir", copy, "--copy")
        self.succeed("delete", "--dir", copy, "nightly")
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")

    def test_a_copy_of_4e8ca06s_folder_is_asked_and_the_original_is_not(self) -> None:
        self.outdate("home")
        self.assert_copies_are_asked("-a", "-al", "-r")

    def test_so_is_one_of_an_older_releases_by_its_log(self) -> None:
        self.outdate("home", "last_dir", "last_address")
        time.sleep(0.1)  # the clock that dates a folder lags by a tick
        self.assert_copies_are_asked("-r")

    def test_without_a_log_its_copies_and_its_original_are_all_asked(self) -> None:
        self.outdate("home", "last_dir", "last_address")
        for log in self.dir.glob("machines/*/keeper.log"):
            log.unlink()
        for how in ("-r", "-a"):
            copy = self.scratch / f"copy{how}"
            subprocess.run(["cp", how, self.dir, copy], check=True)
            self.assert_refused("--restored", "up", "--dir", copy)
            self.assert_refused("--restored", "keeper", "--dir", copy / "machines/m1", "--detach")
        self.assert_refused("--restored", "up", "--dir", self.dir)
        self.troth("up", "--restored")
        self.succeed("up", "--dir", copy, "--copy")
        self.succeed("delete", "--dir", copy, "nightly")
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")

    def test_so_is_one_from_another_host(self) -> None:
        self.outdate("home", "last_dir")
        (self.folder("m1") / "address").write_text("192.0.2.1:7000\n")
        self.assert_refused("--restored", "up", "--dir", self.dir)

    def test_so_is_one_that_4e8ca06_ran_as_a_copy(self) -> None:
        self.outdate("home")
        (self.folder("m1") / "copied_from").touch()
        self.assert_refused("--restored", "up", "--dir", self.dir)
        self.troth("up", "--restored")

    def test_results_behind_a_link_are_read_and_are_not_shared_with_a_copy(self) -> None:
        self.troth("down")
        for part, disk in ((self.folder("m0"), "one"), (self.folder("m1") / "kept", "two")):
            part.symlink_to(part.rename(self.scratch / disk))
        for folder in (self.folder("m0"), self.folder("m1")):
            self.assertEqual(self.succeed("result", "--dir", folder, "nightly"), "tuesday\n")
        copy = shutil.copytree(self.folder("m1"), self.scratch / "linked", symlinks=True)
        self.assert_refused("kept is a link", "keeper", "--dir", copy, "--copy", "--detach")
        copy = shutil.copytree(self.dir, self.scratch / "whole")
        self.succeed("up", "--dir", copy, "--copy")
        self.folder("m1").rename(self.scratch / "away")
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")

    def test_a_stopped_keepers_own_folder_serves_by_any_path(self) -> None:
        (self.scratch / "link").symlink_to(self.folder("m1"))
        self.kill_machines("m1")
        self.assertIn("m0", self.succeed("status", "--dir", self.scratch / "link"))
