"""What the loss of one disk, or of all power, still takes."""

import os
import shutil
import subprocess
import unittest

import test_ssh
from harness import BIN, ClusterTest, eventually


class SharedFolderTest(test_ssh.SshTest):
    def test_a_job_is_not_done_with_both_copies_on_one_file_system(self) -> None:
        self.hosts.write_text("alpha slots=1\nbeta slots=1\n")
        self.troth("up", *self.options)  # both hosts see DIR, as they would a home folder
        job = self.submit()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 25)
        report = self.job(job)
        self.assertNotEqual(report["state"], "failed", report)
        if report["state"] == "done":
            devices = {os.stat(copy["path"]).st_dev for copy in report["result_copies"]}
            self.assertGreater(len(devices), 1, "it is done with both copies on one file system")


@unittest.skipUnless(shutil.which("strace"), "needs strace")
class YoungJobTest(ClusterTest):
    def test_the_checkpoints_of_a_job_under_a_minute_old_are_synced(self) -> None:
        self.up()
        self.troth("down")
        calls = self.scratch / "calls"
        tracer = ["strace", "-f", "--seccomp-bpf", "-y", "-e", "trace=fsync,fdatasync", "-o", calls]
        keeper = subprocess.Popen([*tracer, BIN / "troth", "keeper", "--dir", self.folder("m0")], env=self.environment)
        self.addCleanup(keeper.wait)
        self.addCleanup(self.clean_up)
        eventually("it listens", lambda: self.attempt("ready", "--dir", self.dir, "--machines", 1)[0] == 0)
        job = self.submit_held()
        eventually("three checkpoints commit", lambda: self.job(job).get("checkpoints", 0) >= 3)
        synced = calls.read_text()
        self.assertIn(str(self.folder("m0")), synced, "the trace shows no file at all")
        self.assertTrue(f"checkpoints/{job}/" in synced, "three checkpoints were committed, and none was synced")
