"""A job that fits its budget also fits it with its histories, and while it is restored."""

import contextlib
import itertools
import os
import pathlib
import shutil
import signal
from typing import Any

from harness import BIN, ClusterTest, eventually

CROWDS = BIN.parent / "tests" / "crowds"
MIB = 1 << 20


class CrowdTest(ClusterTest):
    def full(self, case: str, count: int, *options: object) -> str:
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        job = self.troth("submit", *options, "--", CROWDS, case, self.release_file, count).strip()
        full = pathlib.Path(f"{self.release_file}.full")
        eventually("it is full", lambda: full.exists() or self.job(job)["state"] == "failed")
        self.assertTrue(full.exists(), self.job(job))
        return job

    def saved_at_its_fullest(self, case: str, count: int, *options: object) -> str:
        job = self.full(case, count, *options)
        # The first may have been cut earlier.
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        return job

    def resumed(self, job: str, result: int, attempts: int = 2) -> Any:
        self.await_checkpoint(job, attempts)
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["attempts"]), (str(result), attempts), report["history"])
        self.assertGreater(report["restored_tasks"], 0)
        return report

    def resumed_after_a_kill(self, job: str, result: int) -> Any:
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        return self.resumed(job, result)


class HistoryTest(CrowdTest):
    def test_many_short_histories_go_to_the_disk(self) -> None:
        self.up(1, "--memory", "64M")
        self.resumed_after_a_kill(self.saved_at_its_fullest("short_histories", 2000), 13 * 2000)

    def test_histories_share_their_files(self) -> None:
        self.up(1, "--memory", "64M")
        job = self.saved_at_its_fullest("shared_table", 3000)
        files = sum(len(names) for _, _, names in os.walk(self.folder("m0") / "checkpoints"))
        self.assertLess(files, 500)
        self.resumed_after_a_kill(job, 13 * 3000)

    def test_a_history_of_many_budgets_does_not_stop_checkpoints(self) -> None:
        self.up(1, "--memory", "64M")
        self.resumed_after_a_kill(self.saved_at_its_fullest("long_history", 1600), 1600)


class MemoryTest(CrowdTest):
    def assert_fits_again(self, case: str, count: int, result: int, workers: int = 1) -> None:
        self.troth("up", "--machines", 1, "--nodes", 1, "--workers", workers, "--memory", "64M")
        report = self.resumed_after_a_kill(self.saved_at_its_fullest(case, count), result)
        self.assertLess(report["peak_heap_bytes"], 64 * MIB)
        # The program, its stacks and its buffers for files lie outside the budget.
        self.assertLess(report["peak_bytes"], (64 + 24) * MIB)

    def test_small_values(self) -> None:
        self.assert_fits_again("small_values", 220, 220_000)

    def test_small_tasks(self) -> None:
        self.assert_fits_again("small_tasks", 100_000, 100_000)

    def test_promises_that_share_a_forwarded_value(self) -> None:
        self.assert_fits_again("forwarded", 1000, 1000)

    def test_coroutines_whose_temporaries_took_turns(self) -> None:
        self.assert_fits_again("temporaries", 4, 4, workers=4)

    def test_coroutines_whose_temporaries_of_small_parts_took_turns(self) -> None:
        self.assert_fits_again("small_temporaries", 4, 4, workers=4)

    def test_small_buffers_that_a_coroutine_made_and_passed_on(self) -> None:
        self.assert_fits_again("small_rows", 36, 1)

    def test_small_buffers_that_came_after_a_large_one(self) -> None:
        self.assert_fits_again("parts", 40, 1)

    def test_a_table_that_a_coroutine_made_and_keeps_is_also_a_value(self) -> None:
        self.assert_fits_again("own_value", 23, 3)

    def test_a_table_that_a_coroutine_made_and_keeps_is_also_an_argument(self) -> None:
        self.assert_fits_again("own_argument", 23, 3)

    def test_a_table_that_a_coroutine_made_and_gave_to_another_is_restored_once(self) -> None:
        self.assert_fits_again("lent_table", 23, 4)

    def test_coroutines_that_allocate_under_a_lock(self) -> None:
        self.assert_fits_again("locks", 4, 4, workers=4)

    def test_a_coroutine_that_updates_its_input_in_place(self) -> None:
        self.assert_fits_again("updated_input", 40, 2)

    def test_a_coroutine_that_updates_an_awaited_value_in_place(self) -> None:
        self.assert_fits_again("updated_value", 40, 2)


