"""Open bugs of clusters over ssh."""

import json
import shutil

from bugs import TRIGGER
from ssh_lab import SshLab


class GrowthTest(SshLab):
    def test_hosts_that_are_refused_for_a_shared_disk_do_not_stay(self) -> None:
        options = self.as_separate_hosts()
        three = self.hosts.read_text()
        self.hosts.write_text("alpha slots=1\n")
        self.troth("up", *options)
        self.hosts.write_text(three)
        self.assert_refused("both copies of a result", "up", "--dir", self.dir, *options)
        self.assertEqual([each["name"] for each in self.status()["machines"]], ["alpha"], "they have joined")

    def test_a_copy_of_an_earlier_launchers_folder_leaves_the_original_alone(self) -> None:
        self.troth("up", *self.options, "--disk", self.scratch / "disk")
        self.wait(job := self.submit())
        copy = shutil.copytree(self.dir, self.scratch / "copy")
        if TRIGGER:  # as 0.3.0 left it
            settings = json.loads((copy / "hosts.json").read_text())
            del settings["home"]
            (copy / "hosts.json").write_text(json.dumps(settings))
        self.attempt("delete", "--dir", copy, "--all")
        self.assertTrue(self.job(job), "the original's job is deleted")
