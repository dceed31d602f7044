"""A copy goes to whichever machine has room for it."""

import os
import unittest

from isolation import isolate, shell
from test_isolated import IsolatedCase


class RoomTest(IsolatedCase):
    def test_the_only_machines_with_room_get_the_copies(self) -> None:
        self.up_apart(12, disk="300m")
        coordinator = self.status()["coordinator"]
        roomy = {"m0", "m1" if coordinator == "m0" else coordinator}
        for name in set(self.names) - roomy:
            disk = os.statvfs(self.folder(name))
            used = (disk.f_blocks - disk.f_bavail) * disk.f_frsize
            shell(f"mount -o remount,size={used + (36 << 20)} {self.folder(name)}")
        for number in range(6):
            options = ("--id", f"job{number}", "--machines", 1, "--no-checkpoints")
            report = self.wait(self.submit("--repeat", 2_000_000, options=options))
            self.assertEqual({copy["machine"] for copy in report["result_copies"]}, roomy)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
