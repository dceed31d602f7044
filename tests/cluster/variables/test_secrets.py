"""No variable's value is in the catalog, or on any disk once its job is deleted."""

import os
import pathlib
import signal

from harness import BIN, ClusterTest, eventually, files_with

PROGRAM = BIN.parent / "tests/token_length"


class SecretTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.secret = os.urandom(16).hex()

    def traces(self) -> list[pathlib.Path]:
        return files_with(self.secret, self.scratch)

    def submit_secret(self, *arguments: str) -> str:
        return self.troth("submit", "--id", "a", "--env", f"TOKEN={self.secret}", "--", PROGRAM, *arguments).strip()

    def test_none_is_left_when_the_cluster_stops_just_after_the_deletion(self) -> None:
        self.up(3)
        self.assertEqual(self.wait(self.submit_secret())["result"], "32")
        self.troth("delete", "a")
        self.troth("down")
        self.assertEqual(self.traces(), [])

    def test_a_job_keeps_its_variables_outside_the_catalog_until_it_ends(self) -> None:
        self.up(3)
        self.await_checkpoint(self.submit_secret("go"))
        self.troth("down")
        self.assertEqual({file.parent.parent.name for file in self.traces()}, {"kept"})
        self.traces()[0].unlink()
        self.troth("up")
        self.troth("send", "a", "go", os.devnull)
        self.assertEqual(self.wait("a")["result"], "32")
        eventually("no file has it", lambda: not self.traces())
        self.assertEqual(self.submit_secret("go"), "a")
        self.assert_refused("exists", "submit", "--dir", self.dir, "--id", "a", "--env", "TOKEN=x", "--", PROGRAM, "go")

    def test_a_cached_copy_that_is_damaged_does_not_stay(self) -> None:
        self.up()
        self.await_checkpoint(self.submit_secret("go"))
        self.troth("hold", "a")
        (cached,) = files_with(self.secret, self.folder("m0") / "cache")
        contents = cached.read_bytes()
        self.troth("cancel", "a")
        self.troth("delete", "a")
        self.troth("down")
        cached.write_bytes(b"t" + contents[1:])  # as a keeper that is killed leaves it, but for one bit
        self.troth("up")
        eventually("no file has it", lambda: not self.traces())

    def test_run_leaves_none_in_its_folder(self) -> None:
        self.environment["TOKEN"] = self.secret
        self.assertEqual(self.troth("run", "--machines", 3, "--workers", 1, "--", PROGRAM), "32\n")
        self.assertEqual(self.traces(), [])

    def test_an_interrupted_run_leaves_none_in_its_folder(self) -> None:
        self.environment["TOKEN"] = self.secret
        with self.start("run", "--dir", self.dir, "--machines", 2, "--workers", 1, "--", PROGRAM, "go") as run:
            eventually("it runs", lambda: list(self.dir.glob("machines/*/work/*/launch-0.json")))
            run.send_signal(signal.SIGTERM)
            run.communicate()
        self.assertEqual(self.traces(), [])
