"""A member of the catalog whose database is damaged as it runs."""

import os
import re

from bugs import BUILT, TRIGGER
from cluster import ClusterTest

os.environ["CATALOG_MACHINE"] = str(BUILT / "catalog_machine")


class MemberTest(ClusterTest):
    def test_a_member_with_a_damaged_revision_gives_no_old_version(self) -> None:
        def versions() -> list[int]:
            return [record["version"] for record in reader.list("job a")["records"]]

        reader, writer, _ = self.start_cluster(3)
        self.wait_for_holders("etcd", self.machines)
        for key in ("job a", "job a", "job b"):
            writer.put(key)
        self.await_in_databases("job b")
        right = versions()
        for machine in self.machines:  # the reader may be asking any one
            with next(machine.dir.glob("etcd-*/member/snap/db")).open("r+b") as database:
                revisions = list(re.finditer(rb"/job a\x10.\x18(.)", database.read(), re.S))
                for damage in (int(TRIGGER), 0):
                    for found in revisions:
                        os.pwrite(database.fileno(), bytes([found[1][0] - damage]), found.start(1))
                    self.assertEqual(versions(), right, "it gave an old version")
