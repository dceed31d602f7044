"""Times solves from NumPy beside those inside the job, a chain with a kill, and a sweep. See README.md."""

import os
import signal
import sys
import time

import meshio
import numpy as np
from reference import sphere

import troth


def solves(side: int, machines: int, workers: int) -> None:
    with troth.Cluster(machines=machines, nodes=1, workers=workers) as cluster:
        lu = troth.Solver(cluster.submit("./timed_service", side))
        inside, bare = np.frombuffer(lu.job.read("inside"))
        x = np.tile((np.arange(side) + 0.5) / side, side)
        times = []
        for k in range(30):
            b = np.sin((k % 15 + 3) * x) * (1 + k)
            start = time.perf_counter()
            lu.solve(b)
            times.append(1e3 * (time.perf_counter() - start))
        print(f"{side**2} {machines}x{workers}: bare {bare:.1f} inside {inside:.1f} NumPy {np.median(times):.1f}")


def chain() -> None:
    with troth.Cluster(machines=3, nodes=1, workers=2) as cluster:
        lu = troth.bem.factor(cluster, seafloor=4096, frequency=1000, machines=(2, 3))
        ends, longest = [], 0.0
        for kills in (False, True):
            x = np.ones(4096)
            for turn in range(100):
                if kills and turn == 50:
                    os.kill(cluster.status()["machines"][0]["keeper_pid"], signal.SIGKILL)
                start = time.perf_counter()
                x = lu.solve(np.roll(x, 1) / np.linalg.norm(x))
                longest = max(longest, time.perf_counter() - start)
            ends.append(x.tobytes())
        print(f"same bits: {ends[0] == ends[1]}, {lu.job.report['attempts']} attempts, longest {longest:.2f} s")


def sweep() -> None:
    meshio.write("sphere.msh", sphere(4), file_format="gmsh")
    frequencies = ",".join(map(str, [751, *range(100, 697, 3)]))
    with troth.Cluster(machines=4, nodes=1, workers=1) as cluster:
        start, times = time.perf_counter(), []
        try:
            for file in cluster.submit("troth-bem", "sphere.msh", "--frequencies", frequencies).emitted():
                if file.name.startswith("solution"):
                    times.append(time.perf_counter() - start)
        except troth.JobFailed as failure:
            print(f"{len(times)} files, the first at {times[0]:.2f} of {times[-1]:.1f} s;", str(failure)[25:61])


for word in sys.argv[1:]:
    {"chain": chain, "sweep": sweep}[word]() if word.isalpha() else solves(*map(int, word.split(",")))
