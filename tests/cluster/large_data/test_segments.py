"""A large result stays on the machines that made it, and is looked after as a whole one is."""

import os
import signal
from typing import Any

from harness import eventually
from lives.test_set_aside import SetAsideCase
from striped import PIECES, STRIPES, StripedCase, spoil


class WritingTest(StripedCase):
    def test_pieces_are_written_where_they_lie_and_copied_to_another_rack(self) -> None:
        self.up(5, "--failure-domains", 2)
        report = self.write()
        segments = report["result_segments"]
        self.assertLess(report["network_bytes"] + report["result_blob"]["bytes"], 1 << 20)
        self.assertEqual(len({each["machines"][0] for each in segments}), 4)
        racks = {each["name"]: each["failure_domain"] for each in self.status()["machines"]}
        self.assertEqual([len({racks[name] for name in each["machines"]}) for each in segments], [2] * 4)
        self.assert_fetched_right()
        self.troth("down")
        self.assert_fetched_right()
        for copy in report["result_copies"]:
            self.assertRaises(IsADirectoryError, open, copy["path"])  # so that no script saves a head as the result
            self.assertIn(copy["head"], map(str, self.kept(report["result_blob"]["hash"])))
        holder = self.folder(report["result_copies"][0]["machine"])
        self.assert_refused("on several machines", "result", "--dir", holder, "a")

    def test_one_machine_keeps_two_files_of_pieces_that_were_evicted_and_deletes_them(self) -> None:
        self.up(1, "--memory", "48M")
        report = self.write()
        self.assertGreater(report["evicted_bytes"], 0)
        self.assertEqual(len({path.stat().st_ino for path in self.kept(report["result_segments"][0]["hash"])}), 2)
        self.assert_fetched_right()
        self.troth("delete", "a")
        eventually("they are gone", lambda: not list(self.dir.rglob("*" + report["result_segments"][0]["hash"])))

    def test_a_piece_that_fails_fails_the_job(self) -> None:
        self.up(2)
        self.assertIn("this piece fails", self.wait(self.stripes("write", PIECES, 4), "failed")["error"])

    def test_a_run_leaves_a_whole_result(self) -> None:
        self.troth("run", "--machines", 3, "--workers", 1, "--out", "out", "--", STRIPES, "write", PIECES)
        self.assert_files_right(self.scratch / "out")
        sizes = [path.stat().st_size for path in self.dir.glob("machines/*/kept/*/*")]
        self.assertEqual(sum(size > (self.direct() / "stripes").stat().st_size for size in sizes), 2)

    def test_a_machine_is_lost_with_its_segment_uncopied(self) -> None:
        self.up(4)
        victim = self.machine("m3")["keeper_pid"]
        self.stripes("write", PIECES, options=("--id", "a"))
        folder = self.folder("m3")
        eventually("it writes", lambda: any(folder.glob("work/*/result/*")) or len(self.kept()) > 2)
        os.kill(victim, signal.SIGKILL)
        report = self.wait("a")
        self.assert_fetched_right()
        self.troth("up")
        eventually("no other segment is kept", lambda: len(self.kept()) == 2 * (1 + len(report["result_segments"])))


class CustodyTest(StripedCase):
    def await_copies_without(self, machine: str) -> None:
        eventually(f"nothing needs {machine}", lambda: all(len(each - {machine}) == 2 for each in self.holders()))

    def test_both_holders_go_in_turn_by_death_notice_and_retirement(self) -> None:
        self.up(5)
        self.write()
        first, second = self.holders()[-1]
        self.kill_machines(first)
        self.await_copies_without(first)
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.troth("retire", second)
        self.assertFalse(any(second in each for each in self.holders()))
        third = max(set.union(*eventually("there is a coordinator", lambda: self.holders()[1:])))
        pid = self.machine(third)["keeper_pid"]
        os.kill(pid, signal.SIGTERM)
        eventually("it has left", lambda: pid not in self.processes())
        self.await_copies_without(third)
        self.assert_fetched_right()

    def test_the_last_copies_of_a_segment_are_not_forgotten_and_a_third_is_released(self) -> None:
        self.up(3)
        segments = self.write()["result_segments"]
        (victim,) = {"m0", "m1", "m2"} - self.holders()[0]
        segment = next(each for each in segments if victim in each["machines"])
        spoil(next(path for path in self.kept(segment["hash"]) if self.folder(victim) not in path.parents))
        self.kill_machines(victim)
        eventually("it is down", lambda: self.machine(victim)["state"] == "down")
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", victim)
        self.troth("up")
        self.assert_fetched_right()
        eventually("each has two copies", lambda: len(self.kept()) == 2 * (1 + len(segments)))

    def test_a_damaged_copy_is_passed_over_and_mended(self) -> None:
        self.up(3)
        segment = self.write()["result_segments"][1]
        first = self.folder(segment["machines"][0]) / "kept" / "node0" / f"a.{segment['hash']}"
        sound = first.read_bytes()
        spoil(first)
        self.assert_fetched_right()
        eventually("it is mended", lambda: [path.read_bytes() for path in self.kept(segment["hash"])] == [sound] * 2)


class SetAsideTest(StripedCase, SetAsideCase):
    CATALOGS = tuple(f"m{index}/catalog" for index in range(3))

    def await_only_the_result(self, report: Any) -> None:
        eventually("its program is released", lambda: len(self.kept()) == 2 * (1 + len(report["result_segments"])))

    def test_a_result_that_the_catalog_lacks_is_read_healed_and_deleted(self) -> None:
        self.up(3)
        self.back_up(*self.CATALOGS)
        self.troth("up")
        report = self.write()
        self.await_only_the_result(report)
        names = {path.name for path in self.kept()}
        self.restore(*self.CATALOGS)
        self.troth("up")
        self.await_set_aside(name := f"a@{report['life']}")
        self.kill_machines("m2")
        wanted = [self.folder(each) / "kept/node0" / file for each in ("m0", "m1") for file in names]
        eventually("the others have it all", lambda: all(path.exists() for path in wanted))
        self.assert_fetched_right(name)
        self.troth("delete", name)
        self.troth("up")
        eventually("nothing is left", lambda: not self.kept())

    def test_a_catalog_that_has_the_job_as_running_takes_its_segments_up(self) -> None:
        self.up(3)
        self.stripes("after", self.release_file, "write", PIECES, options=("--id", "a"))
        self.back_up(*self.CATALOGS)
        self.troth("up")
        self.release()
        report = self.wait("a")
        self.await_only_the_result(report)
        self.restore(*self.CATALOGS)
        for cached in self.dir.glob("machines/*/cache/*"):
            cached.unlink()
        self.troth("up")
        self.assertEqual(self.wait("a")["result_blob"], report["result_blob"])
        self.assert_fetched_right()
