"""A job that only waits leaves its cores alone. On a machine of one core, a spin starves the network."""

import json
import os
import unittest

from jobs import BUILD, JobTest, Shape

MOST_CPU = 0.1  # of a core, where a spin takes all that it can get
MOST_IDLE_WAKEUPS = 150  # a second
MOST_BUSY_WAKEUPS = 1200  # the progress thread looks in once a millisecond while a task runs


class Wakeups(JobTest):
    def assert_rests(self, shape: Shape) -> None:
        uses = json.loads(self.result_of(shape, [BUILD / "tests/wakeups"]))
        self.assertEqual(len(uses), shape.total_nodes)
        idle_nodes = shape.total_nodes - shape.total_nodes // shape.domains
        for node, use in enumerate(uses):
            self.assertLess(use["cpu"], MOST_CPU, uses)
            self.assertLess(use["wakeups"], MOST_IDLE_WAKEUPS if node < idle_nodes else MOST_BUSY_WAKEUPS, uses)

    def test_with_cores_to_spare(self) -> None:
        self.assert_rests(Shape(nodes=3, workers=1, transport="tcp"))

    def test_on_one_core(self) -> None:
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {max(cores)})
        self.assert_rests(Shape(nodes=2, workers=1, transport="shm", machines=3))


if __name__ == "__main__":
    unittest.main()
