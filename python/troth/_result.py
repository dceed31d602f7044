"""What a job that is done has left."""

import base64
import contextlib
import os
import shutil
import tempfile
import threading
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._session import Link

if TYPE_CHECKING:
    from numpy.typing import NDArray


def remove_with(owner: object, folder: Path) -> None:
    """Removes the folder once its owner is collected or Python exits, but not when a forked child does."""
    pid = os.getpid()

    def remove() -> None:
        if os.getpid() == pid:
            shutil.rmtree(folder, ignore_errors=True)

    weakref.finalize(owner, remove)


class Result:
    """The root's value as `text` and as exact `data`, the job's `report`, and its files, fetched when first used."""

    def __init__(self, link: Link, job: str, report: dict[str, Any]) -> None:
        self.report = report
        self.text: str = report["result"]
        self.data = base64.b64decode(report["result_base64"]) if "result_base64" in report else self.text.encode()
        self._link = link
        self._job = job
        self._lock = threading.Lock()
        self._files: dict[str, Path] | None = None

    def __str__(self) -> str:
        return self.text

    def __repr__(self) -> str:
        return f"<troth.Result of {self.report['id']}: {self.text[:200]!r}>"

    def save(self, folder: str | os.PathLike[str]) -> dict[str, Path]:
        """Writes the result's files to `folder`, and returns their paths by name. `Job.emitted` gives the others."""
        paths = self._write(folder)
        self._link.unsaved.discard(self._job)
        return paths

    def _write(self, folder: str | os.PathLike[str]) -> dict[str, Path]:
        out = str(Path(folder).absolute())
        answer = self._link.call("result", job=self._job, out=out)
        paths = [Path(os.fsdecode(bytes(path))) for path in answer]
        displaced = []
        for path in paths:
            place = self._job, path.parent.resolve() / path.name
            displaced.append(self._link.saved.get(place))
            self._link.saved[place] = None
        with contextlib.ExitStack() as each:  # is written again under a spare name, and raises
            for letter in filter(None, displaced):
                each.callback(self._link.call, "save", job=self._job, letter=letter, out=out, taken=True)
        return {path.name: path for path in paths}

    def names(self) -> list[str]:
        """The names of the files."""
        return list(self._fetched())

    def read(self, name: str) -> bytes:
        """The contents of a file."""
        return self._path(name).read_bytes()

    def array(self, name: str) -> "NDArray[Any]":
        """The array in a `.npy` file."""
        import numpy

        array: NDArray[Any] = numpy.load(self._path(name), allow_pickle=False)
        return array

    def _path(self, name: str) -> Path:
        files = self._fetched()
        if name not in files:
            raise KeyError(f"job {self.report['id']} has no file {name}; it has {', '.join(files) or 'none'}")
        return files[name]

    def _fetched(self) -> Mapping[str, Path]:
        with self._lock:
            if self._files is None:
                folder = Path(tempfile.mkdtemp(prefix="troth-result-"))
                remove_with(self, folder)
                self._files = self._write(folder)
            return self._files
