"""Times a send, a task, an emit and a get, from NumPy. It needs the tests built, and the package installed."""

import argparse
import pathlib
import time

import numpy as np

import troth

BUILD = pathlib.Path(__file__).resolve().parents[1] / "build"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--bytes", type=int, default=65536)
    parser.add_argument("--turns", type=int, default=200)
    parser.add_argument("--pause", type=float, default=0, help="seconds between turns")
    options = parser.parse_args()
    with troth.Cluster(machines=options.machines, nodes=1, workers=1, command=str(BUILD / "bin/troth")) as cluster:
        job = cluster.submit(BUILD / "tests/pen_pal", "echo")
        array = np.random.default_rng(1).random(options.bytes // 8)
        milliseconds = []
        for turn in range(options.turns + 1):
            time.sleep(options.pause)
            began = time.perf_counter()
            job.send(f"in-{turn}", array)
            answer = job.get(f"out-{turn}")
            milliseconds.append(1e3 * (time.perf_counter() - began))
            np.testing.assert_array_equal(answer, array)
            array = answer + 1
        job.send(f"in-{options.turns + 1}", b"")
    del milliseconds[0]  # it includes the job's start
    print(f"median {np.median(milliseconds):.1f} ms, 95th percentile {np.percentile(milliseconds, 95):.1f} ms, "
          f"median of the last 100 {np.median(milliseconds[-100:]):.1f} ms")


if __name__ == "__main__":
    main()
