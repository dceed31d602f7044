"""No task runs twice at once, and none that is stuck holds its job for ever."""

import os
from typing import Any

from harness import BIN, ClusterTest, eventually


class WaiterTest(ClusterTest):
    def begin(self, way: str, *options: object, hung: str = "none") -> None:
        command = (BIN.parent / "tests/waiters", way, self.scratch, f"{self.folder(hung)}/")
        self.troth("submit", "--id", way, *options, "--", *command)

    def runs(self, way: str) -> int:
        notes = self.scratch / "runs"
        return notes.read_text().split().count(way) if notes.exists() else 0

    def hang_mount(self) -> None:
        os.mkfifo(self.scratch / "mount")

    def assert_was_stuck(self, report: Any, machine: str, task: str) -> None:
        self.assertRegex(str(report["history"]), f"on {machine}, the task of .*{task}.* is stuck")


class LongWaitTest(WaiterTest):
    def test_a_task_that_is_only_long_runs_once(self) -> None:
        self.troth("up", "--machines", 9, "--nodes", 1, "--workers", 2)
        ways = {"computes": (2, 1), "joins": (2, 1), "child": (1, 1), "orphan": (1, 1)}
        ways |= {"mutex": (1, 2), "flock": (2, 2)}
        for way, (machines, _) in ways.items():
            self.begin(way, "--machines", machines)
        for way, (_, tasks) in ways.items():
            with self.subTest(way):
                report = self.wait(way)
                self.assertEqual((report["result"], report["attempts"], self.runs(way)), (str(tasks), 1, tasks))


class SilentWaitTest(WaiterTest):
    def test_on_its_only_machine_it_starts_again_once_it_has_been_stopped(self) -> None:
        self.up(1)
        self.hang_mount()
        self.begin("pinned", hung="m0")
        eventually("it runs again", lambda: self.runs("pinned") == 2)
        (self.scratch / "mount").write_text("late")
        report = self.wait("pinned")
        self.assertEqual((report["result"], report["attempts"]), ("1", 2))

    def test_its_tool_is_stopped_too_and_it_does_not_wait_for_a_busy_machine(self) -> None:
        self.up(2)
        self.submit_held(options=("--machines", 1))
        self.hang_mount()
        tools = self.scratch / "tools"
        tools.touch()
        self.begin("tool", "--machines", 1)
        eventually("it runs again", lambda: len(tools.read_text().split()) == 2)
        eventually("the first tool has gone", lambda: not os.path.exists(f"/proc/{tools.read_text().split()[0]}"))
        (self.scratch / "mount").write_text("late")
        self.wait("tool")


class HungMountTest(WaiterTest):
    def test_a_pinned_task_of_a_job_with_no_checkpoints_ends_elsewhere(self) -> None:
        self.up(3)
        self.hang_mount()
        self.begin("pinned", "--no-checkpoints", hung="m1")
        self.assert_was_stuck(self.wait("pinned"), "m1", "look_up")

    def test_a_job_leaves_several_machines_at_once(self) -> None:
        self.up(5)
        self.hang_mount()
        self.begin("everywhere", hung="m[1-4]")
        self.assert_was_stuck(self.wait("everywhere"), "m[1-4]", "look_up")

    def test_a_replay_ends_elsewhere(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up(3)
        self.begin("replayed", hung="m1")
        eventually("it has looked", lambda: self.runs("replayed"))
        self.troth("hold", "replayed")
        self.hang_mount()
        self.troth("resume", "replayed")
        self.troth("send", "replayed", "end", self.scratch / "runs")
        self.assert_was_stuck(self.wait("replayed"), "m1", "look_up_and_wait")


class HungMountWithGroupsTest(WaiterTest):
    def setUp(self) -> None:
        super().setUp()
        self.up(3)
        self.hang_mount()

    def test_a_group_ends_elsewhere(self) -> None:
        self.begin("group", hung="m1")
        report = self.wait("group")
        self.assertEqual((report["result"], report["groups"]["done"], report["attempts"]), ("3", 3, 1))

    def test_the_task_that_gathers_the_groups_ends_elsewhere(self) -> None:
        self.begin("trunk", hung="m0")
        self.assert_was_stuck(self.wait("trunk"), "m0", "gather")
