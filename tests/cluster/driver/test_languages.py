"""Programs in C and Fortran, the checking mode, and the driver's examples while machines fail."""

import fcntl
import os
import shutil
import signal
import subprocess
import unittest
from pathlib import Path

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
TESTS = BIN.parent / "tests"
FORTRAN = ["gfortran", "-O1", "-ffp-contract=off", ROOT / "include/troth/troth.F90"]
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "btl", "self,vader",
          "--mca", "oob_tcp_if_include", "lo", "-n", "3"]
DRIVE = [BIN / "troth", "drive", "--machines", "2", "--nodes", "2", "--workers", "1", "--"]


class ProgramTest(ClusterTest):
    def build(self, *command: object) -> Path:
        libraries = (TESTS / "link_arguments").read_text().split()
        words = [*command, f"-I{ROOT}/include", *libraries, "-lstdc++", "-lm", "-o", "program"]
        subprocess.run(list(map(str, words)), cwd=self.scratch, check=True)
        return self.scratch / "program"

    def ended(self, *command: object, status: int = 0, **variables: str) -> "subprocess.CompletedProcess[str]":
        ended = subprocess.run(list(map(str, command)), env={**self.environment, "TROTH_WORKERS": "4", **variables},
                               cwd=self.scratch, capture_output=True, text=True, timeout=PATIENCE_SECONDS)
        self.assertEqual(ended.returncode, status, ended.stderr)
        return ended

    def assert_lines(self, output: str, patterns: dict[str, str]) -> None:
        lines = dict(line.split(": ", 1) for line in output.splitlines())
        self.assertEqual(set(lines), set(patterns))
        for name, pattern in patterns.items():
            self.assertRegex(lines[name], pattern, name)


class LanguagesTest(ProgramTest):
    def test_c_gives_values_and_names_each_misuse(self) -> None:
        program = self.build("cc", "-std=c99", "-pedantic-errors", HERE / "calls.c")
        wrong_argument = r"argument 2 of sum is int32\[1\], not double\[\]; .* task sum, spawned at .*calls.c:\d+"
        for start in ([], DRIVE):
            self.assert_lines(self.ended(*start, program, status=1).stdout, {
                "twice": "sum is registered already",
                "late": "late comes after troth_start",
                "before the write": "^100000$",
                "after the write": "^100005$",
                "moved": "the handle is empty",
                "size": r"the result of pass_on is double\[100000\], not double\[1\]",
                "type": r"the result of pass_on is double\[100000\], not float\[\]",
                "promise": "^42$",
                "unset": "promise 'pivot' .* was dropped without being set, by task promised",
                "argument": wrong_argument,
                "passed on": wrong_argument,
                "own": "the pivot is zero; .* task refuse",
                "wait": "argument 1 of peek has no array yet",
                "unknown in a task": "no function 'absent' .* task stray",
                "unknown": "no function 'smu'",
                "count": "fulfil takes 2 arguments, not 1",
                "huge": "argument 1 of sum: there can be no array of double",
                "stale": "argument 1 of sum: the handle has been released",
                "driver's promise": "a driver has no promises",
                "thread": "troth_fail was called on a thread that a task has started: the pivot is zero",
            })
        self.assertIn("view: troth_get: a call failed on a thread that a task has started: troth_view: the handle",
                      self.ended(program, "view", status=1).stdout)

    def test_fortran_gives_values_and_names_each_misuse(self) -> None:
        program = self.build(*FORTRAN, "-frecursive", "-std=f2018", "-Wall", "-Werror", "-fcheck=all,no-array-temps",
                             HERE / "calls.f90")
        ended = self.ended("sh", "-c", f"{program} >out", status=1, TROTH_NODES="2")
        self.assertRegex(ended.stderr, "^troth: troth_call: no function 'absent'")
        self.assert_lines((self.scratch / "out").read_text(), {
            "sections": "^0 1 0 3 0 5 0 7 0 9 0 11$",
            "associated": "^-1 1 -2 3 6 5 0 7 10 9 0 11$",
            "shifted": "^2 2 1 0$",
            "total": "^36$",
            "printed": "by a task",
            "promise": "^2.0 4.0$",
            "type": r"the result of promised is complex double\[1\], not int32\[12\]",
            "argument": r"argument 1 of total is float\[2\], not int32\[\]",
        })
        self.ended(*DRIVE, program, "once", TROTH_CHECK="1")

    def test_the_checking_mode_names_a_kernel_with_a_static_array(self) -> None:
        program = self.build(*FORTRAN, "-O0", "-w", HERE / "calls.f90")
        self.assertIn("function kernel gave two different results",
                      self.ended(program, "forever", status=1, TROTH_CHECK="1").stderr)

    def test_the_checking_mode_repeats_only_plain_tasks_and_changes_no_result(self) -> None:
        program = TESTS / "checked"
        self.assertEqual(self.ended(program).stdout, "[2, 5050, 2, 1, 1, 1]\n")
        self.assertEqual(self.ended(program, TROTH_CHECK="1").stdout, "[2, 5050, 4, 2, 1, 1]\n")
        self.assertEqual(self.ended(program, TROTH_CHECK="4000000000").stdout, "[2, 5050, 2, 1, 1, 1]\n")
        self.assertRegex(self.ended(program, "differ", status=1, TROTH_CHECK="1").stderr, "counts gave two different")


