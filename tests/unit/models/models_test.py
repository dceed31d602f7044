"""Checks each SPIN model exhaustively, and that each fault planted in it is found."""

import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

RUNTIME = Path(__file__).resolve().parents[3] / "src" / "runtime"


def search(verifier: Path, fault: str) -> str:
    command = [str(verifier), "-n", "-m10000", "-w25"]
    done = subprocess.run(command, cwd=verifier.parent, env={"FAULT": fault}, capture_output=True, text=True)
    return done.stdout + done.stderr


class Models(unittest.TestCase):
    def check(self, name: str, least_states: int) -> None:
        model = RUNTIME / name
        with tempfile.TemporaryDirectory() as folder:
            shutil.copy(model, folder)
            for command in (["spin", "-a", model.name], ["cc", "-O2", "-w", "-DSAFETY", "-o", "pan", "pan.c"]):
                subprocess.run(command, cwd=folder, check=True)
            verifier = Path(folder, "pan")

            report = search(verifier, "0")
            self.assertIn("errors: 0", report)
            self.assertNotRegex(report, "Search not completed|depth too small|out of memory")
            states = float(re.findall("([0-9.e+]+) states, stored", report)[0])
            print(f"{name}: {states:.0f} states, no error")
            self.assertGreater(states, least_states, "the model covers less than it did")

            faults = re.findall(r"^#define FAULT_(\w+) (\d+)", model.read_text(), re.MULTILINE)
            self.assertTrue(faults)
            for fault, number in faults:
                with self.subTest(fault):
                    report = search(verifier, number)
                    found = re.search(r"^pan:1: (assertion violated|invalid end state).*", report, re.MULTILINE)
                    assert found, "the planted fault was not found"
                    # Running out of one of the model's own tables would prove nothing.
                    self.assertNotRegex(found[0], r"flying<|era<|invalid array")
                    print(f"  {fault}: {found[0].removeprefix('pan:1: ')[:90]}")

    def test_a_promise_between_four_domains(self) -> None:
        self.check("promise/models/attach.pml", 15_000_000)

    def test_a_future_inside_a_value(self) -> None:
        self.check("promise/models/nested.pml", 250_000)

    def test_a_copy_from_a_husk(self) -> None:
        self.check("promise/models/husk.pml", 5_000)

    def test_a_subscription(self) -> None:
        self.check("promise/models/subscribe.pml", 300)

    def test_an_eviction(self) -> None:
        self.check("promise/models/evict.pml", 500_000)

    def test_wakes_for_one_worker(self) -> None:
        self.check("task/models/wakes.pml", 120_000)

    def test_a_relay(self) -> None:
        self.check("promise/models/relay.pml", 1_500_000)

    def test_offers_and_the_end_of_a_job(self) -> None:
        self.check("task/models/steal.pml", 5_300_000)

    def test_epochs_on_chains(self) -> None:
        self.check("checkpoint/models/epoch.pml", 9_500_000)

    def test_a_cell_inside_a_domain(self) -> None:
        self.check("promise/models/cell.pml", 3_800_000)

    def test_the_cut_of_a_checkpoint(self) -> None:
        self.check("checkpoint/models/cut.pml", 760_000)


if __name__ == "__main__":
    unittest.main()
