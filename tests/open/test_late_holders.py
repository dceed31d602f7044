"""A result that had both copies when its cluster stopped, before its job was recorded as done."""

import pathlib
import shutil
import sys

from site_etcd import SiteEtcd

sys.path += [str(pathlib.Path(__file__).resolve().parents[1] / "limits")]

import test_room  # noqa: E402

ISOLATED = True


class LateHoldersTest(test_room.RoomTest):
    def keeper_options(self) -> tuple[object, ...]:
        return SiteEtcd(self, 7100, "10.0.0.254").options

    def test_a_result_that_a_stopped_cluster_gave_stands_though_its_machines_start_late(self) -> None:
        self.up_apart(4)
        job, copy = self.stop_with_one_copy()
        late = ("m2", "m3")
        for name in late:
            (self.folder(name) / "kept/node0").mkdir(parents=True, exist_ok=True)
            shutil.copy(copy, self.folder(name) / "kept/node0")
        copy.unlink()
        for name in ("m0", "m1"):  # which must be able to run it
            for file in self.dir.glob(f"machines/*/kept/*/{job}.*"):
                target = self.folder(name) / "kept/node0" / file.name
                if file.name != copy.name and not target.exists():
                    target.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copy(file, target)
        given = self.troth("result", job)[0]
        self.start_keepers("m0", "m1")
        self.attempt("wait", "--dir", self.dir, "--timeout", 30, job)
        self.start_keepers(*late)
        self.assertEqual(self.wait(job)["result"][0], given, "the job has given two results")
