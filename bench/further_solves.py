"""Times solves from NumPy: further_solves.py UNKNOWNS SOLVES MACHINES [WORKERS], with the package installed.

On several machines, it then kills one and times the next solve.
"""

import os
import signal
import statistics
import sys
import time
from collections.abc import Callable

import numpy as np

import troth

unknowns, solves, machines, workers = [*map(int, sys.argv[1:]), 1][:4]


def milliseconds(call: Callable[[], object], count: int) -> str:
    times = []
    for _ in range(count):
        start = time.perf_counter()
        call()
        times.append(1000 * (time.perf_counter() - start))
    return f"median {statistics.median(times):.1f} ms, worst {max(times):.0f} ms"


with troth.Cluster(machines=machines, nodes=1, workers=workers) as cluster:
    lu = troth.bem.factor(cluster, seafloor=unknowns)
    random = np.random.default_rng(1)
    print("a product, which bounds the cost of a call:", milliseconds(lambda: lu @ random.random(unknowns), 30))
    for quarter in range(1, 5):
        pace = milliseconds(lambda: lu.solve(random.random(unknowns)), solves // 4)
        print(f"to solve {quarter * solves // 4}: {pace}, {lu.job.report['memory_bytes']} bytes live", flush=True)
    if machines > 2:
        os.kill(cluster.status()["machines"][0]["keeper_pid"], signal.SIGKILL)
        print("after a kill:", milliseconds(lambda: lu.solve(random.random(unknowns)), 1))
    lu.close()
    print({key: lu.job.report[key] for key in ("peak_bytes", "work_seconds", "attempts", "leaked_promises")})
