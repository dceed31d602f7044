"""A copy that is still being made when its job is deleted."""

import os
import unittest

from harness import eventually
from isolation import isolate, shell
from mail.test_mail import PEN_PAL, MailCase


class LateCopyTest(MailCase):
    def large_files(self, pattern: str) -> int:
        return sum(os.path.getsize(file) > 40 << 20 for file in self.dir.glob(f"machines/*/{pattern}"))

    def test_it_takes_no_file_of_the_next_job_of_that_id(self) -> None:
        self.up(4)
        with (self.scratch / "large").open("wb") as large:
            large.truncate(200 << 20)
        self.troth("submit", "--id", "a", "--input", "large", "--", PEN_PAL, "echo")
        self.troth("hold", "a")
        holders = [copy["machine"] for copy in eventually("it is listed", lambda: self.job("a")["input_copies"])]
        shell("tc qdisc add dev lo root tbf rate 400mbit burst 1m latency 50ms")
        with self.start("retire", "--dir", self.dir, *holders) as retiring:
            eventually("it is being copied", lambda: self.large_files("cache/.draft-*") or retiring.poll() is not None)
            retiring.kill()
        self.troth("cancel", "a")
        self.troth("delete", "a")
        self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
        shell("tc qdisc del dev lo root")
        eventually("the copying is over", lambda: not self.large_files("cache/.draft-*"))
        (copy, _) = eventually("it is listed", lambda: self.job("a")["input_copies"])
        self.talk("a")
        self.troth("down")
        self.assertGreater(len(list(self.dir.glob(f"machines/*/kept/*/{os.path.basename(copy['path'])}"))), 1)
        self.troth("up")
        self.assert_echoed("a")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
