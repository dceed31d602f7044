"""Nothing that is unsynced takes the place of a committed part's index."""

import os

from envoys import EnvoyCase
from harness import eventually


class IndexTest(EnvoyCase):
    def test_a_restore_leaves_the_synced_index_in_place(self) -> None:
        self.up()
        job = self.envoy("vouch", "task", self.release_file)
        self.await_checkpoint(job)
        self.kill_machines("m0")
        for index in (parts := self.folder("m0") / "checkpoints" / job / "parts").iterdir():
            os.link(index, self.scratch / index.name)
        self.troth("up")
        before = self.job(job)["checkpoints"]

        def has_moved_on() -> bool:
            for index in parts.iterdir():
                self.assertTrue(not (self.scratch / index.name).exists() or index.samefile(self.scratch / index.name))
            return bool(self.job(job)["checkpoints"] > before)

        eventually("it has a later checkpoint", has_moved_on)
