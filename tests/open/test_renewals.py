"""An era of etcd that is ended while it works."""

import os

import test_moving
from bugs import TRIGGER
from cluster import Status


class RenewalTest(test_moving.Moving):
    def test_the_death_of_the_holder_that_ends_an_era_stops_nothing(self) -> None:
        os.environ["CATALOG_MACHINE"] = f"{os.environ['TROTH_BUILD']}/tests/catalog_machine"
        first, second, third = self.interrupt_a_renewal()
        (first if TRIGGER else third).kill()
        with (third.dir / "records").open("r+b", buffering=0):  # which ends its wait
            (third.dir / "records").unlink()
        self.assertEqual(second.list("job", 20)["status"], Status.OK, "the others wait for it")
