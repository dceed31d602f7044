"""A call and its result under Dask, to go beside calls-bench. It has two workers, in processes of their own."""

import statistics
import time

import distributed  # type: ignore


def add_one(number: int) -> int:
    return number + 1


if __name__ == "__main__":
    trips = []
    with distributed.LocalCluster(n_workers=2, threads_per_worker=1, host="127.0.0.1",
                                  dashboard_address="127.0.0.1:0") as cluster, cluster.get_client() as client:
        for number in range(400):
            start = time.perf_counter()
            assert client.submit(add_one, number).result() == number + 1
            trips.append(time.perf_counter() - start)
    print(f"Dask {distributed.__version__}, a call and its get: median {1e6 * statistics.median(trips[100:]):.0f} us")
