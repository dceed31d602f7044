"""`troth run` outlasts a keeper that dies before the cluster is ready."""

import os
import signal
import time

from courier_case import COURIER, SMALL, CourierCase
from harness import eventually


class EarlyLossTest(CourierCase):
    def test_it_is_started_again(self) -> None:
        run = self.start("run", "--dir", self.dir, "--machines", 3, *SMALL, COURIER, "script", "go")
        while run.poll() is None and len(list(self.dir.glob("machines/*/address"))) < 3:
            time.sleep(0.002)
        with open(f"/proc/{run.pid}/task/{run.pid}/children") as keepers:
            os.kill(int(keepers.read().split()[1]), signal.SIGKILL)
        job = eventually("it is submitted", lambda: list(self.dir.glob("receipts/*.life")))[0].stem
        self.tell_last(job, "go", "1")
        self.assert_gives("1", self.end_of(run))
