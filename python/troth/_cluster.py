"""A cluster, in the manner of an executor."""

import _thread
import atexit
import collections
import concurrent.futures
import multiprocessing
import os
import shutil
import sys
import tempfile
import threading
import time
import weakref
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from ._errors import Closed, UsageError
from ._job import Job, Watcher
from ._map import Results, cancel_unfinished
from ._result import Result
from ._session import Link, Session, find_command
from ._solver import solvers_of
from ._submission import Argument, Content, FileName, Inputs, option_words, word

CALM_LOOKS = 20

# The temporary folders that nothing refers to any more, each with the process that made it.
dropped: dict[Path, int] = {}


def remove_or_leave(folder: Path) -> None:
    jobs = sorted({copy.name.partition(".")[0] for copy in folder.glob("machines/*/kept/*/*")})
    if jobs and hasattr(sys, "last_traceback") and not hasattr(sys, "ps1") and not threading.main_thread().is_alive():
        print(f"troth: this program may not have saved its results, so they stay. `troth result --dir {folder} JOB` "
              f"gives those of {', '.join(jobs[:20])}{' and others' if jobs[20:] else ''}", file=sys.stderr)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    dropped.pop(folder, None)


def is_unwinding(last_traceback: object) -> bool:
    """Whether the main thread handles an exception, as in a `finally`, or is reporting a new one."""
    handled: object = sys._current_exceptions().get(threading.main_thread().ident)  # type: ignore
    is_reported = getattr(sys, "last_traceback", None) is not last_traceback and not hasattr(sys, "ps1")
    return is_reported or handled not in (None, (None, None, None))


def remove_after_unwinding(folder: Path, last_traceback: object) -> None:
    """An exception that is to end the program may have dropped the last reference, and does not show until it has."""
    calm_looks = 0
    while calm_looks < CALM_LOOKS:
        time.sleep(0.1)
        calm_looks = 0 if is_unwinding(last_traceback) else calm_looks + 1
    remove_or_leave(folder)


@atexit.register
def settle_dropped() -> None:
    for folder, pid in dropped.copy().items():
        if pid == os.getpid():
            remove_or_leave(folder)


def remove_cluster(link: "weakref.ref[Link]", owner: Session, folder: Path, pid: int, unsaved: set[str]) -> None:
    if os.getpid() != pid:
        return
    if (in_use := link()) is not None:
        in_use.close()
    owner.close()  # which leaves only results and emitted files
    # A worker of `multiprocessing` runs nothing at its exit.
    can_wait = in_use is None and threading.main_thread().is_alive() and multiprocessing.parent_process() is None
    if not (unsaved and can_wait):
        return remove_or_leave(folder)
    dropped[folder] = pid
    # `threading` has a lock, which a finaliser could meet.
    _thread.start_new_thread(remove_after_unwinding, (folder, getattr(sys, "last_traceback", None)))


