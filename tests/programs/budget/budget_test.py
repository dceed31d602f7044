"""Jobs finish inside --memory, as the kernel counts it, or fail with both sizes."""

import json
import os
import re
import subprocess
import time
import unittest
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from jobs import BUILD, TIME_LIMIT_SECONDS, TROTH, JobTest, Shape

PRESSURE = BUILD / "tests/pressure"
READERS = BUILD / "tests/readers"
KIB, MIB = 1 << 10, 1 << 20
BUDGET = 64 * MIB
# The program's code and stacks, and for each peer the transport's buffers.
PROCESS_BYTES = 10 * MIB
PEER_BYTES = 5 * MIB
ORDERS = ["in_order", "backwards", "shuffled"]
PATTERNS = [*ORDERS, "unplaced", "promised", "shared_input", "two_stages", "many_consumers", "awaited"]


@dataclass(frozen=True)
class Limited(Shape):
    """Each domain has BUDGET."""

    def options(self) -> list[str]:
        return [*super().options(), f"--memory={BUDGET * self.domains // self.machines}"]


class BudgetTest(JobTest):
    shape: Limited

    def assert_fits(self, case: str, value_bytes: int, values: int, reads_each: int = 1) -> None:
        with self.subTest(case=case, value_bytes=value_bytes):
            reads, resident = map(int, self.result_of(self.shape, [PRESSURE, case, value_bytes, values]).split())
            self.assertEqual(reads, values * reads_each)
            self.assertGreater(resident, value_bytes)
            self.assertLess(resident, BUDGET + PROCESS_BYTES + PEER_BYTES * (self.shape.domains - 1))

    def assert_tenfold_fits(self, cases: list[str], value_bytes: int) -> None:
        for case in cases:
            self.assert_fits(case, value_bytes, 10 * BUDGET // value_bytes)

    def needed_by(self, case: str, value_bytes: int, values: int) -> int:
        outcome = self.run_job(self.shape, [PRESSURE, case, value_bytes, values])
        sizes = re.search(r"out of memory: .* needs (\d+) bytes .* budget is (\d+) bytes", outcome.text)
        assert not outcome.done and sizes, outcome
        self.assertEqual(int(sizes[2]), BUDGET)
        self.assertGreater(int(sizes[1]), BUDGET)
        return int(sizes[1])


class OneWorker(BudgetTest):
    shape = Limited(nodes=1, workers=1, transport="shm")

    def test_ten_times_the_budget_passes_through(self) -> None:
        self.assert_tenfold_fits(ORDERS, 2 * MIB)

    def test_no_task_runs_inside_anothers_allocation(self) -> None:
        self.assert_fits("scratch", 512 * KIB, 118)

    def test_a_task_may_allocate_while_it_holds_a_lock(self) -> None:
        self.assert_fits("locked_scratch", 512 * KIB, 118)

    def test_steps_that_each_spawn_the_next_let_their_work_run(self) -> None:
        self.assert_fits("steps_ahead", 1, 600_000)

    def test_live_data_may_nearly_fill_the_budget(self) -> None:
        self.assert_fits("all_live", 64 * KIB, 940)

    def test_live_data_may_nearly_fill_the_budget_beside_checkpoints(self) -> None:
        with mock.patch.dict(os.environ, TROTH_CHECKPOINT_MS="20"):
            for _ in range(5):
                self.assert_fits("all_live", 64 * KIB, 940)

    def test_one_value_that_cannot_fit(self) -> None:
        self.assertEqual(self.needed_by("in_order", 100 * MIB, 1), 100 * MIB)

    def test_live_data_that_cannot_fit(self) -> None:
        self.needed_by("all_live", 64 * KIB, 10_000)
        self.needed_by("all_live", 24 * MIB, 3)

    def test_small_values_that_cannot_fit(self) -> None:
        self.needed_by("small_values", KIB, 10**9)

    def test_freed_promises_make_room_for_a_value(self) -> None:
        self.assert_fits("after_promises", 56 * MIB, 1)

    def test_holes_between_values_go_back_to_the_system(self) -> None:
        self.assert_fits("shifting", 40 * MIB, 5)

    def test_the_error_names_what_holds_the_memory(self) -> None:
        outcome = self.run_job(self.shape, [PRESSURE, "cycles", KIB, 1])
        self.assertRegex(outcome.text, r"out of memory.*promise 'ring'.*cycle")


class ManyWorkers(BudgetTest):
    shape = Limited(nodes=1, workers=16, transport="shm")

    def test_ten_times_the_budget_passes_through(self) -> None:
        self.assert_tenfold_fits([*PATTERNS, "one_loop"], 512 * KIB)

    def test_the_first_outputs_of_all_workers_exceed_the_budget(self) -> None:
        self.assert_tenfold_fits([*PATTERNS, "one_loop"], 8 * MIB)

    def test_live_data_that_cannot_fit(self) -> None:
        self.needed_by("all_live", 8 * MIB, 100)

    def test_their_stacks_count_against_the_budget(self) -> None:
        self.needed_by("in_order", 62 * MIB, 1)
        self.assert_fits("in_order", 60 * MIB, 1)


class TwoWorkers(BudgetTest):
    shape = Limited(nodes=1, workers=2, transport="shm")

    def test_a_loop_of_small_spawns_waits_for_them_to_run(self) -> None:
        self.assert_fits("small_spawns", 1, 600_000)

    def test_a_loop_feeds_the_coroutines_that_it_has_just_spawned(self) -> None:
        self.assertEqual(self.result_of(self.shape, [READERS, "parent"]), "1000")

    def test_a_loop_that_awaits_feeds_its_own_workers_coroutines(self) -> None:
        self.assertEqual(self.result_of(self.shape, [READERS, "awaiting"]), "1000")

    def test_a_loop_feeds_started_coroutines_that_may_change_workers(self) -> None:
        self.assertEqual(self.result_of(self.shape, [READERS, "late", "any_worker"]), "1000")

    def test_a_loop_that_shuts_out_its_readers_evicts_their_inputs(self) -> None:
        for workers in (1, 2):
            shape = Limited(nodes=1, workers=workers, transport="shm")
            self.assertEqual(self.result_of(shape, [READERS, "late"]), "1000")

    def test_a_coroutine_with_one_child_at_a_time_is_not_held(self) -> None:
        result = self.result_of(self.shape, [PRESSURE, "one_child_at_a_time", 52 * MIB, 20_000])
        self.assertEqual(result.split()[0], "20000")

    def test_what_comes_and_goes_does_not_let_small_producers_further(self) -> None:
        self.assertEqual(self.result_of(self.shape, [PRESSURE, "swelling_chain", 3800, 20_000]).split()[0], "20000")

    def test_a_loop_that_also_makes_values_waits_for_its_spawns(self) -> None:
        self.assert_fits("spawns_and_values", 1, 600_000)

    def test_tasks_that_spawn_a_few_under_a_lock_do_not_wait_there(self) -> None:
        self.assert_fits("locked_spawns", 40 * MIB, 25_000)

    def test_producers_of_many_small_values_are_held_back(self) -> None:
        self.assert_fits("lists", 300, 400)

    def test_producers_of_values_under_256_bytes_are_held_back(self) -> None:
        self.assert_fits("lists", 200, 400)

    def test_steps_that_each_spawn_the_next_wait_for_their_work(self) -> None:
        self.assert_fits("steps_ahead", 1, 600_000)

    def test_producers_of_many_small_buffers_are_held_back(self) -> None:
        self.assert_fits("small_buffers", 4000, 600)

    def test_a_producer_is_not_held_under_a_lock_that_its_consumers_want(self) -> None:
        self.assert_fits("locked_allocations", MIB, 300)

    def test_a_loop_waits_though_a_thread_of_its_own_wants_its_lock(self) -> None:
        self.assert_fits("watched_loop", MIB, 100)

    def test_a_loop_under_its_consumers_lock_ends(self) -> None:
        self.assert_fits("locked_loop", MIB, 58)
        self.assert_fits("locked_loop", MIB, 100)

    def test_a_loop_under_a_lock_that_names_no_holder_ends(self) -> None:
        self.assert_fits("shared_lock", MIB, 58)
        self.assert_fits("shared_lock", MIB, 100)

    def test_a_producer_is_not_held_under_a_spin_lock(self) -> None:
        began = time.monotonic()
        self.assert_fits("spin_lock", MIB, 100)
        self.assertLess(time.monotonic() - began, 15)

    def test_a_checkpoint_that_would_keep_too_much_is_given_up(self) -> None:
        self.assertEqual(self.result_of(self.shape, [PRESSURE, "long_spawner", 2000, 100_000]).split()[0], "100000")


class ManyNodes(BudgetTest):
    shape = Limited(nodes=4, workers=1, transport="shm")

    def test_ten_times_the_budget_passes_through(self) -> None:
        self.assert_tenfold_fits(ORDERS, 8 * MIB)


class Pushed(BudgetTest):
    shape = Limited(nodes=4, workers=4, transport="tcp")

    def test_ten_times_the_budget_passes_through(self) -> None:
        self.assert_tenfold_fits(PATTERNS, 1000 * KIB)


class Pulled(BudgetTest):
    shape = Limited(nodes=4, workers=4, transport="tcp")

    def test_ten_times_the_budget_passes_through(self) -> None:
        self.assert_tenfold_fits(PATTERNS, 8 * MIB)


class Machines(BudgetTest):
    shape = Limited(nodes=1, workers=2, transport="shm", machines=4)

    def test_ten_times_the_budget_passes_through(self) -> None:
        self.assert_tenfold_fits(["in_order", "promised"], 2 * MIB)

    def test_arguments_wait_for_room_where_they_go(self) -> None:
        self.assert_tenfold_fits(["arguments", "arguments_in_a_loop"], 1000 * KIB)

    def test_loops_that_share_a_lock_wait_for_slow_consumers_elsewhere(self) -> None:
        self.assert_fits("remote_consumers", MIB, 100, reads_each=2)

    def test_places_do_not_make_a_recursion_unfold_all_at_once(self) -> None:
        self.assert_fits("placed_recursion", 1, 1 << 20)

    def assert_writes_three_budgets(self, header_bytes: int, piece_bytes: int) -> None:
        pieces = 3 * BUDGET // piece_bytes
        out = self.folder / "out"
        program = [BUILD / "tests/pieces", header_bytes, piece_bytes, pieces]
        words = [TROTH, "run", *self.shape.options(), "--out", out, "--", *program]
        run = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=TIME_LIMIT_SECONDS)
        self.assertEqual(run.returncode, 0, run.stderr)
        with (out / "pieces.bin").open("rb") as file:
            self.assertTrue(file.read(header_bytes) == b"h" * header_bytes)
            for index in range(pieces):
                self.assertTrue(file.read(piece_bytes) == bytes([index % 256]) * piece_bytes, index)
            self.assertEqual(file.read(), b"")

    def test_a_result_may_be_larger_than_a_machine(self) -> None:
        self.assert_writes_three_budgets(MIB, MIB)

    def test_a_large_result_may_begin_with_a_short_piece(self) -> None:
        self.assert_writes_three_budgets(128, 2 * MIB)

    def test_a_large_result_may_have_many_small_pieces(self) -> None:
        self.assert_writes_three_budgets(0, 16 * KIB)

    def test_a_cache_that_barely_holds_one_tasks_inputs(self) -> None:
        self.assert_fits("three_inputs", 20 * MIB, 6, reads_each=3)

    def test_inputs_that_cannot_fit_together(self) -> None:
        self.assertGreaterEqual(self.needed_by("three_inputs", 24 * MIB, 6), 3 * 24 * MIB)