@unittest.skipUnless((TESTS / "blas_guest").exists(), "needs OpenBLAS")
class MatmulTest(ProgramTest):
    def test_only_a_program_that_has_gfortrans_matmul_needs_like_processors(self) -> None:
        self.up(1)
        self.environment["TROTH_ANY_PROCESSOR"] = "1"  # so this one seems to have another
        self.up(2)
        del self.environment["TROTH_ANY_PROCESSOR"]
        for product, options, is_refused in (("a * a", "", False), ("matmul(a, a)", "", True),
                                             ("matmul(a, a)", "-static-libgfortran", True)):
            source = self.scratch / "square.f90"
            source.write_text(f"subroutine square(a)\nreal a(99, 99)\na = {product}\nend")
            program = self.build("gfortran", *options.split(), source, ROOT / "examples/fib.c", "-Wl,--no-as-needed",
                                 "-lopenblas", "-Wl,--as-needed")
            earlier = {job["id"] for job in self.status()["jobs"]}
            self.ended(program, 2, TROTH_CLUSTER=str(self.dir), TROTH_COMMAND=str(BIN / "troth"),
                       TROTH_SUBMIT="--keeper-env TROTH_ANY_PROCESSOR")
            (job,) = {job["id"] for job in self.status()["jobs"]} - earlier
            self.assertEqual("instructions=" in str(self.wait(job)["history"]), is_refused, (product, options))


class ExamplesTest(ProgramTest):
    """Each prints some 25 kB into a pipe of 4 kB, so it cannot end before the last fault."""

    def assert_same_through_faults(self, *command: object) -> str:
        expected = self.ended(*command).stdout
        self.up(5)
        variables = {"TROTH_CLUSTER": str(self.dir), "TROTH_COMMAND": str(BIN / "troth"), "TROTH_CHECKPOINT_MS": "300"}
        os.mkfifo(pipe := self.scratch / "pipe")
        held = os.open(pipe, os.O_RDWR)
        fcntl.fcntl(held, fcntl.F_SETPIPE_SZ, 4096)
        # mpirun would take any amount, so the pipe is opened by the program's own process.
        *before, program, argument = map(str, command)
        driver = subprocess.Popen([*before, "sh", "-c", f'exec "$@" >{pipe}', "sh", program, argument],
                                  env={**self.environment, **variables})
        output = self.enterContext(pipe.open("rb", buffering=0))
        printed = output.read(4096)
        os.close(held)
        job = self.status()["jobs"][0]["id"]
        for whom, how in (("root", signal.SIGSTOP), ("coordinator", signal.SIGKILL), ("root", signal.SIGTERM)):
            desk, status = eventually("the job has a desk", lambda: self.job(job)["desk"]), self.status()
            attempts = self.job(job)["attempts"]
            machine = next(each for each in status["machines"]
                           if (each["address"] == desk["address"] if whom == "root" else each["name"] == status[whom]))
            pids = [machine["keeper_pid"], *(machine["node_pids"] if how == signal.SIGSTOP else [])]
            printed += output.read(4096)
            for pid in pids:
                os.kill(pid, how)
            self.await_checkpoint(job, attempts + 1)
            if how == signal.SIGSTOP:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
                eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.assertEqual((printed + output.readall()).decode(), expected)
        self.assertEqual(driver.wait(PATIENCE_SECONDS), 0)
        return expected

    def test_cpp(self) -> None:
        self.assert_same_through_faults(BIN / "time_loop", 700)

    def test_fortran(self) -> None:
        program = self.build(*FORTRAN, "-frecursive", ROOT / "examples/time_loop.f90")
        self.assertEqual(self.assert_same_through_faults(program, 700), self.ended(BIN / "time_loop", 700).stdout)

    @unittest.skipUnless(shutil.which("mpicxx"), "needs MPI")
    def test_mpi(self) -> None:
        program = self.build("mpicxx", "-std=c++20", "-O1", "-DOMPI_SKIP_MPICXX", ROOT / "examples/mpi_driver.cpp")
        self.assert_same_through_faults(*MPIRUN, program, 700)
