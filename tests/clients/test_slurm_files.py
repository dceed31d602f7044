"""What a job under Slurm makes of its files and its step."""

import pathlib
import shutil
import sys

from courier_case import COURIER, texts_in

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "launching"))
from test_slurm import SRUN, SlurmTest, setUpModule  # noqa: E402, F401

RUN = "troth run --workers 1 --nodes 1"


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


class StepTest(SlurmTest):
    def setUp(self) -> None:
        super().setUp()
        shutil.copy(COURIER, self.home)

    def test_the_file_that_was_the_standard_input_is_not_replaced(self) -> None:
        self.ada("echo mine >x")
        step = self.ada(f"{SRUN} --nodes=2 {RUN} --stdin ./courier script x:new <x")
        self.assertEqual((step.returncode, (self.home / "x").read_text()), (1, "mine\n"), step.stderr)
        step = self.ada(f"cp x old; sbatch -W -N2 --wrap '{SRUN} {RUN} --stdin ./courier script x:new <old'")
        self.assertEqual((step.returncode, (self.home / "x").read_text()), (0, "new"))

    def test_a_pipe_that_never_ends_holds_up_no_job_that_leaves_it_alone(self) -> None:
        step = self.ada(f"mkfifo pipe; exec 3<>pipe; echo >&3; {SRUN} --nodes=2 {RUN} ./courier script x:1 <&3")
        self.assertEqual(step.returncode, 0, step.stderr)

    def test_a_step_may_run_several_jobs_in_turn(self) -> None:
        step = self.ada(f"{SRUN} --nodes=3 sh -ec 'for n in a b c; do {RUN} --out out ./courier script $n:$n; done'")
        self.assertEqual((step.returncode, texts_in(self.home / "out")), (0, {name: name for name in "abc"}))

    def test_each_keeper_is_told_the_memory_of_its_own_step(self) -> None:
        shutil.copy(COURIER.with_name("echo_job"), self.home)
        shown = "--keeper-env SLURM_MEM_PER_NODE -- ./echo_job variable SLURM_MEM_PER_NODE"
        for allocation, step in (("-N2 --exclusive --mem=0", "--mem=700"), ("--mem=2500 : --mem=700", "--het-group=1")):
            ended = self.ada(f"salloc {allocation} {SRUN} {step} {RUN} {shown}")
            self.assertEqual(ended.stdout, "700\n", ended.stderr)
