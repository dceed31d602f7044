"""A catalog goes back to before a message or an emitted file that a job's groups count on."""

import shutil
import unittest

from envoys import EnvoyCase, contents
from harness import BIN, eventually
from isolation import isolate
from site_etcd import SiteEtcd

HERALD = BIN.parent / "tests/herald"


class HeraldCase(EnvoyCase):
    machines = 2  # of the job, whose group has half

    def herald(self, *steps: str, checkpoint_ms: int = 100) -> str:
        options = ("--machines", self.machines, "--env", f"TROTH_CHECKPOINT_MS={checkpoint_ms}")
        return self.troth("submit", *options, "--", HERALD, self.release_file, *steps).strip()

    def await_gate(self) -> None:
        eventually("it waits at the gate", self.release_file.with_suffix(".reached").exists)

    def assert_ends_with(self, job: str, word: str, files: dict[str, str]) -> None:
        self.assertEqual(self.wait(job)["result"], word)
        self.troth("result", job, "--out", "out")
        self.assertEqual(contents(self.scratch / "out"), files)


class StoppedTest(HeraldCase):
    def test_a_group_does_not_go_on_from_an_emit_that_the_catalog_has_lost(self) -> None:
        self.up(2)
        job = self.herald("emit", "wait")
        self.await_checkpoint(job)
        self.troth("hold", job)
        self.tell(job, "begin", "")
        self.troth("down")
        shutil.copytree(self.dir, self.scratch / "backup", symlinks=True)
        self.troth("up")
        self.troth("resume", job)
        self.await_gate()
        before = eventually("groups are counted", lambda: self.job(job)["groups"])["checkpoints"]
        eventually("it has saved that", lambda: self.job(job)["groups"]["checkpoints"] > before + 5)
        self.troth("down")
        shutil.copytree(self.scratch / "backup", self.dir, dirs_exist_ok=True)
        self.troth("up")
        self.release()
        self.troth("resume", job)
        self.assert_ends_with(job, "none", {"word": "none"})


class RunningTest(HeraldCase):
    def go_back_at_the_gate(self, *steps: str, checkpoint_ms: int = 100) -> str:
        """The group has then read "monday", and the catalog has "tuesday"."""
        site = SiteEtcd(self, 7100)
        self.up(self.machines + 1, *site.options)
        away = next(name for name in ("m1", "m2") if name != self.status()["coordinator"])
        self.kill_machines(away)  # so that nothing is written back
        eventually("it is missed", lambda: self.machine(away)["state"] == "down")
        job = self.herald(*steps, checkpoint_ms=checkpoint_ms)
        self.tell(job, "begin", "")
        eventually("the group runs", lambda: (self.job(job)["groups"] or {}).get("running"))
        site.back_up("snapshot")
        self.tell(job, "load", "monday")
        self.await_gate()
        site.restart("snapshot")
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])
        self.troth("forget", "--force", site.url)
        self.tell(job, "load", "tuesday")
        self.release()
        return job

    def test_a_group_emits_nothing_from_a_message_that_the_catalog_has_lost(self) -> None:
        self.assert_ends_with(self.go_back_at_the_gate("read", "wait", "emit"), "tuesday", {"word": "tuesday"})

    def test_nor_does_another_of_its_machines(self) -> None:
        self.machines = 4
        self.assert_ends_with(self.go_back_at_the_gate("read", "wait", "afar"), "tuesday", {"word": "tuesday"})

    def test_nor_does_its_result_count(self) -> None:
        self.assert_ends_with(self.go_back_at_the_gate("read", "wait"), "tuesday", {})

    def test_a_file_that_the_catalog_has_lost_is_emitted_again(self) -> None:
        self.assert_ends_with(self.go_back_at_the_gate("read", "emit", "wait"), "tuesday", {"word": "tuesday"})

    def test_a_group_that_had_ended_runs_again(self) -> None:
        job = self.go_back_at_the_gate("read", "end", "wait", checkpoint_ms=3_600_000)
        self.assert_ends_with(job, "tuesday", {})


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
