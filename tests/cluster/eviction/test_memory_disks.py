"""Checkpoints on tmpfs share the machine's memory with the job."""

import os
import pathlib
import signal
import tempfile

from harness import BIN, ClusterTest, eventually

PROGRAM = BIN.parent / "tests/cold_values"
MIB = 1 << 20


class MemoryDiskTest(ClusterTest):
    def hoard(self, machines: int, *arguments: object) -> str:
        """Each machine has 256 MiB."""
        self.files = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory("", "", "/dev/shm", True)))
        limits = {"SLURMD_NODENAME": "here", "SLURM_MEM_PER_NODE": str(256 * machines)}
        self.environment.update(limits, TROTH_CHECKPOINT_MS="200")
        self.up(machines, "--checkpoint-dir", self.files)
        job = self.troth("submit", "--", PROGRAM, *arguments).strip()
        eventually("the values are made", pathlib.Path(f"{self.release_file}.made").exists)
        return job

    def saved_bytes(self) -> int:
        try:
            return sum(file.stat().st_size for file in self.files.rglob("*.data"))
        except FileNotFoundError:
            return self.saved_bytes()

    def test_checkpoints_give_way_to_a_job_that_grows(self) -> None:
        job = self.hoard(1, 80, self.release_file, "twice")
        eventually("all is saved", lambda: self.saved_bytes() >= 80 * MIB)
        self.release()
        eventually("it has grown", pathlib.Path(f"{self.release_file}.2.made").exists)
        eventually("the note says why", lambda: "is in memory" in self.job(job)["note"])
        eventually("the files have gone", lambda: self.saved_bytes() < 80 * MIB)
        pathlib.Path(f"{self.release_file}.2").touch()
        self.assertEqual(self.wait(job)["result"], "320")

    def test_they_go_before_the_heap_needs_their_room(self) -> None:
        self.hoard(1, 90, self.release_file, "twice")
        eventually("all is saved", lambda: self.saved_bytes() >= 90 * MIB)
        pages = pathlib.Path(f"/proc/{self.machine('m0')['node_pids'][0]}/statm")
        self.release()
        peak, has_grown = 0, False
        while not has_grown:
            has_grown = pathlib.Path(f"{self.release_file}.2.made").exists()
            resident = int(pages.read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            peak = max(peak, resident + self.saved_bytes())
        self.assertGreater(peak, 180 * MIB)
        self.assertLess(peak, 256 * MIB)

    def test_a_job_that_leaves_room_is_restored(self) -> None:
        job = self.hoard(2, 64, self.release_file)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        os.kill(self.node_pid("m1"), signal.SIGKILL)
        self.await_checkpoint(job, 2)
        self.assertEqual(list(self.files.rglob("*.spill")), [])
        self.release()
        report = self.wait(job)
        self.assertEqual(report["result"], "128")
        self.assertGreater(report["restored_tasks"], 64 * 9)
