"""The seafloor solver as a service.

    with troth.Cluster() as cluster:
        lu = troth.bem.factor(cluster, "bay.msh", frequency=12.0)
        x = lu.solve(b)
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from ._cluster import Cluster
from ._job import Job
from ._solver import Solver
from ._submission import Argument, FileName, option_words

if TYPE_CHECKING:
    from numpy.typing import NDArray

__all__ = ["Surface", "factor"]


class Surface(Solver):
    """The matrix that takes the cells' densities to the potentials at their `centres`. They also have `areas`."""

    def __init__(self, job: Job) -> None:
        super().__init__(job)
        cells = job.get("cells.npy")
        self.centres: NDArray[Any] = cells[:, :3]
        self.areas: NDArray[Any] = cells[:, 3]


def factor(cluster: Cluster, file: FileName | None = None, *, seafloor: int | None = None,
           frequency: float | None = None, sound_speed: float | None = None, tolerance: float | None = None,
           ignore_text: bool = False, arguments: Sequence[Argument] = (), program: FileName = "troth-bem",
           **keywords: Any) -> Surface:
    """Returns once the surface in `file` is factored. With no `frequency`, the equation is Laplace's.

    With `ignore_text`, the file's titles, comments and further columns do not matter. Otherwise they are refused.
    `arguments` takes any other option of `troth-bem`, as words. The remaining keywords are those of `Cluster.submit`.
    """
    words = option_words(serve=True, seafloor=seafloor, frequency=frequency, sound_speed=sound_speed,
                         tolerance=tolerance, ignore_text=file if ignore_text else None)
    return Surface(cluster.submit(program, *([] if file is None else [file]), *words, *arguments, **keywords))
