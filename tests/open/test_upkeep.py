"""Open bugs of `rekey`, `retire` and `down`."""

import os
import signal
import subprocess
import time

from harness import ClusterTest, eventually


class UpkeepTest(ClusterTest):
    def test_a_machine_that_crashes_while_a_repeated_retire_waits_is_not_called_retired(self) -> None:
        self.up(4)
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        addresses = [self.machine(name)["address"] for name in ("m3", "m0", "m1", "m2")]
        # As a command leaves it that is killed just before it stops the keeper.
        (self.dir / "retiring-m3").write_text("\n".join(addresses) + "\n")
        with self.start("retire", "--dir", self.dir, "m3") as retiring:
            assert retiring.stderr
            retiring.stderr.readline()
            self.kill_machines("m3")
            retiring.communicate()
        is_marked = (self.folder("m3") / "retired").exists()
        self.assertEqual(retiring.returncode == 0, is_marked, "it is called retired, and would rejoin")
