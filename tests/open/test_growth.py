"""Adding hosts to a cluster over ssh."""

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
