"""troth-hlu-check: the frozen digests, the stored shape of the main job, and the streamed graph."""

import json
import subprocess
import unittest
from pathlib import Path
from typing import Any

from jobs import BUILD

CHECK = BUILD / "bin/troth-hlu-check"
STORED = json.loads((Path(__file__).resolve().parents[3] / "apps/hlu/digests.json").read_text())["runs"]


def check(*arguments: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([CHECK, *map(str, arguments)], capture_output=True, text=True, timeout=300)


def shape(*arguments: object) -> Any:
    return json.loads(check(*arguments, "--json").stdout)


class CheckerTest(unittest.TestCase):
    def test_the_workload_is_frozen(self) -> None:
        quick = [run for run in STORED if run["profile"] in ("tiny", "small")]
        self.assertEqual(len(quick), 6)
        for run in quick:
            found = shape("--profile", run["profile"], "--seed", run["seed"])
            for key in run.keys() - {"profile", "seed"}:
                self.assertEqual(found[key], run[key], (run, key))

    def test_the_stored_main_job_has_the_first_users_shape(self) -> None:
        runs = [run for run in STORED if run["profile"] == "tidewell"]
        self.assertEqual(len(runs), 3)
        for run in runs:
            self.assertTrue(36e6 <= run["tasks"] <= 44e6)
            self.assertGreaterEqual(run["mean_bytes_read"], 48e3)
            self.assertGreaterEqual(run["mean_bytes_written"], 6e3)
            self.assertGreaterEqual(run["factor_bytes"], 30e9)
            self.assertEqual(run["hot_pivots"], 16)
            self.assertGreaterEqual(run["fewest_hot_readers"], 8000)
            self.assertGreaterEqual(run["split_share_of_blocks"], 0.005)

    def test_durations_are_log_uniform(self) -> None:
        shares = [band["share"] for band in shape("--profile", "small")["durations"]]
        for share in shares[:10]:
            self.assertAlmostEqual(share, 0.1, delta=0.01)
        self.assertEqual(shares[10:], [0])

    def test_each_system_has_its_own_data(self) -> None:
        one, two = (shape("--profile", "tiny", "--systems", count) for count in (1, 2))
        self.assertNotEqual(one["digest"], two["digest"])
        self.assertNotEqual(two["steps"], 2 * one["steps"])
        self.assertEqual(two["hot_pivots"], 32)

    def test_the_graph_is_whole_and_every_task_feeds_the_digest(self) -> None:
        expected = shape("--profile", "tiny")
        header, *tasks, system, digest = check("--profile", "tiny", "--graph", "-").stdout.splitlines()
        self.assertEqual(header, "troth-hlu-graph 1")
        self.assertEqual(digest, f"digest {expected['digest']}")
        self.assertEqual(len(tasks), expected["tasks"])
        finished: list[int] = []  # for each value, in steps
        unread: set[int] = set()
        steps = 0
        for task in tasks:
            head, rest = task.split("<")
            inputs, outputs = ([int(word) for word in part.split()] for part in rest.split(">"))
            own = int(head.split()[1])
            steps += own
            end = own + max((finished[value] for value in inputs), default=0)
            unread -= set(inputs)
            unread |= set(range(len(finished), len(finished) + len(outputs) // 2))
            finished += [end] * (len(outputs) // 2)
        self.assertEqual(unread, {int(system.removeprefix("system "))})
        self.assertEqual(steps, expected["steps"])
        self.assertEqual(max(finished), expected["path_steps"])

    def test_bad_arguments_are_named(self) -> None:
        for arguments, mention in [
            ([], "--profile"),
            (["--profile", "huge"], "huge"),
            (["--unknowns", "100000000"], "--unknowns"),
            (["--profile", "tiny", "--seed", "-1"], "--seed"),
            (["--profile", "tiny", "--systems", "0"], "--systems"),
            (["--profile", "tiny", "--graph", "/no/such/folder/graph"], "/no/such/folder/graph"),
            (["--profile", "tiny", "--systems", "2", "--binary-graph", "graph"], "one system"),
        ]:
            ended = check(*arguments)
            self.assertNotEqual(ended.returncode, 0, arguments)
            self.assertIn(mention, ended.stderr)


if __name__ == "__main__":
    unittest.main()
