"""The catalog's own files are watched while it runs, and made again."""

import shutil
import signal
import time
from collections.abc import Callable

from cluster import ClusterTest, Machine, wait_until
from test_etcd import seats
from test_files import flip_a_bit


def delete(machine: Machine) -> None:
    (machine.dir / "records").unlink()


class Upkeep(ClusterTest):
    def spoil_and_await_mending(self, machine: Machine, spoil: Callable[[Machine], bytes | None]) -> None:
        file = machine.dir / "records"
        spoilt = spoil(machine)
        wait_until(lambda: file.exists() and file.read_bytes() != spoilt, "the file is written again")

    def test_a_mirrors_file_is_made_again_without_a_write(self) -> None:
        pair = self.start_cluster(2)
        for kept, wiped, spoil in ((*pair, flip_a_bit), (*reversed(pair), delete)):
            self.wait_for_holders("mirror", pair)
            self.spoil_and_await_mending(kept, spoil)
            self.kill_all()
            wiped.wipe_disk()
            kept.start("resume")
            wiped.join(kept)
            self.assertEqual(kept.keys(), {"job 0"})

    def test_the_file_that_names_etcds_folder_is_made_again(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        for machine in machines:
            self.spoil_and_await_mending(machine, flip_a_bit)
        self.kill_all()
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0"})

    def test_members_whose_keys_are_damaged_still_take_a_newcomer(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        (machines[0].dir / "host.key").write_text("damaged")
        (machines[1].dir / "host.pem").unlink()
        machines[2].kill()
        self.wait_for_holders("etcd", [*machines[:2], self.add_machine()])

    def test_a_machine_that_missed_a_holders_new_port_is_recruited(self) -> None:
        first, *staying, last = self.start_cluster(5)
        self.wait_for_holders("etcd", self.machines)
        spare = self.add_machine()
        wait_until(lambda: spare.health()["holders"], "the spare machine has heard the first")
        spare.send(signal.SIGSTOP)
        first.kill()
        first.wipe_disk()
        self.wait_for_holders("etcd", [*staying, last])
        first.join(last)
        self.wait_for_holders("etcd", [first, *staying, last])
        last.kill()
        self.wait_for_holders("etcd", [first, *staying])
        time.sleep(3)  # until the calls to it have been given up
        spare.send(signal.SIGCONT)
        self.wait_for_holders("etcd", [first, *staying, spare])

    def test_a_member_whose_log_is_deleted_is_replaced(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        old_seats = seats(machines[0])
        next(machines[0].dir.glob("etcd-*/member/wal/*.wal")).unlink()
        wait_until(lambda: seats(machines[0]) - old_seats, "it has a new member")

    def test_a_disk_without_its_log_counts_as_empty(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        self.assertEqual(machines[2].keys(), {"job 0"})
        self.kill_all()
        for machine in machines[:2]:
            shutil.rmtree(next(machine.dir.glob("etcd-*")))
        for machine in machines:
            machine.start("resume")
        self.assert_stalled(machines[0], "troth forget m0 m1")
