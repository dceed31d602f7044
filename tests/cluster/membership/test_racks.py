"""Losing a whole failure domain costs only time."""

import os
import shutil
import signal
import unittest
from typing import Any, Callable

from harness import ClusterTest, eventually


class RackLab(ClusterTest):
    def labels(self) -> dict[str, str]:
        return {each["name"]: each["failure_domain"] for each in self.status()["machines"]}

    def count_labels(self, copies: list[Any]) -> int:
        up = {each["name"]: each["failure_domain"] for each in self.status()["machines"] if each["state"] == "up"}
        return len({up[copy["machine"]] for copy in copies if copy["machine"] in up})

    def lose(self, names: list[str], number: signal.Signals) -> None:
        """The machines go at one moment, and so do their copies of results."""
        for pid in [each["keeper_pid"] for each in self.status()["machines"] if each["name"] in names]:
            os.kill(pid, number)
        for name in names:
            shutil.rmtree(self.folder(name) / "kept", ignore_errors=True)

    def lose_rack_of(self, machine: str, number: signal.Signals) -> None:
        labels = self.labels()
        self.lose([name for name, label in labels.items() if label == labels[machine]], number)

    def relabel(self, labels: str) -> None:
        self.troth("down")
        keepers = [
            self.start("keeper", "--dir", self.folder(f"m{index}"), "--failure-domain", label, "--detach")
            for index, label in enumerate(labels)
        ]
        for keeper in keepers:
            keeper.communicate()
        self.troth("ready", "--machines", len(labels))

    def assert_resumes(self, *jobs: str) -> None:
        for job in jobs:
            self.await_checkpoint(job, attempt=2)
        self.release()
        for job in jobs:
            self.wait(job)
            self.assertNotIn(0, [first for attempt, first in self.first_rounds(job).items() if attempt > 1])


class RackTest(RackLab):
    def test_the_coordinators_rack_falls_silent(self) -> None:
        self.up(9, "--failure-domains", 3)
        self.assertEqual(list(self.labels().values()), [f"rack{index // 3}" for index in range(9)])
        self.assertRegex(self.troth("status"), r"(?s)FAILURE DOMAIN.*\nm8 [^\n]* rack2")
        done = self.wait(self.submit("--say", "kept"))["id"]
        running = self.submit_held()
        queued = self.submit("--say", "queued")
        self.await_checkpoint(running)
        self.lose_rack_of(self.status()["coordinator"], signal.SIGSTOP)
        self.assert_resumes(running)
        self.assertEqual((self.wait(queued)["result"], self.troth("result", done)), ("queued", "kept\n"))
        self.assertEqual(self.wait(done)["result"], "kept")
        eventually("the result is in two racks again", lambda: self.count_labels(self.job(done)["result_copies"]) == 2)

    def test_small_jobs_keep_their_checkpoints_when_a_rack_goes(self) -> None:
        self.up(9, "--failure-domains", 3)
        jobs = [self.submit_held(options=("--machines", count)) for count in (1, 2)]
        for job in jobs:
            self.await_checkpoint(job)
        self.lose_rack_of("m0", signal.SIGKILL)
        self.assert_resumes(*jobs)

    def test_a_job_that_runs_in_one_rack_has_a_copy_of_its_checkpoint_in_another(self) -> None:
        self.up(4, "--failure-domains", 2)
        for _ in range(2):
            self.await_checkpoint(self.submit_held(options=("--machines", 1)))
        job = self.submit_held(options=("--machines", 2))
        self.await_checkpoint(job)
        parts = f"checkpoints/{job}/parts/*"
        labels = {label for name, label in self.labels().items() if any(self.folder(name).glob(parts))}
        self.assertEqual(len(labels), 2, "one rack has every copy")

    def test_copies_move_apart_when_labels_put_them_together(self) -> None:
        self.up(4)
        report = self.wait(self.submit("--say", "kept"))
        self.assertEqual({copy["machine"] for copy in report["result_copies"]}, {"m0", "m2"})
        self.relabel("abac")
        eventually("they have", lambda: self.count_labels(self.job(report["id"])["result_copies"]) == 2)


class HolderTest(RackLab):
    def await_holders(self, are_spread: Callable[[list[int]], bool]) -> None:
        def have_moved() -> bool:
            catalog = self.status()["catalog"]
            numbers = sorted(int(name[1:]) for name in catalog["holders"])
            return len(numbers) == 5 and not catalog["healing"] and are_spread(numbers)

        eventually("the catalog's holders are spread", have_moved)

    def test_the_catalog_leaves_the_rack_in_which_it_was_founded(self) -> None:
        self.up(5)
        self.troth("down")
        self.up(15, "--failure-domains", 3, "--memory", "256M")
        job = self.submit_held()
        self.await_holders(lambda numbers: all(first // 5 != third // 5 for first, third in zip(numbers, numbers[2:])))
        self.await_checkpoint(job)
        self.lose_rack_of("m0", signal.SIGKILL)
        self.assert_resumes(job)

    def test_a_holder_that_leaves_is_replaced_from_its_own_rack(self) -> None:
        def most_in_a_rack(numbers: list[int]) -> int:
            return max(sum(number // 4 == rack for number in numbers) for rack in range(3))

        def holders_without(name: str) -> list[int]:
            holders = self.status().get("catalog", {}).get("holders", [])
            return [int(each[1:]) for each in holders] if len(holders) == 5 and name not in holders else []

        self.up(12, "--failure-domains", 3, "--memory", "256M")
        self.await_holders(lambda numbers: most_in_a_rack(numbers) == 2)
        for _ in range(2):  # by name, both places would go to the first rack
            leaver = f"m{max(eventually('there are five', lambda: holders_without('')))}"
            os.kill(self.machine(leaver)["keeper_pid"], signal.SIGTERM)
            self.assertEqual(most_in_a_rack(eventually("it is replaced", lambda: holders_without(leaver))), 2)

    def test_with_no_labels_a_cluster_outlives_the_machines_that_came_first(self) -> None:
        self.up(5, "--memory", "256M")
        self.up(18, "--memory", "256M")
        done = self.wait(self.submit("--say", "kept", options=("--machines", 1)))["id"]
        job = self.submit_held()
        self.await_holders(lambda numbers: numbers[2] >= 6 and numbers[4] >= 12)
        self.await_checkpoint(job)
        self.lose([f"m{number}" for number in range(6)], signal.SIGKILL)
        self.assert_resumes(job)
        self.assertEqual(self.troth("result", done), "kept\n")

    def test_a_bad_label_is_refused(self) -> None:
        for label in ("<b>", "two words", "x" * 101):
            self.assert_refused("a failure domain is", "up", "--dir", self.dir, "--failure-domain", label)


if __name__ == "__main__":
    unittest.main()
