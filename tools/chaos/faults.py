"""The faults. Each lasts until Cluster.heal(), and may hit a machine that another fault has already hit."""

import contextlib
import os
import random
import re
import signal
from pathlib import Path
from typing import Callable

from cluster import Cluster, eventually, file_of
from machine import Machine

Fault = Callable[[Machine], None]


def damage(path: Path, rng: random.Random) -> None:
    """Flips a bit, cuts the file short or deletes it, unless it has gone already."""
    way, where = rng.choice(["flip", "flip", "cut", "delete"]), rng.random()
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        offset = int(file.seek(0, 2) * where)
        file.seek(offset)
        if way == "flip" and (byte := file.read(1)):
            file.seek(offset)
            file.write(bytes([byte[0] ^ 1]))
        elif way == "cut":
            file.truncate(offset)
        elif way == "delete":
            path.unlink()


def decay(path: Path, rng: random.Random, within: bytes = b"") -> int:
    """Flips a bit in each place that holds `within`, or else anywhere, and keeps the file's size and time."""
    flips = 0
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        before, data = os.fstat(file.fileno()), file.read()
        starts = [found.start() for found in re.finditer(re.escape(within), data)] if within else [0]
        for start in starts if data else []:
            offset = start + rng.randrange(len(within or data))
            flips += os.pwrite(file.fileno(), bytes([data[offset] ^ 1]), offset)
        os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))
    return flips


