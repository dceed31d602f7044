"""A submission is given up on a machine that has the same files from an earlier job of its id."""

import pathlib
import shutil

from harness import eventually
from lives.test_set_aside import SetAsideCase


class UnacceptedTest(SetAsideCase):
    def give_up_a_submission(self) -> None:
        (other,) = {"m0", "m1"} - {(coordinator := self.status()["coordinator"])}
        note = self.folder(coordinator) / "owners/a.lives"
        before = note.read_text()
        blocked = self.folder(other) / "kept/node0"
        shutil.rmtree(blocked, ignore_errors=True)
        blocked.touch()  # so that it can keep no copy
        with self.start("submit", "--dir", self.dir, "--id", "a", *self.scripted()) as submitting:
            eventually("one machine has noted it", lambda: note.read_text() != before)
            self.kill_machines("m0", "m1")
            submitting.kill()
        blocked.unlink()
        self.troth("up")
        self.await_a_release()

    def test_it_is_not_set_aside_for_the_files_of_a_deleted_job_on_an_old_disk(self) -> None:
        self.up(2)
        self.submit_held(options=("--id", "a"))
        folder = self.folder(self.status()["coordinator"])
        old: dict[pathlib.Path, bytes] = {
            file: file.read_bytes() for file in (*folder.glob("kept/*/a.*"), folder / "owners/a.lives")
        }
        self.troth("cancel", "a")
        self.troth("delete", "a")
        self.await_a_release()
        self.assertEqual(self.kept("a"), [])
        for file, contents in old.items():
            file.write_bytes(contents)
        self.give_up_a_submission()
        self.assertEqual(self.status()["set_aside"], [])
        self.assert_refused("there is no job a", "wait", "--dir", self.dir, "a")
        self.assertEqual(self.kept("a"), [])

    def test_the_files_of_a_job_that_is_set_aside_stay_its_own(self) -> None:
        self.up(2)
        self.back_up("m0/catalog", "m1/catalog")
        self.troth("up")
        self.submit_held(options=("--id", "a"))
        name = f"a@{self.job('a')['life']}"
        self.restore("m0/catalog", "m1/catalog")
        self.troth("up")
        self.await_set_aside(name)
        self.give_up_a_submission()
        self.assertEqual([each["name"] for each in self.status()["set_aside"]], [name])
