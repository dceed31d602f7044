"""What the loss of one disk still takes."""

import os

import test_ssh


class SharedDiskTest(test_ssh.SshTest):
    def test_a_job_is_not_done_with_both_copies_on_a_shared_disk(self) -> None:
        self.troth("up", *self.as_separate_hosts(), "--disk", self.scratch / "disk")
        job = self.submit()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 25)
        devices = {os.stat(copy["path"]).st_dev for copy in self.job(job)["result_copies"]}
        self.assertNotEqual(len(devices), 1, "it is done with both copies on one file system")
