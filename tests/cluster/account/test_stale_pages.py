"""`submit --out` on a file system whose clients undo each other's writes."""

import os
import signal

from harness import BIN, eventually
from large_data.striped import StripedCase


class StalePageTest(StripedCase):
    def setUp(self) -> None:
        super().setUp()
        self.out, self.orders = self.scratch / "out", self.scratch / "orders"
        self.direct()
        self.environment.update(LD_PRELOAD=str(BIN.parent / "tests/libstale_pages.so"), STALE_PAGES=str(self.orders))
        self.up(4)

    def test_bytes_that_are_undone_are_written_again(self) -> None:
        self.write("--out", self.out)
        self.assertTrue(self.orders.with_suffix(".undone").exists())
        self.assert_files_right(self.out)

    def test_a_writer_that_wakes_after_the_job_is_done_spoils_nothing(self) -> None:
        self.orders.write_text(str(self.machine(self.status()["coordinator"])["keeper_pid"]))
        self.write("--out", self.out)
        os.kill(int(os.readlink(self.orders.with_suffix(".stopped"))), signal.SIGCONT)
        eventually("it has written", self.orders.with_suffix(".undone").exists)
        self.assert_files_right(self.out)
