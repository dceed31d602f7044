"""A coordinator that is cut off does not answer for a job, which the others may have deleted."""

import unittest

from harness import eventually
from isolation import isolate
from test_isolated import IsolatedCase


class CutOffTest(IsolatedCase):
    def test_commands_that_reach_a_cut_off_coordinator_get_the_majoritys_answer(self) -> None:
        self.up_apart(3)
        for job in ("result", "submit", "cancel"):
            self.wait(self.submit("--say", "monday", options=("--id", job, "--machines", 1)))
        old = self.status()["coordinator"]
        rest = self.split([old])
        eventually("the others elect", lambda: self.seen_from(rest[0])["coordinator"] in rest)
        stale, fresh = (("--connect", f"{self.host(name)}:7000") for name in (old, rest[0]))
        self.troth("delete", *fresh, "--all")
        self.submit("--say", "tuesday", options=(*fresh, "--id", "result", "--machines", 1))
        self.submit_held(options=(*fresh, "--id", "cancel", "--machines", 1))

        self.assertEqual(self.troth("wait", *stale, "result"), "tuesday\n")
        self.assertEqual(self.troth("result", *stale, "result"), "tuesday\n")
        self.troth("cancel", *stale, "cancel")
        self.submit("--say", "monday", options=(*stale, "--id", "submit", "--machines", 1))
        states = {job["id"]: job["state"] for job in self.seen_from(old)["jobs"]}
        self.assertEqual((states["cancel"], "submit" in states), ("cancelled", True))


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
