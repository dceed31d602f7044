"""Keepers that find each other by name, as the manual starts them. Each has its own network and hosts file."""

import signal
import subprocess

from harness import BIN, ClusterTest, eventually
from isolation import shell


class NamedKeepers(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        shell("ip link add switch up type bridge")
        self.addCleanup(shell, "ip link delete switch")
        shell("ip address add 10.0.0.254/24 dev switch")
        self.succeed("credentials", self.scratch / "secret")
        (self.scratch / "nsswitch").write_text("passwd: files\ngroup: files\nhosts: files\n")
        self.keepers: dict[int, "subprocess.Popen[bytes]"] = {}
        for index in range(4):
            shell(f"ip netns add m{index}")
            self.addCleanup(shell, f"ip netns delete m{index}")
            shell(f"ip link add to-m{index} up master switch type veth peer name wire netns m{index}")
            self.addCleanup(shell, f"ip link delete to-m{index}")
            for step in (f"address add 10.0.0.{index + 1}/24 dev wire", "link set wire up", "link set lo up"):
                shell(f"ip -n m{index} {step}")
        self.publish(0, 1, 2, 3)

    def publish(self, *named: int, own_on_loopback: bool = False) -> None:
        for index in range(4):
            lines = [f"127.0.1.1 m{index}"] * own_on_loopback
            lines += [f"10.0.0.{each + 1} m{each}" for each in named if not own_on_loopback or each != index]
            (self.scratch / f"hosts{index}").write_text("\n".join(["127.0.0.1 localhost", *lines, ""]))

    def keeper(self, index: int, join: str = "m0", advertise: str = "", host: int | None = None,
               listen: str = "0.0.0.0:7000") -> None:
        host = index if host is None else host
        script = (f"hostname m{host}; mount --bind {self.scratch}/hosts{host} /etc/hosts; "
                  f'mount --bind {self.scratch}/nsswitch /etc/nsswitch.conf; exec "$@"')
        options = (f"--name m{index} --machines 3 --join {join}:7000 --listen {listen} --ports 7001-7099 "
                   f"--workers 1 --advertise {advertise or f'm{host}'}")
        with open(self.scratch / f"said{index}", "w") as said:
            self.keepers[index] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/m{host}", "unshare", "-mu", "sh", "-c", script, "-", BIN / "troth",
                 "keeper", "--dir", self.folder(f"m{index}"), "--credentials", self.scratch / "secret",
                 *options.split()], env=self.environment, stderr=said)
        self.addCleanup(self.end, self.keepers[index])

    def end(self, keeper: "subprocess.Popen[bytes]") -> None:
        keeper.send_signal(signal.SIGTERM)
        keeper.wait()

    def said(self, index: int) -> str:
        return (self.scratch / f"said{index}").read_text()

    def assert_works(self, machines: int, through: int) -> None:
        self.dir, cluster = self.folder(f"m{through}"), self.dir
        eventually("it has started", (self.dir / "address").exists)
        self.troth("ready", "--machines", machines, "--timeout", 80)
        self.assertEqual(self.wait(self.submit())["machines"], machines)
        self.dir = cluster
