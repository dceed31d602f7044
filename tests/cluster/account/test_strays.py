"""What the catalog lacks is set aside, checked and mended like any other file."""

import pathlib
import shutil

from harness import eventually
from lives.test_set_aside import SetAsideCase
from mail.test_mail import MailCase


class StrayTest(SetAsideCase, MailCase):
    catalogs = [f"m{index}/catalog" for index in range(3)]

    def test_a_damaged_copy_is_mended(self) -> None:
        self.up(3)
        self.back_up(*self.catalogs)
        self.troth("up")
        name = self.finish_monday()
        self.restore(*self.catalogs)
        self.troth("up")
        self.await_set_aside(name)
        damaged = self.kept("a")[0]
        sound = damaged.read_bytes()
        damaged.write_bytes(sound.replace(b"monday", b"sunday"))
        eventually("it is mended", lambda: damaged.read_bytes() == sound)

    def test_the_result_and_letters_of_a_job_that_is_unfinished_again_are_listed_and_moved(self) -> None:
        self.up(3)
        job = self.pen_pal("echo")
        self.troth("hold", job)
        self.back_up("m0", "m1", "m2")
        self.troth("up")
        self.troth("resume", job)
        self.talk(job, 2)
        self.assert_echoed(job)
        self.troth("down")
        shutil.copytree(self.scratch / "backup", self.dir / "machines", dirs_exist_ok=True)
        self.troth("up")
        eventually("it is listed", lambda: [len(each["annexes"]) for each in self.status()["set_aside"]] == [5])
        (entry,) = self.status()["set_aside"]
        for name in [copy["machine"] for copy in entry["copies"]][:2]:
            self.troth("retire", name)
            shutil.rmtree(self.folder(name) / "kept")
        self.assertEqual(len(self.copies()), 5)
        self.troth("down")
        shutil.rmtree(self.out)
        self.assertEqual(self.troth("result", entry["name"], "--out", self.out), "2\n")
        self.assertEqual(self.written(), self.echoes())

    def test_a_message_that_the_catalog_has_lost_is_listed_before_its_name_takes_other_bytes(self) -> None:
        self.up(3)
        job = self.pen_pal("echo")
        self.troth("hold", job)
        self.back_up(*self.catalogs)
        self.troth("up")
        self.send(job, "in-0", b"monday")
        self.restore(*self.catalogs)
        self.troth("up")
        self.send_next(job)
        self.assertEqual([each["state"] for each in self.status()["set_aside"]], ["unlisted"])
        self.troth("resume", job)
        self.assert_echoed(job)
        self.troth("delete", job)
        eventually("it goes with its job", lambda: not self.kept(job))

    def test_a_life_that_has_decayed_into_another_jobs_deletes_no_job(self) -> None:
        self.up(3)
        first, second = (self.finish(job, job).split("@")[1].encode() for job in "ab")
        copy = self.job("a")["result_copies"][0]
        self.kill_machines(copy["machine"])
        self.troth("delete", "a")
        file = pathlib.Path(copy["path"])
        file.write_bytes(file.read_bytes().replace(first, second))
        self.troth("up")
        self.troth("delete", self.await_set_aside(f"a@{second.decode()}")[0]["name"])
        eventually("it is gone", lambda: not file.exists())
        self.troth("down")
        self.assertEqual(self.troth("result", "b"), "b\n")
        self.troth("up")
        self.assertEqual(self.troth("result", "b"), "b\n")
