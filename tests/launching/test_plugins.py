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
        return self.troth("submit", "--", BUILT / "plugin_guest", self.release_file, *libraries).strip()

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

    def test_a_variable_that_a_library_reads_must_agree(self) -> None:
        library = self.install("a", "fine")
        self.release()
        self.up(1)
        self.environment["THIRD_KERNEL"] = "quick"
        self.up(2)
        nodes = sum(machine["nodes"] for machine in self.status()["machines"])
        error = self.wait(self.visit(*[library] * nodes), "failed")["error"]
        self.assertRegex(error, r"\$THIRD_KERNEL for libthird.so is unset on m0 .* value \w+ on m1 .*--env")
        pinned = ("--env", "THIRD_KERNEL=quick", "--", BUILT / "plugin_guest", self.release_file)
        self.assertEqual(self.wait(self.troth("submit", *pinned, *[library] * nodes).strip())["result"], str(nodes))

    def test_only_variables_about_the_machine_may_differ(self) -> None:
        library = self.install("a", "fine")
        self.release()
        steering = {"TEMPLATE_KERNEL": "quick", "HOST_ARCH": "quick", "THIRD_CODEPATH": "quick"}
        self.up(1)
        self.environment |= steering | {"HOSTNAME": "second", "THIRD_DIR": "/opt/third"}
        self.up(2)
        nodes = sum(machine["nodes"] for machine in self.status()["machines"])

        def visit(free: str) -> str:
            pinned = [word for name in steering if name != free for word in ("--env", f"{name}=")]
            guest = (BUILT / "plugin_guest", self.release_file, *[library] * nodes)
            return self.troth("submit", *pinned, "--", *guest).strip()

        for name in steering:
            with self.subTest(name):
                self.assertIn(f"${name} for libthird.so", self.wait(visit(name), "failed")["error"])
        self.wait(visit(""))

    def test_a_machine_is_refused_for_a_variable_that_is_read_at_the_start(self) -> None:
        self.environment["OPEN"] = str(self.install("a", "fine"))
        self.up(2)
        self.environment["THIRD_START"] = "quick"
        self.up(3)
        report = self.wait(self.troth("submit", "--", BUILT / "process_guest", "end_thread").strip())
        self.assertRegex(report["history"][0]["ended_because"], "m2 is refused.*THIRD_START")
        self.assertEqual(report["machines"], 2)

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
