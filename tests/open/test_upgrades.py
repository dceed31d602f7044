"""What is still wrong with the jobs that earlier releases left."""

import test_releases
from bugs import TRIGGER

ISOLATED = True


class EarlierJobTest(test_releases.ReleasesTest):
    def test_a_result_that_0_2_0_deleted_is_not_read_from_one_keepers_folder(self) -> None:
        self.unpack(test_releases.HERE / "0.2.0/3.tar.xz")
        copies = self.dir.glob("machines/*/kept/*/short.*")
        deleted, left = (file for file in copies if file.read_bytes().startswith(b'{"files"'))
        deleted.unlink()  # as its deletion does while the other holder is away
        folder = left.parents[2] if TRIGGER else self.dir
        self.assertNotEqual(self.attempt("result", "--dir", folder, "short")[0], 0, "the deleted result is given")
