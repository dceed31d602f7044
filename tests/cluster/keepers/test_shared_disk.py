"""Keepers that are started by hand on hosts with kernels of their own, some of which share a file system."""

import json
import pathlib
import subprocess
import unittest

from harness import BIN, ClusterTest, eventually
from isolation import isolate, shell

FIRST = "127.0.0.1:7000"
SHARING = "on one file system"


class SharedDiskTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.succeed("credentials", self.scratch / "credentials")
        self.shared = self.disk("shared")
        self.dir = self.shared / "m0"

    def disk(self, name: str, source: str = "disk") -> pathlib.Path:
        (self.scratch / name).mkdir()
        shell(f"mount -t tmpfs -o mode=700 {source} {self.scratch / name}")
        self.addCleanup(shell, f"umount --lazy {self.scratch / name}")
        return self.scratch / name

    def keeper(self, index: int, disk: pathlib.Path, *options: str, kernel: str = "", mounts: str = "true") -> None:
        boot = self.scratch / f"boot{index}"
        boot.write_text(kernel or f"kernel {index}")
        script = f'mount --bind "$0" /proc/sys/kernel/random/boot_id && {mounts} && exec "$@"'
        words = ["unshare", "-m", "sh", "-c", script, boot, BIN / "troth", "keeper", "--dir", disk / f"m{index}"]
        words += ["--name", f"m{index}", "--listen", f"127.0.0.1:{7000 + index}", "--join", FIRST, "--machines", "1"]
        words += ["--credentials", self.scratch / "credentials", "--workers", "1", "--detach", *options]
        subprocess.run(words, env=self.environment, stdout=subprocess.DEVNULL, check=True)

    def assert_no_job_is_taken(self, machines: int) -> None:
        self.troth("ready", "--machines", machines)
        self.assert_refused("--one-disk", "submit", "--dir", self.dir, "--id", "refused", *self.scripted())
        self.assertEqual(self.job("refused"), {})

    def holders(self, job: str) -> set[str]:
        return {copy["machine"] for copy in self.job(job).get("result_copies", [])}

    def finish(self) -> set[str]:
        return {copy["machine"] for copy in self.wait(self.submit())["result_copies"]}

    def test_a_job_is_refused_until_there_is_a_second_disk_which_then_has_every_result(self) -> None:
        for index in range(11):  # more than one try asks
            self.keeper(index, self.shared)
        self.assert_no_job_is_taken(11)
        self.keeper(11, self.disk("own"))
        self.troth("ready", "--machines", 12)
        for _ in range(3):
            self.assertIn("m11", self.finish())
        self.assertEqual(self.job("refused"), {})

    def test_hosts_may_mount_the_shared_disk_at_different_paths(self) -> None:
        paths = [self.scratch / "here", self.scratch / "far/there"]
        for index, path in enumerate(paths):
            path.mkdir(parents=True)
            self.keeper(index, path, mounts=f"mount --bind {self.shared} {path} && umount {self.shared}")
        self.dir = self.scratch / "client"
        self.dir.mkdir()
        (self.dir / "credentials").symlink_to(self.scratch / "credentials")
        (self.dir / "peers").write_text(FIRST)
        self.assert_no_job_is_taken(2)

    def test_keepers_under_one_kernel_stand_in_for_machines_until_another_host_joins(self) -> None:
        for index in range(2):
            self.keeper(index, self.shared, kernel="one")
        self.troth("ready", "--machines", 2)
        self.assertEqual(self.finish(), {"m0", "m1"})
        self.keeper(2, self.disk("own"))
        self.troth("ready", "--machines", 3)
        for _ in range(3):
            self.assertIn("m2", self.finish())

    def assert_lookalikes_count_as_one(self, *parts: pathlib.Path) -> None:
        """Each keeper sees only its own of `parts`."""
        for index, part in enumerate(parts):
            self.keeper(index, self.shared, kernel="one", mounts=f"mount --bind {part} {self.shared}")
        self.dir = self.scratch / "own/m2"
        self.keeper(2, self.disk("own"))
        self.troth("ready", "--machines", 3)
        for _ in range(6):
            self.assertIn("m2", self.finish())
        self.troth("hold", blocked := self.submit_held())
        eventually("the catalog is whole", lambda: len(self.status()["catalog"]["holders"]) == 3)
        eventually("it is healed", lambda: not self.status()["catalog"]["healing"])
        self.kill_machines("m2")
        self.release()
        self.troth("resume", blocked)
        eventually("it has a result", lambda: (job := self.job(blocked))["result"] or "--one-disk" in job["waiting"])
        self.assertFalse(self.job(blocked).get("result"), "it is done with both copies on one disk")

    def test_containers_on_one_volume_count_as_one(self) -> None:
        for name in "ab":
            (self.shared / name).mkdir()
        self.assert_lookalikes_count_as_one(self.shared / "a", self.shared / "b")

    def test_exports_of_one_server_count_as_one(self) -> None:
        self.assert_lookalikes_count_as_one(*(self.disk(name, f"filer:/{name}") for name in "ab"))

    def test_one_disk_is_only_a_last_resort(self) -> None:
        for index in range(2):
            self.keeper(index, self.shared, "--one-disk")
        self.troth("ready", "--machines", 2)
        self.assertEqual(self.finish(), {"m0", "m1"})
        self.keeper(2, self.disk("own"), "--one-disk")
        self.troth("ready", "--machines", 3)
        for _ in range(4):
            self.assertIn("m2", self.finish())

    def test_without_its_second_disk_a_result_waits_and_is_not_lost(self) -> None:
        for index in range(2):
            self.keeper(index, self.shared)
        self.troth("ready", "--machines", 2)
        self.keeper(2, self.disk("own"))
        self.troth("ready", "--machines", 3)
        done = self.submit()
        self.wait(done)
        held = self.submit_held()
        self.await_checkpoint(held)
        self.kill_machines("m2")
        self.await_checkpoint(held, 2)
        self.release()
        eventually("the result waits", lambda: SHARING in self.job(held).get("waiting", ""))
        eventually("the repair waits", lambda: SHARING in self.job(done).get("note", ""))
        self.assertIn("m2", self.holders(done))
        self.assertEqual(self.troth("result", done), "hello\n")
        attempts = self.job(held)["attempts"]

        eventually("m2 is left behind", lambda: self.status()["catalog"]["holders"] == ["m0", "m1"])
        self.attempt("down", "--dir", self.dir)
        for index in range(2):
            self.keeper(index, self.shared, "--one-disk")
        report = json.loads(self.troth("wait", held, "--json"))
        self.assertEqual((report["result"], report["attempts"]), ("hello", attempts))
        eventually("it is repaired", lambda: self.holders(done) == {"m0", "m1"})


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