class Faults:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.cluster, self.machines, self.rng = cluster, cluster.machines, rng

    def harmless(self) -> list[Fault]:
        """Faults that destroy nothing that was synced, so that no number of them may lose a job."""
        faults: list[Fault] = [
            *(
                self.kill_node,
                self.kill_node,
                self.kill_keeper,
                self.kill_etcd,
                self.kill_machine,
                self.power_loss,
            ),
            *(self.pause_node, self.pause_keeper, self.pause_machine, self.pause_machine, self.skew_clock),
            *(
                self.kill_around_sync,
                self.kill_around_sync,
                self.corrupt_checkpoints,
                self.power_loss_everywhere,
            ),
        ]
        if self.cluster.site.isolated:
            faults.append(self.fill_disk)
        if self.cluster.site.isolated and len(self.machines) > 1:
            faults += [self.isolate, self.split_evenly, self.split_apart, self.deafen, self.break_link]
            faults += [self.reset_connections, self.lose_packets, self.throttle]
        return faults

    def destructive(self) -> list[Fault]:
        """Faults that destroy one machine's copies. The cluster must be whole before each."""
        disks: list[Fault] = [self.old_disk, self.empty_disk] if len(self.machines) > 1 else []
        return [self.corrupt_results, *disks]

    def inject(self, fault: Fault, machine: Machine) -> None:
        self.cluster.record.add("fault", name=fault.__name__, machine=machine.name)
        fault(machine)

    def _others(self, machine: Machine) -> list[Machine]:
        others = [other for other in self.machines if other is not machine]
        return self.rng.sample(others, len(others))

    def _signal_node(self, machine: Machine, number: signal.Signals) -> None:
        """A machine with no node at the moment passes the fault on to another."""
        where = self.rng.random()
        for candidate in [machine, *self._others(machine)]:
            if pids := candidate.pids("node"):
                return candidate.send([pids[int(where * len(pids))]], number)

    def kill_node(self, machine: Machine) -> None:
        self._signal_node(machine, signal.SIGKILL)

    def ring_alarm(self, machine: Machine) -> None:
        """Ends a node as a timer that its own program set would."""
        self._signal_node(machine, signal.SIGALRM)

    def kill_keeper(self, machine: Machine) -> None:
        machine.kill_keeper()

    def kill_etcd(self, machine: Machine) -> None:
        machine.send(machine.pids("etcd"), signal.SIGKILL)

    def kill_machine(self, machine: Machine) -> None:
        machine.kill()

    def power_loss(self, machine: Machine) -> None:
        machine.cut_power()

    def power_loss_everywhere(self, _: Machine) -> None:
        for step in (Machine.freeze, Machine.cut_power):
            for machine in self.machines:
                step(machine)

    def kill_around_sync(self, _: Machine) -> None:
        """The next holder to sync a result or an input loses power just before or just after."""
        trap = self.set_trap(self.rng.choice(["before", "after"]))
        self.await_trap(trap, 4)

    def set_trap(self, moment: str) -> Path:
        trap = self.cluster.site.scratch / f"trap.{moment}"
        trap.touch()
        return trap

    def await_trap(self, trap: Path, seconds: float) -> bool:
        eventually(lambda: not trap.exists(), seconds, pause=0.005)
        with contextlib.suppress(FileNotFoundError):
            trap.unlink()
            return False

        def caught() -> list[Machine]:
            return [each for each in self.machines if each.keeper and each.keeper.poll() == -signal.SIGKILL]

        eventually(caught, 10, pause=0.005)
        for machine in caught():
            self.inject(self.power_loss, machine)
        return True

    def pause_node(self, machine: Machine) -> None:
        self._signal_node(machine, signal.SIGSTOP)

    def pause_keeper(self, machine: Machine) -> None:
        machine.send(machine.pids("keeper"), signal.SIGSTOP)

    def pause_etcd(self, machine: Machine) -> None:
        machine.send(machine.pids("etcd"), signal.SIGSTOP)

    def pause_machine(self, machine: Machine) -> None:
        machine.freeze()

    def skew_clock(self, machine: Machine) -> None:
        machine.clock_skew = self.rng.choice([-1, 1]) * self.rng.choice([5, 3600, 3 * 86400, 400 * 86400])
        machine.kill()
        self.cluster.restart(machine)

    def old_disk(self, machine: Machine) -> None:
        """Goes back to the disk that Machine.remember_disk() saw."""
        machine.replace_disk(old=True)

    def empty_disk(self, machine: Machine) -> None:
        machine.replace_disk(old=False)

    def fill_disk(self, machine: Machine) -> None:
        machine.fill_disk()

    def corrupt_checkpoints(self, machine: Machine) -> None:
        """Damages one machine's files or everyone's, and then forces a restore."""
        rng = random.Random(self.rng.random())
        for victim in rng.choice([[machine], self.machines]):
            for path in victim.files("checkpoints"):
                if rng.random() < 0.5:
                    with contextlib.suppress(OSError):  # its disk may be full
                        damage(path, rng)
        self.kill_node(machine)

    def corrupt_results(self, machine: Machine) -> None:
        rng = random.Random(self.rng.random())
        for job in self.cluster.latest["jobs"]:
            for copy in [copy for copy in job["result_copies"] if copy["machine"] == machine.name][:1]:
                damage(Path(file_of(copy)), rng)

    def corrupt_kept_files(self, machine: Machine) -> None:
        """Damages its programs, inputs, messages, emitted files, results and segments."""
        rng = random.Random(self.rng.random())
        for path in machine.files("kept"):
            with contextlib.suppress(OSError):  # a program that is running cannot be written
                damage(path, rng)

    def _filter(self, machine: Machine, *rules: str) -> None:
        self.cluster.disturbed.add(machine)
        machine.filter_arrivals(*rules)

    def partition(self, sides: list[list[Machine]]) -> None:
        for side in sides:
            strangers = [other for others in sides if others is not side for other in others]
            for machine in side:
                self._filter(machine, *(f"ip saddr {other.address} drop" for other in strangers))

    def isolate(self, machine: Machine) -> None:
        self.partition([[machine], self._others(machine)])

    def split_evenly(self, machine: Machine) -> None:
        order = [machine, *self._others(machine)]
        self.partition([order[: len(order) // 2], order[len(order) // 2 :]])

    def split_apart(self, _: Machine) -> None:
        self.partition([[machine] for machine in self.machines])

    def deafen(self, machine: Machine) -> None:
        """A one-way partition: it hears nothing, or only the connections that it opened itself."""
        what = self.rng.choice(["", "tcp dport 7000-7999"])
        self._filter(machine, *(f"ip saddr {other.address} {what} drop" for other in self._others(machine)))

    def break_link(self, machine: Machine) -> None:
        self.partition([[machine], self._others(machine)[:1]])

    def reset_connections(self, machine: Machine) -> None:
        self._filter(machine, "meta l4proto tcp numgen random mod 100 < 10 reject with tcp reset")

    def lose_packets(self, machine: Machine) -> None:
        self._filter(machine, f"numgen random mod 100 < {self.rng.choice([2, 10, 30])} drop")

    def throttle(self, machine: Machine) -> None:
        self.cluster.disturbed.add(machine)
        machine.throttle(self.rng.choice([5, 20, 50]))

    def garble_packets(self, machine: Machine) -> None:
        """Its card changes a byte of some packets, on every port, after TCP's checksum has been checked."""
        rules = [
            f"meta l4proto tcp meta length > {offset + 40} numgen random mod {one_in} == 0 "
            f"counter @th,{offset * 8},8 set {self.rng.randrange(256)}"
            for offset, one_in in ((self.rng.randint(32, 40), 1500), (self.rng.randint(41, 200), 400), (1400, 100))
        ]
        self._filter(machine, *rules)

    def drop_large_packets(self, machine: Machine) -> None:
        others = self._others(machine)
        self._filter(machine, *(f"ip saddr {other.address} meta length > 1400 drop" for other in others))

    def refuse_new_connections(self, machine: Machine) -> None:
        """A node dies too, so that new ones are needed."""
        self._filter(machine, "tcp flags & (syn|ack) == syn drop")
        self.kill_node(machine)

    def lose_many_packets(self, machine: Machine) -> None:
        self._filter(machine, "numgen random mod 100 < 40 drop")

    def choke(self, machine: Machine) -> None:
        self.cluster.disturbed.add(machine)
        machine.throttle(1)

    def hang_disk(self, machine: Machine) -> None:
        machine.hang_disk()

    def read_only_disk(self, machine: Machine) -> None:
        machine.abort_disk()
