"""What is left of an earlier release's job once it is deleted, or its cluster has stopped."""

import unittest

import test_releases
from harness import eventually, files_with
from isolation import isolate
from record import TEXTS, TOKENS


class LeftoverTest(test_releases.ReleasesTest):
    def test_its_variables_are_in_no_file_if_the_cluster_stops_at_once(self) -> None:
        def is_in_catalog(job: str) -> bool:
            return any(files_with(TOKENS[job], folder) for folder in self.dir.glob("machines/*/catalog"))

        self.unpack(test_releases.HERE / "180993d5/later.tar.xz")
        self.troth("up", "--restored")
        eventually("the ended jobs' have gone", lambda: not is_in_catalog("talked"))
        self.troth("cancel", "talking")
        self.troth("delete", "talking")
        self.troth("down")
        self.assertEqual(files_with(TOKENS["talking"], self.dir), [])

    def assert_deleted_result_is_refused(self, archive: str) -> None:
        """Such a release took the job's record away at once, and its copies some seconds later."""
        self.unpack(test_releases.HERE / archive)
        copies = list(self.dir.glob("machines/*/kept/*/short.*"))
        self.assertEqual(len(copies), 2)
        content = copies[0].read_bytes().replace(b'"short"', b'"gone"')
        digest = test_releases.blob_hash(content)
        for copy in copies:
            copy.with_name(f"gone.{digest}").write_bytes(content)
        for folder in (self.dir, *(copy.parents[2] for copy in copies)):
            self.assert_refused("may have deleted", "result", "--dir", folder, "gone")
            self.assert_refused("may have deleted", "result", "--dir", folder, "short")
            for name in (copies[0].name.replace(".", "@"), f"gone@{digest}"):
                self.assertEqual(self.succeed("result", "--dir", folder, name), TEXTS["short"] + "\n")

    def test_its_result_is_not_read_from_a_stopped_machine(self) -> None:
        self.assert_deleted_result_is_refused("0.1.0/1.tar.xz")

    def test_nor_from_two(self) -> None:
        self.assert_deleted_result_is_refused("e7665cb/2.tar.xz")

    def test_nor_from_members_of_etcd(self) -> None:
        self.assert_deleted_result_is_refused("0.2.0/3.tar.xz")

    def test_a_machine_that_missed_many_deletions_drops_its_logs(self) -> None:
        self.unpack(test_releases.HERE / "e7665cb/3.tar.xz")
        self.troth("up")
        self.cancel_unfinished()
        self.kill_machines("m0")
        blocker = self.submit("--until", self.scratch / "never")
        for _ in range(128):
            self.troth("cancel", self.submit())
        self.troth("cancel", blocker)
        self.troth("delete", "--all")
        self.assertTrue((self.folder("m0") / "logs/short").exists())
        self.troth("up")
        eventually("they have gone", lambda: not (self.folder("m0") / "logs/short").exists())

    def test_no_folders_vouch_for_the_files_that_a_result_only_counts(self) -> None:
        self.unpack(test_releases.HERE / "180993d5/later.tar.xz")
        self.assert_refused("may be another run's", "result", "--dir", self.dir, "talked", "--out", "all")
        self.assertEqual(list(self.scratch.glob("all/reply-*")), [])


if __name__ == "__main__":
    isolate()
    unittest.main(defaultTest=[f"LeftoverTest.{name}" for name in vars(LeftoverTest) if "test_" in name], verbosity=2)
