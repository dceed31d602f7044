"""The news of a job goes to the machines that need it, and to no others."""

import os
import re
import signal
import subprocess
import unittest

from harness import ClusterTest, eventually

MACHINES = 20
WORD_BYTES = 100_000


def bytes_from(sender: str, pid: int) -> int:
    listing = subprocess.check_output(["ss", "-tinpO", "dst", sender], text=True)
    return sum(map(int, re.findall(rf"pid={pid},fd=.* bytes_received:(\d+)", listing)))


class NewsTest(ClusterTest):
    def has_checkpoint(self, machine: str, job: str) -> bool:
        return any(self.folder(machine).glob(f"checkpoints/{job}/parts/*"))

    def test_only_a_jobs_machines_hear_of_it_even_after_they_were_away(self) -> None:
        self.up(MACHINES, "--memory", "256M")
        job = self.submit_held("--say", "x" * WORD_BYTES, options=("--machines", 4))
        self.await_checkpoint(job)
        status = self.status()
        coordinator = self.machine(status["coordinator"])
        plain = [each for each in status["machines"] if each["name"] not in status["catalog"]["holders"]]
        heard = [bytes_from(coordinator["address"], each["keeper_pid"]) for each in plain]
        worker, other_worker, *_ = [each for each in plain if each["jobs"]]
        self.assertGreater(heard[plain.index(worker)] - sorted(heard)[len(heard) // 2], WORD_BYTES // 2)

        self.kill_machines(worker["name"])
        self.await_checkpoint(job, attempt=2)
        self.assertTrue(self.has_checkpoint(worker["name"], job))
        self.succeed("keeper", "--dir", worker["dir"], "--detach")
        eventually("it hears of a newer checkpoint", lambda: not self.has_checkpoint(worker["name"], job))

        os.kill(other_worker["keeper_pid"], signal.SIGSTOP)
        self.release()
        self.wait(job)
        os.kill(other_worker["keeper_pid"], signal.SIGCONT)
        eventually("all hear that the job is over", lambda: not any(self.dir.glob("machines/*/checkpoints/*/parts")))


if __name__ == "__main__":
    unittest.main()
