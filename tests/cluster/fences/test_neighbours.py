"""Another account can write to a folder in which a keeper or a command works."""

import os
import subprocess
import unittest
from pathlib import Path

from envoys import contents
from harness import BIN, PATIENCE_SECONDS, eventually
from test_deliveries import HeldCase

NEIGHBOUR = 65534
PEN_PAL = BIN.parent / "tests/pen_pal"


@unittest.skipUnless(os.geteuid() == 0, "needs root, to give files away")
class NeighbourCase(HeldCase):
    def setUp(self) -> None:
        super().setUp()
        self.out.mkdir()
        self.out.chmod(0o2775)
        self.private = self.scratch / "private"
        (self.private / "below").mkdir(parents=True)
        self.private.chmod(0o700)
        (self.private / "treasure").write_text("gold")

    def give_away(self, *paths: Path) -> None:
        for path in paths:
            os.lchown(path, NEIGHBOUR, NEIGHBOUR)

    def assert_untouched(self, folder: Path) -> None:
        self.assertEqual(contents(folder), {"treasure": "gold", "below": "a folder"})


class OutTest(NeighbourCase):
    def begin(self) -> tuple[str, str]:
        """Returns the job, and how the names of its hidden files begin."""
        self.up()
        job = self.envoy("reply", options=("--out", self.out))
        return job, f"{self.out}/.troth-{self.job(job)['life']}"

    def assert_it_writes(self, job: str) -> None:
        self.tell(job, "load", "text")
        self.troth("wait", job)
        self.assertEqual((self.out / "late").read_text(), "text")

    def test_no_link_is_followed_and_no_pipe_is_opened(self) -> None:
        job, start = self.begin()
        for end in ("", ".0123"):
            os.symlink(self.private, start + end)
        for end in (".names", ".0123.names"):
            os.mkfifo(start + end)
        os.symlink("/dev/zero", start + ".4567.names")
        os.symlink(self.private / "treasure", self.out / "late")
        self.give_away(*self.out.iterdir())
        self.assert_it_writes(job)
        self.assert_untouched(self.private)

    def test_a_folder_that_is_given_the_name_of_drafts_keeps_its_files(self) -> None:
        job, start = self.begin()
        moved = self.private.rename(start)
        self.assert_it_writes(job)
        self.assert_untouched(moved)

    def test_its_lists_and_marks_are_not_believed(self) -> None:
        job, start = self.begin()
        for name in (start + ".names", start + ".0123.names", self.out / "marked"):
            Path(name).write_bytes(b"marked\0\n")
        os.setxattr(self.out / "marked", "user.troth." + self.job(job)["life"], b"")
        self.give_away(*self.out.iterdir())
        self.assert_it_writes(job)

    def test_drafts_that_are_replaced_are_not_used(self) -> None:
        self.up()
        job = self.hold_at("rename")
        (drafts,) = self.out.glob(".troth-*")
        (name,) = os.listdir(drafts)
        drafts.rename(self.out / "moved")
        drafts.symlink_to(self.private)
        (self.private / "treasure").rename(self.private / name)
        (self.orders / "held").unlink()
        self.troth("wait", job)
        (self.private / name).rename(self.private / "treasure")
        self.assert_untouched(self.private)
        self.assertEqual((self.out / "late").read_text(), "old")

    def test_its_link_on_the_way_is_refused_and_the_users_is_not(self) -> None:
        self.up()
        link = self.out = self.out / "run"
        job = self.envoy("reply", options=("--out", link))
        link.rmdir()
        link.symlink_to(self.private)
        self.give_away(link)
        self.tell(job, "load", "text")
        self.assert_refused("another account's link, run;", "wait", "--dir", self.dir, job)
        self.assert_refused("another account's link, run;", "result", "--dir", self.dir, job, "--out", link)
        self.assert_refused("another account's link, run;", "submit", "--dir", self.dir, "--out", link / "new",
                            *self.scripted())
        self.assert_untouched(self.private)
        os.lchown(link, 0, 0)
        self.assert_it_writes(self.envoy("reply", options=("--out", link)))


class MeetingTest(NeighbourCase):
    def start_task(self, task: int) -> "subprocess.Popen[str]":
        (disk := self.scratch / f"disk{task}").mkdir(exist_ok=True)
        step = {"JOB_ID": 7, "STEP_ID": 0, "STEP_NUM_TASKS": 2, "STEP_NUM_NODES": 2, "PROCID": task,
                "SRUN_COMM_PORT": 1, "LAUNCH_NODE_IPADDR": "127.0.0.1"}
        environment = self.environment | {f"SLURM_{name}": str(value) for name, value in step.items()}
        command = ("run", "--workers", 1, "--dir", self.out, "--disk", disk, *self.scripted())
        return subprocess.Popen([BIN / "troth", *map(str, command)], cwd=self.scratch, text=True,
                                env=environment | {"SLURMD_NODENAME": f"n{task}"}, stdin=subprocess.DEVNULL,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def test_a_folder_that_is_given_the_meetings_name_keeps_its_files(self) -> None:
        moved = self.private.rename(self.out / "troth-slurm-7.0.0")
        with self.start_task(0) as task:
            eventually("it has decided", lambda: task.poll() is not None or (moved / "task-0").exists())
            task.terminate()
            self.assertIn("has other files than those of this step", task.communicate()[0])
        self.assert_untouched(moved)

    def test_so_does_one_that_takes_its_place(self) -> None:
        meeting = self.out / "troth-slurm-7.0.0"
        with self.start_task(0) as task:
            eventually("it has come", (meeting / "task-0").exists)
            meeting.rename(self.out / "moved")
            self.private.rename(meeting)
            (self.out / "moved/task-0").unlink()
            task.communicate(timeout=PATIENCE_SECONDS)
        (meeting / "gone-0").unlink(missing_ok=True)  # which is empty, and replaces nothing
        self.assert_untouched(meeting)

    def test_names_that_are_taken_on_a_nodes_disk_do_not_part_the_tasks(self) -> None:
        for end in ("", "-0123"):
            (taken := self.scratch / f"disk1/.troth-slurm-7.0.0.1.1{end}").mkdir(parents=True)
            self.give_away(taken)
        with self.start_task(1) as task:
            try:
                note = eventually("it has come", lambda: next(self.out.glob("*/task-1"), None))
            finally:
                task.terminate()
                task.communicate()
        self.assertEqual(note.parent.name, "troth-slurm-7.0.0")


class TerminalTest(HeldCase):
    def test_names_and_errors_are_shown_as_text(self) -> None:
        self.up()
        name, shown = "a\x1b[2J\u009b\r", "a\\x1b[2J\\x9b\\x0d"
        failed = self.submit("--fail", name)
        self.assertIn(shown, self.attempt("wait", "--dir", self.dir, failed)[2])
        self.assertIn(shown, self.troth("why", failed))
        self.assertNotRegex(self.troth("status") + self.troth("jobs"), "[\x1b\u009b]")
        done = self.troth("submit", "--out", self.out / name, "--", PEN_PAL, "write").strip()
        self.assertNotRegex(self.attempt("wait", "--dir", self.dir, done)[2], "[\x1b\u009b]")
        self.assertIn(shown, self.attempt("result", "--dir", self.dir, done, "--out", self.out / name)[2])
        direct = subprocess.run([PEN_PAL, "write", name + "/", "text"], cwd=self.scratch, check=False,
                                capture_output=True, text=True)
        self.assertIn(shown, direct.stderr)
