"""Open bugs of `rekey`, `retire` and `down`."""

import os
import signal
import subprocess
import time

from harness import ClusterTest, eventually


class UpkeepTest(ClusterTest):
    def test_a_coordinator_that_a_forced_rekey_locked_out_stops(self) -> None:
        self.up(3)
        eventually("etcd has the catalog", lambda: self.status()["catalog"]["backend"] == "etcd")
        old = self.machine(self.status()["coordinator"])
        children = subprocess.check_output(["pgrep", "--parent", str(old["keeper_pid"])]).split()
        host = [old["keeper_pid"], *map(int, children)]
        for pid in host:
            os.kill(pid, signal.SIGSTOP)
        eventually("it is given up", lambda: self.machine(old["name"])["state"] == "down")
        self.troth("rekey", "--force")
        for pid in host:
            os.kill(pid, signal.SIGCONT)
        deadline = time.monotonic() + 20
        while old["keeper_pid"] in self.processes():
            self.assertLess(time.monotonic(), deadline, "the locked-out keeper runs on")
            time.sleep(0.2)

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
