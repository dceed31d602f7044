"""One machine's trouble keeps no other from going."""

import os

from harness import ClusterTest


class StallTest(ClusterTest):
    def test_a_machine_that_cannot_note_deletions_holds_up_no_other(self) -> None:
        self.up(3)
        held = self.submit_held()
        self.troth("hold", held)
        stuck, other = (copy["machine"] for copy in self.job(held)["input_copies"])
        (self.folder(stuck) / "deleted").mkdir()
        self.troth("delete", self.wait(self.submit())["id"])
        self.troth("down")
        self.troth("up")
        self.troth("send", held, "note", os.devnull)
        self.troth("retire", "--timeout", 60, other)