class Cluster:
    """Starts a cluster, which stops at `shutdown` or when this process ends. `Cluster.join` uses one that runs.

    Without `dir` it has a temporary folder. The keywords are options of `troth up`, and `options` takes any other,
    as words. `command` is the `troth` program. Any thread may use a cluster and its jobs.
    """

    def __init__(self, dir: FileName | None = None, *, machines: int | None = None, nodes: int | None = None,
                 workers: int | None = None, transport: str | None = None, memory: int | str | None = None,
                 failure_domains: int | None = None, options: Sequence[str] = (), command: FileName = "troth") -> None:
        program = find_command(os.fspath(command))
        words = option_words(machines=machines, nodes=nodes, workers=workers, transport=transport, memory=memory,
                             failure_domains=failure_domains)
        owner = Session(program)
        try:
            folder = Path(owner.call({"type": "start", "dir": "" if dir is None else str(Path(dir).absolute()),
                                      "words": [*words, *options]}))
        except BaseException:
            owner.close()
            raise
        link = Link(program, folder, ())
        self._open(link, owner)
        if dir is None:
            # Jobs and results hold the link, and their files can be read after the cluster has stopped.
            weakref.finalize(link, remove_cluster, weakref.ref(link), owner, folder, os.getpid(), link.unsaved)
        else:
            atexit.register(self._close)

    @classmethod
    def join(cls, dir: FileName, *, connect: str | Sequence[str] = (), command: FileName = "troth") -> "Cluster":
        """Uses a running cluster, as `--dir` and `--connect` do. It and its jobs go on after `shutdown`."""
        addresses = [connect] if isinstance(connect, str) else connect
        link = Link(find_command(os.fspath(command)), Path(dir).absolute(), addresses)
        link.call("status", jobs=False)
        cluster = cls.__new__(cls)
        cluster._open(link, None)
        atexit.register(cluster._close)
        return cluster

    def _open(self, link: Link, owner: Session | None) -> None:
        self._link = link
        self._owner = owner
        self._watcher = Watcher()
        self._unfinished: set[Job] = set()
        self._is_closing = False

    @property
    def dir(self) -> Path:
        """What to give the `troth` command as `--dir`."""
        return self._link.folder

    def submit(self, program: FileName, /, *arguments: Argument,
               inputs: Mapping[str, Content] | Iterable[FileName] = (), stdin: Content | None = None,
               env: Mapping[str, str] | None = None, priority: int = 0, machines: int | tuple[int, int] | None = None,
               id: str | None = None, options: Sequence[str] = ()) -> Job:
        """Returns once the job is durable. The keywords are options of `troth submit`, and `options` takes any other.

        An argument that names a file, or is an array, is stored with the job. So are `inputs`, which are paths, or
        a mapping from the names that the program reads to paths, bytes or arrays.
        """
        if self._is_closing:
            raise Closed("this Cluster has been shut down")
        if callable(program):
            raise TypeError("a job is a Troth program, given by its name or path, and not a Python function")
        words = option_words(priority=priority, id=id,
                             machines=":".join(map(str, machines)) if isinstance(machines, tuple) else machines)
        for name, value in (env or {}).items():
            if "=" in name:
                raise UsageError(f"{name!r} cannot be the name of a variable")
            words.append(f"--env={name}={word(value)}")
        with tempfile.TemporaryDirectory(prefix="troth-inputs-") as scratch:
            files = Inputs(Path(scratch))
            if not isinstance(inputs, Mapping):
                paths: Iterable[FileName] = [inputs] if isinstance(inputs, (str, os.PathLike)) else inputs
                inputs = {word(path): path for path in paths}
            for key, content in inputs.items():
                files.add(word(key), content)
            if stdin is not None:
                files.add(None, stdin)
            words += [*options, "--", word(program)]
            words += [files.word_for(position, argument) for position, argument in enumerate(arguments, 1)]
            if any("\0" in each for each in [*words, *map(word, inputs)]):
                raise UsageError("arguments, variables and names cannot hold a null character")
            job = self._watch(self._link.call("submit", words=words, inputs=files.named))
        if id is None:
            self._link.private.add(job.id)
        self._unfinished.add(job)
        job.add_done_callback(lambda _: self._unfinished.discard(job))
        return job

    def map(self, program: FileName | Sequence[Argument], /, *iterables: Iterable[Argument],
            timeout: float | None = None, **keywords: Any) -> Iterator[Result]:
        """Submits a job for each set of arguments at once, and yields the results in order.

        `program` may be a list that has its first arguments too, and the keywords are those of `submit`. When the
        iteration ends early, the jobs that are left are cancelled.
        """
        deadline = None if timeout is None else time.monotonic() + timeout
        first: Sequence[Argument] = [program] if isinstance(program, (str, os.PathLike)) else program
        keywords = {name: list(value) if isinstance(value, Iterator) else value for name, value in keywords.items()}
        jobs: collections.deque[Job] = collections.deque()
        try:
            for rest in zip(*iterables):
                jobs.append(self.submit(word(first[0]), *first[1:], *rest, **keywords))
        except BaseException:
            cancel_unfinished(jobs)
            raise
        return Results(jobs, deadline)

    def job(self, id: str) -> Job:
        """A job that was submitted earlier, by anyone."""
        return self._watch(self._link.call("find", job=id))

    def status(self) -> dict[str, Any]:
        """What `troth status --json` prints."""
        return dict(self._link.call("status", jobs=True))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Waits for the jobs that were submitted here, and stops the cluster if it was started here.

        The futures of jobs that have not ended by then raise `Closed`. An open `Solver` is cancelled if its job
        was made here, with no `id`.
        """
        self._is_closing = True
        jobs = [] if self._link.is_inherited() else list(self._unfinished.copy())
        others = self._link.serving - self._link.private
        jobs = [job for job in jobs if job.id not in others]
        try:
            self._leave_solvers()
            if cancel_futures:
                for job in jobs:
                    job.cancel()
            if wait:
                concurrent.futures.wait(jobs)
        finally:
            atexit.unregister(self._close)
            self._close()
        self._watcher.join()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, kind: type[BaseException] | None, *details: object) -> None:
        self.shutdown(wait=kind is None)

    def _watch(self, report: dict[str, Any]) -> Job:
        job = Job(self._link, report)
        self._watcher.add(job)
        return job

    def _leave_solvers(self) -> None:
        for solver in [] if self._link.is_inherited() else solvers_of(self._link):
            solver._leave()

    def _close(self) -> None:
        if self._link.is_inherited():
            return
        self._leave_solvers()
        self._link.close()
        if self._owner is not None:
            self._owner.close()
