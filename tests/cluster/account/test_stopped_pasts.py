"""What stopped folders give of a job that the catalog has gone back on."""

import shutil

from account.test_pasts import PastCase
from harness import eventually
from mail.test_mail import PEN_PAL
from scripted_node import blob_of


class StoppedPastTest(PastCase):
    def assert_only_by_hash(self, result: str, *names: str) -> None:
        for name in names:
            self.assert_refused(result, "result", "--dir", self.dir, name, "--out", self.out)
        shutil.rmtree(self.out, ignore_errors=True)
        self.assertEqual(self.troth("result", result, "--out", self.out), "1\n")
        self.assertEqual(self.written(), {"out-0": b"monday"})

    def test_an_earlier_releases_result_may_rest_on_another_job(self) -> None:
        job = self.back_up_held_job()
        self.converse(b"monday", b"")
        digest = self.wait("a")["result_blob"]["hash"]
        self.troth("down")
        for copy in list(self.dir.glob(f"machines/*/kept/*/a.{digest}")):
            earlier = copy.read_bytes().replace(b'"sources":"",', b"")
            copy.unlink()
            copy.with_name(f"a.{blob_of(earlier)['hash']}").write_bytes(earlier)
        self.copy_backup_over()
        eventually("its result is listed", lambda: self.await_entry()["state"] == "done")
        result = self.await_entry()["name"]
        self.troth("down")
        self.assert_only_by_hash(result, "a", job)

    def test_its_life_names_its_result_until_it_has_gone_another_way(self) -> None:
        job, _ = self.set_result_aside()
        self.troth("down")
        self.assertEqual(self.troth("result", job, "--out", self.out), "1\n")
        self.assertEqual(self.written(), {"out-0": b"monday"})
        self.troth("up")
        self.send("a", "in-0", b"tuesday")
        self.kill_machines("m0", "m1", "m2")
        for folder in (self.dir, *self.dir.glob("machines/*/kept")):
            self.assertEqual(self.attempt("result", "--dir", folder, job, "--out", self.out)[:2], (1, ""))
        # As if the holders of the earlier message had been put back whole.
        for copy in self.copies()["in-0"]:
            if copy.read_bytes().endswith(b"monday"):
                copy.unlink()
        for name in ("a", job):
            self.assertEqual(self.attempt("result", "--dir", self.dir, name, "--out", self.out)[:2], (1, ""))

    def test_unlisted_files_are_read_by_their_name(self) -> None:
        self.back_up_held_job()
        self.converse(b"monday")
        self.copy_backup_over()
        name = self.await_entry()["name"]
        for expected in ({b"monday"}, {b"monday", b"tuesday"}):
            self.troth("down")
            self.assert_refused(f"have {len(expected)} of", "result", "--dir", self.dir, name, "--out", self.out)
            self.assertEqual(set(self.written().values()), expected)
            shutil.rmtree(self.out)
            self.troth("up")
            self.troth("resume", "a")
            self.converse(b"tuesday")

    def test_a_holder_that_was_away_does_not_hide_a_result_that_is_made_again(self) -> None:
        job, _ = self.set_result_aside()
        entry = self.await_entry()
        away = entry["copies"][0]["machine"]
        eventually("it has heard", lambda: entry["result_blob"]["hash"] in (self.folder(away) / "deleted").read_text())
        self.give_notice(away)
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        self.wait("a")
        self.troth("down")
        for name in ("a", job):
            self.assertEqual(self.troth("result", name, "--out", self.out), "1\n")

    def test_a_folder_that_missed_a_restore_hides_no_result(self) -> None:
        job = self.back_up_held_job()
        self.troth("up", "--machines", 4)
        self.troth("cancel", "a")
        self.troth("delete", "a")
        self.troth("retire", "m3")
        self.copy_backup_over()
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        result = f"a@{self.wait('a')['result_blob']['hash']}"
        self.troth("down")
        self.assert_refused("has a note that job a was deleted", "result", "--dir", self.dir, "a")
        self.assert_only_by_hash(result, "a", job)

    def test_a_copy_that_never_heard_of_its_jobs_end_is_read_by_its_hash(self) -> None:
        self.up()
        self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
        self.converse(b"monday", b"")
        digest = self.wait("a")["result_blob"]["hash"]
        self.troth("down")
        (self.folder("m0") / f"provisional-results/a.{digest}").touch()
        self.assert_only_by_hash(f"a@{digest}", "a")

    def test_a_backup_undoes_a_deletion_before_the_cluster_has_started(self) -> None:
        self.up(2)
        self.finish("a", "monday")
        self.back_up("m0", "m1")
        self.troth("up")
        self.troth("delete", "a")
        self.troth("down")
        shutil.copytree(self.scratch / "backup", self.dir / "machines", dirs_exist_ok=True)
        self.assertEqual(self.troth("result", "a"), "monday\n")
