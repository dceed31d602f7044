"""A command over ssh that is refused leaves the cluster as it was."""

import json
import shutil

from ssh_lab import SshLab


class RefusalTest(SshLab):
    def forget_home(self) -> None:
        plan = json.loads((self.dir / "hosts.json").read_text())
        del plan["home"]  # as 0.3.0 left it
        (self.dir / "hosts.json").write_text(json.dumps(plan))

    def forget_launcher(self) -> None:
        for note in self.scratch.glob("disk/*/hosts/*/keeper.launcher"):
            note.unlink()  # which the keepers of 0.3.0 lack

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
        self.forget_home()
        without_times = shutil.copytree(self.dir, self.scratch / "copy", copy_function=shutil.copy)
        self.assert_refused("is a copy", "delete", "--dir", without_times, "--all")
        self.forget_launcher()
        self.assertEqual(self.troth("result", job), "hello\n")
        self.assert_refused("may be a copy", "delete", "--dir", without_times, "--all")
        addresses = [each["address"] for each in self.status()["machines"]]
        for command in (["down"], ["rekey"], ["rekey", "--to", ",".join(addresses)]):
            self.assert_refused("may be a copy", *command, "--dir", without_times)
        backup = shutil.copytree(self.dir, self.scratch / "backup")
        self.assert_refused("another folder", "up", "--dir", backup)
        self.assert_refused("is a copy", "delete", "--dir", backup, "--all")
        self.troth("up")
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_an_earlier_launchers_folder_stops_its_cluster_as_the_refusal_says(self) -> None:
        self.troth("up", *self.options, "--disk", self.scratch / "disk")
        self.forget_home()
        self.forget_launcher()
        advice = self.attempt("down", "--dir", self.dir)[2].split()[-2:]
        self.assertEqual(advice[:1], ["--connect"])
        self.troth("down", *advice)
        self.assert_nothing_runs()

    def test_a_copy_cannot_change_the_credentials_of_stated_machines(self) -> None:
        for name, options in (("remote", (*self.options, "--disk", self.scratch / "disk")), ("local", ())):
            self.dir = self.scratch / name
            self.troth("up", *options)
            self.troth("down")
            copy = shutil.copytree(self.dir, self.scratch / f"{name}-copy")
            self.troth("up")
            addresses = ",".join(each["address"] for each in self.status()["machines"])
            self.assert_refused("give its own folder", "rekey", "--dir", copy, "--to", addresses)
            self.wait(self.submit())
            self.troth("rekey", "--to", addresses)
            self.troth("down")
