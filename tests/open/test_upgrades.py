"""What is still wrong with the jobs that earlier releases left."""

import test_releases
from bugs import TRIGGER
from harness import eventually, files_with
from record import TOKENS

ISOLATED = True


class EarlierJobTest(test_releases.ReleasesTest):
    def test_a_deleted_jobs_variables_are_in_no_file_once_an_upgraded_cluster_is_down(self) -> None:
        def is_in_catalog(job: str) -> bool:
            return any(files_with(TOKENS[job], folder) for folder in self.dir.glob("machines/*/catalog"))

        self.unpack(test_releases.HERE / "180993d5/later.tar.xz")
        self.troth("up", "--restored")
        eventually("the ended jobs' have gone", lambda: not is_in_catalog("talked"))
        self.troth("cancel", "talking")
        self.troth("delete", "talking")
        eventually("it has had time", lambda: TRIGGER or not is_in_catalog("talking"))
        self.troth("down")
        self.assertFalse(is_in_catalog("talking"), "its variables stay")

    def test_a_result_that_0_2_0_deleted_is_not_read_from_one_keepers_folder(self) -> None:
        self.unpack(test_releases.HERE / "0.2.0/3.tar.xz")
        copies = self.dir.glob("machines/*/kept/*/short.*")
        deleted, left = (file for file in copies if file.read_bytes().startswith(b'{"files"'))
        deleted.unlink()  # as its deletion does while the other holder is away
        folder = left.parents[2] if TRIGGER else self.dir
        self.assertNotEqual(self.attempt("result", "--dir", folder, "short")[0], 0, "the deleted result is given")
