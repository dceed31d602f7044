"""After a restore, a machine that is away may have anything, and may be one that the catalog never had."""

import pathlib
import shutil
from typing import Callable, Iterable

from account.test_found_letters import FoundCase
from giving_way.test_giving_way import LONG_GRACE
from harness import eventually
from mail.test_mail import PEN_PAL

OLD = ("m0", "m1", "m2")


class UnheardCase(FoundCase):
    def lose_past(self, past: Callable[[], object]) -> None:
        """Leaves the cluster stopped. In the lost past `late` has joined, which the catalog does not know."""
        self.back_up(*self.catalogs)
        self.troth("up")
        self.add("late")
        eventually("the others know it", lambda: all(
            "late" in (self.folder(name) / "keeper.met").read_text() for name in OLD))
        past()
        self.restore(*self.catalogs)

    def leave_only_on_late(self, copies: Iterable[pathlib.Path]) -> None:
        (kept := self.folder("late") / "kept/node0").mkdir(parents=True, exist_ok=True)
        for copy in list(copies):
            copy.rename(kept / copy.name)
            for cached in self.dir.glob(f"machines/*/cache/{copy.suffix[1:]}"):
                cached.unlink()

    def start_without_late(self) -> None:
        self.start_keepers(*OLD)
        self.troth("ready", "--machines", 3)
        self.assertEqual(self.machine("late")["state"], "down")

    def await_wait(self, job: str, words: str) -> None:
        eventually("it decides", lambda: words in (summary := self.job(job))["waiting"]
                   or summary["state"] in ("done", "failed"))
        self.assertIn(words, self.job(job)["waiting"], self.job(job))


class ConsentTest(UnheardCase):
    def test_forget_asks_before_it_gives_up_a_result_that_has_left_no_trace(self) -> None:
        self.up(3)
        self.lose_past(self.finish_monday)
        self.leave_only_on_late(self.kept("a"))
        shutil.rmtree(self.dir / "receipts")
        self.start_without_late()
        self.assert_refused("--unheard", "forget", "--dir", self.dir, "late")
        self.troth("forget", "--unheard", "late")
        self.troth("down")
        self.start_keepers(*OLD)
        self.troth("ready", "--machines", 3)
        self.assertEqual(self.names(), list(OLD))
        eventually("no keeper remembers it", lambda: not any(
            '"late"' in (self.folder(name) / "keeper.met").read_text() for name in OLD))

    def test_so_it_does_if_the_catalog_waits_for_the_machine_but_not_for_one_that_has_been_heard_since(self) -> None:
        self.up(3)
        self.troth("down")
        self.start_keepers("m0", "m1")
        self.assert_refused("--unheard", "forget", "--dir", self.dir, "m2")
        self.troth("up")
        self.kill_machines(gone := self.status()["coordinator"])
        eventually("it is down", lambda: self.machine(gone)["state"] == "down")
        self.troth("forget", gone)

    def test_a_listed_result_that_nobody_else_has_needs_force(self) -> None:
        self.up(3)
        self.finish_monday()
        self.lose_past(lambda: None)
        self.leave_only_on_late(self.kept("a"))
        self.start_without_late()
        eventually("it is missed", lambda: "no machine that is up" in self.job("a")["note"])
        self.assert_refused("the last copies", "forget", "--dir", self.dir, "--unheard", "late")

    def test_delete_asks_before_it_erases_a_result_unseen(self) -> None:
        self.up(3)
        self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
        self.troth("hold", "a")
        self.lose_past(lambda: None)
        self.start_without_late()
        self.troth("cancel", "a")
        for jobs in ("a", "--all"):
            self.assert_refused("--unheard", "delete", "--dir", self.dir, jobs)
        self.finish("b", "since")
        self.troth("delete", "b")
        self.troth("delete", "--unheard", "a")


class WaitTest(UnheardCase):
    def hold_echo(self) -> None:
        self.up(3)
        self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
        self.troth("hold", "a")

    def test_a_job_waits_for_its_files_on_a_machine_that_joined_in_the_lost_past(self) -> None:
        self.hold_echo()
        self.send_next("a")
        self.lose_past(lambda: None)
        self.leave_only_on_late(self.kept("a"))
        self.start_without_late()
        self.troth("resume", "a")
        self.await_wait("a", "may be on late")
        self.start_keepers("late")
        self.assert_echoed("a")

    def test_so_it_does_if_that_machine_had_once_been_forgotten(self) -> None:
        self.up(3)
        self.add("late")
        self.troth("ready", "--machines", 4)
        self.troth("retire", "late")
        shutil.rmtree(self.folder("late"))
        self.lose_past(lambda: None)
        self.start_without_late()

    def test_so_does_one_that_reads_another_jobs_result(self) -> None:
        self.up(3)
        self.troth("submit", "--id", "a", "--", PEN_PAL.with_name("stripes"), "write", 2)
        self.wait("a")
        eventually("its program is released", lambda: len(self.kept("a")) == 2)
        self.troth("result", "a", "--out", self.out)
        self.submit_held(options=("--id", "b", "--input", f"x=@a/{min(self.written())}"))
        self.troth("hold", "b")
        self.lose_past(lambda: None)
        self.leave_only_on_late(self.kept("a"))
        self.start_without_late()
        self.await_wait("b", "no machine that is up has a copy")
        self.start_keepers("late")
        self.troth("resume", "b")
        self.release()
        self.wait("b")

    def take_up_result_without_a_file(self) -> None:
        def finish() -> None:
            self.troth("resume", "a")
            self.talk("a", 2)
            self.assert_echoed("a")

        self.hold_echo()
        self.lose_past(finish)
        self.lose_programs()
        shutil.rmtree(self.out)
        self.leave_only_on_late(self.copies()["out-1"])
        self.start_without_late()
        self.await_wait("a", "may be only on late")

    def test_a_job_that_takes_up_its_result_waits_for_its_emitted_files(self) -> None:
        self.take_up_result_without_a_file()
        self.start_keepers("late")
        self.wait("a")
        self.troth("result", "a", "--out", self.out)
        self.assertEqual(self.written(), self.echoes())

    def test_or_until_their_holder_is_forgotten(self) -> None:
        self.take_up_result_without_a_file()
        self.troth("forget", "--force", "late")
        self.assertEqual(self.wait("a")["emitted_files"], 1)


class UnfinishedTest(FoundCase):
    def test_the_inputs_of_a_job_that_the_catalog_has_lost_go_only_by_its_name(self) -> None:
        self.up(4, *LONG_GRACE)
        catalogs = [f"{name}/catalog" for name in self.names()]
        self.back_up(*catalogs)
        self.troth("up")
        for job in "Aa":  # which have the same files
            self.troth("submit", "--id", job, "--input", self.file(b"survey"), "--", PEN_PAL, "echo")
        self.restore(*catalogs)
        self.troth("up")
        names = sorted(file.name for file in self.kept("a"))
        holders = {file.parents[2].name for file in self.kept("a")}
        self.troth("retire", *holders)
        self.wipe(*holders)
        self.assertEqual(sorted(file.name for file in self.kept("a")), names)
        self.finish("a", "later")
        self.troth("delete", "--all")
        self.await_a_release()
        self.assertEqual(sorted(file.name for file in self.kept("a")), names)
        self.troth("delete", *(entry["name"] for entry in self.status()["set_aside"]))
        eventually("they go", lambda: not self.kept("a"))
