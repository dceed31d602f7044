"""Compiles the clients' programs against a build, as its own tests of C and Fortran do."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCES = Path(__file__).resolve().with_name("programs")


def compile_programs(build: Path, folder: Path) -> None:
    """Makes one program in `folder` for each language."""
    cache = dict(re.findall(r"^(\w+):\w+=(.*)$", (build / "CMakeCache.txt").read_text(), re.MULTILINE))
    root, compiler = Path(cache["CMAKE_HOME_DIRECTORY"]), cache["CMAKE_CXX_COMPILER"]
    libraries = [*(build / "tests/link_arguments").read_text().split(), "-lstdc++", "-lm", "-s"]

    def run(*words: object) -> None:
        subprocess.run([*map(str, words), "-O1", f"-I{root}/include"], cwd=folder, check=True)

    commands: dict[str, list[object]] = {
        "cpp": [compiler, "-std=c++20", SOURCES / "interpreter.cpp", "values.o"],
        "c": ["cc", SOURCES / "interpreter.c", "values.o"],
        "fortran": ["gfortran", "-frecursive", root / "include/troth/troth.F90", SOURCES / "interpreter.f90",
                    "values.o"],
        "mpi": ["mpicxx", "-std=c++20", "-DOMPI_SKIP_MPICXX", root / "examples/mpi_driver.cpp"],
    }
    folder.mkdir(parents=True, exist_ok=True)
    run(compiler, "-std=c++20", "-fPIC", "-c", SOURCES / "values.cpp")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: run(*commands[name], *libraries, "-o", name), commands))
