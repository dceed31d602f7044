"""Another program, which keeps disks full. Run with their folders, it says when they first are."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def filling(*folders: Path) -> Iterator[None]:
    with subprocess.Popen([sys.executable, __file__, *folders], stdout=subprocess.PIPE) as filler:
        try:
            assert filler.stdout and filler.stdout.readline()
            yield
        finally:
            filler.kill()


def fill(files: list[int], block: bytes) -> None:
    for file in files:
        with contextlib.suppress(OSError):
            while True:
                os.write(file, block)


if __name__ == "__main__":
    parent = os.getppid()
    unnamed = [os.open(folder, os.O_WRONLY | os.O_TMPFILE) for folder in sys.argv[1:]]
    zeros = bytes(1 << 20)
    fill(unnamed, zeros)
    print("full", flush=True)
    while os.getppid() == parent:
        fill(unnamed, zeros)
