"""Groups beside a broken link. Run as a program, it first enters namespaces of its own."""

import itertools
import subprocess
import unittest

from harness import eventually
from isolation import isolate, shell
from sweeps import SweepCase
from test_isolated import IsolatedCase

GROUPS = ("first0", "other1", "other2")


class CutCrewCase(SweepCase, IsolatedCase):
    def begin_groups(self) -> str:
        """Returns once busy_trunk.cpp's three groups run, and its trunk is on one machine that does not coordinate."""
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        self.up_apart(5)
        if self.status()["coordinator"] == "m0":
            other = self.submit_held(options=("--machines", 1))
            eventually("it has m0", lambda: self.job(other)["state"] == "running")
        for chain in ("first", "other"):
            (self.scratch / chain).touch()
        job = self.launch("busy_trunk", self.scratch, "marked", options=("--machines", 4))
        eventually("it narrows", lambda: (self.job(job)["groups"] or {})["trunk_machines"] == 1)
        for group in GROUPS:
            self.await_steps(100, group)
        return job

    def root(self) -> str:
        return eventually("it offers", lambda: list(self.dir.glob("machines/*/work/*.offered")))[0].parents[1].name

    def far_group(self) -> tuple[str, str]:
        """One whose machine neither has the root nor coordinates, and that machine."""
        far = {*self.bystanders()} - {self.root()}
        places = ((group, self.machine_of(group)) for group in GROUPS)
        return next(place for place in places if place[1] in far)

    def machine_of(self, group: str) -> str:
        return subprocess.check_output(["ip", "netns", "identify", self.steps(group)[-1].process], text=True).strip()


class CutCrewTest(CutCrewCase):
    def test_a_group_that_is_cut_off_from_its_root_stops_before_it_goes_on_elsewhere(self) -> None:
        job = self.begin_groups()
        root, (group, machine) = self.root(), self.far_group()
        before = self.steps(group)
        self.mute([root], [machine])
        self.mute([machine], [root])

        def later_runs() -> list[str]:
            return [step.process for step in self.steps(group)[len(before) :]]

        eventually("it goes on elsewhere", lambda: sum(each != before[-1].process for each in later_runs()) > 100)
        turns = [process for process, _ in itertools.groupby(later_runs())]
        self.assertEqual(len(turns), len(set(turns)), "two runs went on at once")
        for chain in ("first", "other"):
            (self.scratch / chain).unlink()
        eventually("its groups end", lambda: self.job(job)["groups"]["left"] == 0)
        self.heal()
        self.assertEqual(self.wait(job)["result"], "3")

    def test_a_new_root_is_obeyed_by_a_machine_that_the_last_dismissed_while_the_checkpoint_moved(self) -> None:
        self.up_apart(6)
        job = self.sweep(groups=6, steps=1000000, tables=30)
        eventually("it narrows", lambda: (self.job(job)["groups"] or {})["trunk_machines"] == 1)
        for _ in range(3):  # each uses up seats, so that a new dispatcher's numbers are far behind
            self.troth("hold", job)
            self.troth("resume", job)
            self.await_steps(len(self.steps("group")) + 300, "group")

        def find_holders() -> list[str]:
            files = {name: (self.folder(name) / "checkpoints").rglob("*") for name in self.names}
            large = [name for name in self.names if sum(file.stat().st_size for file in files[name]) > 25e6]
            return large if len(large) == 2 else []

        holders = eventually("two have the trunk's checkpoint", find_holders)
        rest = [name for name in self.names if name not in holders]
        far = [name for name in self.bystanders() if name in rest][-1]
        root = self.root()
        for name in rest:
            shell(f"tc qdisc add dev to-{name} root tbf rate 13mbit burst 64k latency 30ms")  # it moves for 20 s
        self.mute([root], [far])
        self.mute([far], [root])
        self.begin("retire", *holders)
        eventually("it moves", lambda: "bringing" in self.job(job)["waiting"])
        eventually("it has moved", lambda: "bringing" not in self.job(job)["waiting"])
        self.heal()
        for name in rest:
            shell(f"tc qdisc delete dev to-{name} root")
        saved = eventually("it is listed", lambda: self.job(job)["groups"])["checkpoints"]
        eventually("its groups commit", lambda: self.job(job)["groups"]["checkpoints"] > saved + 20)
        eventually("each machine that stays has one", lambda: self.job(job)["groups"]["running"] >= len(rest))


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
