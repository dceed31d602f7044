"""Libraries that tasks open with dlopen."""

import os
import pathlib
import shutil
import signal

from harness import BIN, ClusterTest

BUILT = BIN.parent / "tests"


class PluginTest(ClusterTest):
    def install(self, folder: str, build: str) -> pathlib.Path:
        (self.scratch / folder).mkdir(exist_ok=True)
        path = self.scratch / folder / "libthird.so"
        os.replace(shutil.copy(BUILT / f"libplugin_{build}.so", self.scratch / "new"), path)
        return path

    def visit(self, *libraries: object) -> str:
        guest = (BUILT / "plugin_guest", self.release_file)
        return self.troth("submit", "--keeper-env", "LD_LIBRARY_PATH", "--", *guest, *libraries).strip()

    def test_copies_must_agree_across_machines(self) -> None:
        fine, coarse, same = self.install("a", "fine"), self.install("b", "coarse"), self.install("c", "fine")
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        for machines, copy in enumerate((fine, coarse), 1):
            self.environment["LD_LIBRARY_PATH"] = str(copy.parent)
            self.troth("up", "--machines", machines, "--workers", 1, "--nodes", 2)
        differing = ("", "libthird.so", "", "libthird.so")
        words = "the root's promise .* copies of libthird.so .* "
        words += "m0 in attempt 1 has .*/a/libthird.so .* m1 in attempt 1 has .*/b/"
        with self.subTest("at a checkpoint"):
            self.assertRegex(self.wait(self.visit(*differing), "failed")["error"], words)
        self.release()
        with self.subTest("at the end"):
            self.assertRegex(self.wait(self.visit(*differing), "failed")["error"], words)
        with self.subTest("one build in two folders"):
            self.assertEqual(self.wait(self.visit(fine, "", "", same))["result"], "2")
        with self.subTest("on one machine only"):
            self.assertEqual(self.wait(self.visit("", "", "", "libthird.so"))["result"], "1")
        with self.subTest("two libraries of one name"):
            self.assertEqual(self.wait(self.visit(f"{fine},{coarse}", "", coarse, ""))["result"], "3")

    def test_copies_that_differ_only_in_their_data_are_told_apart(self) -> None:
        self.release()
        self.up(2)
        for build in ("fine", "unmarked"):
            with self.subTest(build):
                first, same, other = (self.install(folder, build) for folder in "abc")
                other.write_bytes(other.read_bytes().replace(b"model: old", b"model: new"))
                self.assertEqual(self.wait(self.visit(first, same))["result"], "2")
                self.assertIn("copies of libthird.so", self.wait(self.visit(first, other), "failed")["error"])

    def test_a_copy_must_agree_with_the_checkpoints(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up()
        job = self.visit(self.install("a", "fine"))
        for _ in range(2):
            self.await_checkpoint(job)
        nodes = [pid for pid in self.processes() if self.is_node(pid)]
        self.assertEqual(len(nodes), 1)
        os.kill(nodes[0], signal.SIGSTOP)
        self.install("a", "coarse")
        os.kill(nodes[0], signal.SIGKILL)
        error = self.wait(job, "failed")["error"]
        for words in ("copies of libthird.so", "m0 in attempt 1 has", "m0 in attempt 2 has"):
            self.assertIn(words, error)

    def is_node(self, pid: int) -> bool:
        try:
            return os.fsencode(self.release_file) in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False
