"""Messages to a running job, and the files that it emits."""

import concurrent.futures
import io
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._session import Link
from ._submission import word, write_content

if TYPE_CHECKING:
    from numpy.typing import NDArray

LATENESS_SECONDS = 0.45
LONGEST_CALL_SECONDS = 3600


class Emitted:
    """A file that a job has emitted, with its `name` and its `size` in bytes. Each call fetches it."""

    def __init__(self, link: Link, job: str, letter: dict[str, Any]) -> None:
        self.name: str = letter["name"]
        self.size: int = letter["bytes"]
        self._link = link
        self._job = job
        self._letter = letter

    def __repr__(self) -> str:
        return f"<troth.Emitted {self.name!r}, {self.size} bytes>"

    def read(self) -> bytes:
        """The contents."""
        data: bytes = self._link.call("read", job=self._job, letter=self._letter)
        return data

    def array(self) -> "NDArray[Any]":
        """The array in a `.npy` file."""
        import numpy

        array: NDArray[Any] = numpy.load(io.BytesIO(self.read()), allow_pickle=False)
        return array

    def save(self, folder: str | os.PathLike[str]) -> Path:
        """Writes it to `folder`, as `troth result --out` does, and returns its path."""
        is_taken = self._link.saved.setdefault((self._job, Path(folder).resolve() / self.name), self._letter) is None
        self._link.call("save", job=self._job, letter=self._letter, out=str(Path(folder).absolute()), taken=is_taken)
        return Path(folder).absolute() / self.name


class Mail:
    """One job's. It raises once the catalog has gone back to before `moment`, on which its letters so far rest."""

    def __init__(self, link: Link, job: str) -> None:
        self.moment: dict[str, Any] | None = None
        self._link = link
        self._job = job

    def send(self, name: str, content: object) -> None:
        if isinstance(content, (str, os.PathLike)):
            self._link.call("send", job=self._job, name=name, path=str(Path(word(content)).absolute()))
            return
        if not isinstance(content, bytes):
            stream = io.BytesIO()
            write_content(stream, content, "a message")
            content = stream.getvalue()
        self._note(self._link.call("send", content, job=self._job, name=name, moment=self.moment))

    def find(self, name: str, timeout: float | None, raise_ending: Callable[[], object]) -> Emitted:
        """`raise_ending` waits until the job is seen to have ended, and raises unless it is done."""
        for letter in self._await(timeout, name=name):
            return Emitted(self._link, self._job, letter)
        raise_ending()
        raise KeyError(f"job {self._job.partition('@')[0]} is done, and has emitted no file {name}")

    def each(self, timeout: float | None, raise_ending: Callable[[], object]) -> Iterator[Emitted]:
        hashes: dict[str, str] = {}
        while letters := self._await(timeout, after=len(hashes)):
            for letter in letters:
                hashes[letter["name"]] = letter["blob"]["hash"]
                yield Emitted(self._link, self._job, letter)
        raise_ending()
        self._link.call("check", job=self._job, hashes=hashes)

    def _note(self, moment: dict[str, Any] | None) -> None:
        """Another thread may have had a later answer."""
        if moment is not None and (self.moment is None or moment["writes"] >= self.moment["writes"]):
            self.moment = moment

    def _await(self, timeout: float | None, **which: object) -> list[dict[str, Any]]:
        """Returns none only if the job has ended."""
        deadline = time.monotonic() + (float("inf") if timeout is None else timeout)
        while True:
            is_late = time.monotonic() >= deadline
            left = deadline - time.monotonic()
            seconds = max(left, 0) + LATENESS_SECONDS if left < LONGEST_CALL_SECONDS else None
            which.update(at_once=is_late, moment=self.moment)
            answer = self._link.call("emitted", seconds=seconds, job=self._job, which=which)
            if self.moment is None or answer["letters"]:
                self._note(answer["moment"])
            if answer["letters"] or answer["ended"]:
                return list(answer["letters"])
            if time.monotonic() >= deadline:
                raise concurrent.futures.TimeoutError(f"the job has emitted no such file within {timeout} s")
