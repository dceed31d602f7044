"""Handing out machines stops no attempt in the middle of its own handling."""

import os

from harness import BIN, ClusterTest, eventually


class YoungTrunkTest(ClusterTest):
    def test_a_trunk_may_shrink_while_its_groups_give_way(self) -> None:
        machines = 33  # a trunk on fewer moves by a final cut
        self.up(machines, "--memory", "256M")
        job = self.troth("submit", "--", BIN.parent / "tests/young_trunk", machines, self.release_file).strip()
        eventually("its groups run", lambda: (self.job(job)["groups"] or {}).get("running", 0) >= machines - 1)
        eventually("one cannot be cut", self.release_file.with_suffix(".awaited").exists)
        eventually("each has work to save", lambda: self.job(job)["tasks"] > machines)
        coordinator = self.machine(self.status()["coordinator"])["keeper_pid"]
        urgent = self.submit(options=("--machines", "30:30", "--priority", 1))
        eventually("it is asked to give way", lambda: self.job(urgent).get("waits_for") != [])
        self.troth("send", job, "shrink", os.devnull)
        eventually("the trunk has stopped", lambda: (self.job(job)["groups"] or {}).get("trunk_machines") != machines)
        self.assertIn(coordinator, self.processes())
        self.release()
        self.assertEqual(self.wait(job)["result"], str(machines))
