"""Clusters on networks where an address is not a plain IPv4 one that everybody can reach."""

import json
import os
import subprocess
import unittest

from harness import BIN, eventually
from isolation import isolate, shell
from named import NamedKeepers


def add_rules(rules: str, *prefix: str) -> None:
    subprocess.run([*prefix, "nft", "-f", "-"], input=rules, text=True, check=True)


class NetworkTest(NamedKeepers):
    def name_them(self, prefix: str) -> None:
        lines = ["127.0.0.1 localhost", *(f"{prefix}{index + 1} m{index}" for index in range(3)), ""]
        for index in range(3):
            (self.scratch / f"hosts{index}").write_text("\n".join(lines))

    def form(self) -> None:
        for index in range(3):
            self.keeper(index)
        self.assert_works(3, through=0)

    def assert_outlives_its_coordinator(self) -> None:
        self.form()
        folders = [self.folder(f"m{index}") for index in range(3)]
        self.dir = folders[0]
        eventually("etcd is on all three", lambda: (catalog := self.status()["catalog"])["backend"] == "etcd"
                   and len(catalog["holders"]) == 3 and not catalog["healing"])
        coordinator = int(self.status()["coordinator"][1:])
        self.keepers[coordinator].kill()
        self.dir = folders[(coordinator + 1) % 3]
        report = self.assert_hlu_right(self.submit_hlu())
        self.assertGreater(report["network_bytes"], 0)

    def test_machines_that_have_only_ipv6(self) -> None:
        shell("ip address add fd00::fe/64 dev switch nodad")
        for index in range(3):
            shell(f"ip -n m{index} -4 address flush dev wire")
            shell(f"ip -n m{index} address add fd00::{index + 1}/64 dev wire nodad")
        self.name_them("fd00::")
        self.assert_outlives_its_coordinator()
        self.assertEqual(self.machine("m1")["address"], "[fd00::2]:7000")

    def test_machines_whose_addresses_are_translated(self) -> None:
        for index in range(3):
            inner, outer = f"10.0.0.{index + 1}", f"10.5.0.{index + 1}"
            shell(f"ip route add {outer} via {inner}")
            for other in range(3):
                shell(f"ip -n m{other} route add {outer} via {inner}")
            chains = (f"chain {hook} {{ type nat hook {hook} priority -100; ip daddr {outer} dnat to {inner}; }};"
                      for hook in ("prerouting", "output"))
            add_rules(f"table ip nat {{ {' '.join(chains)} }}", "nsenter", f"--net=/run/netns/m{index}")
        self.name_them("10.5.0.")
        self.assert_outlives_its_coordinator()
        self.assertEqual(self.machine("m1")["address"], "10.5.0.2:7000")

    def test_a_client_that_reaches_one_port_of_one_keeper(self) -> None:
        self.form()
        self.dir = self.folder("m0")
        door = next(each["address"] for each in self.status()["machines"] if each["parent"])
        self.dir = self.scratch / "client"
        self.dir.mkdir(mode=0o700)
        subprocess.run(["cp", "-a", self.scratch / "secret", self.dir / "credentials"], check=True)
        for fate in ("reject", "drop"):
            with self.subTest(fate):
                add_rules("table ip door { chain out { type filter hook output priority 0; "
                          f"ip daddr {door.split(':')[0]} tcp dport 7000 accept; ip daddr 10.0.0.0/24 {fate}; }}; }}")
                try:
                    self.use_through(door)
                finally:
                    shell("nft delete table ip door")

    def use_through(self, door: str) -> None:
        (self.scratch / "large").write_bytes(os.urandom(8 << 20))
        job = self.troth("submit", "--connect", door, "--input", "large", "--", BIN / "fib", 20).strip()
        self.assertEqual(self.troth("wait", "--connect", door, job).strip(), "6765")
        self.assertEqual(self.troth("result", "--connect", door, job).strip(), "6765")
        self.assertEqual(len(json.loads(self.troth("status", "--connect", door, "--json"))["machines"]), 3)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
