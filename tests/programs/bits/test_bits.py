"""Sharing, merging and timing change no bit, whichever compiler and flags build the program."""

import os
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ["TROTH_BUILD"])
LIBRARIES = (BUILD / "tests/link_arguments").read_text().split()
CLANG = os.environ["CXX"]
FLAGS = ("-O2", "-O2 -ffast-math -fno-finite-math-only", "-Ofast -march=x86-64-v3 -ffp-contract=fast")


def output_of(source: str, compiler: str, flags: str) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        program = Path(scratch) / "program"
        options = ["-std=c++20", f"-I{HERE.parents[2]}/include", *flags.split()]
        subprocess.run([compiler, *options, HERE / source, *LIBRARIES, "-o", program], check=True)
        return subprocess.check_output([program], env={**os.environ, "TROTH_WORKERS": "2"}, text=True)


class SameBitsTest(unittest.TestCase):
    def assert_each_line_agrees(self, output: str, count: int) -> None:
        lines = [line.split() for line in output.strip().splitlines()]
        self.assertEqual(len(lines), count)
        self.assertEqual([name for name, *runs in lines if len(runs) < 6 or len(set(runs)) != 1], [])

    def test_a_loop_gives_the_same_at_every_call_and_grain(self) -> None:
        builds = [(compiler, flags) for compiler in (CLANG, "g++") for flags in FLAGS]
        with ThreadPoolExecutor(3) as pool:
            for build, output in zip(builds, pool.map(lambda build: output_of("loops.cpp", *build), builds)):
                with self.subTest(build):
                    self.assert_each_line_agrees(output, 33)

    def test_no_reader_can_tell_whether_its_copy_is_shared(self) -> None:
        self.assert_each_line_agrees(output_of("sharing.cpp", CLANG, "-O2"), 6)


if __name__ == "__main__":
    unittest.main()
