"""However many commands retire machines, they stop one at a time."""

import contextlib
import os
import signal
import subprocess
from typing import Any

from harness import PROTOCOL, eventually
from test_lives import CallerCase


class DepartureTest(CallerCase):
    def addresses(self) -> dict[str, str]:
        return {machine["name"]: machine["address"] for machine in self.status()["machines"]}

    def ask_to_retire(self, address: str, machine: str) -> Any:
        """The first step of `troth retire`. Only a coordinator says what it waits for."""
        return self.call(address, {"type": "retire", "format": PROTOCOL, "machine": machine}).get("waiting")

    def settle(self) -> list[str]:
        eventually("the catalog has its holders", lambda: not self.status()["catalog"]["healing"])
        return list(self.status()["catalog"]["holders"])

    def retire_holders_at_once(self, *options: object) -> None:
        self.up(4, *options)
        holders = self.settle()
        staying = self.addresses().keys() - holders
        commands = [self.start("retire", "--dir", self.dir, "--timeout", 80, name) for name in holders]
        errors = [command.communicate()[1] for command in commands]
        self.assertEqual([command.returncode for command in commands], [0] * len(holders), errors)
        self.assertEqual(self.addresses().keys(), staying)
        self.nightly()

    def assert_ready_waits_for_a_replacement(self) -> None:
        victim = max(set(self.settle()) - {self.status()["coordinator"]})
        self.kill_machines(victim)
        self.troth("ready", "--machines", 3)
        self.assertEqual(set(self.status()["catalog"]["holders"]), self.addresses().keys() - {victim})

    def test_ready_waits_until_a_dead_holder_is_replaced(self) -> None:
        self.up(4)
        for _ in range(4):
            self.assert_ready_waits_for_a_replacement()
            self.troth("up")

    def test_ready_waits_for_a_new_holder_that_is_slow(self) -> None:
        etcd = self.scratch / "slow-etcd"
        etcd.write_text('#!/bin/sh\ncase "$*" in *state=existing*) sleep 12 ;; esac\nexec etcd "$@"\n')
        etcd.chmod(0o755)
        self.up(4, "--etcd", etcd)
        self.assert_ready_waits_for_a_replacement()

    def test_a_machine_that_is_given_up_for_a_moment_is_retired_all_the_same(self) -> None:
        self.up(4)
        (spare,) = self.addresses().keys() - self.settle()
        pid = self.machine(spare)["keeper_pid"]
        os.kill(pid, signal.SIGSTOP)
        eventually("it is given up", lambda: self.machine(spare)["state"] == "down")
        command = self.start("retire", "--dir", self.dir, "--connect", self.coordinator(), spare)
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(1)  # for the coordinator to refuse it
        os.kill(pid, signal.SIGCONT)
        errors = command.communicate()[1]
        self.assertEqual(command.returncode, 0, errors)
        self.assertNotIn(spare, self.addresses())

    def test_every_member_of_etcd_is_retired_at_once(self) -> None:
        self.retire_holders_at_once()

    def test_both_holders_of_a_mirror_are_retired_at_once(self) -> None:
        (self.scratch / "not-a-program").touch()
        self.retire_holders_at_once("--etcd", self.scratch / "not-a-program")

    def test_a_command_that_stood_still_cannot_stop_a_machine_in_the_turn_of_another(self) -> None:
        self.up(3)
        self.settle()
        addresses, coordinator = self.addresses(), self.coordinator()
        eventually("m1 may go", lambda: self.ask_to_retire(coordinator, "m1") == "")
        answer = self.call(addresses["m2"], {"type": "stop", "format": PROTOCOL, "retire": True})
        self.assertEqual(answer, {"waiting": "m1 is being retired first"})
        self.assertFalse((self.folder("m2") / "retired").exists())
        self.troth("retire", "m2")  # nobody renews the turn of m1
        self.assertEqual(self.addresses().keys(), {"m0", "m1"})

    def test_the_next_coordinator_knows_whose_turn_it_is(self) -> None:
        self.up(4)
        self.settle()
        others = self.addresses()
        old = self.machine(self.status()["coordinator"])
        del others[old["name"]]
        first, second, _ = others
        eventually("it may go", lambda: self.ask_to_retire(old["address"], first) == "")
        os.kill(old["keeper_pid"], signal.SIGKILL)
        answers = eventually(
            "another coordinates",
            lambda: {self.ask_to_retire(address, second) for address in others.values()} - {None},
        )
        self.assertEqual(answers, {f"{first} is being retired first"})

    def test_a_retired_folder_brings_the_catalog_back_as_its_keeper_advises(self) -> None:
        self.up(2)
        self.nightly("--say", "kept")
        addresses, coordinator = self.addresses(), self.coordinator()
        pid = self.machine("m1")["keeper_pid"]
        eventually("m1 may go", lambda: self.ask_to_retire(coordinator, "m1") == "")
        self.assertEqual(self.call(addresses["m1"], {"type": "stop", "format": PROTOCOL, "retire": True}), {})
        eventually("it has stopped", lambda: pid not in self.processes())
        mark = self.folder("m1") / "retired"
        self.assert_refused(f"delete only the file {mark}", "keeper", "--dir", self.folder("m1"), "--detach")
        mark.unlink()
        self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
        self.troth("ready", "--machines", 2)
        self.assertEqual(self.troth("result", "nightly"), "kept\n")
