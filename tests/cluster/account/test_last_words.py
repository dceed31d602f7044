"""What a keeper says as it leaves, and what it must have handed over by then."""

import shutil
import signal
import subprocess
from collections.abc import Callable

from account.test_pasts import PastCase
from giving_way.test_giving_way import LONG_GRACE
from harness import PATIENCE_SECONDS, eventually

DRAINED = (0, True, False)
NEEDED = (3, False, True)


class LastWordCase(PastCase):
    def run_keepers(self, *names: str) -> None:
        """In the foreground, so that their statuses can be seen."""
        self.troth("down")
        self.keepers: dict[str, subprocess.Popen[str]] = {}
        for name in names:
            self.keepers[name] = self.enterContext(self.start("keeper", "--dir", self.folder(name)))
            self.addCleanup(self.keepers[name].kill)
        self.troth("ready", "--machines", len(names))

    def last_words(self, *names: str) -> set[tuple[int, bool, bool]]:
        """Gives notice. Each is a status, whether the disk may go, and whether it is to be kept."""
        for name in names:
            self.keepers[name].terminate()
        words = set()
        for name in names:
            log = "".join(self.keepers[name].communicate(timeout=PATIENCE_SECONDS))
            words.add((self.keepers[name].returncode, "its disk may be destroyed" in log, "keep its disk" in log))
        return words


class StatusTest(LastWordCase):
    def test_a_keeper_that_halts_is_not_taken_for_one_that_was_drained(self) -> None:
        self.up(4, *LONG_GRACE)
        holder = self.wait(self.submit())["result_copies"][0]["machine"]
        self.run_keepers(*self.names())
        self.assertEqual(self.last_words(holder), {DRAINED})
        self.assertEqual(self.last_words(*set(self.keepers) - {holder}), {NEEDED})

    def test_nor_is_one_that_leaves_a_single_machine(self) -> None:
        self.up(2, *LONG_GRACE)
        self.wait(self.submit())
        self.run_keepers("m0", "m1")
        self.assertEqual(self.last_words("m1"), {NEEDED})

    def test_nor_is_one_whose_grace_ends(self) -> None:
        self.up(3, "--grace", 2)
        self.wait(self.submit())
        self.run_keepers("m0", "m1", "m2")
        self.kill_machines("m1", "m2")
        self.assertEqual(self.last_words("m0"), {NEEDED})

    def status_after_late_notice(self, stop: Callable[[], object]) -> int:
        """The signal comes while the keeper clears its work folder, which is among the last things that it does."""
        clutter = self.folder("m1") / "work/clutter"
        clutter.mkdir(parents=True)
        for number in range(30_000):
            (clutter / str(number)).mkdir()
        filled = clutter.stat().st_mtime_ns
        stop()
        while clutter.stat().st_mtime_ns == filled:
            self.assertIsNone(self.keepers["m1"].poll())
        self.keepers["m1"].terminate()
        return self.keepers["m1"].wait(PATIENCE_SECONDS)

    def test_nor_is_one_that_was_stopping_already(self) -> None:
        self.up(2, *LONG_GRACE)
        self.run_keepers("m0", "m1")
        self.assertEqual(self.status_after_late_notice(lambda: self.keepers["m1"].send_signal(signal.SIGINT)), 3)

    def test_new_credentials_do_not_wipe_a_notice(self) -> None:
        def rekey() -> None:
            self.addCleanup(self.enterContext(self.start("rekey", "--dir", self.dir, "--to", addresses)).kill)

        self.up(2, *LONG_GRACE)
        self.run_keepers("m0", "m1")
        addresses = ",".join(machine["address"] for machine in self.status()["machines"])
        self.assertEqual(self.status_after_late_notice(rekey), 3)


