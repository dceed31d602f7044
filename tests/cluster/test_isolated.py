"""Partitions and full disks. Each machine has a network namespace and a small disk of its own.

Run as a program, it first enters namespaces in which it may make those, or exits with 77 if it cannot.
"""

import contextlib
import ctypes
import json
import os
import re
import shutil
import signal
import subprocess
import time
import unittest
from typing import Any

from harness import BIN, ClusterTest, eventually
from isolation import isolate, shell

NOBODY = "02:00:00:00:00:01"


class IsolatedCase(ClusterTest):
    def keeper_options(self) -> tuple[object, ...]:
        """Further ones for up_apart(), which has made the switch by then."""
        return ()

    def up_apart(self, count: int, disk: str = "600m") -> None:
        self.names = [f"m{index}" for index in range(count)]
        shell("ip link add switch up type bridge")
        self.addCleanup(shell, "ip link delete switch")
        shell("ip address add 10.0.0.254/24 dev switch")
        self.succeed("credentials", self.scratch / "secret")
        options = self.keeper_options()
        for name in self.names:
            self.folder(name).mkdir(parents=True)
            shell(f"mount -t tmpfs -o size={disk} disk {self.folder(name)}")
            self.addCleanup(shell, f"umount --lazy {self.folder(name)}")
            self.addCleanup(self.keep_log, name)
            shell(f"ip netns add {name}")
            self.addCleanup(shell, f"ip netns delete {name}")
            shell(f"ip link add to-{name} up master switch type veth peer name wire netns {name}")
            self.addCleanup(shell, f"ip link delete to-{name}")
            for step in (f"address add {self.host(name)}/24 dev wire", "link set wire up", "link set lo up"):
                shell(f"ip -n {name} {step}")
            subprocess.run(
                [
                    "nsenter",
                    f"--net=/run/netns/{name}",
                    BIN / "troth",
                    "keeper",
                    "--dir",
                    self.folder(name),
                    "--name",
                    name,
                    "--credentials",
                    self.scratch / "secret",
                    "--subnet",
                    "10.0.0.0/24",
                    "--listen",
                    "0.0.0.0:7000",
                    "--ports",
                    "7001-7020",
                    "--join",
                    "10.0.0.1:7000",
                    "--machines",
                    str(count),
                    "--nodes",
                    "1",
                    "--workers",
                    "1",
                    "--detach",
                    *map(str, options),
                ],
                env=self.environment,
                stdout=subprocess.DEVNULL,
                check=True,
            )
        shutil.copytree(self.scratch / "secret", self.dir / "credentials")
        self.troth("ready", "--machines", count)

    def keep_log(self, name: str) -> None:
        """Its disk is about to go, and a test that fails keeps only the scratch folder."""
        with contextlib.suppress(OSError):
            shutil.copy(self.folder(name) / "keeper.log", self.scratch / f"{name}-keeper.log")

    def host(self, name: str) -> str:
        return f"10.0.0.{self.names.index(name) + 1}"

    def mute(self, senders: list[str], receivers: list[str]) -> None:
        """What the senders send to the receivers goes to a hardware address that nobody has."""
        for sender in senders:
            for receiver in receivers:
                shell(f"ip -n {sender} neighbour replace {self.host(receiver)} lladdr {NOBODY} dev wire")

    def split(self, side: list[str]) -> list[str]:
        rest = [name for name in self.names if name not in side]
        self.mute(side, rest)
        self.mute(rest, side)
        return rest

    def heal(self) -> None:
        for name in self.names:
            shell(f"ip -n {name} neighbour flush dev wire nud permanent")

    def seen_from(self, name: str) -> Any:
        return json.loads(self.troth("status", "--json", "--connect", f"{self.host(name)}:7000"))

    def await_all_up(self) -> None:
        self.troth("ready", "--machines", len(self.names))

    def bystanders(self) -> list[str]:
        coordinator = self.status()["coordinator"]
        return [name for name in self.names if name != coordinator]


