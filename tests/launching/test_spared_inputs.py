"""No command puts a result's file in the place of one of its job's inputs, and none loses that file."""

import pathlib
import subprocess

from harness import BIN, PATIENCE_SECONDS, ClusterTest

REWRITER = BIN.parent / "tests/rewriter"
RUN = (BIN / "troth", "run", "--workers", "1")


class SparedInputTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.home = self.scratch / "home"
        self.home.mkdir()
        self.file = self.home / "out.txt"
        self.file.write_text("mine")

    def call(self, *command: object, stdin: str = "/dev/null") -> "subprocess.CompletedProcess[str]":
        with (self.home / stdin).open() as stream:
            return subprocess.run(list(map(str, command)), cwd=self.home, stdin=stream, capture_output=True, text=True,
                                  env={**self.environment, "TROTH_NODES": "3", "TROTH_WORKERS": "1"},
                                  timeout=PATIENCE_SECONDS, check=False)

    def assert_spared(self, status: int, errors: str, folder: pathlib.Path | None = None, text: str = "mine") -> None:
        folder = folder or self.home
        self.assertEqual((folder / "out.txt").read_text(), text)
        self.assertEqual(status, 1, errors)
        self.assertIn("out.result.txt", errors)
        self.assertEqual((folder / "out.result.txt").read_text(), "new")
        (folder / "out.result.txt").unlink()

    def test_an_input_is_spared_by_any_name(self) -> None:
        (self.home / "soft").symlink_to("out.txt")
        (self.home / "in.txt").hardlink_to(self.file)
        for start in ((), (*RUN, "--")):
            for argument, stdin in (("out.txt", "/dev/null"), ("--from=soft", "/dev/null"),
                                    ("../home/in.txt", "/dev/null"), ("nothing", "out.txt")):
                with self.subTest(start=start, argument=argument):
                    done = self.call(*start, REWRITER, argument, stdin=stdin)
                    self.assert_spared(done.returncode, done.stderr)
                    self.assertIn("written", done.stdout)
        for start in ((), (*RUN, "--input", "in.txt", "--out", self.home, "--")):
            done = self.call(*start, REWRITER, "read")
            self.assert_spared(done.returncode, done.stderr)

    def test_a_spare_name_replaces_nothing(self) -> None:
        (self.home / "out.result.txt").write_text("earlier")
        self.assertIn("out.result-2.txt", self.call(REWRITER, "out.txt").stderr)
        self.assertEqual([(self.home / name).read_text() for name in ("out.result.txt", "out.result-2.txt")],
                         ["earlier", "new"])

    def test_a_copy_of_an_input_is_replaced_and_an_equal_input_stays(self) -> None:
        (self.home / "in.txt").write_text("mine")
        for start in ((), (*RUN, "--")):
            self.file.write_text("mine")
            self.assertEqual(self.call(*start, REWRITER, "in.txt").returncode, 0)
            self.assertEqual(self.file.read_text(), "new")
            before = self.file.stat().st_ino
            self.assertEqual(self.call(*start, REWRITER, "out.txt").returncode, 0)
            self.assertEqual(self.file.stat().st_ino, before)

    def test_result_spares_an_edited_or_moved_input_from_any_folder_and_with_no_cluster(self) -> None:
        self.up()
        submit = (BIN / "troth", "submit", "--dir", self.dir, "--id")
        self.assertEqual(self.call(*submit, "j", "--", REWRITER, "out.txt").returncode, 0)
        for folder in (self.home, self.scratch):
            again = self.call("env", "-C", folder, *submit, "other", "--", REWRITER)
            self.assertEqual(again.returncode, 0, f"the folder is no part of a job: {again.stderr}")
        self.wait("j")
        self.file.write_text("edited")
        status, _, errors = self.attempt("result", "--dir", self.dir, "j", "--out", "home")
        self.assert_spared(status, errors, text="edited")
        self.troth("down")
        self.file.write_text("mine")
        moved = self.home.rename(self.scratch / "moved")
        status, _, errors = self.attempt("result", "--dir", self.dir, "j", "--out", moved)
        self.assert_spared(status, errors, moved)

    def test_a_trace_replaces_an_earlier_trace_but_no_input(self) -> None:
        self.up()
        (self.home / "in.txt").write_text("mine")
        (self.home / "j.trace.json").hardlink_to(self.home / "in.txt")
        submit = (BIN / "troth", "submit", "--dir", self.dir, "--id", "j", "--trace", "--", REWRITER, "in.txt")
        self.assertEqual(self.call(*submit).returncode, 0)
        self.wait("j")
        trace = (BIN / "troth", "trace", "--dir", self.dir, "j")
        for out in ((), ("--out", "in.txt")):
            done = self.call(*trace, *out)
            self.assertEqual(done.returncode, 1)
            self.assertIn("is an input of the job", done.stderr)
        self.assertEqual((self.home / "j.trace.json").read_text(), "mine")
        self.assertEqual(self.call(*trace, "--out", "out.txt").returncode, 0)
        self.assertIn("traceEvents", self.file.read_text())
