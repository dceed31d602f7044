"""`submit --out`, while the machine that writes is held up at the worst moments."""

import shutil

from envoys import EnvoyCase, contents
from harness import BIN, entries, eventually


class HeldCase(EnvoyCase):
    def setUp(self) -> None:
        super().setUp()
        self.out, self.orders = self.scratch / "out", self.scratch / "orders"
        self.orders.mkdir()
        self.environment.update(LD_PRELOAD=str(BIN.parent / "tests/libheld_folder.so"), HELD_FOLDER=str(self.orders))

    def reply(self, text: str) -> str:
        job = self.envoy("reply", options=("--out", self.out))
        self.tell(job, "load", text)
        return job

    def hold_at(self, call: str) -> str:
        (self.orders / call).touch()
        job = self.reply("old")
        eventually("its writer is held up", (self.orders / "held").exists)
        return job


class DeliveryTest(HeldCase):
    def failures(self) -> int:
        return sum(log.read_text().count("could not write") for log in self.dir.glob("machines/*/keeper.log"))

    def assert_has_files_of(self, job: str, text: str) -> None:
        self.wait(job)
        self.assertEqual(contents(self.out), {"early": "early", "late": text})

    def assert_successor_stands(self) -> None:
        self.assert_has_files_of(job := self.reply("new"), "new")
        (self.orders / "held").unlink()
        eventually("the writer has gone on", (self.orders / "passed").exists)
        eventually("it has ended", lambda: not any(file.name.startswith(".") for file in entries(self.out)))
        self.assert_has_files_of(job, "new")

    def test_a_cancelled_job_writes_nothing_more(self) -> None:
        self.up(2)
        for call in ("mkdir", "rename"):
            self.troth("cancel", self.hold_at(call))
            self.assertEqual(contents(self.out), {})
            self.assert_successor_stands()
            (self.orders / "passed").rmdir()
            shutil.rmtree(self.out)

    def test_a_job_is_cancelled_although_its_folder_hangs_on_every_machine(self) -> None:
        self.up(2)
        job = self.hold_at("mkdir")
        (self.orders / "hung").touch()
        self.troth("cancel", job)
        (self.orders / "hung").unlink()
        self.assert_successor_stands()

    def test_another_holder_writes_in_place_of_one_that_hangs(self) -> None:
        self.up(2)
        self.assert_has_files_of(self.hold_at("rename"), "old")
        self.assert_successor_stands()

    def test_a_writer_that_dies_leaves_no_drafts_of_a_cancelled_job(self) -> None:
        self.up()
        job = self.hold_at("rename")
        self.kill_machines("m0")
        (self.orders / "full").touch()
        self.troth("up")
        self.troth("cancel", job)
        self.assertEqual(contents(self.out), {})

    def test_a_folder_may_be_full_for_a_while(self) -> None:
        self.up()
        (self.orders / "full").touch()
        job = self.reply("old")
        eventually("it has tried often", lambda: self.failures() > 5 or self.job(job)["state"] == "done")
        self.assertIn("No space left", self.job(job)["waiting"])
        (self.orders / "full").unlink()
        self.assert_has_files_of(job, "old")

    def test_a_copy_writes_only_for_its_own_jobs(self) -> None:
        self.up()
        job = self.envoy("reply", options=("--out", self.out))
        self.troth("down")
        self.dir = shutil.copytree(self.dir, self.scratch / "copy", symlinks=True)
        self.troth("up", "--copy")
        self.tell(job, "load", "a trial")
        self.assert_refused("this cluster is a copy", "wait", "--dir", self.dir, job)
        self.assertEqual(contents(self.out), {})
        self.assertEqual(self.troth("result", job), "a trial\n")
        self.assert_has_files_of(self.reply("new"), "new")
