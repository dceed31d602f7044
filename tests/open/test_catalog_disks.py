"""Old and damaged disks that the catalog still cannot tell from others."""

import os
import pathlib
import shutil
import sys
import time

TESTS = pathlib.Path(__file__).resolve().parents[1]
sys.path += [str(TESTS / "catalog"), str(TESTS / "releases")]
os.environ["CATALOG_MACHINE"] = os.environ["TROTH_BUILD"] + "/tests/catalog_machine"

import cluster  # noqa: E402
import test_etcd  # noqa: E402
import test_releases  # noqa: E402

ISOLATED = True


class DatabaseTest(cluster.ClusterTest):
    def test_a_write_that_every_database_hides_is_missed(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        machines[0].put("job 1")
        machines[0].commit({}, {f"other {each}": "later" * 40 for each in range(8)}, 30)
        databases = list(self.root.glob("m*/etcd-*/member/snap/db"))
        cluster.wait_until(lambda: all(b"other 7" in each.read_bytes() for each in databases), "all have stored them")
        time.sleep(0.5)  # for the rest of that commit to the database
        self.kill_all()
        for database in databases:
            test_etcd.hide_from(database, b"job 1")
        for machine in machines:
            machine.start("resume")
        listing = machines[0].list("job", 20)
        if listing["status"] == cluster.Status.OK:
            self.assertIn("job 1", [record["key"] for record in listing["records"]], "the write is gone")


class UpgradeTest(test_releases.ReleasesTest):
    def test_a_holder_on_fixed_ports_with_no_files_rejoins_after_an_upgrade(self) -> None:
        old = self.outdate_m1()
        self.troth("up")
        self.kill_machines("m1")
        self.restore_m1(old)
        shutil.rmtree(self.folder("m1") / "kept")
        self.edit_settings("m1", ports={"first": 20000, "last": 65000})
        self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
        self.assertNotIn("belongs to another cluster", (self.folder("m1") / "keeper.log").read_text())
