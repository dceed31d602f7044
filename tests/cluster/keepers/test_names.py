"""Keepers that find each other by name, as the manual starts them. Each has its own network and hosts file."""

import signal
import subprocess
import unittest

from harness import BIN, ClusterTest, eventually
from isolation import isolate, shell


class NameTest(ClusterTest):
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

    def test_machines_join_and_restart_after_the_first_name_has_gone(self) -> None:
        for index in range(3):
            self.keeper(index)
        self.assert_works(3, through=1)
        self.end(self.keepers[0])
        self.publish(1, 2, 3)
        self.keeper(3, join="m1")
        self.assert_works(3, through=3)
        self.end(self.keepers[2])
        self.keeper(2)
        self.assert_works(3, through=2)

    def test_every_keeper_may_start_before_the_first_name_exists(self) -> None:
        self.publish(1, 2)
        for index in range(3):
            self.keeper(index, advertise=f"10.0.0.{index + 1}")
            eventually("it says what it waits for", lambda: "--join m0:7000 is not found" in self.said(index))
        self.publish(0, 1, 2)
        self.assert_works(3, through=1)

    def test_a_cluster_forms_though_each_host_has_its_own_name_on_loopback(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        shell("ip -n m1 address add 10.9.0.1/24 dev wire")
        for index in range(3):
            self.keeper(index)
        self.assert_works(3, through=1)

    def test_keepers_that_listen_at_such_a_name_are_found_from_their_own_host_and_others(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        self.keeper(0, listen="m0:7000")
        self.keeper(1, host=0, listen="m0:7100")
        self.keeper(2, listen="m2:7000")
        self.assert_works(3, through=1)

    def test_a_first_machine_with_two_such_addresses_asks_which(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        shell("ip -n m0 address add 10.9.0.1/24 dev wire")
        self.keeper(0)
        self.assertEqual(self.keepers[0].wait(60), 1)
        self.assertIn("several others: 10.0.0.1, 10.9.0.1; give --advertise", self.said(0))

    def test_a_first_machine_that_advertises_loopback_takes_in_no_distant_one(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        self.keeper(0, advertise="127.0.1.1")
        self.keeper(1, advertise="10.0.0.2")
        self.assertEqual(self.keepers[1].wait(60), 1)
        self.assertIn("loopback address, which 10.0.0.2 cannot reach", self.said(1))


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
