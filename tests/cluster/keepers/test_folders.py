"""A keeper trusts only its own account's folders, deletes only what it made, and outlives damage to its settings."""

import json
import os
import pathlib
import shutil
import unittest

from harness import ClusterTest, eventually

OTHER_ACCOUNT = 5002


class FolderTest(ClusterTest):
    def test_a_folder_with_the_users_own_files_is_refused(self) -> None:
        for name in ("work", "checkpoints", "cache", "logs", "kept"):
            file = self.scratch / f"has-{name}" / name / "mine" / "draft"
            file.parent.mkdir(parents=True)
            file.write_text("mine")
            self.assert_refused("not a keeper's", "keeper", "--dir", file.parents[2], "--machines", 1, "--detach")
            self.assertEqual((file.read_text(), os.listdir(file.parents[2])), ("mine", [name]))

    def test_damaged_credentials_are_mended_from_the_clusters(self) -> None:
        self.up(2)
        self.troth("down")
        secrets = self.folder("m1") / "credentials"
        for name in ("member.pem", "authority.key", "format"):
            with self.subTest(name):
                (secrets / name).write_text("damaged")
                self.troth("up")
                self.troth("down")
        shutil.rmtree(secrets)
        self.succeed("credentials", secrets)
        (secrets / "member.pem").write_text("damaged, and another cluster's")
        self.assert_refused("m1: cannot use the credentials", "up", "--dir", self.dir)

    def test_the_clusters_damaged_credentials_are_mended_from_a_machines(self) -> None:
        self.up(2)
        self.troth("down")
        for folder in (self.dir, self.folder("m0")):
            (folder / "credentials/member.pem").write_text("damaged")
        self.troth("up")
        self.wait(self.submit())

    def test_a_machine_that_cannot_start_keeps_no_other_down(self) -> None:
        self.up(4)
        job = self.submit()
        self.wait(job)
        self.troth("down")
        for name in ("m0", "m3"):
            (self.folder(name) / "keeper.log").unlink()
            (self.folder(name) / "keeper.log").mkdir()
        status, _, errors = self.attempt("up", "--dir", self.dir)
        self.assertEqual((status, [line.split(": ")[1] for line in errors.splitlines()]), (1, ["m0", "m3"]))
        running = set(self.processes())
        for name in ("m0", "m3"):
            (self.folder(name) / "keeper.log").rmdir()
        self.troth("up")
        self.assertEqual({self.machine(name)["keeper_pid"] in running for name in ("m1", "m2")}, {True})
        self.wait(job)

    def test_up_knows_that_a_cluster_has_run_though_its_stopped_machines_have_lost_their_disks(self) -> None:
        self.up(5)
        names = sorted({f"m{index}" for index in range(5)} - {self.status()["coordinator"]})[:2]
        self.kill_machines(*names)
        for name in names:
            shutil.rmtree(self.folder(name))
        (self.folder(names[1]) / "keeper.log").mkdir(parents=True)
        self.assert_refused(names[1], "up", "--dir", self.dir)
        self.assertTrue((self.folder(names[0]) / "address").exists(), "it was not left to start")
        eventually("it is up", lambda: self.machine(names[0])["state"] == "up")

    def test_a_folder_that_everybody_can_write_to_is_refused(self) -> None:
        self.dir.mkdir()
        self.dir.chmod(0o777)
        self.assert_refused("chmod o-w", "up", "--dir", self.dir)

    def test_two_clusters_with_one_set_of_credentials_share_no_checkpoint_folder(self) -> None:
        shared = self.scratch / "shared"
        self.up(1, "--checkpoint-dir", shared)
        shutil.copytree(self.dir / "credentials", self.scratch / "other/credentials")
        self.succeed("up", "--dir", self.scratch / "other", "--checkpoint-dir", shared)
        self.assertEqual(len(list(shared.iterdir())), 2)

    def test_checkpoints_in_a_folder_of_an_earlier_version_are_resumed_from(self) -> None:
        shared = self.scratch / "shared"
        self.up(1, "--checkpoint-dir", shared)
        job = self.submit_held()
        self.await_checkpoint(job)
        self.troth("down")
        (folder,) = shared.iterdir()
        folder.rename(folder.with_name(folder.name.rpartition("-")[0]))
        self.troth("up")
        self.release()
        self.assertGreater(self.wait(job)["history"][-1]["checkpoint"], 0)

    def test_checkpoints_follow_a_folder_that_is_moved(self) -> None:
        shared = self.scratch / "shared"
        self.up(1, "--checkpoint-dir", shared)
        job = self.submit_held()
        self.await_checkpoint(job)
        self.troth("down")
        self.dir = self.dir.rename(self.scratch / "moved")
        self.troth("up")
        self.release()
        self.assertGreater(self.wait(job)["history"][-1]["checkpoint"], 0)
        self.assertEqual(len(list(shared.iterdir())), 1)

    def test_damaged_settings_are_mended(self) -> None:
        self.up(1)
        job = self.submit()
        self.wait(job)
        file = self.folder("m0") / "keeper.json"
        sound = json.loads(file.read_text())
        for old, new in (('"m0"', '"m1"'), (sound["cluster"], "0" * 16), ('"cluster"', '"blaster"'), ("{", "z")):
            self.troth("down")
            file.write_text(file.read_text().replace(old, new))
            self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
            self.assertEqual(json.loads(file.read_text()), sound)
            self.assertEqual(self.troth("result", job), "hello\n")

    def test_a_cluster_with_its_own_catalog_refuses_a_sites_etcd_and_still_starts(self) -> None:
        self.up(1)
        job = self.submit()
        self.wait(job)
        self.troth("down")
        keys = self.dir / "credentials"
        site = ("--etcd-endpoints", "https://127.0.0.1:1", "--etcd-ca", keys / "authority.pem")
        client = ("--etcd-cert", keys / "member.pem", "--etcd-key", keys / "member.key")
        self.assert_refused("catalog of its own", "up", "--dir", self.dir, *site, *client)
        self.troth("up")
        self.assertEqual(self.troth("result", job), "hello\n")


@unittest.skipUnless(os.geteuid() == 0, "only root can give a folder to another account")
class OtherAccountTest(ClusterTest):
    def assert_refused_if_anothers(self, path: pathlib.Path) -> None:
        os.lchown(path, OTHER_ACCOUNT, OTHER_ACCOUNT)
        self.assert_refused("another account", "up", "--dir", self.dir)
        os.lchown(path, 0, 0)

    def test_each_folder_of_a_cluster_must_be_the_users(self) -> None:
        self.up(1)
        self.troth("down")
        keeper = self.folder("m0")
        for path in (self.dir, self.dir / "credentials", self.dir / "cluster.json", keeper.parent, keeper):
            self.assert_refused_if_anothers(path)
        for name in ("credentials", "keeper.json", "catalog", "kept", "cache", "checkpoints", "logs"):
            self.assert_refused_if_anothers(keeper / name)
        self.troth("up")

    def test_a_checkpoint_folder_that_another_account_made_first_is_refused(self) -> None:
        shared = self.scratch / "shared"
        shared.mkdir()
        shared.chmod(0o1777)
        self.up(1, "--checkpoint-dir", shared)
        (folder,) = shared.iterdir()
        self.troth("down")
        folder.mkdir()
        self.assert_refused_if_anothers(folder)
        folder.rmdir()
        folder.symlink_to(self.scratch / "tmp")
        self.assert_refused_if_anothers(folder)
