"""One class for each cause."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._result import Result


class Error(Exception):
    """The base of the others. By itself, it means that the `troth` command is missing or has died."""


class UsageError(Error, ValueError):
    """An option has a value that it cannot take."""


class Refused(Error):
    """The request could not be carried out, as when there is no such program, input or job."""


class Undelivered(Refused):
    """The job is done, but not all its files are in `--out` under their names. `result` has them."""

    result: "Result"


class Unreachable(Error, ConnectionError):
    """The cluster is not running, or does not answer. Its jobs go on when it does."""


class Closed(Error, RuntimeError):
    """The `Cluster` has been shut down."""


class JobFailed(Error):
    """The job ended as failed. `report` is what `troth wait --json` prints."""

    def __init__(self, report: dict[str, Any]) -> None:
        super().__init__(report)
        self.report = report

    def __str__(self) -> str:
        return f"job {self.report['id']} failed: {self.report['error']}"
