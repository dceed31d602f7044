"""A wholly static program's child processes are seen as any other's are."""

import json
import os
import signal

from harness import PATIENCE_SECONDS, eventually
from test_resume import GUEST, AllocationTest


class StaticTest(AllocationTest):
    def test_it_resumes_only_with_the_same_input(self) -> None:
        self.command = (GUEST.parent / "static_seeded_guest", self.scratch, "file", self.seed)
        self.assert_told_apart(self.seed.write_text, "seed has changed")

    def test_a_task_runs_again_if_its_child_is_killed(self) -> None:
        self.options = ()
        for way in ("system", "pclose"):
            (mark := self.scratch / way).touch()
            tool = f"test -s {mark} && exit; echo $$ >{mark}; exec sleep 1000"
            self.command = (GUEST.parent / "static_tool_runner", f"sweep-{way}", 1, tool)
            job = self.allocate()
            os.kill(int(eventually("the tool runs", mark.read_text)), signal.SIGKILL)
            self.assertEqual(json.loads(job.communicate(timeout=PATIENCE_SECONDS)[0])["result"], "0")

    def test_it_may_kill_its_own(self) -> None:
        self.options = ()
        self.command = (GUEST.parent / "static_tool_runner", "kill-pclose", 5, "exec sleep 1000")
        report = json.loads(self.allocate().communicate(timeout=PATIENCE_SECONDS)[0])
        self.assertEqual(report["result"], "5")
        self.assertNotIn("child process was killed", json.dumps(report))
