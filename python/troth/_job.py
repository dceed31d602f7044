"""A job as a future, and the thread that settles such futures."""

import concurrent.futures
import contextlib
import itertools
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, cast

from ._callbacks import LOGGER, call_in_turn, callbacks_afterwards
from ._errors import Closed, Error, JobFailed, Undelivered, Unreachable
from ._mail import Emitted, Mail
from ._result import Result
from ._session import Link
from ._submission import Content

if TYPE_CHECKING:
    from numpy.typing import NDArray

SHORTEST_PAUSE_SECONDS = 0.002
LONGEST_PAUSE_SECONDS = 0.1
PROGRESS_SECONDS = 0.2
LOGGED_PROGRESS_SECONDS = 3


class Job(concurrent.futures.Future[Result]):
    """A future of a job's result. `report` is the latest that the cluster has said of it.

    The base class counts it as pending until it ends, since unlike a thread it can be cancelled while it runs.
    It holds no lock of its own, since a finaliser may use it from the middle of any call, in any thread.
    """

    def __init__(self, link: Link, report: dict[str, Any]) -> None:
        super().__init__()
        self.id: str = report["id"]
        self.report = report
        # With its life, the name cannot come to mean a later job that has the same id.
        self._name = f"{self.id}@{report['life']}" if report.get("life") and "@" not in self.id else self.id
        self._link = link
        self._mail = Mail(link, self._name)
        link.unsaved.add(self._name)
        self._line: str = report["state"]
        self._looks = itertools.count(1)
        self._newest_look = 0.0
        super().add_done_callback(lambda job: job.cancelled() and job.set_running_or_notify_cancel())

    def __repr__(self) -> str:
        return f"<troth.Job {self.id}: {self._line}>"

    @property
    def state(self) -> str:
        """`queued`, `running`, `held`, `done`, `failed` or `cancelled`."""
        return str(self.report["state"])

    @property
    def progress(self) -> float | None:
        """From 0 to 1, or None if the program gives none."""
        return 1.0 if self.state == "done" else self.report.get("progress")

    def add_done_callback(self, fn: "Callable[[Job], object]") -> None:
        super().add_done_callback(lambda job: call_in_turn(lambda: fn(cast(Job, job))))

    def running(self) -> bool:
        return not self.done() and self.state == "running"

    def result(self, timeout: float | None = None, *, progress: "bool | Callable[[Job], object]" = False) -> Result:
        """Waits for the job. `progress` shows a line on stderr, or is called with the job, in this thread."""
        if not progress:
            return super().result(timeout)
        deadline = time.monotonic() + (float("inf") if timeout is None else timeout)
        with contextlib.closing(ProgressLine()) as line:
            while True:
                concurrent.futures.wait([self], min(PROGRESS_SECONDS, deadline - time.monotonic()))
                is_last = self.done() or time.monotonic() >= deadline
                if callable(progress):
                    progress(self)
                else:
                    line.show(self._line)
                if is_last:
                    return super().result(0)

    def send(self, name: str, content: Content) -> None:
        """Gives the job a message for `troth::receive`: a path's contents, bytes, or an array in `.npy` format.

        It is durable when this returns. To send the same again does no harm, and other bytes are refused.
        """
        self._mail.send(name, content)

    def get(self, name: str, timeout: float | None = None) -> "NDArray[Any]":
        """Waits for the job to emit a `.npy` file, and returns its array."""
        return self._mail.find(name, timeout, self._raise_unless_done).array()

    def read(self, name: str, timeout: float | None = None) -> bytes:
        """Waits for the job to emit a file, and returns its contents."""
        return self._mail.find(name, timeout, self._raise_unless_done).read()

    def emitted(self, timeout: float | None = None) -> Iterator[Emitted]:
        """Yields every file that the job emits, as it comes. If the job fails or is cancelled, it then raises."""
        return self._mail.each(timeout, self._raise_unless_done)

    def cancel(self) -> bool:
        """Ends the job, even if it is running. Returns False if its future has ended in another way."""
        if not self.done() or self.report.get("too_old"):
            self._link.call("cancel", job=self._name)
        elif not self.cancelled() and isinstance(self.exception(), Unreachable):
            with contextlib.suppress(Error):  # The job may go on, if the cluster has come back.
                self._link.call("cancel", job=self._name)
        while not self.done():
            self._refresh()
        return self.cancelled()

    def hold(self) -> None:
        """Saves the job's work and frees its machines, until `resume`."""
        self._change("hold")

    def resume(self) -> None:
        """Lets a job that is held go on."""
        self._change("resume")

    def delete(self) -> None:
        """Removes a job that has ended from the cluster, with its result and logs."""
        self._refresh()
        self._link.call("delete", job=self._name)

    def logs(self) -> str:
        """What the tasks have printed."""
        self._link.call("find", job=self._name)
        return self._link.output_of("logs", self.id)

    def why(self) -> str:
        """What the job is waiting for."""
        self._link.call("find", job=self._name)
        return self._link.output_of("why", self.id)

    def _raise_unless_done(self) -> None:
        with contextlib.suppress(Undelivered):
            self.result()

    def _change(self, kind: str) -> None:
        self._link.call(kind, job=self._name)
        self._refresh()

    def _refresh(self) -> None:
        if self.done():
            return
        look: float = next(self._looks)
        answer: dict[str, Any] = {"report": None, **self._link.call("look", job=self._name, moment=self._mail.moment)}
        if answer["ended"]:
            look = float("inf")
        if look > self._newest_look:
            self._line, self.report, self._newest_look = answer["line"], answer["report"] or self.report, look
        if answer["ended"]:
            with callbacks_afterwards(), contextlib.suppress(concurrent.futures.InvalidStateError):
                self._settle()
        elif self.report.get("too_old"):
            self._abandon(Error(self.report["waiting"]))

    def _settle(self) -> None:
        if self.state == "done" and (problem := self.report.get("out", {}).get("error")):
            error = Undelivered(f"job {self.id} is done, but {problem}")
            error.result = Result(self._link, self._name, self.report)
            self.set_exception(error)
        elif self.state == "done":
            self.set_result(Result(self._link, self._name, self.report))
        elif self.state == "cancelled":
            super().cancel()
        else:
            self.set_exception(JobFailed(self.report))

    def _abandon(self, error: Exception) -> None:
        with callbacks_afterwards(), contextlib.suppress(concurrent.futures.InvalidStateError):
            self.set_exception(error)


