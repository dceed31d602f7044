"""A catalog that takes long to send. Run as a program, it first enters a network of its own."""

import unittest

from cluster import SUBNET, ClusterTest, Machine, wait_until
from isolation import isolate, shell


class SlowLink(ClusterTest):
    def test_a_large_catalog_moves_however_long_that_takes(self) -> None:
        (first,) = self.start_cluster(1)
        for number in range(4):
            first.put(f"large {number}", "x" * 500_000)
        shell("ip link set lo mtu 1500")
        shell("tc qdisc add dev lo root tbf rate 1400kbit burst 20k latency 200ms")  # 12 s for each of three trips
        self.addCleanup(shell, "tc qdisc delete dev lo root")
        second = self.add_machine()
        wait_until(lambda: first.health()["backend"] == "mirror", "the first has moved")
        self.wait_for_holders("mirror", self.machines)
        self.assertEqual(second.keys(), {"job 0"})

    def test_a_large_catalog_opens_after_a_restart(self) -> None:
        # None is at 127.0.0.1, where each reads its own copy, and which is not slowed.
        self.machines = machines = [Machine(self.root, index) for index in (1, 2, 3)]
        machines[0].start("create", 3)
        for machine in machines[1:]:
            machine.join(machines[0])
        machines[0].put("job 0")
        for number in range(10):
            machines[0].put(f"large {number}", "x" * 240_000)
        self.kill_all()
        shell("ip link set lo mtu 1500")
        shell("tc qdisc add dev lo root handle 1: htb")
        self.addCleanup(shell, "tc qdisc delete dev lo root")
        for host in (2, 3, 4):
            shell(f"tc class add dev lo parent 1: classid 1:{host} htb rate 4mbit quantum 1514")
            shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {SUBNET}.{host} flowid 1:{host}")
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0"})


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
