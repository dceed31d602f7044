"""A machine stays until the result of its group has left it."""

import os
import signal
import unittest

from harness import BIN, eventually
from isolation import isolate, shell
from test_isolated import IsolatedCase


class LateResultTest(IsolatedCase):
    def keeper_options(self) -> tuple[object, ...]:
        return ("--grace", 1000)

    def test_notice_comes_while_the_result_is_on_its_way(self) -> None:
        self.up_apart(3)
        job = self.troth("submit", "--", BIN.parent / "tests/heavy_groups", self.release_file).strip()
        figures = {"running": 3, "trunk_machines": 1}
        eventually("its groups run", lambda: figures.items() <= (self.job(job)["groups"] or {}).items())
        leaver = next(name for name in self.bystanders() if name != "m0")
        keeper = self.machine(leaver)["keeper_pid"]
        shell(f"tc -n {leaver} qdisc add dev wire root tbf rate 30mbit burst 32kb latency 20ms")
        self.release()
        bundles = eventually("it has a bundle", lambda: next(self.folder(leaver).glob("work/*.bundles")))
        eventually("it has its result", lambda: any(file.stat().st_size > 12e6 for file in bundles.iterdir()))
        os.kill(keeper, signal.SIGTERM)
        self.assertEqual(self.wait(job)["result"], "3")
        self.assertEqual(self.release_file.with_suffix(".log").read_text(), "solved\n" * 3)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
