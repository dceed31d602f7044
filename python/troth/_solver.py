"""The client of a job that serves solves."""

import contextlib
import struct
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, TypeVar

from ._errors import Closed, Error, Refused
from ._job import Job
from ._result import Result
from ._session import Link
from ._submission import has_masked_entries

if TYPE_CHECKING:
    from numpy.typing import ArrayLike, DTypeLike, NDArray

HEAD = struct.Struct("<IIIId")  # kind, bytes of an entry, rows, columns, error
SOLVE, SOLVE_ADJOINT, MULTIPLY = range(3)

Self = TypeVar("Self", bound="Solver")

open_solvers: dict["Solver", None] = {}


def solvers_of(link: Link) -> list["Solver"]:
    return [solver for solver in open_solvers.copy() if solver.job._link is link]


def as_doubles(columns: "NDArray[Any]", dtype: "DTypeLike") -> "NDArray[Any]":
    """Refuses long doubles that would lose more than their last digits."""
    import numpy

    with numpy.errstate(all="ignore"):
        doubles = columns.astype(dtype, casting="same_kind", copy=False)
        if not numpy.can_cast(columns.dtype, dtype) and any(
                abs(doubles - columns).max(axis=0) > 2.0**-52 * abs(columns).max(axis=0)):
            raise Refused("a column of the array is beyond the range of a double")
    return doubles


class Solver:
    """A factored matrix, in a job that calls `hmatrix::serve`. This waits until it can solve.

    Each call takes a vector, or a matrix with a column for each, and returns an array of that shape. Calls from
    several threads take turns.
    """

    def __init__(self, job: Job) -> None:
        import numpy

        self.job = job
        self.error = 0.0  # the relative error of the last result's worst column
        self._sent = 0
        self._unconfirmed: bytes | None = None
        twins = [other for other in solvers_of(job._link) if other.job.id == job.id]
        self._lock: threading.Lock = twins[0]._lock if twins else threading.Lock()
        open_solvers[self] = None
        job._link.serving.add(job.id)
        try:
            with self._turn():
                _, entry_bytes, rows, max_calls, _ = HEAD.unpack(self._answer())
        except BaseException:
            self._leave()
            raise
        self.max_calls: int = max_calls
        self.shape: tuple[int, int] = (rows, rows)
        self.dtype = numpy.dtype("<c16" if entry_bytes == 16 else "<f8")

    def solve(self, b: "ArrayLike") -> "NDArray[Any]":
        """The x for which A x = b. If that cannot be brought within the tolerance, it raises `Refused`."""
        return self._apply(SOLVE, b)

    def solve_adjoint(self, b: "ArrayLike") -> "NDArray[Any]":
        """The same for the conjugate transpose of A."""
        return self._apply(SOLVE_ADJOINT, b)

    def multiply(self, x: "ArrayLike") -> "NDArray[Any]":
        """A x, within the tolerance."""
        return self._apply(MULTIPLY, x)

    __matmul__ = multiply

    def close(self) -> Result:
        """Lets the job end, and returns its result."""
        if self in open_solvers:
            with self._turn():
                try:
                    if not self.job.done():
                        self._send(b"")
                    with contextlib.suppress(KeyError):
                        self._answer()
                finally:
                    self._leave(ends_job=True)
        return self.job.result()

    def __enter__(self: Self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *details: object) -> None:
        if kind is None and self in open_solvers:
            self.close()
        self._leave()

    def _leave(self, ends_job: bool = False) -> None:
        """A job that others have made, or may know by its id, is left to them."""
        open_solvers.pop(self, None)
        if ends_job or self.job.id in self.job._link.private:
            with contextlib.suppress(Error):
                self.job.cancel()

    def _apply(self, verb: int, operand: "ArrayLike") -> "NDArray[Any]":
        import numpy

        converted = numpy.asanyarray(operand)
        if has_masked_entries(operand) or has_masked_entries(converted):
            raise ValueError("the array has masked entries; fill them first")
        given = numpy.asarray(converted)
        if given.ndim not in (1, 2) or len(given) != self.shape[0] or given.size == 0:
            raise ValueError(f"an array of shape {given.shape} does not fit a matrix of shape {self.shape}")
        columns = given.reshape(len(given), -1)
        dtype = numpy.dtype("<c16") if given.dtype.kind == "c" else self.dtype
        entries = as_doubles(columns, dtype).tobytes("F")
        with self._turn():
            self._send(HEAD.pack(verb, dtype.itemsize, *columns.shape, 0) + entries)
            answer = self._answer()
        is_refused, _, _, _, error = HEAD.unpack_from(answer)
        if is_refused:
            raise Refused(answer[HEAD.size:].decode())
        self.error = error
        return numpy.frombuffer(answer, dtype, offset=HEAD.size).reshape(given.shape, order="F").copy("F")

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        with self._lock:
            if self not in open_solvers:
                raise Closed("this Solver has been closed, or its Cluster has been shut down")
            yield

    def _send(self, request: bytes) -> None:
        # One that was interrupted may have arrived, so no other can have its number.
        for each in [request] if self._unconfirmed is None else [self._unconfirmed, request]:
            self._unconfirmed = each
            while not self._offer(each):
                self._sent += 1
            self._sent, self._unconfirmed = self._sent + 1, None

    def _offer(self, request: bytes) -> bool:
        """False if the next number is taken, as by an earlier run of a script that names its job."""
        try:
            if request and self._sent >= self.max_calls:
                raise Refused(f"this Solver is at its limit of {self.max_calls} calls; close it and start another")
            self.job.send(f"request-{self._sent + 1}", request)
        except Refused as refusal:
            if "has been sent already" in str(refusal):
                return False
            self._unconfirmed = None
            raise
        return True

    def _answer(self) -> bytes:
        return self.job.read(f"answer-{self._sent}")
