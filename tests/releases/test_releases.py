"""A cluster that any release left on the disk opens whole. The archives are from record.py, and never change."""

import ctypes
import hashlib
import json
import pathlib
import shutil
import ssl
import tarfile
import unittest

from isolation import isolate
from record import ATTACHMENT, HOME, TEXTS, ReleaseCase

HERE = pathlib.Path(__file__).resolve().parent
HELD_SUM = str(3 * sum(range(1200)))  # what program.cpp gives


def checksum(data: bytes) -> bytes:
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    return b"%016x" % function(data, ctypes.c_size_t(len(data)))


class ReleasesTest(ReleaseCase):
    def give_credentials(self) -> None:
        """No key is kept in the repository. So the cluster gets new ones, and its files their cluster's id."""
        self.succeed("credentials", self.dir / "credentials")
        authority = ssl.PEM_cert_to_DER_cert((self.dir / "credentials/authority.pem").read_text())
        new_id = hashlib.sha256(authority).hexdigest()[:16].encode()
        for machine in (self.dir / "machines").iterdir():
            shutil.copytree(self.dir / "credentials", machine / "credentials")
            for file in filter(pathlib.Path.exists, (machine / "catalog/records", machine / "catalog/peers")):
                heading, rest = file.read_bytes()[16:].split(b"\n", 1)
                covered = heading[:-16] + new_id + b"\n" + rest
                file.write_bytes(checksum(covered) + covered)

    def assert_opens(self, archive: pathlib.Path, resumed_result: str = "hello") -> None:
        self.settle_at_home()
        with tarfile.open(archive) as packed:
            packed.extractall(HOME)
        self.give_credentials()
        said = json.loads((HOME / "said.json").read_text())
        self.troth("up")

        self.assertEqual([job["id"] for job in self.status()["jobs"]], [job["id"] for job in said["jobs"]])
        for then in said["jobs"]:
            if then["state"] not in ("running", "queued"):
                now = self.job(then["id"])
                # Copies may be moving, if a holder was slow to start.
                self.assertEqual(len(now["result_copies"]), len(then["result_copies"]))
                lasting = then.keys() - {"result_copies", "note"}
                self.assertEqual({key: now[key] for key in lasting}, {key: then[key] for key in lasting})
                self.assertEqual(self.wait(then["id"], then["state"])["result"], TEXTS.get(then["id"]))
        self.assertEqual(self.troth("logs", "short"), said["logs"])

        self.release()
        resumed = self.wait("running")
        self.assertGreater(resumed["restored_tasks"], 0)
        self.assertEqual(resumed["result"], resumed_result)
        self.wait("queued")
        for job, text in {**TEXTS, "queued": "hello"}.items():
            self.assertEqual(self.troth("result", job, "--out", job), text + "\n")
        for job in ("long", "queued"):
            self.assertEqual((self.scratch / job / "copy-of-attachment").read_bytes(), ATTACHMENT)
        self.assertIn("short", self.troth("jobs"))
        self.troth("delete", "--all")
        self.assertEqual(self.status()["jobs"], [])
        self.troth("down")

    def test_0_1_0_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "0.1.0/1.tar.xz")

    def test_0_1_0_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "0.1.0/2.tar.xz")

    def test_0_1_0_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "0.1.0/3.tar.xz")

    def test_0_2_0_with_its_catalog_in_a_file(self) -> None:
        self.assert_opens(HERE / "0.2.0/1.tar.xz", HELD_SUM)

    def test_0_2_0_with_a_mirrored_catalog(self) -> None:
        self.assert_opens(HERE / "0.2.0/2.tar.xz", HELD_SUM)

    def test_0_2_0_with_its_catalog_in_etcd(self) -> None:
        self.assert_opens(HERE / "0.2.0/3.tar.xz", HELD_SUM)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
