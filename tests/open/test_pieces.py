"""A value is kept where its promise was made."""

from harness import BIN, ClusterTest


class PieceTest(ClusterTest):
    def test_pieces_that_are_set_through_one_tasks_promises_use_every_machines_memory(self) -> None:
        self.up(4, "--memory", "128M")
        job = self.troth("submit", "--", BIN.parent / "tests/promised_pieces").strip()
        self.attempt("wait", "--dir", self.dir, job)
        self.assertEqual(self.job(job)["state"], "done", self.job(job)["error"])
