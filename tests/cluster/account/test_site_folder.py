"""A job's `--out`, after a site's etcd and every machine were restored together, which begins no timeline."""

import unittest

from account import test_past_folders
from isolation import isolate
from site_etcd import SiteEtcd


class SiteFolderTest(test_past_folders.FolderCase):
    def test_the_lost_pasts_file_is_named(self) -> None:
        site = SiteEtcd(self, 7100)
        self.up(1, *site.options)
        self.shared = self.scratch / "shared"
        self.shared.mkdir()
        self.troth("submit", "--id", "a", "--out", self.shared, "--", test_past_folders.PEN_PAL, "name")
        self.troth("hold", "a")
        self.back_up("m0")
        site.back_up("image")
        self.troth("up")
        self.assertEqual(self.end_with(b"monday")[0], 0)
        self.restore("m0")
        site.restart("image")
        self.troth("up")
        self.assert_names(b"friday", ["monday"])


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
