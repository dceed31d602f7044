"""What a job did before its catalog went back lies in its `--out` too."""

import os
import shutil
import subprocess
from pathlib import Path

from account.test_pasts import PastCase
from harness import BIN, decay, entries, eventually
from mail.test_mail import PEN_PAL


class FolderCase(PastCase):
    def end_with(self, *messages: bytes) -> tuple[int, str]:
        for turn, contents in enumerate(messages):
            self.send("a", f"in-{turn}", contents)
        if self.job("a").get("held"):  # any other may have ended already
            self.troth("resume", "a")
        status, _, errors = self.attempt("wait", "--dir", self.dir, "a")
        return status, errors

    def hide_attributes(self, hidden: bool) -> None:
        """The first call must come before the keepers start."""
        self.environment.update(LD_PRELOAD=str(BIN.parent / "tests/libheld_folder.so"), HELD_FOLDER=str(self.scratch))
        if hidden:
            (self.scratch / "plain").touch()
        else:
            (self.scratch / "plain").unlink(missing_ok=True)

    def assert_names(self, message: bytes, earlier: list[str]) -> None:
        status, errors = self.end_with(message)
        self.assertEqual(status, 1, "it has files of two pasts")
        listed = errors.partition("beside this one's: ")[2].partition("\n")[0]
        self.assertEqual(listed, ", ".join(str(self.shared / name) for name in earlier), errors)


