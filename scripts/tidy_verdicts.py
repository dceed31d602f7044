"""Remembers the sources that clang-tidy has cleared, for every checkout of this account.

A verdict's name is a hash of all that decides it: the tool, its configuration, the flags, and the path and bytes of
each file that the source includes. The includes are found afresh on every run, so nothing is ever out of date.
"""

import functools
import hashlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TOOL = "clang-tidy-16"
FOLDER = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "troth-tidy"
KEPT_SECONDS = 30 * 24 * 3600

# A source with its flags. The build compiles some sources in two ways.
Unit = tuple[Path, tuple[str, ...]]


@functools.cache
def digest_of(file: str, _version: tuple[int, int]) -> str:
    return hashlib.sha256(Path(file).read_bytes()).hexdigest()


def digest(file: str) -> str:
    try:
        status = os.stat(file)
        return digest_of(file, (status.st_ctime_ns, status.st_size))
    except FileNotFoundError:
        return "absent"


def inputs_of(units: list[Unit], jobs: int) -> dict[Unit, list[str]]:
    """Leaves out a source that cannot be preprocessed. clang-tidy will say why."""
    compiler = [shutil.which("clang++-16"), "-D__clang_analyzer__"]  # as clang-tidy defines it
    with tempfile.NamedTemporaryFile("w", suffix=".json") as database:
        json.dump([{"directory": str(ROOT), "file": str(source),
                    "arguments": [*compiler, *flags, "-c", str(source), "-o", str(index)]}
                   for index, (source, flags) in enumerate(units)], database)
        database.flush()
        rules = subprocess.run(["clang-scan-deps-16", f"-j={jobs}", f"--compilation-database={database.name}"],
                               capture_output=True, text=True).stdout.replace("\\\n", " ")
    found = {units[int(index)]: [re.sub(r"\\(.)", r"\1", word) for word in re.findall(r"(?:\\.|\S)+", files)]
             for index, files in re.findall(r"^(\d+):(.*)", rules, re.MULTILINE)}
    return {unit: files for unit, files in found.items() if all(map(os.path.exists, files))}


class Verdicts:
    def __init__(self, units: list[Unit], jobs: int) -> None:
        FOLDER.mkdir(parents=True, exist_ok=True)
        # Debian rebuilds the program whenever it rebuilds the libraries that the program loads.
        self.judges = [shutil.which(TOOL) or TOOL, f"{ROOT}/.clang-tidy", f"{ROOT}/scripts/tidy"]
        self.inputs = inputs_of(units, jobs)
        self.names = {unit: self.name(unit) for unit in self.inputs}

    def name(self, unit: Unit) -> str:
        files = [f"{file} {digest(file)}" for file in self.judges + self.inputs[unit]]
        return hashlib.sha256("\n".join([*unit[1], *files]).replace(f"{ROOT}/", "").encode()).hexdigest()

    def is_cleared(self, unit: Unit) -> bool:
        try:
            os.utime(FOLDER / self.names[unit])
        except (KeyError, FileNotFoundError):
            return False
        return True

    def clear(self, unit: Unit) -> None:
        # If a file was edited meanwhile, nobody knows which version clang-tidy read.
        if unit in self.names and self.name(unit) == self.names[unit]:
            (FOLDER / self.names[unit]).touch()


def forget_unused() -> None:
    for verdict in FOLDER.iterdir():
        try:
            if verdict.stat().st_mtime < time.time() - KEPT_SECONDS:
                verdict.unlink()
        except FileNotFoundError:  # another checkout was quicker
            pass
