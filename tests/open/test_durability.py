"""What the loss of one disk still takes."""

import os

import test_ssh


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
