"""The results of `Cluster.map`."""

import collections
import time
from collections.abc import Generator, Iterator

from ._job import Job
from ._result import Result


def cancel_unfinished(jobs: "collections.deque[Job]") -> None:
    while jobs:
        if not (job := jobs.pop()).done():
            job.cancel()


def in_order(jobs: "collections.deque[Job]", deadline: float | None) -> Generator[Result, None, None]:
    try:
        while jobs:
            yield jobs[0].result(None if deadline is None else deadline - time.monotonic())
            jobs.popleft()
    finally:
        cancel_unfinished(jobs)


class Results(Iterator[Result]):
    """Dropping it before its first result leaves the jobs to run, as with an executor. Closing it never does."""

    def __init__(self, jobs: "collections.deque[Job]", deadline: float | None) -> None:
        self._jobs = jobs
        self._results = in_order(jobs, deadline)

    def __next__(self) -> Result:
        return next(self._results)

    def close(self) -> None:
        self._results.close()
        cancel_unfinished(self._jobs)
