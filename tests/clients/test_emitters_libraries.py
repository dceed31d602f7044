"""An emitted file outlasts its attempt, so the libraries that made it are compared with every later attempt's."""

import os
import shutil
import signal

from courier_case import COURIER, ResumingCase
from harness import eventually

CONFLICT = "tasks opened copies of libthird.so that may round differently"


class EmittersLibrariesTest(ResumingCase):
    def setUp(self) -> None:
        super().setUp()
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        self.library = self.scratch / "libthird.so"
        self.install("fine")

    def install(self, build: str) -> None:
        os.replace(shutil.copy(COURIER.parent / f"libplugin_{build}.so", self.scratch / "new"), self.library)

    def test_a_later_command_has_the_same_or_fails(self) -> None:
        steps = (f"@{self.library}", "go")
        for _ in range(2):
            self.stop_after("precise", self.begin(*steps)[0], signal.SIGKILL)
            (self.out / "precise").unlink()
        self.install("coarse")
        ended = self.finish(*steps)
        self.assertEqual(ended.returncode, 1)
        self.assertIn(CONFLICT, ended.stdout + ended.stderr)

    def test_a_later_command_with_the_same_goes_on(self) -> None:
        steps = (f"@{self.library}", "go")
        self.stop_after("precise", self.begin(*steps)[0], signal.SIGKILL)
        ended = self.finish(*steps)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        self.assertNotIn("libthird", ended.stdout.replace(steps[0], ""))

    def test_a_later_attempt_with_another_emits_nothing(self) -> None:
        self.up()
        job = self.script(f"@{self.library}", "go", "late=1")
        eventually("it has emitted", lambda: self.job(job)["emitted_files"])
        self.install("coarse")
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        self.tell(job, "go", "")
        report = self.wait(job, "failed")
        self.assertIn(CONFLICT, report["error"])
        self.assertEqual(report["emitted_files"], 1)
