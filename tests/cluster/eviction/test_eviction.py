"""Jobs whose data does not fit in memory put some of it on the disk."""

import os
import pathlib
import resource
import signal
import subprocess
from typing import Any

from harness import BIN, ClusterTest, eventually

PROGRAMS = BIN.parent / "tests"
MIB = 1 << 20


def rot(file: pathlib.Path) -> None:
    """Changes a byte in the middle of the file, unless it has just been removed."""
    try:
        with file.open("r+b") as stream:
            middle = stream.seek(stream.seek(0, os.SEEK_END) // 2)
            byte = stream.read(1)
            stream.seek(middle)
            stream.write(bytes(each ^ 1 for each in byte))
    except FileNotFoundError:
        pass


class ColdValuesTest(ClusterTest):
    def hoard(self, machines: int, mebibytes: int, *options: str) -> str:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.troth("up", "--machines", machines, "--nodes", 1, "--workers", 2, "--memory", "32M")
        job = self.troth("submit", *options, "--", PROGRAMS / "cold_values", mebibytes, self.release_file).strip()
        eventually("the values are made", pathlib.Path(f"{self.release_file}.made").exists)
        # The first may have been cut before that.
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        return job

    def has_evicted_files(self) -> bool:
        return any("-cold-" in "".join(names) for *_, names in os.walk(self.dir))

    def assert_right(self, job: str, mebibytes: int) -> Any:
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["leaked_promises"]), (str(2 * mebibytes), 0))
        return report

    def test_three_budgets_are_read_from_other_machines(self) -> None:
        job = self.hoard(2, 192)
        eventually("the status says so", lambda: "on its disk" in self.job(job)["note"])
        report = self.assert_right(job, 192)
        self.assertGreater(min(report["evicted_bytes"], report["read_back_bytes"]), 128 * MIB)
        eventually("the files go", lambda: not self.has_evicted_files())

    def test_the_survivors_take_over_a_machine_with_three_budgets(self) -> None:
        job = self.hoard(3, 288)
        self.kill_machines("m2")
        self.assertGreater(self.assert_right(job, 288)["restored_tasks"], 288 * 9)

    def test_a_held_job_takes_its_cold_values_to_other_machines(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "3600000"  # so only the final cut has them
        self.troth("up", "--machines", 4, "--nodes", 1, "--workers", 2, "--memory", "32M", "--grace", 1000)
        self.troth("ready", "--machines", 4)
        job = self.troth("submit", "--machines", 2, "--", PROGRAMS / "cold_values", 192, self.release_file).strip()
        eventually("the values are made", pathlib.Path(f"{self.release_file}.made").exists)
        keepers = {each["keeper_pid"] for each in self.status()["machines"] if each["node_pids"]}
        self.troth("hold", job)
        eventually("the evicted files go", lambda: not self.has_evicted_files())
        for pid in keepers:
            os.kill(pid, signal.SIGTERM)
        eventually("its machines have left", lambda: not keepers & set(self.processes()))
        self.troth("resume", job)
        self.assertGreater(self.assert_right(job, 192)["restored_tasks"], 192 * 9)

    def test_held_groups_keep_their_cold_values_but_no_evicted_files(self) -> None:
        self.up(4, "--memory", "32M", "--grace", 1000)
        self.troth("ready", "--machines", 4)
        job = self.troth("submit", "--", PROGRAMS / "cold_values", 192, self.release_file, "groups").strip()
        eventually("the trunk narrows", lambda: (self.job(job)["groups"] or {}).get("trunk_machines") == 1)
        for name in ("m0", "m1", "m2", "m3"):
            eventually("its group evicts", lambda: any(self.folder(name).glob("checkpoints/*%*/files/*-cold-*")))
        self.troth("hold", job)
        eventually("the evicted files go", lambda: not self.has_evicted_files())
        self.troth("resume", job)
        report = self.assert_right(job, 384)
        self.assertEqual((report["groups"]["done"], report["groups"]["given_up"]), (2, ""))
        self.assertGreater(report["read_back_bytes"], 128 * MIB)

    def test_a_machine_that_a_job_gives_up_keeps_none_of_its_evicted_files(self) -> None:
        job = self.hoard(2, 192, "--machines", "1:2")
        first_attempts = "machines/*/checkpoints/*/files/0001*-cold-*"
        self.assertTrue(any(self.dir.glob(first_attempts)))
        self.troth("submit", "--priority", 1, "--machines", 1, "--", PROGRAMS / "cold_values", 0, self.release_file)
        self.await_checkpoint(job, 2)
        eventually("they go", lambda: not any(self.dir.glob(first_attempts)))
        self.assert_right(job, 192)

    def test_a_damaged_value_comes_from_the_checkpoint(self) -> None:
        job = self.hoard(1, 96)
        for file in self.folder("m0").rglob("*-cold-*"):
            rot(file)
        self.assertGreater(self.assert_right(job, 96)["attempts"], 1)

    def test_damage_that_a_restore_did_not_read_comes_from_the_other_copy(self) -> None:
        job = self.hoard(2, 192)
        files = self.folder("m1").rglob("00010001-*.data")
        rot(max(files, key=lambda file: file.stat().st_size if file.exists() else 0))
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        self.await_checkpoint(job, 2)
        self.assertGreater(self.assert_right(job, 192)["restored_tasks"], 192 * 9)


class DirectTest(ClusterTest):
    def run_directly(
        self, folder: object, nodes: int = 1, workers: int = 2, job: tuple[str, ...] = ("cold_values", "256", "/")
    ) -> "subprocess.CompletedProcess[str]":
        """Its budget is 64 MiB, and it has several times as much."""
        limits = {"SLURMD_NODENAME": "here", "SLURM_MEM_PER_NODE": "80", "TROTH_WORKERS": str(workers)}
        environment = {**self.environment, **limits, "TMPDIR": str(folder), "TROTH_NODES": str(nodes)}
        command = [str(PROGRAMS / job[0]), *job[1:]]
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)

    def test_a_direct_run_evicts_and_leaves_no_file(self) -> None:
        folder = self.scratch / "values"
        folder.mkdir()
        for nodes in (1, 2):
            ended = self.run_directly(folder, nodes)
            self.assertEqual((ended.stdout.strip(), ended.stderr), ("512", ""))
            self.assertEqual(list(folder.iterdir()), [])
        self.assertLess(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss << 10, 96 * MIB)

    def test_a_folder_in_memory_takes_no_values(self) -> None:
        self.assertRegex(self.run_directly("/dev/shm").stderr, "out of memory.*/dev/shm.*TMPDIR.*itself in memory")

    def test_without_a_disk_a_loop_that_shuts_out_its_readers_is_told_the_hint(self) -> None:
        ended = self.run_directly("/dev/shm", workers=1, job=("readers", "late"))
        self.assertRegex(ended.stderr, r"out of memory: .*\{\.any_worker = true\}")

    def test_without_a_disk_the_error_names_a_cycle_of_large_values(self) -> None:
        ended = self.run_directly("/dev/shm", workers=1, job=("pressure", "cycles", str(MIB), "1"))
        self.assertRegex(ended.stderr, r"out of memory.*promise 'ring'.*cycle")

    def test_a_folder_that_takes_no_file_is_named(self) -> None:
        self.assertRegex(self.run_directly(self.scratch / "none").stderr, r"out of memory.*/none.*\d MiB free there")


