"""Programs that each compiler builds, in the ways that users build them."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
LIBRARIES = (Path(os.environ["TROTH_BUILD"]) / "tests/link_arguments").read_text().split()
COMPILERS = ("g++", os.environ["CXX"])


class CompilerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def build(self, compiler: str, name: str, source: Path, *options: str) -> Path:
        command = [compiler, "-std=c++20", f"-I{ROOT}/include", source, *options, "-o", self.scratch / name]
        built = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual(built.returncode, 0, built.stderr)
        return self.scratch / name

    def result_of(self, *command: object) -> Any:
        environment = {**os.environ, "TROTH_NODES": "2", "TROTH_WORKERS": "1"}
        ended = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True, timeout=90)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        return json.loads(ended.stdout)

    def test_a_wholly_static_program_runs(self) -> None:
        program = self.build("g++", "fib", ROOT / "examples/fib.cpp", "-static", *LIBRARIES)
        self.assertEqual(self.result_of(program, 20), 6765)

    def test_a_wholly_static_program_seeks_lists_and_runs_commands(self) -> None:
        program = self.build("g++", "files", HERE / "files.cpp", "-static", *LIBRARIES)
        self.assertEqual(self.result_of(program, self.scratch), [3, ord("c"), ord("c"), 2])

    def test_a_library_keeps_its_globals_that_are_named_as_calls(self) -> None:
        names, user = self.scratch / "names.c", self.scratch / "user.c"
        names.write_text("int wait = 1, wait3 = 2, wait4 = 3, system = 4;")
        user.write_text("extern int wait, wait3, wait4, system; int sum() { return wait + wait3 + wait4 + system; }")
        script = "gcc -fPIC -c *.c && ar rcs libown.a *.o && gcc -shared *.o -o libown.so"
        subprocess.run(script, shell=True, cwd=self.scratch, check=True)
        code = self.build("g++", "sum.o", HERE / "library_sum.cpp", "-c")
        for library in ("libown.a", "libown.so"):
            with self.subTest(library):
                program = self.build("g++", "sum", code, *LIBRARIES, str(self.scratch / library))
                self.assertEqual(self.result_of(program), 10)

    def test_a_shared_library_that_waits_for_all_its_children_ends(self) -> None:
        code = self.build("g++", "sum.o", HERE / "library_sum.cpp", "-c")
        for binding in ("-Wl,-z,lazy", "-Wl,-z,now", "-fno-plt"):
            with self.subTest(binding):
                library = self.build("g++", "libreaper.so", HERE / "reaper.cpp", "-shared", "-fPIC", binding)
                self.assertEqual(self.result_of(self.build("g++", "sum", code, *LIBRARIES, str(library))), 3)

    def test_any_other_library_that_waits_for_all_its_children_ends(self) -> None:
        reaper = self.build("g++", "reaper.o", HERE / "reaper.cpp", "-c", "-fPIC")
        code = self.build("g++", "sum.o", HERE / "library_sum.cpp", "-c")
        with self.subTest("an archive after Troth"):
            subprocess.run(["ar", "rcs", "libreaper.a", reaper], cwd=self.scratch, check=True)
            program = self.build("g++", "sum", code, *LIBRARIES, str(self.scratch / "libreaper.a"))
            self.assertEqual(self.result_of(program), 3)
        with self.subTest("one that a task opens"):
            library = self.build("g++", "libreaper.so", reaper, "-shared")
            opener = self.scratch / "opener.cpp"
            call = f'((int (*)())dlsym(dlopen("{library}", RTLD_NOW), "sum"))()'
            opener.write_text(f'#include <dlfcn.h>\nextern "C" int sum() {{ return {call}; }}')
            self.assertEqual(self.result_of(self.build("g++", "sum", code, str(opener), *LIBRARIES)), 3)

    def test_every_byte_of_a_type_that_is_declared_as_bytes_arrives(self) -> None:
        for compiler in COMPILERS:
            with self.subTest(compiler):
                program = self.build(compiler, "bit_fields", HERE / "bit_fields.cpp", *LIBRARIES)
                self.assertEqual(self.result_of(program), [0, 0, 0])

    def test_each_plugin_runs_its_own_task_of_a_name_that_another_has(self) -> None:
        source = HERE / "namesake.cpp"
        whole = ("-rdynamic", "-Wl,--whole-archive", LIBRARIES[0], "-Wl,--no-whole-archive")
        host = self.build(COMPILERS[1], "host", source, *whole, *LIBRARIES)
        for compiler in COMPILERS:
            shared = ("-O1", "-fPIC", "-shared")
            plugins = [self.build(compiler, f"lib{by}.so", source, f"-DFACTOR={by}", *shared) for by in (2, 3)]
            with self.subTest(compiler):
                self.assertEqual(self.result_of(host, "local", *plugins), [200] * 3 + [300] * 3)
                plain, *spawned = self.result_of(host, "global", *plugins)[3:]
                self.assertEqual(spawned, [plain] * 2)


if __name__ == "__main__":
    unittest.main()
