"""The catalog alone, on disks that another program keeps full. Run as a program, it may mount them."""

import secrets
import subprocess
import time
import unittest
from pathlib import Path

from cluster import ClusterTest, Machine, Status, wait_until
from filler import filling
from history import History
from isolation import isolate, shell


def records_and_reserves(machine: Machine) -> list[Path]:
    return [each for each in machine.dir.glob("re*") if each.is_file()]


class Reserves(ClusterTest):
    def start_on_small_disks(self, count: int, mebibytes: int = 8) -> list[Machine]:
        for index in range(count):
            folder = self.root / f"m{index}"
            folder.mkdir()
            shell(f"mount -t tmpfs -o size={mebibytes}m disk {folder}")
            self.addCleanup(shell, f"umount --lazy {folder}")
        return self.start_cluster(count)

    def restart_all(self) -> None:
        self.kill_all()
        self.machines[0].start("resume")
        for machine in self.machines[1:]:
            machine.join(self.machines[0])

    def assert_outlasts_restarts(self, count: int, backend: str) -> None:
        machines = self.start_on_small_disks(count, 170 if count > 2 else 8)
        for number in range(1, 4):
            machines[0].put(f"job {number}", "x" * 100_000)
        with History(machines) as clients:
            with filling(*(each.dir for each in machines)):
                for number in (1, 2):
                    wait_until(lambda: not machines[0].commit({}, {f"job {number}": None}, 5)["status"], "it is erased")
                    self.restart_all()
                    self.assertNotIn(f"job {number}", machines[0].keys())
                    clients.wait_for_writes()
            wait_until(lambda: machines[0].health()["backend"] == backend, "it is as it was")
        self.assertEqual(machines[-1].keys(), {"job 0", "job 3"})

    def test_one_holder_restarts(self) -> None:
        self.assert_outlasts_restarts(1, "file")

    def test_two_holders_restart(self) -> None:
        self.assert_outlasts_restarts(2, "mirror")

    def test_three_members_restart(self) -> None:
        self.assert_outlasts_restarts(3, "etcd")

    def test_five_members_restart(self) -> None:
        self.assert_outlasts_restarts(5, "etcd")

    def test_writes_go_on_though_no_block_that_is_given_up_comes_back(self) -> None:
        """A file that is open keeps its blocks, as if another program had won every race for them."""
        (only,) = self.start_on_small_disks(1)
        with filling(only.dir):
            for number in range(1, 9):
                for file in only.dir.glob("re*"):
                    if file.suffix != ".new":
                        self.enterContext(file.open("rb"))
                only.put(f"job {number}", "x" * 300)
            self.restart_all()
            self.assertEqual(len(only.keys()), 9)

    def test_records_that_repeat_themselves_outgrow_the_reserve(self) -> None:
        pair = self.start_on_small_disks(2)
        values = {f"job {number}": f"attempt {number} found no room. " * 5000 for number in range(4)}
        with filling(*(each.dir for each in pair)):
            for key, value in values.items():
                pair[0].put(key, value)
            self.restart_all()
            self.assertEqual({each["key"]: each["value"] for each in pair[1].list("job")["records"]}, values)

    def test_a_write_that_the_disk_refuses_is_not_acknowledged(self) -> None:
        (only,) = self.start_on_small_disks(1)
        with filling(only.dir):
            self.assertEqual(only.commit({}, {"job 1": secrets.token_hex(20_000)}, 1)["status"], Status.UNKNOWN)
            self.assertIn("No space left", only.health()["problem"])
        only.put("job 2")
        self.assertEqual((only.keys(), only.health()["problem"]), ({"job 0", "job 2"}, ""))

    def test_a_full_holder_goes_on_alone_once_the_other_is_forgotten(self) -> None:
        first, second = self.start_on_small_disks(2)
        first.put("job 1", secrets.token_hex(50_000))
        with filling(first.dir):
            second.kill()
            first.process.ask({"verb": "give_up_on", "machines": [second.name]})
            first.put("job 2")
            self.assertEqual(first.keys(), {"job 0", "job 1", "job 2"})

    def test_two_full_holders_hand_over_to_machines_with_room(self) -> None:
        machines = self.start_on_small_disks(4)
        others = [each for each in machines if each.name not in machines[0].health()["holders"]]
        with filling(*(each.dir for each in machines if each not in others)):
            wait_until(lambda: others[0].health()["holders"] == [each.name for each in others], "both have moved")
        self.assertEqual(others[0].keys(), {"job 0"})

    def test_the_catalog_does_not_move_to_a_machine_that_starts_on_a_full_disk(self) -> None:
        machines = self.start_on_small_disks(3)
        machines[0].put("job 1", secrets.token_hex(50_000))
        (other,) = (each for each in machines if each.name not in machines[0].health()["holders"])
        other.kill()
        with filling(other.dir, machines[0].dir):
            for number in range(20):
                other.join(machines[0])
                other.put("job 0", str(number))
                other.kill()
                time.sleep(0.1)  # a holder looks at its disk only once a second

    def test_what_is_erased_leaves_the_disk(self) -> None:
        (only,) = self.start_on_small_disks(1)
        with filling(only.dir):
            for value in ("secret", "secret", "secret", ""):
                only.put("job 0", value)
            only.kill()
        self.assertEqual([file for file in records_and_reserves(only) if b"secret" in file.read_bytes()], [])

    def test_a_backup_of_hard_links_is_not_written_to(self) -> None:
        (only,) = self.start_on_small_disks(1)
        (backup := only.dir / "backup").mkdir()
        only.kill()
        subprocess.run(["cp", "--link", *records_and_reserves(only), backup], check=True)
        before = {file: file.read_bytes() for file in backup.iterdir()}
        only.start("resume")
        self.assertEqual(only.keys(), {"job 0"})
        with filling(only.dir):
            for number in range(1, 5):
                only.put(f"job {number}")
        self.assertEqual({file: file.read_bytes() for file in before}, before)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
