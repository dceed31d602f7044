"""Checkpoints beside a broken link. Run as a program, it first enters namespaces of its own."""

import unittest

from harness import BIN, eventually
from isolation import isolate
from test_isolated import IsolatedCase


class CutCopyTest(IsolatedCase):
    def test_a_copy_that_is_cut_off_goes_to_another_machine_in_time(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "50"
        self.up_apart(4)
        job = self.troth("submit", "--", BIN.parent / "tests/staged_sweep", self.scratch, "gate_before=1").strip()
        eventually("its copies have connections", lambda: self.job(job)["checkpoints"] > 5)
        coordinator = self.names.index(self.status()["coordinator"])
        partners = [self.names[(coordinator + step) % 4] for step in (1, 3)]
        self.mute(partners[:1], partners[1:])
        before, began = self.job(job)["checkpoints"], self.job(job)["seconds"]
        eventually("they go on", lambda: self.job(job)["checkpoints"] > before + 2)
        self.assertLess(self.job(job)["seconds"] - began, 25, "it waited as long as for a busy disk")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
