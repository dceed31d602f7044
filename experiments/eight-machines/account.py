"""account.py MACHINES WORKERS TRIAL ARGUMENT...: where the core-seconds of one troth-hlu job go.

Run it in a checkout that has trials.patch. See journal/main-job/cost-of-eight-machines.md.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

PARTS = ["poll", "epoll", "recv", "open", "flush", "seal", "send", "handle", "house"]
ROLES = ["other", "busy", "idle"]
Threads = dict[tuple[str, str], tuple[float, ...]]


def sample(process: int, threads: Threads) -> None:
    """Notes how long each thread from `process` down has run, and has waited for a core."""
    with suppress(OSError):
        name = Path(f"/proc/{process}/comm").read_text().strip()
        ticks = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[11:13]
        kind = {"troth": "keepers", "etcd": "etcd"}.get(name, "nodes")
        threads[kind, str(process)] = (sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), 0)
        for task in Path(f"/proc/{process}/task").iterdir():
            with suppress(OSError):
                is_worker = (task / "comm").read_text().strip()[-1].isdigit()
                if kind == "nodes" and (is_worker or task.name == str(process)):
                    times = (task / "schedstat").read_text().split()[:2]
                    role = "workers" if is_worker else "progress"
                    threads[role, task.name] = tuple(int(time) / 1e9 for time in times)
                for child in (task / "children").read_text().split():
                    sample(int(child), threads)


def main() -> None:
    machines, workers, trial, *arguments = sys.argv[1:]
    command = ["build/bin/troth", "run", "--json", "--machines", machines, "--nodes=1", "--workers", workers]
    command += ["--no-checkpoints"] * ("N" in trial) + ["--", "build/bin/troth-hlu", *arguments]
    threads: Threads = {}
    with tempfile.NamedTemporaryFile("r") as watches:
        environment = {**os.environ, "TRIAL": trial, "TRIAL_FILE": watches.name}
        run = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        while run.poll() is None:
            sample(run.pid, threads)
            time.sleep(0.1)
        rows = [tuple(map(int, line.split())) for line in watches]
    job = json.loads(run.communicate()[0])
    times = (f"{key}={job[key + '_seconds']:.1f}" for key in ("run", "cpu", "system", "work", "network", "idle"))
    print(f"{machines}x{workers} {trial} {job['seconds']:.2f}s", *times, job["result"][-70:], job["error"])
    print(f" GB={job['network_bytes'] / 1e9:.1f} packets={job['network_packets']} cuts={job['checkpoints']}", end="")
    for kind in sorted({kind for kind, _ in threads}):
        ran, queued = map(sum, zip(*(times for key, times in threads.items() if key[0] == kind)))
        print(f" {kind}={ran:.1f}" + f"+{queued:.1f}" * (queued > 0), end="")
    print()
    seconds: Counter[tuple[int, int]] = Counter()
    calls: Counter[tuple[int, int]] = Counter()
    for role, part, nanoseconds, count in rows:
        seconds[role, part] += nanoseconds
        calls[role, part] += count
    for role, who in enumerate(ROLES if rows else []):
        figures = ((name, seconds[role, part] / 1e9, calls[role, part] / 1e6) for part, name in enumerate(PARTS))
        print("", who, *("{}={:.1f}/{:.1f}".format(*figure) for figure in figures))


main()
