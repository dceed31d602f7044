"""A cluster forms and grows whatever its hosts' names resolve to."""

import unittest

from harness import eventually
from isolation import isolate, shell
from named import NamedKeepers


class NameTest(NamedKeepers):
    def test_machines_join_and_restart_after_the_first_name_has_gone(self) -> None:
        for index in range(3):
            self.keeper(index)
        self.assert_works(3, through=1)
        self.end(self.keepers[0])
        self.publish(1, 2, 3)
        self.keeper(3, join="m1")
        self.assert_works(3, through=3)
        self.end(self.keepers[2])
        self.keeper(2)
        self.assert_works(3, through=2)

    def test_every_keeper_may_start_before_the_first_name_exists(self) -> None:
        self.publish(1, 2)
        for index in range(3):
            self.keeper(index, advertise=f"10.0.0.{index + 1}")
            eventually("it says what it waits for", lambda: "--join m0:7000 is not found" in self.said(index))
        self.publish(0, 1, 2)
        self.assert_works(3, through=1)

    def test_a_cluster_forms_though_each_host_has_its_own_name_on_loopback(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        shell("ip -n m1 address add 10.9.0.1/24 dev wire")
        for index in range(3):
            self.keeper(index)
        self.assert_works(3, through=1)

    def test_keepers_that_listen_at_such_a_name_are_found_from_their_own_host_and_others(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        self.keeper(0, listen="m0:7000")
        self.keeper(1, host=0, listen="m0:7100")
        self.keeper(2, listen="m2:7000")
        self.assert_works(3, through=1)

    def test_a_first_machine_with_two_such_addresses_asks_which(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        shell("ip -n m0 address add 10.9.0.1/24 dev wire")
        self.keeper(0)
        self.assertEqual(self.keepers[0].wait(60), 1)
        self.assertIn("several others: 10.0.0.1, 10.9.0.1; give --advertise", self.said(0))

    def test_a_first_machine_that_advertises_loopback_takes_in_no_distant_one(self) -> None:
        self.publish(0, 1, 2, own_on_loopback=True)
        self.keeper(0, advertise="127.0.1.1")
        self.keeper(1, advertise="10.0.0.2")
        self.assertEqual(self.keepers[1].wait(60), 1)
        self.assertIn("loopback address, which 10.0.0.2 cannot reach", self.said(1))


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