class FolderTest(FolderCase):
    def lose_past(self, mode: str, *messages: bytes, machines: int = 1, options: tuple[object, ...] = (),
                  keeps_later: bool = False) -> None:
        """Leaves the job held, as it was before it had those messages and was done."""
        self.up(machines)
        self.shared = self.scratch / "shared"
        self.shared.mkdir()
        (self.shared / "notes").write_bytes(b"the user's")
        self.troth("submit", "--id", "a", "--out", self.shared, *options, "--", PEN_PAL, mode)
        self.troth("hold", "a")
        self.back_up(*(f"m{index}" for index in range(machines)))
        self.troth("up")
        self.assertEqual(self.end_with(*messages)[0], 0)
        if keeps_later:
            self.troth("down")
            shutil.copytree(self.dir / "machines", self.scratch / "later")
            self.troth("up")
        self.copy_backup_over()

    def await_result(self) -> str:
        return eventually("its result is listed", lambda: [
            each["name"] for each in self.status()["set_aside"] if each["state"] == "done"])[0]

    def copies_of(self, result: str) -> list[Path]:
        return [file for file in self.kept("a") if result.partition("@")[2] in file.name]

    def files(self) -> dict[str, bytes]:
        return {file.name: file.read_bytes() for file in entries(self.shared)}

    def assert_folder_has(self, files: dict[str, bytes]) -> None:
        self.assertEqual(self.files(), {"notes": b"the user's", **files})

    def assert_monday_is_named(self) -> None:
        status, errors = self.end_with(b"friday")
        self.assertEqual(status, 1, "it has files of two pasts")
        self.assertIn(f"beside this one's: {self.shared}/monday\n", errors)
        self.assert_folder_has({"monday": b"monday", "friday": b"friday"})

    def test_an_emitted_file_of_the_lost_past_is_named(self) -> None:
        self.lose_past("echo", b"monday", b"tuesday", b"")
        status, errors = self.end_with(b"friday", b"")
        self.assertEqual(status, 1)
        self.assertIn(f"beside this one's: {self.shared}/out-1\n", errors)
        self.assert_folder_has({"out-0": b"friday", "out-1": b"tuesday"})

    def test_a_file_of_the_lost_result_is_named(self) -> None:
        self.lose_past("name", b"monday", machines=3)
        self.assert_monday_is_named()

    def test_files_that_are_replaced_or_moved_away_are_no_error(self) -> None:
        self.lose_past("echo", b"monday", b"tuesday", b"")
        (self.shared / "out-1").unlink()
        self.assertEqual(self.end_with(b"friday", b"")[0], 0)
        self.assert_folder_has({"out-0": b"friday"})

    def test_a_file_is_named_although_it_has_the_bytes_of_an_input_that_is_gone(self) -> None:
        given = self.scratch / "given"
        given.write_bytes(b"monday")
        self.lose_past("name", b"monday", options=("--input", given))
        given.unlink()
        self.assert_monday_is_named()

    def test_a_file_is_named_although_its_result_cannot_be_read(self) -> None:
        self.lose_past("name", b"monday")
        for file in self.copies_of(self.await_result()):
            decay(file)
        self.assert_monday_is_named()

    def test_a_file_is_named_although_its_result_is_deleted(self) -> None:
        self.lose_past("name", b"monday")
        name = self.await_result()
        self.troth("delete", name)
        eventually("it has gone", lambda: not self.copies_of(name))
        self.assert_monday_is_named()

    def test_three_pasts(self) -> None:
        self.lose_past("name", b"monday")
        self.assert_names(b"tuesday", ["monday"])
        self.copy_backup_over()
        self.assert_names(b"friday", ["monday", "tuesday"])

    def test_the_file_system_needs_no_attributes(self) -> None:
        self.hide_attributes(False)
        self.lose_past("name", b"monday")
        self.hide_attributes(True)
        self.assert_monday_is_named()

    def test_a_users_file_may_have_a_listed_name(self) -> None:
        self.lose_past("name", b"monday")
        (self.shared / "monday").unlink()
        (self.shared / "monday").write_bytes(b"Monday")
        self.assertEqual(self.end_with(b"friday")[0], 0, "the user's file has failed it")

    def test_a_users_file_fails_no_job_whose_writer_sees_no_marks(self) -> None:
        self.hide_attributes(False)
        self.up(3)
        self.shared = self.scratch / "shared"
        self.shared.mkdir()
        (self.shared / "notes").write_bytes(b"the user's")
        self.troth("submit", "--id", "a", "--out", self.shared, "--", PEN_PAL, "name")
        self.troth("hold", "a")
        self.hide_attributes(True)
        self.assertEqual(self.end_with(b"friday")[0], 0, "the user's file has failed it")

    def test_wait_names_what_another_run_has_replaced_in_a_done_jobs_folder(self) -> None:
        self.lose_past("echo", b"monday", b"tuesday", b"", keeps_later=True)
        self.assertEqual(self.end_with(b"friday", b"tuesday", b"")[0], 0)
        self.troth("down")
        shutil.copytree(self.scratch / "later", self.dir / "machines", dirs_exist_ok=True)
        self.troth("up")
        self.assert_refused(f"beside this one's: {self.shared}/out-0\n", "wait", "--dir", self.dir, "a")
        (self.shared / "out-0").write_bytes(b"monday")
        self.troth("wait", "a")

    def test_a_damaged_list_is_named(self) -> None:
        self.lose_past("name", b"monday")
        (names,) = self.shared.glob(".troth-*.names")
        names.write_bytes(names.read_bytes().replace(b"monday", b"sunday"))
        status, errors = self.end_with(b"friday")
        self.assertEqual(status, 1)
        self.assertIn(str(names), errors)

    def test_a_file_that_the_clock_has_named_is_named(self) -> None:
        self.up(1)
        self.shared = self.scratch / "shared"
        self.shared.mkdir()
        gate = self.scratch / "gate"
        self.troth("submit", "--id", "a", "--out", self.shared, "--", PEN_PAL, "clock", gate)
        self.troth("hold", "a")
        self.back_up("m0")
        self.troth("up")
        gate.touch()
        self.assertEqual(self.end_with()[0], 0)
        (first,) = entries(self.shared)
        self.copy_backup_over()
        status, errors = self.end_with()
        self.assertEqual(status, 1)
        self.assertIn(f"beside this one's: {first}\n", errors)

    def test_a_dead_machine_is_no_lost_past(self) -> None:
        self.up(3)
        self.shared = self.scratch / "shared"
        self.shared.mkdir()
        self.troth("submit", "--id", "a", "--out", self.shared, "--", PEN_PAL, "name")
        self.troth("hold", "a")
        self.kill_machines(self.status()["coordinator"])
        self.assertEqual(self.end_with(b"friday")[0], 0)
        self.assertEqual(self.files(), {"friday": b"friday"})

    def forbid_reading(self) -> None:
        self.troth("down")
        for file in entries(self.shared):
            file.chmod(0)
        unprivileged = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
        subprocess.run([*unprivileged, BIN / "troth", "up", "--dir", self.dir], env=self.environment, check=True)

    def test_a_file_that_may_not_be_read_is_named(self) -> None:
        self.lose_past("name", b"monday")
        self.forbid_reading()
        self.assert_names(b"friday", ["monday"])

    def start_beside_list(self, name: str, text: bytes) -> None:
        """As after images of every machine's memory are restored: only the folder knows of the other past."""
        self.up(1)
        self.shared = self.scratch / "shared"
        self.shared.mkdir()
        (self.shared / "notes").write_bytes(b"the user's")
        self.troth("submit", "--id", "a", "--out", self.shared, "--", PEN_PAL, "name")
        (self.shared / "monday").write_bytes(b"monday")
        (self.shared / name.format(self.job("a")["life"])).write_bytes(text)

    def test_a_jobs_first_attempt_names_a_file_that_an_earlier_release_has_listed(self) -> None:
        self.start_beside_list(".troth-{}.names", b"monday\0" + b"202e8f4e8e431c5a340b7988bf2c1339")
        self.assert_names(b"friday", ["monday"])
        self.assertEqual(self.job("a")["attempts"], 1)