class PartitionTest(IsolatedCase):
    def test_the_majority_finishes_the_job_without_the_coordinator(self) -> None:
        self.up_apart(3)
        job = self.submit_held()
        self.await_checkpoint(job)
        old = self.status()["coordinator"]
        rest = self.split([old])
        self.release()
        self.assertEqual({copy["machine"] for copy in self.wait(job)["result_copies"]}, set(rest))
        self.heal()
        self.await_all_up()
        eventually("it knows", lambda: [each["state"] for each in self.seen_from(old)["jobs"]] == ["done"])

    def test_a_machine_that_can_only_listen_is_left_out(self) -> None:
        self.up_apart(3)
        job = self.submit_held()
        self.await_checkpoint(job)
        victim = self.bystanders()[0]
        self.mute([victim], [name for name in self.names if name != victim])
        self.await_checkpoint(job, attempt=2)
        self.release()
        self.assertEqual(self.wait(job)["machines"], 2)

    def test_two_machines_apart_stall_until_they_meet(self) -> None:
        self.up_apart(2)
        job = self.submit_held()
        self.await_checkpoint(job)
        self.split(["m0"])
        self.release()
        eventually("both say why", lambda: all(self.seen_from(name)["problem"] for name in self.names))
        self.assertEqual(self.job(job)["state"], "running")
        self.heal()
        self.assertEqual(len({copy["machine"] for copy in self.wait(job)["result_copies"]}), 2)

    def test_real_nodes_get_round_one_broken_link(self) -> None:
        self.up_apart(3)
        job = self.submit_hlu("small", systems=1)  # one system needs every link
        self.await_checkpoint(job)
        first, second = self.bystanders()
        self.mute([first], [second])
        report = self.assert_hlu_right(job)
        self.assertEqual((report["attempts"], report["machines"]), (1, 3), report["history"])

    def test_separate_systems_end_whether_or_not_they_need_a_broken_link(self) -> None:
        self.up_apart(3)
        job = self.submit_hlu()
        self.await_checkpoint(job)
        first, second = self.bystanders()
        self.mute([first], [second])
        report = self.assert_hlu_right(job)
        if report["attempts"] > 1:
            self.assertEqual(report["machines"], 2)
            self.assertGreater(report["restored_tasks"], 0)

    def test_a_keeper_that_cannot_reach_the_coordinator_goes_through_another(self) -> None:
        self.up_apart(3)
        before = self.status()
        first, second = self.bystanders()
        self.mute([first], [before["coordinator"]])
        eventually("it has a relay", lambda: self.machine(first)["parent"] == second)
        self.assertEqual(self.status()["term"], before["term"])


class HalfBrokenTest(IsolatedCase):
    def drop(self, name: str, packets: str) -> None:
        rule = f'table ip gray {{ chain c {{ type filter hook input priority 0; iifname "wire" {packets} drop; }}; }}'
        subprocess.run(["nsenter", f"--net=/run/netns/{name}", "nft", "-f", "-"], input=rule, text=True, check=True)

    def assert_left_out(self, name: str, job: str) -> None:
        address = self.host(next(each for each in self.names if each != name)) + ":7000"

        def is_down() -> bool:
            status, output, _ = self.attempt("status", "--dir", self.dir, "--json", "--connect", address)
            machines = json.loads(output)["machines"] if status == 0 else []
            return any((each["name"], each["state"]) == (name, "down") for each in machines)

        eventually(f"{name} is given up", is_down)
        self.release()
        for each in (job, self.submit("--rounds", 1)):
            self.assertNotIn(name, [copy["machine"] for copy in self.wait(each)["result_copies"]])

    def begin(self, *arguments: object) -> tuple[str, str]:
        self.up_apart(4)
        job = self.submit_held(*arguments)
        self.await_checkpoint(job)
        return self.status()["coordinator"], job

    def test_a_coordinator_that_takes_no_new_connections_is_replaced_and_later_used_again(self) -> None:
        coordinator, job = self.begin()
        self.drop(coordinator, "tcp flags & (syn|ack) == syn")
        self.assert_left_out(coordinator, job)
        self.assertIn("new connections", self.machine(coordinator)["fault"])
        shell(f"nsenter --net=/run/netns/{coordinator} nft flush ruleset")
        self.await_all_up()

    def test_a_coordinator_that_drops_large_packets_is_replaced(self) -> None:
        coordinator, job = self.begin()
        self.drop(coordinator, "meta length > 1400")
        self.assert_left_out(coordinator, job)

    def test_a_machine_that_can_join_but_never_gets_the_board_is_left_out(self) -> None:
        _, job = self.begin("--say", "x" * 2000)  # so that its order needs a full packet
        victim = self.bystanders()[-1]
        self.drop(victim, "meta length > 1400")
        os.kill(self.node_pid(self.bystanders()[0]), signal.SIGKILL)
        self.assert_left_out(victim, job)

    def test_a_coordinator_whose_disk_hangs_resigns(self) -> None:
        self.up_apart(4)
        old = self.machine(self.status()["coordinator"])
        job = self.submit_held()
        self.await_checkpoint(job)
        # A file system in user space that nobody serves holds every call for ever.
        try:
            device = os.open("/dev/fuse", os.O_RDWR)
        except OSError:
            self.skipTest("there is no /dev/fuse")
        self.addCleanup(os.close, device)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        folder = bytes(self.folder(old["name"]) / "checkpoints")
        if ctypes.CDLL(None).mount(b"hung", folder, b"fuse", 0, options) != 0:
            self.skipTest("FUSE cannot be mounted here")
        self.assert_left_out(old["name"], job)
        self.assertEqual(self.machine(old["name"])["fault"], "its disk does not answer")
        self.assertNotEqual(self.status()["coordinator"], old["name"])


