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

    def test_a_result_needs_room_only_for_its_files(self) -> None:
        self.up()
        data = os.urandom(3_000_000)
        (self.scratch / "mesh").write_bytes(data)
        (self.scratch / "empty").touch()
        job = self.submit("empty", "mesh")
        self.wait(job)
        (self.scratch / "out").mkdir()
        for folder, size in (("tmp", "1m"), ("out", "4m")):
            shell(f"mount -t tmpfs -o size={size} disk {self.scratch / folder}")
            self.addCleanup(shell, f"umount --lazy {self.scratch / folder}")
        self.assertEqual(self.troth("result", job, "--out", "out"), "hello\n")
        files = {path.name: path.read_bytes() for path in (self.scratch / "out").iterdir()}
        self.assertTrue(files == {"copy-of-empty": b"", "copy-of-mesh": data}, files.keys())


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
