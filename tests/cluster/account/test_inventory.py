"""`forget` knows what a dead machine has shown to an earlier coordinator."""

import os
import signal

from harness import eventually
from lives.test_set_aside import SetAsideCase
from test_checkpoints import ChainCase

LOSS = "the last copies"


class InventoryTest(ChainCase, SetAsideCase):
    def set_aside(self) -> str:
        catalogs = [f"{name}/catalog" for name in self.names()]
        self.back_up(*catalogs)
        self.troth("up")
        name = self.finish_monday()
        self.restore(*catalogs)
        self.troth("up")
        eventually("both copies are listed", lambda: len(self.status()["set_aside"][0]["copies"]) == 2)
        return name

    def hold_groups(self) -> None:
        self.chains("a", 2, "groups", options=("--machines", 2, "--env", "TROTH_CHECKPOINT_MS=300"))
        self.await_checkpoint("a")
        self.troth("hold", "a")

    def hide(self, files: str) -> str:
        """Leaves the only copies on a machine that the present coordinator has never heard, and names that."""
        copies = self.on_disks(files)
        self.troth("up", "--machines", 5)
        self.settle()
        last = self.status()["coordinator"]
        (other,) = set(copies) - {last}
        keeper = self.machine(last)["keeper_pid"]
        os.kill(keeper, signal.SIGSTOP)
        for file in copies[other]:
            file.unlink()
        os.kill(keeper, signal.SIGKILL)
        eventually("it is down", lambda: self.machine(last)["state"] == "down")
        return last

    def test_a_result_that_is_set_aside(self) -> None:
        self.up(2)
        name = self.set_aside()
        last = self.hide("kept/*/a.*")
        self.assert_refused(f"({name})", "forget", "--dir", self.dir, last)
        self.start_keepers(last)
        eventually("it has two copies again", lambda: len(self.status()["set_aside"][0]["copies"]) == 2)
        self.settle()
        self.kill_machines(last)
        eventually("it is down", lambda: self.machine(last)["state"] == "down")
        self.troth("forget", last)
        self.assertEqual(self.troth("result", name), "monday\n")

    def test_the_checkpoints_of_groups(self) -> None:
        self.up(2)
        self.hold_groups()
        last = self.hide("checkpoints/a%*/group")
        self.assert_refused(LOSS, "forget", "--dir", self.dir, "--unheard", last)
        self.troth("cancel", "a")
        self.troth("forget", last)

    def assert_stalled_forget_needs(self, files: str) -> None:
        self.troth("down")
        hidden = {path: path.rename(self.scratch / path.name) for path in list(self.folder("m0").glob(files))}
        self.start_keepers("m0")
        self.assert_refused(LOSS, "forget", "--dir", self.dir, "--unheard", "m1")
        self.attempt("down", "--dir", self.dir)
        for path, place in hidden.items():
            place.rename(path)
        self.start_keepers("m0")
        self.troth("forget", "--unheard", "m1")

    def test_a_result_that_is_set_aside_while_the_catalog_is_stalled(self) -> None:
        self.up(2)
        name = self.set_aside()
        self.assert_stalled_forget_needs("kept/node0")
        eventually("it is listed", lambda: self.status()["set_aside"])
        self.assertEqual(self.troth("result", name), "monday\n")

    def test_the_checkpoints_of_groups_while_the_catalog_is_stalled(self) -> None:
        self.up(2)
        self.hold_groups()
        self.assert_stalled_forget_needs("checkpoints/a%*")
        self.add("m2")
        self.troth("ready", "--machines", 2)
        self.troth("resume", "a")
        self.assert_none_began_again("a")