class ManyJobs(JobTest):
    def troth(self, command: str, *words: object) -> str:
        line = [str(word) for word in (TROTH, command, "--dir", self.folder / "cluster", *words)]
        return subprocess.run(line, capture_output=True, text=True, check=True, timeout=TIME_LIMIT_SECONDS).stdout

    def keepers_bytes(self) -> int:
        machines = json.loads(self.troth("status", "--json"))["machines"]
        statuses = [Path(f"/proc/{machine['keeper_pid']}/status").read_text() for machine in machines]
        return sum(int(status.split("RssAnon:")[1].split()[0]) * KIB for status in statuses)

    def growth_over_100_jobs(self, delete: bool) -> tuple[int, int]:
        """The keepers' and a node's: from the most in the first 30 jobs to the least in the last 10."""
        self.troth("up", "--machines=2", "--nodes=1", "--workers=2")
        self.addCleanup(self.troth, "down")
        keepers, nodes = [], []
        for _ in range(100):
            job = self.troth("submit", "--", PRESSURE, "in_order", MIB, 2).strip()
            report = json.loads(self.troth("wait", "--json", job))
            self.assertEqual(report["leaked_promises"], 0)
            nodes.append(int(report["result"].split()[1]))
            if delete:
                self.troth("delete", job)
            keepers.append(self.keepers_bytes())
        growth = min(keepers[-10:]) - max(keepers[:30]), min(nodes[-10:]) - max(nodes[:30])
        print(f"the keepers grew by {growth[0]} bytes, and a node by {growth[1]}")
        return growth

    def test_memory_is_flat_over_100_deleted_jobs(self) -> None:
        self.assertLess(max(self.growth_over_100_jobs(delete=True)), 2 * MIB)

    def test_memory_is_flat_over_100_jobs(self) -> None:
        self.assertLess(max(self.growth_over_100_jobs(delete=False)), 2 * MIB)


if __name__ == "__main__":
    unittest.main()
