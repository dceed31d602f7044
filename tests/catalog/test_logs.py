"""Logs that have lost synced writes in ways that look like a crash."""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

from cluster import ClusterTest, Machine, await_in_log

SECTOR = 512
JOBS = {f"job {number}" for number in range(7)}


def log_of(machine: Machine) -> Path:
    return next(machine.dir.glob("etcd-*/member/wal/*.wal"))


def start_of(log: Path, key: bytes) -> int:
    """Of the first frame that has `key`. src/catalog/etcd_log.cpp describes the frames."""
    with log.open("rb") as frames:
        while length := int.from_bytes(frames.read(8)[:7], "little"):
            start = frames.tell() - 8
            if key in frames.read((length + 7) // 8 * 8):
                return start
    raise AssertionError(f"{log} lacks {key!r}")


def cut_short(log: Path) -> None:
    os.truncate(log, start_of(log, b"job 1"))


def zero_the_end(log: Path, key: bytes = b"before") -> None:
    """By default, so far back that a laggard's log is the longer."""
    size = log.stat().st_size
    os.truncate(log, start_of(log, key))
    os.truncate(log, size)


def zero_a_sector(log: Path, place: int) -> None:
    with log.open("r+b") as file:
        file.seek(place // SECTOR * SECTOR)
        file.write(bytes(SECTOR))


def zero_within_an_entry(log: Path) -> None:
    zero_a_sector(log, start_of(log, b"job 1") + 2 * SECTOR)


def zero_a_heading(log: Path) -> None:
    zero_a_sector(log, start_of(log, b"job 2"))


def restore_database(machine: Machine) -> None:
    """As if it had stopped before etcd stored anything since the backup."""
    (database,) = machine.dir.glob("etcd-*/member/snap/db")
    shutil.copyfile(f"{machine.dir}.old" / database.relative_to(machine.dir), database)


class LostWrites(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.wait_for_holders("etcd", self.start_cluster(3))
        self.machines[0].put("before")
        self.await_in_databases("before")
        for machine in self.machines:
            machine.back_up_disk()
        for key in sorted(JOBS)[1:]:
            self.machines[0].put(key, "x" * 4000)
            for machine in self.machines:  # so that each is synced by itself
                await_in_log(machine, key)
        self.await_in_databases(max(JOBS))
        self.kill_all()

    def restart(self, spoil: Callable[[Path], None], third_lags: bool = True, stored: bool = False) -> None:
        for machine in self.machines[:2]:
            spoil(log_of(machine))
            if not stored:
                restore_database(machine)
        if third_lags:
            self.machines[2].restore_old_disk()
        for machine in self.machines:
            machine.start("resume")

    def test_logs_that_are_cut_short_wait_for_the_operator(self) -> None:
        self.restart(cut_short)
        self.assert_stalled(self.machines[0], "troth forget m0 m1")

    def test_so_do_logs_with_zeros_within_an_entry(self) -> None:
        self.restart(zero_within_an_entry)
        self.assert_stalled(self.machines[0], "troth forget m0 m1")

    def test_so_do_logs_with_zeros_between_entries(self) -> None:
        self.restart(zero_a_heading)
        self.assert_stalled(self.machines[0], "troth forget m0 m1")

    def test_writes_that_every_log_lacks_are_taken_from_a_database(self) -> None:
        self.restart(zero_the_end, stored=True)
        self.assertEqual(self.machines[0].keys(), JOBS)

    def test_so_they_are_if_a_laggards_log_is_as_long(self) -> None:
        self.restart(lambda log: zero_the_end(log, b"job 1"), stored=True)
        self.assertEqual(self.machines[0].keys(), JOBS)

    def test_so_a_backup_opens_whose_logs_were_copied_before_its_databases(self) -> None:
        zero_the_end(log_of(self.machines[2]))
        self.restart(zero_the_end, third_lags=False, stored=True)
        self.assertEqual(self.machines[0].keys(), JOBS)

    def test_a_gap_needs_no_operator_if_a_sound_log_is_as_new(self) -> None:
        self.restart(zero_a_heading, third_lags=False)
        self.assertEqual(self.machines[0].keys(), JOBS)

    def test_nor_does_a_torn_write_that_no_database_has(self) -> None:
        for machine in self.machines:
            log = log_of(machine)
            start, size = start_of(log, max(JOBS).encode()), log.stat().st_size
            zero_a_sector(log, start + 2 * SECTOR)
            # Nothing is logged after a write that was never synced, and no database has it.
            with log.open("rb") as frames:
                frames.seek(start)
                os.truncate(log, start + 8 + int.from_bytes(frames.read(7), "little"))
            os.truncate(log, size)
            restore_database(machine)
        for machine in self.machines:
            machine.start("resume")
        self.assertEqual(self.machines[0].keys(), JOBS - {max(JOBS)})

    def test_nor_does_an_end_of_zeros(self) -> None:
        self.restart(zero_the_end, third_lags=False, stored=True)
        self.assertEqual(self.machines[0].keys(), JOBS)
