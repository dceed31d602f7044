"""One stand-in machine: its keeper and descendants, its disk and its network card.

When `isolated`, the run has its own mount, process and network namespaces. Each machine then has a network
namespace on the run's bridge, and an ext4 image that forgets unsynced writes when the power is cut. Otherwise
it has a loopback address and a folder, and only faults of processes and files are possible.
"""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/support"))
from faulty_disk import Platter  # noqa: E402

PORT = 7000
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)
LOOP_DEVICE_MAJOR = 7
# Those that start() sets. A job must ask for them, or its nodes would be out of the faults' reach.
MACHINE_VARIABLES = ("CHAOS_MACHINE", "CHAOS_CLOCK_SKEW", "CHAOS_SYNC_LOG", "CHAOS_TRAIL", "CHAOS_TRAP", "LD_PRELOAD")


def shell(*words: object, text: str | None = None) -> None:
    subprocess.run(
        [str(word) for word in words], input=text, text=True, check=True, stdout=subprocess.DEVNULL
    )


def is_moving(pid: int) -> bool:
    try:
        states = [
            path.read_text().rpartition(") ")[2][0] for path in Path(f"/proc/{pid}").glob("task/*/stat")
        ]
    except OSError:  # a thread has just ended, so look again
        return True
    return any(state not in "TZ" for state in states)


@dataclass(frozen=True)
class Site:
    """Where a run happens. `logs` outlives the run, and `scratch` does not."""

    build: Path
    logs: Path
    scratch: Path
    isolated: bool

    @property
    def troth(self) -> Path:
        return self.build / "bin/troth"

    def address(self, host: int) -> str:
        return (
            f"10.0.0.{host}"
            if self.isolated
            else f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}.{host}"
        )

    def make_bridge(self) -> None:
        commands = [
            "link set lo up",
            "link add name hub address 02:00:00:00:00:fe up type bridge",  # or a new port could change it
            f"addr add {self.address(254)}/24 dev hub",
        ]
        shell("ip", "-batch", "-", text="\n".join(commands))


