"""What a task makes of a child process that is killed from outside is not its outcome."""

import os
import signal
from typing import Any

from harness import BIN, ClusterTest, eventually


class KilledChildrenTest(ClusterTest):
    def begin(self, *arguments: object) -> str:
        return self.troth("submit", "--", BIN.parent / "tests/tool_runner", *arguments).strip()

    def outcome(self, job: str) -> tuple[Any, ...]:
        report = self.wait(job)
        return report["result"], report["attempts"]

    def test_its_task_runs_again_beside_other_nodes(self) -> None:
        self.test_its_task_runs_again_however_it_waits(nodes=2)

    def test_its_task_runs_again_however_it_waits(self, nodes: int = 1) -> None:
        self.troth("up", "--nodes", nodes, "--workers", 1)
        for way, number, then in (("system", signal.SIGKILL, ""), ("pclose", signal.SIGTERM, "; exit $?"),
                                  ("waitpid", signal.SIGTERM, ""), ("waitid", signal.SIGKILL, "; exit $?"),
                                  ("wait", signal.SIGKILL, ""), ("sweep-system", signal.SIGKILL, ""),
                                  ("sweep-pclose", signal.SIGKILL, "")):
            with self.subTest(way):
                (mark := self.scratch / way).touch()
                tool = f"sh -c 'test -s {mark} && exit; echo $$ >{mark}; exec sleep 1000'"
                job = self.begin(way, 1, tool + then if then else f"exec {tool}")
                os.kill(int(eventually("the tool runs", mark.read_text)), number)
                self.assertEqual(self.outcome(job), ("0", 2))

    def test_a_program_may_kill_its_own(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 1)
        for way in ("kill", "kill-pclose"):
            self.assertEqual(self.outcome(self.begin(way, 20, "exec sleep 1000")), ("20", 1))

    def test_one_that_is_killed_in_every_run_is_the_programs_affair(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 1)
        result, attempts = self.outcome(self.begin("system", 20, "timeout -s KILL 0.01 sleep 1000"))
        self.assertEqual(result, "20")
        self.assertLessEqual(attempts, 17)

    def test_so_it_is_in_a_group(self) -> None:
        self.up(2)
        job = self.begin("system", 2, "timeout -s KILL 0.01 sleep 1000", "groups")
        self.assertEqual(self.outcome(job)[0], "4")
