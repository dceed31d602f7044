"""Whoever sees a job's end has seen all its letters."""

import json
import os
import signal
import threading
import time
import unittest

from harness import eventually
from isolation import isolate
from mail.test_mail import MailCase
from site_etcd import SiteEtcd


class LastLetterTest(MailCase):
    def keepers(self) -> tuple[str, int]:
        """The coordinator's address, and the other keeper's process."""
        status = self.status()
        machines = {each["name"]: each for each in status["machines"] if each["keeper_pid"]}
        return machines.pop(status["coordinator"])["address"], machines.popitem()[1]["keeper_pid"]

    def test_a_job_that_is_cancelled_while_a_holder_is_slow_gets_no_more(self) -> None:
        site = SiteEtcd(self, 7100)
        self.up(2, *site.options)
        job = self.pen_pal("flood", 100_000, 1)
        eventually("it emits", lambda: self.job(job)["emitted_files"])
        address, holder = eventually("they are known", self.keepers)
        through = ("--dir", self.dir, "--connect", address)
        # Some letters' records land only once their holder is paused.
        site.process.send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        os.kill(holder, signal.SIGSTOP)
        waking = threading.Timer(5, os.kill, (holder, signal.SIGCONT))  # in case it has become the coordinator
        waking.start()
        site.process.send_signal(signal.SIGCONT)
        self.succeed("cancel", *through, job)
        first = json.loads(self.attempt("wait", *through, job, "--json")[1])
        waking.cancel()
        os.kill(holder, signal.SIGCONT)
        self.troth("down")
        self.troth("up")
        self.assertEqual(self.wait(job, "cancelled")["emitted_files"], first["emitted_files"])


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
