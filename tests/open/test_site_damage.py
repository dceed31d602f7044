"""A damaged member of a site's etcd that is the only one to answer."""

from bugs import TRIGGER
from test_site_members import MembersCase

ISOLATED = True


class SiteDamageTest(MembersCase):
    def test_a_sites_member_that_damage_has_left_behind_is_not_taken_for_a_snapshot(self) -> None:
        self.begin([self.damaged] if TRIGGER else self.members)
        self.pause_and_shift(rb"/records/progress/0/\w+")
        self.finish("later")
        self.assert_others_have("later")
