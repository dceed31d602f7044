"""A keeper outlasts a spell in which its user may start no thread or process."""

import os
import pwd
import resource
import time
import unittest

from harness import ClusterTest, eventually


class ProcessLimitTest(ClusterTest):
    def keepers(self) -> list[int]:
        return [machine["keeper_pid"] for machine in self.status()["machines"] if machine["state"] == "up"]

    def assert_outlasts(self, machines: int) -> None:
        self.up(machines)
        job = self.submit_held()
        self.await_checkpoint(job)
        keepers, usual = self.keepers(), resource.getrlimit(resource.RLIMIT_NPROC)
        for keeper in keepers:
            resource.prlimit(keeper, resource.RLIMIT_NPROC, (1, usual[1]))
        asking = self.start("status", "--dir", self.dir)
        time.sleep(4)
        self.assertLessEqual(set(keepers), set(self.processes()))
        for keeper in keepers:
            resource.prlimit(keeper, resource.RLIMIT_NPROC, usual)
        self.assertNotIn("not running", asking.communicate()[1])
        self.release()
        self.assertEqual(self.wait(job)["result"], "hello")
        eventually("the same keepers are up", lambda: set(keepers) <= set(self.keepers()))

    def test_on_one_machine(self) -> None:
        self.assert_outlasts(1)

    def test_on_three(self) -> None:
        self.assert_outlasts(3)


if __name__ == "__main__":
    if os.getuid() == 0:  # whom the limit does not bind
        nobody = pwd.getpwnam("nobody")
        os.setgid(nobody.pw_gid)
        os.setuid(nobody.pw_uid)
    unittest.main(verbosity=2)
