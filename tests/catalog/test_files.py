"""The catalog on one machine and on two."""

import signal
import time
import unittest

import history
from cluster import ClusterTest, Machine, Status
from history import Call, History


def flip_a_bit(machine: Machine, name: str = "records") -> bytes:
    contents = bytearray((machine.dir / name).read_bytes())
    contents[len(contents) // 2] ^= 1
    (machine.dir / name).write_bytes(contents)
    return bytes(contents)


class OneMachine(ClusterTest):
    def test_writes_survive_kills(self) -> None:
        (only,) = self.start_cluster(1)
        with History(self.machines) as clients:
            for start in ("resume", "create"):
                only.kill()
                only.start(start)
                clients.wait_for_writes()

    def test_either_file_may_be_damaged_or_lost_and_is_mended(self) -> None:
        (only,) = self.start_cluster(1)
        only.put("job 1")
        for name in ("records", "records.spare", "records"):
            for spoil in (flip_a_bit, lambda machine, name: (machine.dir / name).unlink()):
                only.kill()
                spoil(only, name)
                only.start("create")
                self.assertEqual(only.keys(), {"job 0", "job 1"})

    def test_two_damaged_files_are_never_taken_for_a_new_cluster(self) -> None:
        (only,) = self.start_cluster(1)
        only.kill()
        flip_a_bit(only)
        flip_a_bit(only, "records.spare")
        only.start("create")
        self.assert_stalled(only, "damaged")


class TwoMachines(ClusterTest):
    def test_either_may_return_with_any_disk(self) -> None:
        pair = self.start_cluster(2)
        with History(self.machines) as clients:
            for victim, other in (pair, reversed(pair)):
                for spoil in (lambda _: None, Machine.restore_old_disk, Machine.wipe_disk, flip_a_bit):
                    if spoil is Machine.restore_old_disk:
                        victim.back_up_disk()
                        clients.wait_for_writes()
                    victim.kill()
                    spoil(victim)
                    victim.join(other)
                    clients.wait_for_writes()

    def test_it_stalls_while_either_is_away(self) -> None:
        pair = self.start_cluster(2)
        with History(self.machines) as clients:
            for victim, other in (pair, reversed(pair)):
                victim.send(signal.SIGSTOP)
                self.assert_stalled(other, f"waiting for {victim.name}")
                victim.send(signal.SIGCONT)
                clients.wait_for_writes()

    def test_a_disk_from_before_the_second_machine_does_not_answer_alone(self) -> None:
        (first,) = self.start_cluster(1)
        first.back_up_disk()
        second = self.add_machine()
        self.wait_for_holders("mirror", self.machines)
        second.put("job 1")
        self.kill_all()
        first.restore_old_disk()
        first.start("join")
        self.assert_stalled(first, "another machine")
        second.join(first)
        self.assertEqual(first.keys(), {"job 0", "job 1"})

    def test_the_operator_can_give_up_on_one(self) -> None:
        first, second = self.start_cluster(2)
        first.kill()
        self.assert_stalled(second, "troth forget m0")
        second.process.ask({"verb": "give_up_on", "machines": [first.name]})
        second.put("job 1")
        first.join(second)
        self.wait_for_holders("mirror", self.machines)
        self.assertEqual(first.keys(), {"job 0", "job 1"})

    def test_a_larger_cluster_without_etcd_mirrors_and_says_so(self) -> None:
        machines = self.start_cluster(3, etcd="no-such-program")
        self.assertEqual(machines[2].keys(), {"job 0"})
        self.assertEqual(machines[0].health()["backend"], "mirror")
        self.assertIn("too few machines have etcd", machines[0].health()["problem"])


class Checker(unittest.TestCase):
    def test_it_finds_each_kind_of_fault(self) -> None:
        def call(status: Status, entries: str, writes: bool) -> Call:
            return Call(time.monotonic(), time.monotonic(), status, entries.split(), writes)

        for calls, complaint in (
            ([call(Status.OK, "1", True), call(Status.OK, "2", False)], "acknowledged, then lost"),
            ([call(Status.CONFLICT, "1", True), call(Status.OK, "1", False)], "yet written"),
            ([call(Status.OK, "1", True), call(Status.OK, "", False), call(Status.OK, "1", False)], "saw 0"),
        ):
            with self.assertRaisesRegex(AssertionError, complaint):
                history.check(calls)