class SlowLinkTest(IsolatedCase):
    def test_saturated_links_evict_nobody(self) -> None:
        self.up_apart(3)
        for name in self.names:
            shell(f"tc -n {name} qdisc add dev wire root tbf rate 20mbit burst 32kb latency 300ms")
        report = self.wait(self.submit("--rounds", 1, "--checkpoint-bytes", 25_000_000))
        self.assertEqual((report["attempts"], report["checkpoints"], self.status()["term"]), (1, 1, 1))


class FullDiskTest(IsolatedCase):
    def fill(self, name: str) -> None:
        with self.assertRaises(OSError), open(self.folder(name) / "ballast", "wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 20))

    def test_a_job_goes_round_the_coordinators_full_disk(self) -> None:
        self.up_apart(3)
        full = self.status()["coordinator"]
        self.fill(full)
        self.assertNotIn(
            full, [copy["machine"] for copy in self.wait(self.submit("--rounds", 1))["result_copies"]]
        )

    def test_the_cached_inputs_of_ended_jobs_give_way_to_a_new_one(self) -> None:
        self.up_apart(1, "200m")
        for number in range(5):
            (self.scratch / "input").write_bytes(bytes([number]) * (45 << 20))
            self.wait(self.troth("submit", "--input", "input", "--", BIN / "fib", 5).strip())
            time.sleep(2)  # a file that was used just now stays

    def test_a_flood_of_output_is_cut_and_keeps_its_end(self) -> None:
        for disk, most_mib, reason in (("200m", 2, "nearly full"), ("2g", 257, "256 MiB")):
            with self.subTest(disk):
                self.setUp()
                self.up_apart(1, disk)
                job = self.submit("--print-mib", 300)
                self.assertEqual(self.wait(job)["attempts"], 1)
                (log,) = self.folder("m0").glob(f"logs/{job}/*.log")
                self.assertLess(log.stat().st_size, most_mib << 20)
                end = log.read_bytes()[-20_000:].decode()
                self.assertRegex(end, f"the output is cut here, since .*{reason}.*\\ntroth: \\d+ bytes are left out")
                self.assertTrue(end.endswith("the last words\n"))
                self.doCleanups()

    def test_a_trace_is_cut_before_it_fills_the_disk(self) -> None:
        self.up_apart(1, "200m")
        job = self.troth("submit", "--trace", "--", BIN / "fib", 27).strip()
        self.wait(job)
        self.assertLess(sum(each.stat().st_size for each in self.folder("m0").glob(f"logs/{job}/*")), 2 << 20)
        _, output, errors = self.attempt("trace", "--dir", self.dir, job)
        self.assertIn("the trace from m0 was cut", output + errors)

    def test_a_lone_machine_goes_on_once_it_has_room(self) -> None:
        self.up_apart(1)
        job = self.submit_held()
        self.await_checkpoint(job)
        self.fill("m0")
        self.release()
        eventually(
            "status says why", lambda: re.search("disk is full|No space left", self.job(job)["waiting"])
        )
        # The end of the first attempt may have freed room for a small job's record.
        small = self.start("submit", "--dir", self.dir, *self.scripted("--rounds", 1))
        self.assert_refused("full", "submit", "--dir", self.dir, "--", BIN / "troth")
        (self.folder("m0") / "ballast").unlink()
        self.assertEqual(self.wait(job)["result"], "hello")
        accepted, complaint = small.communicate()
        if small.returncode == 0:
            self.assertEqual(self.wait(accepted.strip())["result"], "hello")
        else:
            self.assertRegex(complaint, "is full|No space left")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
