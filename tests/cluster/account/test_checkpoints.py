"""Saved work outlasts the machines that it was saved on."""

import os
import pathlib
import shutil
import signal

from giving_way.test_giving_way import LONG_GRACE, RaceCase
from harness import BIN, decay, eventually


class ChainCase(RaceCase):
    def chains(self, job: str, count: int, *words: str, options: tuple[object, ...] = ()) -> None:
        """Returns once every chain has worked for long enough to have said so."""
        (self.scratch / job).mkdir()
        program = (BIN.parent / "tests/chains", self.scratch / job, self.release_file, count, *words)
        self.troth("submit", "--id", job, *options, "--", *program)
        eventually("each works", lambda: sum(len(each) > 25 for each in self.steps(job)) == count)

    def steps(self, job: str) -> list[list[str]]:
        return [log.read_text().split() for log in sorted((self.scratch / job).iterdir())]

    def await_steps(self, job: str) -> None:
        before = self.steps(job)
        eventually("each goes on", lambda: all(len(now) > len(then) + 2 for now, then in zip(self.steps(job), before)))

    def assert_none_began_again(self, job: str) -> None:
        self.release_file.mkdir(exist_ok=True)
        self.assertEqual(self.wait(job)["result"], str(len(self.steps(job))))
        self.assertEqual({each.count("0") for each in self.steps(job)}, {1}, job)

    def on_disks(self, pattern: str) -> dict[str, list[pathlib.Path]]:
        found = {folder.name: list(folder.glob(pattern)) for folder in sorted(self.dir.glob("machines/*"))}
        return {name: files for name, files in found.items() if files}


class CheckpointTest(ChainCase):
    def test_a_damaged_copy_is_replaced_before_the_sound_one_retires(self) -> None:
        self.up(3)
        self.chains("a", 1, options=("--machines", 1))
        self.troth("hold", "a")
        copies = self.on_disks("checkpoints/a/files/*")
        for file in copies.pop("m0"):
            decay(file)
        self.troth("retire", *copies)
        self.wipe(*copies)
        self.troth("resume", "a")
        self.assert_none_began_again("a")
        self.assertEqual(self.wait("a")["attempts"], 2)

    def test_the_next_coordinator_knows_of_leaving_holders_if_only_one_machine_had_taken_over(self) -> None:
        self.up(4, *LONG_GRACE)
        self.chains("a", 1, options=("--machines", 1))
        self.troth("hold", "a")
        keepers = {each["name"]: each["keeper_pid"] for each in self.settle()["machines"]}
        leaving = {name: keepers.pop(name) for name in self.on_disks("checkpoints/a/files/*")}
        heir, away = keepers
        self.kill_machines(away)
        eventually("it is down", lambda: self.machine(away)["state"] == "down")
        for keeper in leaving.values():
            os.kill(keeper, signal.SIGTERM)
        eventually("the heir has a copy", lambda: heir in self.on_disks("checkpoints/a/files/*.manifest"))
        eventually("it coordinates", lambda: self.status()["coordinator"] == heir)
        self.troth("cancel", self.submit_held())  # the catalog writes in order
        self.kill_machines(heir)
        shutil.rmtree(self.folder(heir) / "checkpoints/a")
        for name in keepers:
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
        eventually("they have stopped", lambda: not set(leaving.values()) & set(self.processes()))
        self.wipe(*leaving)
        self.troth("forget", *leaving)
        self.troth("resume", "a")
        self.assert_none_began_again("a")

    def test_a_job_that_began_with_no_spare_takes_one(self) -> None:
        self.up()
        self.chains("a", 1, options=("--machines", 1))
        self.add("m1")
        eventually("it has a second copy", lambda: "m1" in self.on_disks("checkpoints/a/parts/*"))
        self.assert_none_began_again("a")

    def test_a_reader_follows_a_file_whose_holders_have_left(self) -> None:
        self.up(2, *LONG_GRACE)
        self.wait(self.troth("submit", "--id", "source", "--", BIN.parent / "tests/stripes", "write", 6).strip())
        blocker = self.submit_held(options=("--machines", 2, "--no-checkpoints"))
        self.await_running(blocker, 2)
        self.troth("up", "--machines", 5)
        # A reader with a copy of its own would show nothing.
        (self.folder("m2") / "kept").rmdir()
        (self.folder("m2") / "kept").touch()
        self.chains("a", 1, "reads", options=("--machines", 1, "--no-checkpoints", "--input", "x=@source/stripes"))
        self.troth("cancel", blocker)
        coordinator = self.settle()["coordinator"]
        (other,) = {"m0", "m1"} - {coordinator}
        self.give_notice(other)
        (self.folder(coordinator) / "kept").rename(self.scratch / "lost")
        (self.folder(coordinator) / "kept").touch()
        self.await_steps("a")
        self.assert_none_began_again("a")


class GroupTest(ChainCase):
    def setUp(self) -> None:
        super().setUp()
        self.environment["TROTH_CHECKPOINT_MS"] = "300"

    def hold_groups(self) -> None:
        self.chains("a", 2, "groups", options=("--machines", 2))
        self.troth("hold", "a")

    def test_groups_resume_on_other_machines_under_a_new_dispatcher(self) -> None:
        self.up(4)
        self.hold_groups()
        self.troth("down")
        self.troth("up")
        self.await_running(self.submit("--until", self.scratch / "never", options=("--machines", 2)), 2)
        self.troth("resume", "a")
        self.assert_none_began_again("a")

    def test_all_machines_of_a_group_leave_and_the_copies_go_once_it_has_saved_again(self) -> None:
        self.up(4, *LONG_GRACE)
        self.chains("a", 2, "groups")
        self.give_notice("m2", "m3")
        self.wipe("m2", "m3")
        self.assertTrue(self.on_disks("checkpoints/a%shelter-*"))
        self.add("m4")
        self.await_steps("a")
        eventually("the copies go", lambda: not self.on_disks("checkpoints/a%shelter-*"))
        self.assert_none_began_again("a")

    def test_a_group_within_one_rack_has_copies_in_another(self) -> None:
        self.up(6, "--failure-domains", 3)
        eventually("two racks are enough for the catalog", lambda: len(self.settle()["catalog"]["holders"]) == 5)
        self.chains("a", 3, "groups")
        eventually("each has saved", lambda: sum(map(len, self.on_disks("checkpoints/a%*/group").values())) >= 12)
        self.kill_machines("m4", "m5")
        self.assert_none_began_again("a")