class TableTest(CrowdTest):
    """A table takes over half of the budget. On each machine, a coroutine keeps it and tasks read it."""

    def assert_held_once(self, case: str, result: int) -> None:
        self.up(2, "--memory", "64M")
        self.resumed_after_a_kill(self.saved_at_its_fullest(case, 36), result)

    def test_an_awaited_table(self) -> None:
        self.assert_held_once("awaited_table", 6)

    def test_a_table_that_came_as_an_argument(self) -> None:
        self.assert_held_once("passed_table", 6)

    def test_an_awaited_table_of_small_parts(self) -> None:
        self.assert_held_once("awaited_tiles", 6)

    def test_a_table_of_parts_that_came_as_an_input(self) -> None:
        self.assert_held_once("input_tiles", 6)

    def assert_taken_over(self, case: str) -> None:
        self.up(3, "--memory", "64M")
        job = self.saved_at_its_fullest(case, 36)
        self.kill_machines("m2")
        self.resumed(job, 9)

    def test_a_survivor_takes_over_a_coroutine_that_keeps_the_table(self) -> None:
        self.assert_taken_over("awaited_table")

    def test_a_survivor_takes_over_a_coroutine_that_keeps_small_parts(self) -> None:
        self.assert_taken_over("awaited_tiles")

    def test_a_survivor_takes_over_the_home_of_small_parts_and_saves_them_again(self) -> None:
        self.up(3, "--memory", "64M")
        job = self.saved_at_its_fullest("awaited_tiles", 36)
        self.kill_machines("m0")
        self.await_checkpoint(job, 2)
        self.await_checkpoint(job, 2)
        os.kill(self.node_pid("m1"), signal.SIGKILL)
        self.resumed(job, 9, attempts=3)

    def test_the_first_part_of_a_restored_block_does_not_take_its_name(self) -> None:
        self.up(3, "--memory", "256M")
        job = self.saved_at_its_fullest("part_of_a_block", 3)
        os.kill(self.node_pid("m1"), signal.SIGKILL)
        self.await_checkpoint(job, 2)
        pathlib.Path(f"{self.release_file}.first").mkdir()
        eventually("the parts are sent", pathlib.Path(f"{self.release_file}.sent").exists)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        self.kill_machines("m2")
        self.resumed(job, 9, attempts=3)

    def test_a_restored_buffer_that_others_could_have_shared_is_updated_in_place(self) -> None:
        self.assert_held_once("updated_later", 2)


class BackupTest(CrowdTest):
    def saved_once(self, count: int) -> tuple[str, pathlib.Path]:
        self.environment["TROTH_CHECKPOINT_MS"] = "2000"
        job = self.troth("submit", "--", CROWDS, "own_count", self.release_file, count).strip()
        eventually("a checkpoint commits", lambda: self.job(job)["checkpoints"])
        return job, self.folder("m0") / "checkpoints" / job / "files"

    def report_after_a_mixup(self, renames: bool) -> Any:
        self.up(1)
        earlier, files = self.saved_once(1)
        backup = self.scratch / "backup"
        # On a slow machine, the next checkpoint may take some away.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(files, backup)
        self.troth("cancel", earlier)
        job, files = self.saved_once(2)
        shutil.copytree(backup, files, dirs_exist_ok=True)
        if renames:
            for old, manifest in itertools.product(backup.glob("*.manifest"), files.glob("*.manifest")):
                shutil.copyfile(old, manifest)
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        self.release()
        return self.wait(job)

    def test_another_jobs_files_do_not_replace_a_jobs_own(self) -> None:
        report = self.report_after_a_mixup(renames=False)
        self.assertEqual((report["result"], report["attempts"]), ("2", 2), report["history"])

    def test_another_jobs_manifest_is_refused_under_the_name_of_a_jobs_own(self) -> None:
        self.assertEqual(self.report_after_a_mixup(renames=True)["result"], "2")


class ThreadTest(CrowdTest):
    """Workers of one process replay side by side. These also run under the sanitizers."""

    def assert_resumes(self, case: str, count: int, result: int) -> None:
        self.troth("up", "--machines", 1, "--nodes", 1, "--workers", 4, "--memory", "64M")
        self.resumed_after_a_kill(self.saved_at_its_fullest(case, count), result)

    def test_two_replays_meet_the_same_promises(self) -> None:
        self.assert_resumes("handed_on", 20_000, 20_000)

    def test_replays_share_a_spilled_table(self) -> None:
        self.assert_resumes("shared_table", 200, 13 * 200)

    def test_threads_that_save_side_by_side_write_each_block_once(self) -> None:
        self.troth("up", "--machines", 1, "--nodes", 1, "--workers", 4, "--memory", "1G")
        job = self.saved_at_its_fullest("few_blocks", 200_000)
        files = (self.folder("m0") / "checkpoints" / job / "files").glob("*.data")
        written = 0
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                written += file.stat().st_size
        self.assertLess(written, 120 * MIB)
        self.resumed_after_a_kill(job, 100_000)


class LossTest(CrowdTest):
    def assert_shared_out(self, case: str) -> None:
        """Each machine is over half full, so no one survivor has room for what the lost one held."""
        self.up(6, "--memory", "128M")
        job = self.saved_at_its_fullest(case, 6 * 72)
        self.kill_machines("m4")
        self.resumed(job, 6 * 72)

    def test_what_coroutines_hold_is_shared_out(self) -> None:
        self.assert_shared_out("held_blocks")

    def test_the_arguments_of_placed_tasks_are_shared_out(self) -> None:
        self.assert_shared_out("passed_blocks")
