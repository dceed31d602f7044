"""What a task makes of a child process that is killed from outside is not its outcome."""

import os
import signal
import subprocess
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

RUNNER = BIN.parent / "tests/tool_runner"
HABIT = "timeout -s KILL 0.01 sleep 1000"


class KilledChildrenTest(ClusterTest):
    def begin(self, *arguments: object) -> str:
        return self.troth("submit", "--", RUNNER, *arguments).strip()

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

    def assert_named(self, error: str) -> None:
        self.assertRegex(error, "a child process was killed by SIGKILL, in the task of promise .*::fails")
        self.assertIn("`timeout` without `-s KILL`", error)

    def test_one_that_is_killed_in_every_run_fails_the_job(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 1)
        self.assert_named(self.wait(self.begin("system", 20, HABIT), "failed")["error"])

    def test_so_it_does_in_a_group(self) -> None:
        self.up(2)
        self.assert_named(self.wait(self.begin("system", 2, HABIT, "groups"), "failed")["error"])

    def test_the_advice_works(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 1)
        for command in (f"{HABIT} || exit 1", "timeout 0.01 sleep 1000"):
            with self.subTest(command):
                self.assertEqual(self.outcome(self.begin("system", 20, command)), ("20", 1))
                self.assertEqual(self.run_directly("system", 20, command).communicate()[0], "20\n")

    def mortal_tool(self, deaths: int) -> str:
        """Its first runs wait to be killed."""
        (runs := self.scratch / "runs").touch()
        return f"test $(wc -l <{runs}) = {deaths} && exit; echo $$ >>{runs}; exec sleep 1000"

    def kill_run(self, run: int) -> None:
        pids = eventually("the tool runs", lambda: (self.scratch / "runs").read_text().split()[run:])
        os.kill(int(pids[0]), signal.SIGKILL)

    def test_many_kills_of_one_tasks_child_cost_only_time(self) -> None:
        self.up(2)
        job = self.begin("system", 1, self.mortal_tool(8))
        for run in range(8):
            self.kill_run(run)
        self.assertEqual(self.outcome(job)[0], "0")

    def run_directly(self, *arguments: object) -> "subprocess.Popen[str]":
        return self.enterContext(subprocess.Popen([RUNNER, *map(str, arguments)], text=True, stdin=subprocess.DEVNULL,
                                                  stdout=subprocess.PIPE, stderr=subprocess.PIPE))

    def test_a_direct_run_fails_by_name(self) -> None:
        job = self.run_directly("system", 1, self.mortal_tool(1))
        self.kill_run(0)
        output, errors = job.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual((job.returncode, output), (1, ""))
        self.assert_named(errors)
