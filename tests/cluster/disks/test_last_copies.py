"""A checkpoint is given up only when it is gone, or another has as many copies."""

import collections
import contextlib
import json
import os
import shutil

from disk_cases import DiskCase
from harness import PATIENCE_SECONDS, eventually
from sweeps import SweepCase


class RoomTest(DiskCase):
    def test_a_driver_whose_checkpoint_does_not_fit_waits_for_memory(self) -> None:
        self.up(1, "--memory", "400M")
        job = self.drive(80 << 20)
        for _ in range(2):
            self.await_checkpoint(job)
        self.troth("down")
        self.troth("up", "--memory", "64M")
        answer = self.say("check")
        self.await_waiting(job, "waits for more memory", answer)
        self.troth("down")
        self.troth("up", "--memory", "400M")
        self.assertEqual(answer.result(PATIENCE_SECONDS), "right\n")


class LostPartTest(DiskCase):
    def lose_a_part(self) -> tuple[str, list[str]]:
        """Returns a driver's job, and the two machines that have gone with a part of its checkpoint."""
        self.up(6)
        job = self.drive(8, TROTH_CHECKPOINT_MS=600_000)
        eventually("the idle driver has had its checkpoint", lambda: self.job(job)["checkpoints"])
        holders = collections.defaultdict(set)
        for index in self.dir.glob(f"machines/*/checkpoints/{job}/parts/*"):
            holders[index.name].add(index.parents[3].name)
        self.needed = {self.status()["coordinator"], self.job(job)["input_copies"][0]["machine"]}
        lost = sorted(next(pair for pair in holders.values() if not pair & self.needed))
        self.kill_machines(*lost)
        eventually("it misses them", lambda: "machines that are down" in self.job(job)["waiting"])
        return job, lost

    def test_a_holder_that_returns_during_a_search_is_asked(self) -> None:
        job, (empty, holder) = self.lose_a_part()
        shutil.rmtree(self.folder(empty) / "checkpoints" / job)
        # Reading this index holds up the attempt that the first to return will begin.
        os.mkfifo(gate := self.folder(self.status()["coordinator"]) / "checkpoints" / job / "parts" / "gate")
        attempts = self.job(job)["attempts"]
        self.succeed("keeper", "--dir", self.folder(empty), "--detach")
        eventually("it is sought", lambda: self.job(job)["attempts"] > attempts)
        self.succeed("keeper", "--dir", self.folder(holder), "--detach")
        eventually("it is up", lambda: self.machine(holder)["state"] == "up")
        writer = os.open(gate, os.O_RDWR)
        gate.unlink()
        os.close(writer)
        self.assertEqual(self.ask("check"), "right")

    def test_a_driver_does_not_wait_for_a_checkpoint_that_it_has_given_up(self) -> None:
        job, lost = self.lose_a_part()
        self.troth("forget", "--force", *lost)
        eventually("it runs", lambda: (last := self.job(job)["history"][-1])["running_at"] and not last["ended_at"])
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.kill_machines(next(each["name"] for each in self.status()["machines"] if each["name"] not in self.needed))
        self.assertEqual(self.ask("call"), "right")


class LoneMachineTest(DiskCase):
    def test_cuts_with_one_copy_stay_beside_the_checkpoint_until_they_have_two(self) -> None:
        self.up(2)
        job = self.drive(1 << 20)
        self.await_checkpoint(job)
        self.troth("hold", job)
        before = self.job(job)["checkpoints"]
        store = self.folder("m1") / "checkpoints" / job
        store.rename(self.scratch / "aside")
        store.symlink_to(store)  # so m1 is unfit for the job, and sits out
        self.troth("resume", job)
        eventually("it saves alone", lambda: sum(map(self.job(job).get, ("young_cuts", "checkpoints"))) >= before + 3)
        self.assertEqual(self.ask(f"keep {2 << 20}"), "right")
        self.assertEqual(self.job(job)["checkpoints"], before)
        eventually("it says so", lambda: "no other machine can take a copy" in self.job(job)["note"])
        self.troth("hold", job)
        self.assertNotIn("could not be saved", self.job(job)["waiting"])
        store.unlink()
        (self.scratch / "aside").rename(store)
        eventually("the young cut has its copy", lambda: self.job(job)["checkpoints"] == before + 1)
        own = self.folder("m0") / "checkpoints" / job / "parts"
        eventually("both have one part", lambda: {len(os.listdir(each)) for each in (own, store / "parts")} == {1})
        self.assertEqual(next(own.iterdir()).name, next((store / "parts").iterdir()).name)
        self.troth("resume", job)
        self.assertEqual(self.ask("check"), "right")


class GroupNoteTest(SweepCase):
    def test_a_groups_checkpoint_stays_until_its_note_names_the_next(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.up(3)
        job = self.sweep(groups=3, steps=1000000)
        note = eventually("a group has saved", lambda: next(self.dir.glob(f"machines/*/checkpoints/{job}%*/group")))

        def hold_up_the_next_note() -> bool:
            with contextlib.suppress(FileExistsError):
                os.mkfifo(note.with_suffix(".new"))
            return note.with_suffix(".new").is_fifo()

        eventually("no note is being written", hold_up_the_next_note)
        noted = json.loads(note.read_text())["order"]["signal"]["committed"]

        def list_epochs() -> set[int]:
            return {int(index.name.split("-")[1]) for index in (note.parent / "parts").glob("[0-9]*")}

        eventually("two later cuts have come", lambda: sum(epoch > noted["epoch"] for epoch in list_epochs()) >= 2)
        self.assertIn(noted["epoch"], list_epochs())
