"""What the tests of large data share."""

import filecmp
import os
import pathlib
import subprocess
from typing import Any

from harness import BIN, ClusterTest, entries

STRIPES = BIN.parent / "tests" / "stripes"
PIECES = 42  # 71 MB, which is just enough for segments


def spoil(path: pathlib.Path) -> None:
    """Changes one byte in every 100,000, and neither the file's size nor its time."""
    before = path.stat()
    with path.open("r+b") as file:
        for offset in range(1000, before.st_size, 100_000):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


class StripedCase(ClusterTest):
    def stripes(self, *arguments: object, options: tuple[object, ...] = ()) -> str:
        return self.troth("submit", *options, "--", STRIPES, *arguments).strip()

    def write(self, *options: object, pieces: int = PIECES) -> Any:
        """Runs job `a`."""
        report = self.wait(self.stripes("write", pieces, options=("--id", "a", *options)))
        self.assertEqual(report["leaked_promises"], 0)
        return report

    def direct(self, pieces: int = PIECES) -> pathlib.Path:
        """The folder with the files of a direct run."""
        folder = self.scratch / f"direct-{pieces}"
        if not folder.exists():
            subprocess.run([STRIPES, "write", str(pieces)], check=True, stdout=subprocess.DEVNULL,
                           env={**self.environment, "TROTH_OUT": str(folder), "TROTH_WORKERS": "2"})
        return folder

    def assert_files_right(self, folder: pathlib.Path, pieces: int = PIECES) -> None:
        names = sorted(os.listdir(self.direct(pieces)))
        self.assertEqual(sorted(entry.name for entry in entries(folder)), names)
        filecmp.clear_cache()
        self.assertEqual(filecmp.cmpfiles(folder, self.direct(pieces), names, shallow=False)[0], names)

    def assert_fetched_right(self, job: str = "a") -> None:
        self.troth("result", job, "--out", self.scratch / "fetched")
        self.assert_files_right(self.scratch / "fetched")

    def kept(self, blob: str = "*") -> list[pathlib.Path]:
        return sorted(self.dir.glob(f"machines/*/kept/*/a.{blob}"))

    def holders(self) -> list[set[str]]:
        """Of job `a`'s head and of each segment. One that is empty stands for a cluster that does not say."""
        job = self.job("a")
        return [{copy["machine"] for copy in job.get("result_copies", [])},
                *(set(each["machines"]) for each in job.get("result_segments", []))]