class GarbageTest(ClusterTest):
    """Their live data could be small, but no forecast holds them back in time."""

    def assert_fits(self, program: str, *arguments: str, workers: int = 1, machines: int = 1) -> Any:
        self.troth("up", "--machines", machines, "--nodes", 1, "--workers", workers, "--memory", "64M")
        return self.wait(self.troth("submit", "--", PROGRAMS / program, *arguments).strip())

    def test_dropped_cycles_of_futures_leave_memory(self) -> None:
        self.assert_fits("memory_cases", "cycles")

    def test_the_only_workers_loop_may_make_more_than_the_budget(self) -> None:
        self.assert_fits("memory_cases", "loop")

    def test_coroutines_consume_what_the_only_workers_loop_makes(self) -> None:
        self.assert_fits("memory_cases", "coroutines")

    def test_a_loop_that_also_spawns_under_its_consumers_lock_lets_them_have_it(self) -> None:
        self.assert_fits("memory_cases", "lock", workers=2)

    def test_a_loop_of_small_spawns_waits_for_room_on_another_machine(self) -> None:
        self.assert_fits("memory_cases", "remote_spawns", machines=2)

    def test_a_reduction_that_fits_depth_first_fits_on_many_workers(self) -> None:
        self.assert_fits("memory_cases", "reduction", workers=8)

    def test_live_data_fills_the_budget_while_a_task_polls(self) -> None:
        report = self.assert_fits("memory_cases", "poll", workers=2)
        self.assertLess(report["run_seconds"], 15, "the producer was held for more than one step of 2 s")

    def test_pieces_that_are_set_through_one_tasks_promises_may_exceed_its_machine(self) -> None:
        self.assert_fits("promised_pieces", machines=4)