class Machine:
    def __init__(self, site: Site, index: int, disk_gib: int, disk_can_hang: bool) -> None:
        self.site = site
        self.name = f"m{index}"
        self.address = site.address(index + 1)
        self.contact = f"{self.address}:{PORT}"
        self.disk = site.scratch / self.name
        self.folder = self.disk / "troth"
        self.clock_skew = 0
        self.keeper: subprocess.Popen[bytes] | None = None
        self.enter: list[str] = []  # the words that run a command on this machine's network
        self.disk_is_read_only = False
        self._platter: Platter | None = None
        self._image = site.scratch / f"{self.name}.image"
        self._old_disk = site.scratch / f"{self.name}.old"
        self._was_restored = False
        self._mark = f"CHAOS_MACHINE={self.disk}\0".encode()
        self.disk.mkdir()
        if site.isolated:
            self._make_network_card()
            if disk_can_hang:
                self._platter = Platter(site.build / "tests/platter", self._image, disk_gib << 10)
            else:
                shell("truncate", "-s", f"{disk_gib}G", self._image)
            shell("mkfs.ext4", "-q", "-m0", "-N8192", "-Jsize=8", self._image)
            self._mount()

    def _make_network_card(self) -> None:
        namespace = self.site.scratch / f"{self.name}.net"
        namespace.touch()
        shell("unshare", f"--net={namespace}", "true")
        self.enter = ["nsenter", f"--net={namespace}"]
        shell(
            *f"ip link add name {self.name} up master hub type veth peer name card netns".split(), namespace
        )
        commands = ["link set lo up", "link set card up", f"addr add {self.address}/24 dev card"]
        shell(*self.enter, "ip", "-batch", "-", text="\n".join(commands))

    def _mount(self) -> None:
        shell("mount", "-o", "loop,discard,noinit_itable", self._image, self.disk)

    def start(self, options: list[str]) -> None:
        self.set_link("up")
        environment = os.environ | {
            "CHAOS_MACHINE": str(self.disk),
            "CHAOS_CLOCK_SKEW": str(self.clock_skew),
            "CHAOS_SYNC_LOG": str(self.site.scratch / "syncs"),
            "CHAOS_TRAIL": str(self.site.scratch / "trail"),
            "CHAOS_TRAP": str(self.site.scratch / "trap"),
            "LD_PRELOAD": str(self.site.build / "tests/chaos_shim.so"),
        }
        options = options + ["--restored"] * self._was_restored
        command = [*self.enter, str(self.site.troth), "keeper", "--dir", str(self.folder), *options]
        with (self.site.logs / f"{self.name}.log").open("ab") as log:
            self.keeper = subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def processes(self) -> dict[int, str]:
        """The role of each live process. Most inherit a variable from the keeper; etcd names the disk."""
        found = {}
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = (entry / "cmdline").read_bytes().split(b"\0")
                if words[0].endswith(b"etcd") and any(bytes(self.disk) + b"/" in word for word in words):
                    found[int(entry.name)] = "etcd"
                elif self._mark in (entry / "environ").read_bytes():
                    found[int(entry.name)] = "keeper" if b"keeper" in words else "node"
        return found

    def pids(self, role: str = "") -> list[int]:
        return sorted(pid for pid, its_role in self.processes().items() if role in ("", its_role))

    @staticmethod
    def send(pids: list[int], number: signal.Signals) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill_keeper(self) -> None:
        self.resume_disk()
        keeper, self.keeper = self.keeper, None
        if keeper:
            keeper.kill()
            keeper.wait()

    def kill(self) -> None:
        self.resume_disk()  # a process cannot die while it waits for one that hangs
        self.send(self.pids(), signal.SIGKILL)
        self.kill_keeper()
        while pids := self.pids():
            self.send(pids, signal.SIGKILL)
            time.sleep(0.01)

    def freeze(self) -> None:
        """Stops every process, including one that is being started, and gives them 2 s to come to rest."""
        self.send(self.pids(), signal.SIGSTOP)
        deadline = time.monotonic() + 2
        while (moving := [pid for pid in self.pids() if is_moving(pid)]) and time.monotonic() < deadline:
            self.send(moving, signal.SIGSTOP)
            time.sleep(0.005)

    def thaw(self) -> None:
        self.send(self.pids(), signal.SIGCONT)

    def cut_power(self) -> None:
        """Peers hear nothing, not even a reset, and the disk keeps only what had reached it."""
        self.set_link("down")
        self.kill()
        if not self.site.isolated:
            return
        disk = os.open(self._own_disk(), os.O_RDONLY)
        try:
            fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        finally:
            os.close(disk)
        for _ in range(200):  # a killed process holds its files a little longer than its environment
            if subprocess.run(["umount", self.disk], stderr=subprocess.DEVNULL).returncode == 0:
                self.disk_is_read_only = False
                return self._mount()
            time.sleep(0.1)
        raise RuntimeError(f"{self.disk} stays busy")

    def remember_disk(self) -> None:
        shutil.rmtree(self._old_disk, ignore_errors=True)
        self.freeze()
        shell("cp", "--archive", "--sparse=always", self.folder, self._old_disk)
        self.thaw()

    def replace_disk(self, old: bool) -> None:
        self.cut_power()
        shutil.rmtree(self.folder, ignore_errors=True)
        self._was_restored = old
        if old:
            shell("cp", "--archive", "--sparse=always", self._old_disk, self.folder)
            shell("sync", "--file-system", self.folder)

    def _own_disk(self) -> Path:
        if os.major(self.disk.stat().st_dev) != LOOP_DEVICE_MAJOR or not self.disk.is_mount():
            raise RuntimeError(f"{self.disk} is not this run's own image")
        return self.disk

    def hang_disk(self) -> None:
        """Below the page cache, so only what must reach the disk waits."""
        assert self._platter, "the scenario's shape needs disks_can_hang"
        self._platter.set(hangs=True)

    def resume_disk(self) -> None:
        if self._platter:
            self._platter.set()

    def abort_disk(self) -> None:
        """Makes it read-only until the power is next cut, as ext4 does after an error."""
        shell("mount", "-o", "remount,abort", self._own_disk())
        self.disk_is_read_only = True

    def fill_disk(self) -> None:
        with (self._own_disk() / "filler").open("ab") as filler:
            for step in (1 << 26, 1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)

    def free_disk(self) -> None:
        (self.disk / "filler").unlink(missing_ok=True)

    def files(self, under: str) -> list[Path]:
        """Without the named pipes that carry a running node's output."""
        paths = (Path(folder, name) for folder, _, names in os.walk(self.folder / under) for name in names)
        return sorted(path for path in paths if not path.is_fifo())

    def parts(self, job: str) -> set[tuple[int, ...]]:
        """The attempt, epoch and domain of each part of a checkpoint that it lists."""
        indexes = (self.folder / "checkpoints" / job / "parts").glob("[0-9]*")
        with contextlib.suppress(OSError):
            return {tuple(map(int, index.name.split("-"))) for index in indexes}
        return set()

    def has_last_copy(self, job: str, live: list["Machine"]) -> bool:
        """Of a part of the oldest cut that it keeps, which is the committed one."""
        own = self.parts(job)
        elsewhere = {part for other in live if other is not self for part in other.parts(job)}
        return any(part[:2] == min(own)[:2] for part in own - elsewhere)

    def set_link(self, state: str) -> None:
        if self.site.isolated:
            shell("ip", "link", "set", self.name, state)

    def filter_arrivals(self, *rules: str) -> None:
        chain = "add table ip chaos\nadd chain ip chaos in { type filter hook input priority 0; }\n"
        added = "".join(f"add rule ip chaos in iifname card {rule}\n" for rule in rules)
        shell(*self.enter, "nft", "-f", "-", text=chain + added)

    def counted_packets(self) -> int:
        """Those that met a rule with a counter."""
        rules = subprocess.check_output([*self.enter, "nft", "list", "ruleset"], text=True)
        return sum(int(count) for count in re.findall(r"counter packets (\d+)", rules))

    def throttle(self, megabits: int) -> None:
        """Queues up to 200 ms of what this machine sends."""
        queue = f"tbf rate {megabits}mbit burst 64k latency 200ms"
        shell(*self.enter, *f"tc qdisc replace dev card root {queue}".split())

    def mend_network(self) -> None:
        shell(*self.enter, "sh", "-c", "nft flush ruleset; tc qdisc del dev card root 2>/dev/null; true")

    def resident_bytes(self) -> int:
        """Of its largest node."""
        pages = [0]
        for pid in self.pids("node"):
            with contextlib.suppress(OSError):
                pages.append(int(Path(f"/proc/{pid}/statm").read_text().split()[1]))
        return max(pages) * os.sysconf("SC_PAGE_SIZE")

    def stored_bytes(self, under: str) -> int:
        total = 0
        for path in self.files(under):
            with contextlib.suppress(OSError):
                total += path.stat().st_size
        return total
