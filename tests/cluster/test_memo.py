"""A table and droppable work go on after the loss of a machine."""

import random

from harness import BIN, ClusterTest, eventually


class MemoTest(ClusterTest):
    def run_with_a_loss(self, *command: object) -> tuple[int, int]:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.up(4)
        victim = "m2" if self.status()["coordinator"] == "m3" else "m3"
        job = self.troth("submit", "--", *command).strip()
        eventually("it has a checkpoint", lambda: self.job(job).get("checkpoints") or self.job(job).get("result"))
        self.kill_machines(victim)
        report = self.wait(job)
        self.assertEqual(report["leaked_promises"], 0)
        return int(report["result"]), report["tasks"]

    def test_a_knapsack_runs_under_three_tasks_for_each_state(self) -> None:
        draw = random.Random(1)
        items = [(draw.randrange(1, 60), draw.randrange(100)) for _ in range(100)]
        best, states = {1500: 0}, 1
        for weight, worth in items:
            for room, so_far in list(best.items()):
                if room >= weight:
                    best[room - weight] = max(best.get(room - weight, 0), so_far + worth)
            states += len(best)
        result, tasks = self.run_with_a_loss(BIN / "knapsack", 1500, *(number for item in items for number in item))
        self.assertEqual(result, max(best.values()))
        self.assertLess(tasks, 3 * states)

    def test_the_first_good_trial_is_found_and_the_rest_leak_nothing(self) -> None:
        result, _ = self.run_with_a_loss(BIN / "factoring", 1_000_000_007 * 17_179_869_143)
        self.assertEqual(result, 1_000_000_007)
