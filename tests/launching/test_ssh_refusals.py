"""A command over ssh that is refused leaves the cluster as it was."""

import json
import shutil

from ssh_lab import SshLab


class RefusalTest(SshLab):
    def test_hosts_that_are_refused_for_a_shared_disk_do_not_stay(self) -> None:
        options = self.as_separate_hosts()
        three = self.hosts.read_text()
        self.hosts.write_text("alpha slots=1\n")
        self.troth("up", *options)
        self.hosts.write_text(three)
        for _ in ("running", "stopped"):
            self.assert_refused("both copies of a result", "up", "--dir", self.dir, *options)
            self.troth("up")
            self.assertEqual([each["name"] for each in self.status()["machines"]], ["alpha"])
            self.wait(self.submit())
            self.troth("down")
        self.troth("up", *options, "--one-disk")
        self.assertEqual(len(self.status()["machines"]), 3)

    def test_a_copy_of_an_earlier_launchers_folder_leaves_the_original_alone(self) -> None:
        self.troth("up", *self.options, "--disk", self.scratch / "disk")
        self.wait(job := self.submit())
        plan = json.loads((self.dir / "hosts.json").read_text())
        del plan["home"]  # as 0.3.0 left it
        (self.dir / "hosts.json").write_text(json.dumps(plan))
        without_times = shutil.copytree(self.dir, self.scratch / "copy", copy_function=shutil.copy)
        self.assert_refused("is a copy", "delete", "--dir", without_times, "--all")
        for note in self.scratch.glob("disk/*/hosts/*/keeper.launcher"):
            note.unlink()  # which its keepers lack too
        self.assertEqual(self.troth("result", job), "hello\n")
        self.assert_refused("may be a copy", "delete", "--dir", without_times, "--all")
        backup = shutil.copytree(self.dir, self.scratch / "backup")
        self.assert_refused("another folder", "up", "--dir", backup)
        self.assert_refused("is a copy", "delete", "--dir", backup, "--all")
        self.troth("up")
        self.assertEqual(self.troth("result", job), "hello\n")
