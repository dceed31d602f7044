"""A cluster that any release left on the disk opens whole. The archives are from record.py, and never change."""

import ctypes
import datetime
import hashlib
import json
import pathlib
import re
import shutil
import ssl
import tarfile
import unittest

from harness import eventually, files_with
from isolation import isolate
from record import ATTACHMENT, HOME, LARGE_MEBIBYTES, TEXTS, TOKENS, ReleaseCase
from scripted_node import blob_of
from site_etcd import SiteEtcd

HERE = pathlib.Path(__file__).resolve().parent


def checksum(data: bytes) -> bytes:
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    return b"%016x" % function(data, ctypes.c_size_t(len(data)))


def blob_hash(data: bytes) -> str:
    return str(blob_of(data)["hash"])


class ReleasesTest(ReleaseCase):
    def pass_for_the_original(self, machine: pathlib.Path) -> None:
        """Leaves what that release would have noted in this very folder, so that it is upgraded in place."""
        (machine / "address").touch()
        now = datetime.datetime.now(datetime.timezone.utc)
        (machine / "keeper.log").write_text(f"{now:%FT%T}.{now.microsecond // 1000:03}Z stopping\n")
        lock = machine / "keeper.lock"
        if note := lock.read_text():
            inodes = {"folder_inode": machine.stat().st_ino, "lock_inode": lock.stat().st_ino}
            lock.write_text(json.dumps({**json.loads(note), **inodes}))

    def notes_its_home(self) -> bool:
        """Such a release's folder is started just as it was left, with --restored."""
        return "home" in json.loads((self.folder("m0") / "keeper.json").read_text())

    def give_credentials(self) -> None:
        """No key is kept in the repository. So the cluster gets new ones, and its files their cluster's id."""
        if not (self.dir / "credentials").exists():
            self.succeed("credentials", self.dir / "credentials")
        authority = ssl.PEM_cert_to_DER_cert((self.dir / "credentials/authority.pem").read_text())
        new_id = hashlib.sha256(authority).hexdigest()[:16].encode()
        for machine in (self.dir / "machines").iterdir():
            shutil.copytree(self.dir / "credentials", machine / "credentials")
            if not self.notes_its_home():
                self.pass_for_the_original(machine)
            for file in (*machine.glob("catalog/records*"), *machine.glob("catalog/peers")):
                heading, rest = file.read_bytes()[16:].split(b"\n", 1)
                covered = heading[:-16] + new_id + b"\n" + rest
                file.write_bytes(checksum(covered) + covered)

    def unpack(self, archive: pathlib.Path) -> None:
        self.settle_at_home()
        with tarfile.open(archive) as packed:
            packed.extractall(HOME)
        self.give_credentials()

    def assert_too_old(self, job: str) -> None:
        listed = self.job(job)
        self.assertEqual(listed["state"], "held")
        self.assertRegex(listed["waiting"], "too old .* rebuild that and submit it again")
        for command in ("resume", "wait"):
            self.assert_refused(listed["waiting"], command, "--dir", self.dir, job)

    def cancel_unfinished(self) -> None:
        for job in ("running", "queued"):
            self.troth("cancel", job)

    def assert_opens(self, archive: pathlib.Path) -> None:
        self.unpack(archive)
        said = json.loads((HOME / "said.json").read_text())
        self.troth("up", *["--restored"] * self.notes_its_home())

        self.assertEqual([job["id"] for job in self.status()["jobs"]], [job["id"] for job in said["jobs"]])
        for then in said["jobs"]:
            if then["state"] not in ("running", "queued"):
                now = self.job(then["id"])
                # Copies may be moving, if a holder was slow to start.
                self.assertEqual(len(now["result_copies"]), len(then["result_copies"]))
                then["result"] = TEXTS.get(then["id"])  # those versions left a long one out of the list
                lasting = then.keys() - {"result_copies", "note"}
                self.assertEqual({key: now[key] for key in lasting}, {key: then[key] for key in lasting})
                self.assertEqual(self.wait(then["id"], then["state"])["result"], TEXTS.get(then["id"]))
        self.assertEqual(self.troth("logs", "short"), said["logs"])

        for job, text in TEXTS.items():
            self.assertEqual(self.troth("result", job, "--out", job), text + "\n")
        self.assertEqual((self.scratch / "long/copy-of-attachment").read_bytes(), ATTACHMENT)

        self.release()
        self.wait(self.submit())
        for job in ("running", "queued"):
            self.assert_too_old(job)
        self.assertIn(ATTACHMENT, [file.read_bytes() for file in self.dir.glob("machines/*/kept/*/queued.*")])
        self.cancel_unfinished()
        self.assertIn("short", self.troth("jobs"))
        self.troth("delete", "--all")
        self.assertEqual(self.status()["jobs"], [])
        eventually("their files have gone", lambda: not list(self.dir.glob("machines/*/kept/*/*")))
        self.troth("down")

    def test_0_1_0_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "0.1.0/1.tar.xz")

    def test_0_1_0_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "0.1.0/2.tar.xz")

    def test_0_1_0_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "0.1.0/3.tar.xz")

    def test_0_2_0_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "0.2.0/1.tar.xz")

    def test_0_2_0_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "0.2.0/2.tar.xz")

    def test_0_2_0_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "0.2.0/3.tar.xz")

    def test_e7665cb_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "e7665cb/1.tar.xz")

    def test_e7665cb_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "e7665cb/2.tar.xz")

    def test_e7665cb_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "e7665cb/3.tar.xz")

    def test_4e8ca06_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "4e8ca06/1.tar.xz")

    def test_4e8ca06_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "4e8ca06/2.tar.xz")

    def test_4e8ca06_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "4e8ca06/3.tar.xz")

    def test_180993d5_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "180993d5/1.tar.xz")

    def test_180993d5_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "180993d5/2.tar.xz")

    def test_180993d5_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "180993d5/3.tar.xz")

    def test_6777516b_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "6777516b/1.tar.xz")

    def test_6777516b_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "6777516b/2.tar.xz")

    def test_6777516b_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "6777516b/3.tar.xz")

    def test_7705ebcd_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "7705ebcd/1.tar.xz")

    def test_7705ebcd_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "7705ebcd/2.tar.xz")

    def test_7705ebcd_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "7705ebcd/3.tar.xz")

    def assert_has_talked(self, job: str, mebibytes: int) -> None:
        out = self.scratch / "out"
        self.assertEqual(self.troth("result", job, "--out", out), "first second \n")
        letters = "".join(chr(ord("a") + each % 26) * (1 << 20) for each in range(mebibytes))
        self.assertTrue((out / "letters").read_text() == letters)
        self.assertEqual(
            {file.name: file.read_text() for file in out.glob("reply-*")},
            {"reply-first": f"first {TOKENS[job]}", "reply-second": f"first second {TOKENS[job]}"},
        )
        shutil.rmtree(out)

    def test_180993d5_with_mail_segments_variables_and_groups(self) -> None:
        self.assert_later_jobs_open(HERE / "180993d5/later.tar.xz", names_files=False)

    def test_6777516b_with_mail_segments_variables_and_groups(self) -> None:
        self.assert_later_jobs_open(HERE / "6777516b/later.tar.xz")

    def test_7705ebcd_with_mail_segments_variables_and_groups(self) -> None:
        self.assert_later_jobs_open(HERE / "7705ebcd/later.tar.xz")

    def assert_later_jobs_open(self, archive: pathlib.Path, names_files: bool = True) -> None:
        def read_stopped_folders() -> None:
            if names_files:
                return self.assert_has_talked("talked", LARGE_MEBIBYTES)
            self.assert_refused("start the cluster", "result", "--dir", self.dir, "talked", "--out", "stopped")
            self.assertEqual([file.name for file in (self.scratch / "stopped").glob("[!.]*")], ["letters"])

        self.unpack(archive)
        read_stopped_folders()
        self.troth("up", "--restored")
        for job in ("talking", "groups"):
            self.assert_too_old(job)
        self.assertEqual(self.job("talking")["messages"], 1)
        self.assert_refused("too old", "result", "--dir", self.dir, "talking", "--follow", "--out", "so-far")
        self.assertEqual((self.scratch / "so-far/reply-first").read_text(), f"first {TOKENS['talking']}")
        self.assert_has_talked("talked", LARGE_MEBIBYTES)
        self.troth("down")
        read_stopped_folders()

    def test_the_variables_that_180993d5_left_in_its_catalog_are_cleared(self) -> None:
        def is_in_catalog(job: str) -> bool:
            return any(files_with(TOKENS[job], folder) for folder in self.dir.glob("machines/*/catalog"))

        self.unpack(HERE / "180993d5/later.tar.xz")
        self.assertTrue(all(map(is_in_catalog, TOKENS)))
        self.troth("up", "--restored")
        eventually("only the held job's are left", lambda: list(filter(is_in_catalog, TOKENS)) == ["talking"])
        self.troth("cancel", "talking")
        self.troth("delete", "talking")
        eventually("no file has them", lambda: not files_with(TOKENS["talking"], self.dir))
        self.assert_has_talked("talked", LARGE_MEBIBYTES)

    def test_a_holder_that_was_replaced_clears_those_variables_when_it_returns(self) -> None:
        self.unpack(HERE / "180993d5/later.tar.xz")
        self.troth("up", "--restored")
        self.troth("up", "--machines", 4)
        self.kill_machines("m2")
        eventually("it is replaced", lambda: self.status()["catalog"]["holders"] == ["m0", "m1", "m3"])
        self.troth("cancel", "talking")
        self.troth("delete", "talking")
        self.assertTrue(files_with(TOKENS["talking"], self.folder("m2") / "catalog"))
        self.succeed("keeper", "--dir", self.folder("m2"), "--detach")
        eventually("no file has them", lambda: not files_with(TOKENS["talking"], self.dir))

    def test_so_does_one_that_was_replaced_before_the_upgrade(self) -> None:
        self.unpack(HERE / "180993d5/later.tar.xz")
        old = shutil.copytree(self.folder("m2") / "catalog", self.scratch / "old")
        (old / "peers").unlink()
        self.troth("up", "--restored")
        self.troth("up", "--machines", 4)
        self.kill_machines("m3")
        shutil.copytree(old, self.folder("m3") / "catalog", dirs_exist_ok=True)  # as if it had once been a holder
        self.assertTrue(files_with(TOKENS["talked"], self.folder("m3") / "catalog"))
        self.succeed("keeper", "--dir", self.folder("m3"), "--detach")
        eventually("they are gone", lambda: not files_with(TOKENS["talked"], self.folder("m3") / "catalog"))
        self.assert_has_talked("talked", LARGE_MEBIBYTES)

    def test_a_backup_of_an_earlier_release_is_asked_what_it_is(self) -> None:
        self.unpack(HERE / "0.1.0/2.tar.xz")
        self.dir = shutil.copytree(self.dir, self.scratch / "backup")
        self.assert_refused("--restored", "up", "--dir", self.dir)
        self.troth("up", "--copy")
        self.assertEqual({job: self.wait(job)["result"] for job in TEXTS}, TEXTS)

    def test_a_result_that_an_earlier_version_deleted_is_not_read_from_a_machine_that_was_away(self) -> None:
        self.unpack(HERE / "e7665cb/1.tar.xz")
        away, stranger = self.dir / "away", self.dir / "stranger"
        for keeper, job in ((away, "gone"), (stranger, "theirs")):
            # What that version kept for a job of this id, which is not in the catalog.
            source = next(self.folder("m0").glob("kept/*/short.*"))
            content = source.read_bytes().replace(b'"short"', json.dumps(job).encode())
            (keeper / "kept/node0").mkdir(parents=True)
            (keeper / "kept/node0" / f"{job}.{blob_hash(content)}").write_bytes(content)
        self.troth("up")
        shutil.copy(self.folder("m0") / "keeper.json", away)
        (stranger / "keeper.json").write_text('{"cluster": "another"}')
        eventually("it has heard what stands", (self.folder("m0") / "standing").exists)
        self.troth("down")
        self.assert_refused("was deleted", "result", "--dir", self.dir, "gone")
        self.assert_refused("may have deleted", "result", "--dir", self.dir, "theirs")
        for job in ("short", next(stranger.glob("kept/*/*")).name.replace(".", "@")):
            self.assertEqual(self.troth("result", job), TEXTS["short"] + "\n")

    def test_a_result_whose_deletion_an_earlier_version_did_not_record_is_set_aside(self) -> None:
        self.unpack(HERE / "e7665cb/1.tar.xz")
        source = next(self.folder("m0").glob("kept/*/short.*"))
        content = source.read_bytes().replace(b'"short"', b'"gone"')
        left, name = source.with_name(f"gone.{blob_hash(content)}"), f"gone@{blob_hash(content)}"
        left.write_bytes(content)  # as that version leaves it, if it stops before its next release
        self.troth("up")
        eventually("it is listed", lambda: [each["name"] for each in self.status()["set_aside"]] == [name])
        self.assertEqual(self.troth("result", name), self.troth("result", "short"))
        self.troth("delete", name)
        eventually("it is gone", lambda: not left.exists())

    def test_a_result_that_4e8ca06_noted_as_deleted_when_its_id_was_used_again_can_be_read(self) -> None:
        self.unpack(HERE / "4e8ca06/1.tar.xz")
        source = next(self.folder("m0").glob("kept/*/short.*"))
        header, rest = source.read_bytes().split(b"\n", 1)
        content = header.replace(json.loads(header)["life"].encode(), b"00ab-1") + b"\n" + rest
        source.with_name(f"short.{blob_hash(content)}").write_bytes(content)
        note = json.dumps({"lives": {"runs": {"00ab": [[1, 1]]}}})
        (self.folder("m0") / "deleted").write_text(f"{note}\n{blob_hash(note.encode())}\n")
        reading = ("result", "--dir", self.folder("m0") / "kept", "short@00ab-1")
        self.assert_refused("was deleted", *reading)
        self.troth("up")
        eventually("the folder gives it", lambda: self.attempt(*reading)[0] == 0)

    def test_a_result_of_an_earlier_version_that_the_catalog_lacks_is_not_deleted(self) -> None:
        self.unpack(HERE / "e7665cb/1.tar.xz")
        source = next(self.folder("m0").glob("kept/*/short.*"))
        content = source.read_bytes().replace(b'"short"', b'"later"')
        later = source.with_name(f"later.{blob_hash(content)}")
        later.write_bytes(content)
        self.troth("up")
        self.cancel_unfinished()
        self.troth("delete", "--all")
        eventually("the others are gone", lambda: set(self.folder("m0").glob("kept/*/*")) <= {later})
        self.assertEqual(later.read_bytes(), content)

    def test_a_catalog_from_before_the_upgrade_spares_a_result_whose_place_it_gives_another_job(self) -> None:
        self.unpack(HERE / "e7665cb/1.tar.xz")
        catalog = self.folder("m0") / "catalog"
        shutil.copytree(catalog, self.scratch / "earlier")
        self.troth("up")
        eventually("it has heard what stands", (self.folder("m0") / "standing").exists)
        self.troth("down")
        # As if that version had deleted `prior` after the backup, and then given its place to `short`.
        shutil.rmtree(catalog)
        shutil.move(self.scratch / "earlier", catalog)
        covered = (catalog / "records").read_bytes()[16:].replace(b"short", b"prior")
        digest = next(self.folder("m0").glob("kept/*/short.*")).suffix[1:].encode()
        covered = covered.replace(digest, b"0" * len(digest))
        (catalog / "records").write_bytes(checksum(covered) + covered)
        self.troth("up")
        self.troth("delete", "prior", "long")
        eventually("files have been released", lambda: not list(self.folder("m0").glob("kept/*/long.*")))
        self.troth("down")
        self.assertEqual(self.troth("result", "short@" + digest.decode()), TEXTS["short"] + "\n")

    def test_a_result_that_was_deleted_before_folders_named_their_cluster_is_not_read(self) -> None:
        self.unpack(HERE / "0.2.0/3.tar.xz")
        source = next(self.dir.glob("machines/*/kept/*/short.*"))
        content = source.read_bytes().replace(b'"short"', b'"gone"')
        settings = (self.folder("m0") / "keeper.json").read_text()
        self.troth("up")
        eventually("it has heard what stands", (self.folder("m0") / "standing").exists)
        self.troth("down")
        away = self.folder("m3")
        (away / "kept/node0").mkdir(parents=True)
        (away / "keeper.json").write_text(settings)
        (away / "kept/node0" / f"gone.{blob_hash(content)}").write_bytes(content)
        self.assert_refused("was deleted", "result", "--dir", self.dir, "gone")
        self.assertEqual(self.troth("result", "short"), TEXTS["short"] + "\n")

    def delete_short_and_leave_no_other_converted(self) -> None:
        """As the releases did that named a job's life only in memory."""
        self.unpack(HERE / "e7665cb/1.tar.xz")
        self.troth("up")
        self.troth("delete", "short")
        self.troth("down")
        for file in filter(pathlib.Path.is_file, self.folder("m0").glob("catalog/records*")):
            before = file.read_bytes()[16:]
            covered = before.replace(b'"life":"0-2"', b'"life":""   ')
            self.assertNotEqual(covered, before)
            file.write_bytes(checksum(covered) + covered)

    def test_a_job_that_an_earlier_version_gave_a_deleted_jobs_place_is_kept(self) -> None:
        self.delete_short_and_leave_no_other_converted()
        # As if the second job had been deleted, and that version had then taken `long` as the second.
        for file in filter(pathlib.Path.is_file, self.folder("m0").glob("catalog/records*")):
            before = file.read_bytes()[16:]
            covered = before.replace(b"[[1,1]]", b"[[1,2]]")
            self.assertNotEqual(covered, before)
            file.write_bytes(checksum(covered) + covered)
        self.troth("up")
        self.assertEqual(self.wait("long")["result"], TEXTS["long"])
        self.troth("delete", "long")
        self.troth("down")
        self.troth("up")
        self.assertEqual(self.job("long"), {})

    def test_a_deletion_that_was_recorded_just_before_its_coordinator_died_is_finished(self) -> None:
        self.delete_short_and_leave_no_other_converted()
        for file in filter(pathlib.Path.is_file, self.folder("m0").glob("catalog/records*")):
            covered = file.read_bytes()[16:].replace(b"[[1,1]]", b"[[1,2]]").replace(b'"short":"0-1"', b' "long":"0-2"')
            file.write_bytes(checksum(covered) + covered)
        self.troth("up")
        self.assertEqual(self.job("long"), {})

    def test_two_upgraded_clusters_with_one_set_of_credentials_keep_apart(self) -> None:
        self.unpack(HERE / "0.2.0/3.tar.xz")
        ours, theirs = self.dir, self.scratch / "cluster"
        with tarfile.open(HERE / "0.1.0/1.tar.xz") as packed:
            packed.extractall(self.scratch)
        shutil.copytree(ours / "credentials", theirs / "credentials")
        address = (self.folder("m0") / "address").read_text().strip()
        self.dir = theirs
        self.give_credentials()
        self.succeed("keeper", "--dir", self.folder("m0"), "--listen", address, "--detach")
        self.troth("delete", "failed")

        self.dir = ours
        for name in ("m1", "m2"):
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
        log = self.folder("m1") / "keeper.log"
        eventually("they have met", lambda: "belongs to another cluster" in log.read_text())
        self.troth("down")
        self.assertNotIn("m1", self.succeed("status", "--dir", theirs))
        self.assertEqual(self.succeed("result", "--dir", theirs, "short"), TEXTS["short"] + "\n")
        self.succeed("down", "--dir", theirs)
        self.troth("up")
        self.wait("failed", "failed")
        self.assertEqual({job: self.wait(job)["result"] for job in TEXTS}, TEXTS)

    def test_a_cluster_of_0_2_0_is_not_given_a_sites_empty_etcd(self) -> None:
        self.unpack(HERE / "0.2.0/2.tar.xz")
        self.assert_refused("catalog of its own", "up", "--dir", self.dir, *SiteEtcd(self, 7100).options)
        self.troth("up")
        self.assertEqual({job: self.wait(job)["result"] for job in TEXTS}, TEXTS)

    def edit_settings(self, machine: str, **changes: object) -> None:
        file = self.folder(machine) / "keeper.json"
        file.write_text(json.dumps({**json.loads(file.read_text()), **changes}))

    def outdate_m1(self) -> pathlib.Path:
        """Leaves a cluster that is yet to be upgraded, and returns m1's folder of one era earlier."""
        self.unpack(HERE / "0.2.0/3.tar.xz")
        old = shutil.copytree(self.folder("m1"), self.scratch / "old-m1")
        self.troth("up")
        self.troth("down")
        for name in ("m0", "m1", "m2"):
            self.edit_settings(name, cluster="")
        return old

    def restore_m1(self, old: pathlib.Path) -> None:
        shutil.rmtree(self.folder("m1"))
        shutil.move(old, self.folder("m1"))
        self.pass_for_the_original(self.folder("m1"))

    def assert_m1_rejoins(self) -> None:
        self.troth("up")
        eventually("m1 is in", lambda: self.machine("m1")["state"] == "up")
        ids = {json.loads(file.read_text())["cluster"] for file in self.dir.glob("machines/*/keeper.json")}
        self.assertEqual(len(ids), 1)
        self.assertEqual({job: self.wait(job)["result"] for job in TEXTS}, TEXTS)

    def test_a_holder_that_missed_an_era_rejoins_a_catalog_that_waits_for_it(self) -> None:
        self.restore_m1(self.outdate_m1())
        self.assert_m1_rejoins()

    def test_a_keeper_on_fixed_ports_that_missed_an_era_is_known_by_its_jobs(self) -> None:
        old = self.outdate_m1()
        self.troth("up")
        self.kill_machines("m1")
        self.restore_m1(old)
        self.edit_settings("m1", ports={"first": 20000, "last": 65000})
        held = {file.relative_to(self.folder("m1")): file.read_bytes() for file in self.folder("m1").glob("kept/*/*")}
        self.assert_m1_rejoins()
        self.assertTrue(held)
        self.assertEqual({name: (self.folder("m1") / "before-rejoining" / name).read_bytes() for name in held}, held)

    def test_a_holder_with_one_fixed_port_and_no_files_is_known_by_its_catalogs_port(self) -> None:
        old = self.outdate_m1()
        self.troth("up")
        self.kill_machines("m1")
        self.restore_m1(old)
        shutil.rmtree(self.folder("m1") / "kept")
        address = (self.folder("m1") / "address").read_text().strip()
        self.succeed("keeper", "--dir", self.folder("m1"), "--listen", address, "--detach")
        self.assert_m1_rejoins()

    def test_a_keeper_does_not_join_another_upgraded_cluster_that_has_its_name_and_address(self) -> None:
        self.assert_keeps_out_of_a_namesakes_cluster()

    def test_nor_does_one_with_a_range_of_ports(self) -> None:
        self.assert_keeps_out_of_a_namesakes_cluster("--ports", "20000-65000")

    def test_a_holder_on_fixed_ports_with_no_files_rejoins_after_an_upgrade(self) -> None:
        old = self.outdate_m1()
        self.troth("up")
        self.kill_machines("m1")
        self.restore_m1(old)
        shutil.rmtree(self.folder("m1") / "kept")
        self.edit_settings("m1", ports={"first": 20000, "last": 65000})
        self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
        self.assertNotIn("belongs to another cluster", (self.folder("m1") / "keeper.log").read_text())
        self.assert_m1_rejoins()

    def test_a_holder_on_fixed_ports_rejoins_a_catalog_that_waits_for_it(self) -> None:
        self.restore_m1(self.outdate_m1())
        self.edit_settings("m1", ports={"first": 20000, "last": 65000})
        self.assert_m1_rejoins()

    def assert_keeps_out_of_a_namesakes_cluster(self, *options: str) -> None:
        self.unpack(HERE / "0.2.0/2.tar.xz")
        ours, theirs = self.dir, self.scratch / "cluster"
        with tarfile.open(HERE / "0.2.0/3.tar.xz") as packed:
            packed.extractall(self.scratch)
        shutil.copytree(ours / "credentials", theirs / "credentials")
        addresses = {name: (self.folder(name) / "address").read_text().strip() for name in ("m0", "m1")}
        self.dir = theirs
        self.give_credentials()
        self.troth("up")
        self.troth("down")
        for name in ("m0", "m1", "m2"):
            place = ("--listen", addresses[name]) if name in addresses else ()
            self.succeed("keeper", "--dir", self.folder(name), *place, "--detach")
        self.troth("ready", "--machines", 3)
        self.kill_machines("m1")
        self.troth("result", "short")

        self.dir = ours
        self.succeed("keeper", "--dir", self.folder("m1"), *options, "--detach")
        log = self.folder("m1") / "keeper.log"
        met = eventually("they have met", lambda: re.search("another cluster|rejoining", log.read_text()))
        self.assertEqual(met and met[0], "another cluster", "it has joined the other cluster")

    def test_clusters_in_two_sites_etcds_keep_apart(self) -> None:
        ours, theirs = SiteEtcd(self, 7100).options, SiteEtcd(self, 7200).options
        self.up(2, *ours)
        job = self.submit()
        self.wait(job)
        address = self.machine("m0")["address"]
        self.troth("down")
        other = ("--dir", self.scratch / "other")
        founding = ("--credentials", self.dir / "credentials", "--listen", address, "--machines", 1)
        self.succeed("keeper", *other, *founding, *theirs, "--name", "trial", "--detach")
        self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
        log = self.folder("m1") / "keeper.log"
        eventually("they have met", lambda: "belongs to another cluster" in log.read_text())
        self.troth("down")
        self.assertNotIn("m1", self.succeed("status", *other))
        self.succeed("down", *other)
        self.assert_refused("does not hold the catalog", "keeper", "--dir", self.folder("m1"), *theirs)
        self.succeed("keeper", "--dir", self.folder("m1"), *ours, "--detach")
        self.troth("up")
        self.assertEqual(self.troth("result", job), "hello\n")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
