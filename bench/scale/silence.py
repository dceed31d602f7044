"""Makes this machine fall silent, so long after its keeper next starts a node: silence.py KEEPER_PID SECONDS

It stops the keeper and all beneath it, and lets them go on when it gets SIGTERM.
"""

import contextlib
import os
import signal
import sys
import time

from gauge import children_of, is_etcd


def runs_a_node(keeper: int) -> bool:
    with contextlib.suppress(OSError):  # a thread or a process ended meanwhile
        return not all(map(is_etcd, children_of(keeper)))
    return False


def stop(pid: int, undoing: contextlib.ExitStack) -> None:
    with contextlib.suppress(OSError):
        os.kill(pid, signal.SIGSTOP)
        undoing.callback(resume, pid)
        for child in children_of(pid):
            stop(child, undoing)


def resume(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def main(keeper: int, seconds: float) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    while not runs_a_node(keeper):
        time.sleep(0.05)
    time.sleep(seconds)
    with contextlib.ExitStack() as undoing:
        stop(keeper, undoing)
        print(f"silent from {time.time():.2f}", flush=True)
        signal.pause()


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
