"""Fortran programs, built as the manual says. FC names another gfortran than the system's."""

import os
import re
import subprocess
import tempfile
import unittest
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
COMPILER = os.environ.get("FC", "gfortran")
PROJECT = f"""cmake_minimum_required(VERSION 3.25)
project(caller LANGUAGES C Fortran)
find_package(troth REQUIRED)
add_library(survey SHARED {HERE}/library.f90)
add_executable(linked {HERE}/caller.F90)
target_link_libraries(linked PRIVATE survey troth::fortran)
add_executable(opened {HERE}/caller.F90)
target_compile_definitions(opened PRIVATE OPENS)
target_link_libraries(opened PRIVATE troth::fortran)
"""


class FortranCase(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.prefix = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        subprocess.run(["cmake", "--install", os.environ["TROTH_BUILD"], "--prefix", cls.prefix], check=True,
                       stdout=subprocess.DEVNULL)

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def shell(self, line: str) -> str:
        variables = {"PKG_CONFIG_PATH": f"{self.prefix}/lib/pkgconfig", "TROTH_WORKERS": "2", "FC": COMPILER}
        ended = subprocess.run(line, shell=True, cwd=self.folder, env={**os.environ, **variables}, text=True,
                               stdin=subprocess.DEVNULL, capture_output=True, timeout=300)
        self.assertEqual(ended.returncode, 0, f"{line}\n{ended.stdout}{ended.stderr}")
        return ended.stdout

    def build(self, source: Path, options: str = "") -> None:
        self.shell(f"$FC $(pkg-config --variable=module troth-fortran) {source} {options} "
                   "$(pkg-config --cflags --libs troth-fortran) -o program")


class FortranTest(FortranCase):
    def test_arrays_of_components_are_read_and_written_in_place(self) -> None:
        for options in ("-O2", "-O0 -fcheck=all,no-array-temps"):
            self.build(HERE / "components.f90", options)
            self.assertEqual(self.shell("./program"), "checked\n", options)

    def output_without_troth(self) -> str:
        for name in ("depths.txt", "copy.txt"):
            (self.folder / name).write_text("10\n20\n30\n")
        self.shell(f"$FC -shared -fPIC {HERE}/library.f90 -o libsurvey.so")
        output = self.shell(f"$FC -DALONE -DOPENS {HERE}/caller.F90 -ldl -o alone && ./alone one two")
        self.assertRegex(output, r"^first 10\nfirst 10\nshared T 10 2 0\.\d+\nthe end\n$")
        return output

    def test_a_shared_library_has_the_programs_units_with_pkg_config(self) -> None:
        wanted = self.output_without_troth()
        for options in (f"-L. -lsurvey -Wl,-rpath,{self.folder}", "-DOPENS"):
            self.build(HERE / "caller.F90", options)
            self.assertEqual(self.shell("./program one two"), wanted, options)

    def test_a_shared_library_has_the_programs_units_with_cmake(self) -> None:
        wanted = self.output_without_troth()
        (self.folder / "CMakeLists.txt").write_text(PROJECT)
        self.shell(f"cmake -G Ninja -B made -DCMAKE_PREFIX_PATH={self.prefix} && cmake --build made")
        for program in ("linked", "opened"):
            self.assertEqual(self.shell(f"made/{program} one two"), wanted, program)

    def test_a_program_lends_every_part_of_the_library_that_has_state(self) -> None:
        defines, uses, writes = defaultdict(set), defaultdict(set), set()
        for line in self.shell("nm -A -f sysv $($FC -print-file-name=libgfortran.a)").splitlines():
            if len(cells := [cell.strip() for cell in line.split("|")]) == 7:
                _, member, name = cells[0].rsplit(":", 2)
                if cells[2].isupper():
                    (uses if cells[2] == "U" else defines)[member].add(name)
                if re.match(r"\.t?(bss|data)(?!\.rel\.ro)", cells[6]):
                    writes.add(member)
        # These write only constants or a choice of kernels, and nearly all report errors through the last two.
        stateful = {member for member in writes if not re.match("matmul|trigd|ieee_|string_intrinsics", member)}
        stateful |= {"unix.o"}
        state = set().union(*(defines[member] for member in stateful - {"error.o", "compile_options.o"}))
        stateful |= {member for member in uses if uses[member] & state}
        needed = {name for member in stateful for name in defines[member] if name.startswith("_gfortran_")}
        self.assertIn("_gfortran_st_close", needed)

        self.build(ROOT / "examples/time_loop.f90")
        lent = set(self.shell("nm -D --defined-only program").split())
        self.assertEqual(needed - lent, set())
        self.assertNotIn("_gfortran_matmul_r8", lent)
        self.assertNotIn("libgfortran", self.shell("ldd program"))


class DebianTest(FortranCase):
    """conda-forge has neither gold nor a static OpenSSL."""

    def test_gold_links_a_program(self) -> None:
        self.build(HERE / "components.f90", "-fuse-ld=gold")
        self.assertEqual(self.shell("./program"), "checked\n")

    def test_a_static_program_ends_with_its_output(self) -> None:
        self.build(ROOT / "examples/time_loop.f90", "-static")
        self.assertEqual(self.shell("./program 3 >log && cat log").count("has roughness"), 3)


if __name__ == "__main__":
    unittest.main()
