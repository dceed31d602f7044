"""A machine whose disk is full holds up no job."""

import contextlib
import unittest

from isolation import isolate, shell
from test_isolated import IsolatedCase
from test_placement import everywhere


class FullDiskTest(IsolatedCase):
    def fill(self, name: str, left: int) -> None:
        with contextlib.suppress(OSError), open(self.folder(name) / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        with open(self.folder(name) / "filler", "r+b") as filler:
            filler.truncate(filler.seek(0, 2) - left)

    def test_a_program_that_starts_nowhere_fails_while_a_machine_has_no_room_for_it(self) -> None:
        self.up_apart(4, disk="300m")
        self.fill(self.bystanders()[-1], left=20_000_000)
        bad = self.submit(*everywhere("--no-start-on", 4))
        self.assertEqual(self.wait(self.submit())["machines"], 3)
        self.assertIn("cannot load a library", self.wait(bad, "failed")["error"])

    def test_a_job_of_one_machine_takes_another_spare_if_the_first_cannot_hold_checkpoints(self) -> None:
        self.up_apart(3)
        (self.folder("m1") / "checkpoints" / "one").write_text("a file, where the job's folder should go")
        report = self.wait(self.submit("--rounds", 2, options=("--machines", 1, "--id", "one")))
        self.assertLessEqual(report["attempts"], 2)

    def test_a_job_of_one_machine_has_checkpoints_though_its_first_spare_has_no_room(self) -> None:
        self.up_apart(3)
        folder = self.folder("m1") / "checkpoints"
        shell(f"mount -t tmpfs -o size=1m,mode=700 disk {folder}")
        self.addCleanup(shell, f"umount --lazy {folder}")
        report = self.wait(self.submit("--rounds", 5, "--checkpoint-bytes", 3_000_000, options=("--machines", 1)))
        self.assertGreater(report["checkpoints"], 0)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
