"""Who can get at a cluster's credentials."""

from bugs import TRIGGER
from harness import eventually
from test_left_out import ThiefCase, key_in

ISOLATED = True


class TrustTest(ThiefCase):
    def test_a_job_cannot_read_the_key_of_its_clusters_authority(self) -> None:
        self.up()
        key = self.dir / "credentials" / ("authority.key" if TRIGGER else "absent.key")
        job = self.troth("submit", "--", "sh", "-c", f"test -r {key} && echo readable").strip()
        self.wait(job, "failed")
        self.assertFalse("] readable" in self.troth("logs", job), "the job can read it")

    def test_a_keeper_that_has_taken_a_listed_address_does_not_get_new_credentials(self) -> None:
        self.up(3)
        before = key_in(self.dir)
        self.join_thief("honest", 4)
        address = self.machine("honest")["address"]
        self.kill_machines("honest")
        eventually("it is missed", lambda: self.machine("honest")["state"] == "down")
        thief = self.join_thief("thief", 4, "--listen", address)
        self.attempt("rekey", "--dir", self.dir, "--to", f"m0,m1,m2,{address}" if TRIGGER else "m0,m1,m2")
        self.assertFalse(key_in(thief) == key_in(self.dir) != before, "the thief has the new key")
