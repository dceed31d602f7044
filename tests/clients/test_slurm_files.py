"""What a job under Slurm leaves of the files that it emits."""

import pathlib
import shutil
import sys

from courier_case import COURIER, texts_in

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "launching"))
from test_slurm import SlurmTest, setUpModule  # noqa: E402, F401


class FilesTest(SlurmTest):
    def script(self, steps: str, options: str = "") -> int:
        return self.step(f"--workers 1 --nodes 1 {options} -- ./courier script {steps}", "--nodes=2").returncode

    def assert_left(self, number: int, report: str, files: dict[str, str]) -> None:
        (folder,) = self.home.glob(f"troth-{number}.0")
        self.assertEqual(([path.name for path in folder.glob("*.json")], texts_in(folder / "files")), ([report], files))

    def test_each_job_keeps_its_own_and_has_a_report_only_if_all_are_in_place(self) -> None:
        shutil.copy(COURIER, self.home)
        self.assertEqual([self.script("x=monday"), self.script("x=tuesday")], [0, 0])
        self.assert_left(1, "report.json", {"x": "monday"})
        self.assertEqual(self.script("x=wednesday", "--input x"), 1)
        self.assert_left(3, "undelivered.json", {"x": "wednesday"})
        self.assertEqual((self.home / "x").read_text(), "tuesday")
        self.assertEqual(self.script("y=first y:result"), 1)
        self.assert_left(4, "undelivered.json", {"y": "result", "y.result": "first"})