class ProgressLine:
    """On `sys.stderr`, which in a notebook is not the descriptor that the command writes to."""

    def __init__(self) -> None:
        self._next = 0.0

    def show(self, text: str) -> None:
        text = "".join(letter if letter.isprintable() else " " for letter in text)
        if sys.stderr.isatty():
            print(f"\r{text[:shutil.get_terminal_size().columns - 1]}\033[K", end="", file=sys.stderr, flush=True)
        elif time.monotonic() >= self._next:
            print(text, file=sys.stderr, flush=True)
            self._next = time.monotonic() + LOGGED_PROGRESS_SECONDS

    def close(self) -> None:
        if sys.stderr.isatty():
            self.show("")


def survive(step: Callable[..., None], *arguments: object) -> None:
    try:
        step(*arguments)
    except BaseException:
        LOGGER.exception("exception in the thread that settles jobs, which goes on")


class Watcher:
    """One thread for any number of jobs, which runs only while some have not ended."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._jobs: list[Job] = []
        self._added_at = 0.0
        self._thread: threading.Thread | None = None

    def add(self, job: Job) -> None:
        with self._changed:
            if not self._jobs:
                self._thread = threading.Thread(target=self._run, name="troth-watcher", daemon=True)
                self._thread.start()
            self._jobs.append(job)
            self._added_at = time.monotonic()
            self._changed.notify()

    def join(self) -> None:
        """Waits until every future is settled, and its callbacks have run."""
        with self._changed:
            self._changed.notify()
            thread = self._thread
        if thread is not None and thread is not threading.current_thread():
            thread.join()

    def _run(self) -> None:
        while True:
            with self._changed:
                jobs = list(self._jobs)
            for job in jobs:
                survive(self._refresh, job, jobs)
            with self._changed:
                self._jobs = [job for job in self._jobs if not job.done()]
                if not self._jobs:
                    return
                # A short job is seen to end soon, and a long queue does not keep the coordinator busy.
                by_age = min((time.monotonic() - self._added_at) / 20, LONGEST_PAUSE_SECONDS)
                self._changed.wait(max(by_age, SHORTEST_PAUSE_SECONDS * len(self._jobs)))

    @staticmethod
    def _refresh(job: Job, all_jobs: list[Job]) -> None:
        try:
            job._refresh()
        except (Unreachable, Closed) as error:
            with callbacks_afterwards():
                for each in all_jobs:
                    each._abandon(type(error)(f"job {each.id} was not seen to end: {error}"))
        except Exception as error:
            job._abandon(error)
