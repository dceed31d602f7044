"""What the catalog and the credentials still get wrong. journal/storage/catalog-limits.md says why."""

import shutil

from harness import ClusterTest, eventually

ISOLATED = True  # or another test could take the port of a machine that is down


class CatalogTest(ClusterTest):
    def start_keepers(self, *names: str) -> None:
        for name in names:
            self.succeed("keeper", "--dir", self.folder(name), "--restored", "--detach")

    def test_the_catalog_outlives_two_of_three_wiped_disks(self) -> None:
        self.up(3)
        address = self.machine("m2")["address"]
        self.kill_machines("m0", "m1")
        for name in ("m0", "m1"):
            shutil.rmtree(self.folder(name))
            joining = ("--name", name, "--join", address, "--credentials", self.dir / "credentials")
            self.succeed("keeper", "--dir", self.folder(name), *joining, "--detach")
        eventually("the loss is felt", lambda: self.status()["problem"] or self.status()["catalog"]["problem"])
        self.troth("submit", "--timeout", 15, *self.scripted())

    def test_a_majority_opens_the_catalog_after_a_restart(self) -> None:
        self.up(3)
        self.troth("down")
        self.start_keepers("m0", "m1")
        self.troth("ready", "--machines", 2, "--timeout", 15)

    def test_a_new_machine_outlives_the_only_one_that_it_was_told_of(self) -> None:
        self.up(3)
        address = self.machine("m0")["address"]
        self.kill_machines("m0")
        late = ("--dir", self.scratch / "late")
        self.succeed("keeper", *late, "--join", address, "--credentials", self.dir / "credentials", "--detach")
        self.succeed("ready", *late, "--machines", 3, "--timeout", 10)
