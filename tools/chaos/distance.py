"""Puts the machines of an isolated run a few milliseconds apart, so that nodes open their second lanes.

The bridge stops passing frames between machines, and a process passes them on late. Clients are not delayed.
Usage, as that process: distance.py ONE_WAY_SECONDS PORT...
"""

import contextlib
import os
import select
import socket
import subprocess
import sys
import time
from collections import Counter, deque
from pathlib import Path

from machine import Machine, shell

EVERY_PROTOCOL = 3
SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING = 263, 15, 23
SO_RCVBUFFORCE = 33
OFFLOAD_HEADER = 10  # precedes each frame, and keeps a segment of 64 KiB in one piece
LARGEST_PACKET = 30000  # the process has time for only some ten thousand a second
ESTABLISHED = "01"


def move_apart(machines: list[Machine], round_trip_ms: float) -> None:
    """Lasts until the run's namespaces end."""
    names = [machine.name for machine in machines]
    command = [sys.executable, "-B", __file__, str(round_trip_ms / 2000), *names]
    relay = subprocess.Popen(command, stdout=subprocess.PIPE)
    if not relay.stdout or not relay.stdout.readline():
        raise RuntimeError("frames cannot be delayed here")
    for machine in machines:
        shell("bridge", "link", "set", "dev", machine.name, "isolated", "on")
        shell("ip", "link", "set", machine.name, "mtu", LARGEST_PACKET)
    for machine in machines:
        shell(*machine.enter, "ip", "link", "set", "card", "mtu", LARGEST_PACKET)


def lanes_of(machine: Machine, least: int) -> list[tuple[int, int]]:
    """Both ports of each connection from a machine's one domain to a peer with which it has `least` or more."""
    found = []
    for pid in machine.pids("node"):
        with contextlib.suppress(OSError):
            sockets = {os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir()}
            for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]:
                _, local, remote, state, *rest = line.split()
                if state == ESTABLISHED and f"socket:[{rest[5]}]" in sockets:
                    found.append((remote[:8], int(local[9:], 16), int(remote[9:], 16)))
    counts = Counter(peer for peer, _, _ in set(found))
    return [(local, remote) for peer, local, remote in sorted(set(found)) if counts[peer] >= least]


def listen(name: str) -> socket.socket:
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
    port.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    port.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    port.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    port.bind((name, EVERY_PROTOCOL))
    return port


def pass_frames(delay: float, ports: list[socket.socket]) -> None:
    in_flight: deque[tuple[float, socket.socket, bytes]] = deque()
    port_of: dict[bytes, socket.socket] = {}
    while True:
        timeout = max(0.0, in_flight[0][0] - time.monotonic()) if in_flight else None
        for port in select.select(ports, [], [], timeout)[0]:
            with contextlib.suppress(OSError):  # it is empty, or its machine has no power
                for _ in range(64):
                    frame = port.recv(70000)
                    addresses = frame[OFFLOAD_HEADER : OFFLOAD_HEADER + 12]
                    port_of[addresses[6:]] = port
                    exits = [port_of[addresses[:6]]] if addresses[:6] in port_of else ports
                    due = time.monotonic() + delay
                    in_flight.extend((due, exit_, frame) for exit_ in exits if exit_ is not port)
        while in_flight and in_flight[0][0] <= time.monotonic():
            _, port, frame = in_flight.popleft()
            with contextlib.suppress(OSError):
                port.send(frame)


if __name__ == "__main__":
    listening = [listen(name) for name in sys.argv[2:]]
    print("ready", flush=True)
    pass_frames(float(sys.argv[1]), listening)
