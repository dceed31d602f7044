"""What an earlier release stored, and what it would make of this one's folders."""

import json
import pathlib
import tarfile

from envoys import EnvoyCase
from harness import eventually

RELEASES = pathlib.Path(__file__).resolve().parents[2] / "releases"


class EarlierReleaseTest(EnvoyCase):
    def unpack_kept_files(self, fixture: str) -> list[pathlib.Path]:
        with tarfile.open(RELEASES / fixture) as archive:
            archive.extractall(self.dir, [each for each in archive if "/kept" in each.name])
        return list(self.dir.glob("**/kept/*/*"))

    def test_a_result_that_names_no_inputs_replaces_no_file(self) -> None:
        lines = [file.read_bytes().split(b"\n")[0] for file in self.unpack_kept_files("4e8ca06/1.tar.xz")]
        head = json.loads(next(line for line in lines if line.startswith(b'{"files":[{')))
        survey = self.scratch / head["files"][0]["name"]
        survey.parent.mkdir(parents=True, exist_ok=True)
        survey.write_text("the only copy")
        self.assert_refused("was not replaced", "result", "--dir", self.dir, head["job"])
        self.assertEqual(survey.read_text(), "the only copy")

    def test_a_result_from_before_deletions_were_noted_is_read_only_by_its_own_name(self) -> None:
        gone, left = (file for file in self.unpack_kept_files("0.2.0/3.tar.xz")
                      if file.stem == "short" and file.read_bytes().startswith(b'{"files"'))
        name = left.name.replace(".", "@")
        text = self.troth("result", name)
        self.assert_refused(f"may have deleted that job; start the cluster, or give {name}",
                            "result", "--dir", self.dir, "short")
        gone.unlink()  # as its deletion does while the other holder is away
        for folder in (self.dir, left.parents[2]):
            self.assert_refused("may have deleted", "result", "--dir", folder, "short")
            self.assertEqual(self.succeed("result", "--dir", folder, name), text)

    def test_one_whose_backup_is_copied_over_the_folder_cannot_write_its_catalog(self) -> None:
        """It deletes nothing before it has elected a coordinator, which takes such a write."""
        self.up(1)
        self.wait(self.submit())
        self.troth("down")
        with tarfile.open(RELEASES / "e7665cb/1.tar.xz") as archive:
            archive.extractall(self.scratch)
        self.assertTrue((self.folder("m0") / "logs/short").exists(), "the backup has gone elsewhere")
        with self.assertRaises(IsADirectoryError):
            (self.folder("m0") / "catalog/records.new").write_bytes(b"the first step of each of its writes")

    def test_an_annex_is_noted_under_a_life_that_began_before_no_other(self) -> None:
        self.up(2)
        self.tell(job := self.envoy("reply"), "load", "monday")
        life = self.wait(job)["life"]
        annexes = [file for file in self.dir.glob("machines/*/kept/*/*") if file.suffix[1:] in self.letters(job)]
        self.assertEqual(len(annexes), 4)
        for file in annexes:
            notes = file.parents[2] / f"owners/{job}.lives"
            noted = eventually("it is noted", lambda: json.loads(notes.read_text().split("\n")[0])[file.suffix[1:]])
            self.assertEqual(noted, "~" + life)

    def letters(self, job: str) -> list[str]:
        with open(self.wait(job)["result_copies"][0]["path"], "rb") as head:
            return [digest for kind in json.loads(head.readline())["mail"].values() for digest in kind.values()]
