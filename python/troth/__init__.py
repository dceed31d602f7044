"""Starts or joins a Troth cluster, and runs its jobs as `concurrent.futures` futures.

    with troth.Cluster() as cluster:
        x = cluster.submit("troth-bem", "bay.msh", "--rhs", b).result().array("solution.npy")
"""

from . import bem
from ._cluster import Cluster
from ._errors import Closed, Error, JobFailed, Refused, Undelivered, Unreachable, UsageError
from ._job import Job
from ._mail import Emitted
from ._result import Result
from ._solver import Solver

__all__ = ["Closed", "Cluster", "Emitted", "Error", "Job", "JobFailed", "Refused", "Result",
           "Solver", "Undelivered", "Unreachable", "UsageError", "bem"]
