"""A seed is of use only if it decides the whole run, and if runs reach what the checks are about."""

import os
import pathlib
import subprocess
import unittest

SIMULATOR = pathlib.Path(os.environ["TROTH_BIN"]) / "troth-sim-keeper"


def run(*arguments: object) -> str:
    return subprocess.check_output([SIMULATOR, *map(str, arguments)], text=True)


def trace(*arguments: object) -> list[str]:
    return [line for line in run("--trace", *arguments).splitlines() if ": " in line]


class ReplayTest(unittest.TestCase):
    def test_a_seed_gives_the_same_run_alone_as_after_others(self) -> None:
        traces = [trace("--seed", seed) for seed in range(1, 21)]
        self.assertEqual(trace("--seeds", 20), sum(traces, []))
        self.assertNotEqual(traces[0], traces[1])

    def test_a_sites_etcd_is_restored_unseen(self) -> None:
        self.assertIn("restores unseen", run("--site", "--seeds", 10))

    def test_groups_are_restored_and_sheltered(self) -> None:
        counts = run("--groups", "--seeds", 60)
        for event in ("groups done", "groups restored", "groups sheltered"):
            self.assertIn(event, counts)

    def test_runs_reach_every_kind_of_event(self) -> None:
        """The rarest come in one seed of 70, and any change of the coordinator draws those anew."""
        counts = dict(line.rsplit(" ", 1) for line in run("--seeds", 800, "--jobs", 2).splitlines())
        for event in ("checkpoints", "disks changed", "emitted files", "go back", "holds", "jobs cancelled",
                      "jobs deleted", "jobs done", "machines let go", "messages", "promotions",
                      "starts from a young cut", "starts behind a young cut", "starts from a pending cut",
                      "starts behind a pending cut"):
            self.assertIn(event, counts)
