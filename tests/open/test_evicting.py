"""Jobs that would fit if more of their values went to a disk."""

import os
import pathlib
from subprocess import PIPE, STDOUT, Popen

from bugs import BUILT, TRIGGER, BugTest
from harness import eventually


class EvictingTest(BugTest):
    def test_large_values_of_small_pieces_are_evicted(self) -> None:
        self.up(1, "--memory", "64M")
        self.wait(self.launch("heavy_values", "pieces", 512 if TRIGGER else 16384))


class DirectRunTest(BugTest):
    def run_directly(self, folder: object, program: str, *arguments: object) -> "Popen[str]":
        """With a budget of 64 MiB, evicting to that folder."""
        limits = {"SLURMD_NODENAME": "here", "SLURM_MEM_PER_NODE": "80", "TROTH_WORKERS": "1", "TMPDIR": str(folder)}
        command = [str(word) for word in (BUILT / program, *arguments)]
        process = self.enterContext(Popen(command, env=os.environ | limits, stdout=PIPE, stderr=STDOUT, text=True))
        self.addCleanup(process.kill)
        return process

    def assert_succeeds(self, process: "Popen[str]") -> None:
        said = process.communicate()[0]
        self.assertEqual(process.returncode, 0, said)

    def test_a_loop_that_shuts_out_its_readers_fits_without_a_disk(self) -> None:
        self.assert_succeeds(self.run_directly("/dev/shm" if TRIGGER else self.scratch, "readers", "late"))

    def test_a_direct_run_outlasts_a_damaged_evicted_block(self) -> None:
        process = self.run_directly(self.scratch, "cold_values", 128, self.release_file)
        eventually("the values are made", self.release_file.with_suffix(".made").exists)
        for link in pathlib.Path(f"/proc/{process.pid}/fd").iterdir():
            if TRIGGER and link.is_file() and link.readlink().parent == self.scratch:
                with link.open("r+b") as evicted:
                    evicted.seek(link.stat().st_size // 2)
                    evicted.write(b"damage" * 2000)
        self.release()
        self.assert_succeeds(process)
