"""What `status` advises for a stalled catalog can be followed."""

import os
import re
import unittest

from harness import ClusterTest, eventually
from isolation import isolate


class Advice(ClusterTest):
    def test_a_cluster_whose_logs_are_all_cut_short_goes_on_whole(self) -> None:
        def advised() -> list[str]:
            return re.findall(r"`troth forget --force (\w+)`", self.attempt("status", "--dir", self.dir, "--json")[1])

        self.up(3)
        self.wait(job := self.submit())
        self.troth("down")
        for log in self.dir.glob("machines/*/catalog/etcd-*/member/wal/*.wal"):
            os.truncate(log, 1 << 20)
        keepers = {name: self.start("keeper", "--dir", self.folder(name)) for name in ("m0", "m1", "m2")}
        for keeper in keepers.values():
            self.addCleanup(keeper.communicate)
            self.addCleanup(keeper.kill)
        name = eventually("it advises", advised)[0]
        keepers[name].kill()
        keepers[name].wait()
        self.troth("forget", "--force", name)
        self.troth("up")
        self.troth("ready", "--machines", 3)
        self.assertEqual(self.troth("result", job), "hello\n")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
