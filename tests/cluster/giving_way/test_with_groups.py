"""The tests of giving way, for a job whose work is all in groups."""

import test_giving_way as plain
from harness import eventually


class GroupsCase(plain.RaceCase):
    marks = ("groups",)

    def await_running(self, job: str, machines: int) -> None:
        """Its machines change with no new attempt."""
        eventually(
            f"it runs on {machines}",
            lambda: (now := self.job(job))["machines"] == machines and now["history"][-1]["running_at"],
        )


class NoticeTest(GroupsCase, plain.NoticeTest):
    pass


class ResizingTest(GroupsCase, plain.ResizingTest):
    def test_groups_grow_to_their_share(self) -> None:
        self.up(2)
        job = self.race()
        self.up(4)
        eventually("all work", lambda: sum(bool(each["node_pids"]) for each in self.status()["machines"]) == 4)
        self.assert_nothing_repeated(job)


class HoldTest(GroupsCase, plain.HoldTest):
    pass


class PriorityTest(GroupsCase, plain.PriorityTest):
    pass
