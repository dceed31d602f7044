"""What the loss of one disk still takes."""

import json
import os

import test_ssh


class SharedDiskTest(test_ssh.SshTest):
    def test_a_job_is_not_done_with_both_copies_on_a_shared_disk(self) -> None:
        options = (*self.as_separate_hosts(), "--disk", self.scratch / "disk", "--json")
        output = self.attempt("run", *options, *self.scripted())[1]
        devices = {os.stat(copy["path"]).st_dev for copy in json.loads(output or "{}").get("result_copies", [])}
        self.assertNotEqual(len(devices), 1, "it is done with both copies on one file system")
