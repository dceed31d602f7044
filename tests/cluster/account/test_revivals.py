"""Jobs whose deletion a restore has undone."""

import unittest

from account.test_pasts import PastCase
from harness import eventually
from isolation import isolate
from mail.test_mail import PEN_PAL
from site_etcd import SiteEtcd


class RevivalTest(PastCase):
    def test_keepers_that_heard_of_the_deletion_keep_the_new_result_as_they_stop(self) -> None:
        site = SiteEtcd(self, 7100)
        self.up(4, *site.options)
        self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
        self.troth("hold", "a")
        site.back_up("snapshot")
        self.troth("hold", "a")
        holders = {copy["machine"] for copy in eventually("it is listed", lambda: self.job("a")["input_copies"])}
        self.kill_machines(away := min(holders - {self.status()["coordinator"]}))
        eventually("it is missed", lambda: self.machine(away)["state"] == "down")
        self.troth("cancel", "a")
        self.troth("delete", "a")
        site.restart("snapshot")
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])
        self.troth("forget", "--force", site.url)
        self.troth("up")
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        self.wait("a")
        for command in ("down", "up"):
            self.troth(command)
            self.assertEqual(self.troth("result", "a", "--out", self.out), "1\n")
        self.assertEqual(self.written(), {"out-0": b"monday"})

    def test_stopped_folders_give_the_emitted_files_of_one_that_is_unfinished(self) -> None:
        self.back_up_held_job()
        self.troth("cancel", "a")
        self.troth("delete", "a")
        for note in self.scratch.glob("backup/*/deleted"):
            note.unlink()
        self.copy_backup_over()
        self.troth("resume", "a")
        self.converse(b"monday")
        self.troth("down")
        self.assert_refused("have 1 of", "result", "--dir", self.dir, "a", "--out", self.out)
        self.assertEqual(self.written(), {"out-0": b"monday"})


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
