"""A machine answers its peers however much it has to do, so each of these jobs needs only one attempt."""

import os
import unittest

from jobs import BUILD, JobTest, Shape

PROGRAM = BUILD / "tests/long_steps"


class LongSteps(JobTest):
    def test_a_list_of_millions_of_futures_comes_to_a_busy_machine(self) -> None:
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {min(cores)})
        shape = Shape(nodes=1, workers=8, transport="shm", machines=2, memory="4G")
        self.assertEqual(self.result_of(shape, [PROGRAM, "list", shape.workers]), "2000000")

    def test_a_full_machine_evicts_beside_thousands_of_pinned_inputs(self) -> None:
        shape = Shape(nodes=1, workers=2, transport="shm", machines=3, memory="384M")
        self.assertEqual(self.result_of(shape, [PROGRAM, "inputs"]), "136000")


if __name__ == "__main__":
    unittest.main()