class UncountedCopyTest(PastCase):
    def test_a_marked_file_is_copied_with_its_mark_while_its_other_holder_is_away(self) -> None:
        self.up(4, *LONG_GRACE)
        holders = self.settle()["catalog"]["holders"]
        (away,) = set(self.names()) - set(holders)
        catalogs = [f"{name}/catalog" for name in self.names()]
        self.back_up(*catalogs)
        self.troth("up")
        name = self.finish_monday()
        self.restore(*catalogs)
        marked, other = sorted(self.kept("a"), key=lambda file: file.is_relative_to(self.folder(away)))
        place = self.folder(away) / other.relative_to(other.parents[2])
        place.parent.mkdir(parents=True, exist_ok=True)
        other.rename(place)
        leaver = marked.parents[2]
        (leaver / "provisional-results").mkdir(exist_ok=True)
        (leaver / "provisional-results" / marked.name).touch()
        self.start_keepers(*holders)
        eventually("the other is down", lambda: self.machine(away)["state"] == "down")
        eventually("it has reported", lambda: self.machine(leaver.name)["keeper_pid"])
        self.give_notice(leaver.name)
        self.wipe(leaver.name)
        marks = [copy.parents[2] / "provisional-results" / copy.name for copy in self.kept("a") if copy != place]
        self.assertEqual([mark.exists() for mark in marks], [True, True])
        self.start_keepers(away)
        eventually("it is known to be done", lambda: self.status()["set_aside"][0]["state"] == "done")
        self.assertEqual(self.troth("result", name), "monday\n")

    def test_the_last_copy_of_a_checkpoint_leaves_a_machine_that_no_record_names(self) -> None:
        self.up(4, *LONG_GRACE)
        job = self.race("--machines", 2)
        self.troth("hold", job)
        self.troth("down")
        stores = sorted(self.dir.glob(f"machines/*/checkpoints/{job}"))
        leaver = min({f"m{index}" for index in range(4)} - {store.parents[1].name for store in stores})
        shutil.copytree(stores[0], self.folder(leaver) / "checkpoints" / job)
        for store in stores:
            shutil.rmtree(store)
        self.troth("up")
        self.give_notice(leaver)
        self.wipe(leaver)
        self.assertGreaterEqual(len(list(self.dir.glob(f"machines/*/checkpoints/{job}/parts"))), 2)
        self.troth("resume", job)
        self.assert_nothing_repeated(job)

    def test_a_result_that_no_other_machine_can_take_keeps_one_that_no_record_names(self) -> None:
        self.up(3)
        self.finish_monday()
        self.troth("down")
        copies = self.kept("a")
        (leaver,) = {"m0", "m1", "m2"} - {copy.parents[2].name for copy in copies}
        (place := self.folder(leaver) / "kept/node0").mkdir(parents=True, exist_ok=True)
        shutil.copy(copies[0], place)
        for copy in copies:
            copy.unlink()
            (copy / "obstacle").mkdir(parents=True)
        self.troth("up")
        self.assert_refused("the result of job a", "retire", "--dir", self.dir, "--timeout", 6, leaver)
        for copy in copies:
            shutil.rmtree(copy)
        self.troth("retire", leaver)
        self.wipe(leaver)
        self.assertEqual(self.troth("result", "a"), "monday\n")

    def test_forget_spares_a_checkpoint_that_its_job_is_doing_without(self) -> None:
        self.up(5, *LONG_GRACE)
        job = self.race("--machines", 2)
        self.troth("hold", job)
        holders = [store.parents[1].name for store in self.dir.glob(f"machines/*/checkpoints/{job}")]
        self.settle()
        (other, *_) = set(self.names()) - set(holders)
        for file in self.kept(job):  # so that its program outlasts them
            if not (cached := self.folder(other) / "cache" / file.suffix[1:]).exists():
                shutil.copy(file, cached)
        self.kill_machines(*holders)
        self.troth("resume", job)
        self.await_legs()
        self.assert_refused("the last copies", "forget", "--dir", self.dir, *holders)
        self.troth("hold", job)
        self.troth("forget", *holders)
