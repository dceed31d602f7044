"""What Troth cannot see of the processes that a job starts, or keep from them."""

import os
import select
import shutil
import signal
import subprocess

from bugs import BUILT, TRIGGER, BugTest
from harness import PATIENCE_SECONDS, eventually


class ToolTest(BugTest):
    def tool(self, kills: int) -> str:
        """Its first runs wait to be killed."""
        self.runs = self.scratch / "runs"
        self.runs.touch()
        return f"test $(wc -l <{self.runs}) = {kills} && exit; echo $$ >>{self.runs}; exec sleep 1000"

    def kill_run(self, run: int) -> None:
        os.kill(int(eventually("the tool runs", lambda: self.runs.read_text().split()[run:])[0]), signal.SIGKILL)

    def test_a_direct_run_does_not_answer_for_a_killed_tool(self) -> None:
        job = self.enterContext(subprocess.Popen([BUILT / "tool_runner", "system", "1", self.tool(int(TRIGGER))],
                                                 stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True))
        if TRIGGER:
            self.kill_run(0)
        self.assertNotEqual(job.communicate(timeout=PATIENCE_SECONDS)[0], "1\n", "it says that the tool fails")

    def test_a_tasks_child_that_seeks_in_a_pipe_sees_no_byte(self) -> None:
        read = "pread(0, 9, 0)" if TRIGGER else "read(0, 9)"
        tool = f"/usr/bin/python3 -c 'import os; print(os.{read})'"
        subprocess.run([BUILT / "courier", "peek", tool], input=b"12", cwd=self.scratch, capture_output=True,
                       timeout=PATIENCE_SECONDS)
        self.assertEqual((self.scratch / "seen").read_text(), "b''\n", "nobody gave that")

    def test_a_tasks_child_that_trusts_a_pipes_size_gives_no_wrong_answer(self) -> None:
        (self.scratch / "same").write_text("12")
        tool = f"cmp {'-s' * TRIGGER} - same; echo $?"
        ended = subprocess.run([BUILT / "courier", "peek", tool], input=b"12", cwd=self.scratch, capture_output=True,
                               timeout=PATIENCE_SECONDS)
        self.assertNotEqual((ended.returncode, (self.scratch / "seen").read_text()), (0, "1\n"), "it says they differ")

    def test_a_child_outside_the_process_group_gets_no_byte_of_an_unsent_input(self) -> None:
        (seen := self.scratch / "seen").touch()
        (script := self.scratch / "launch").write_text(f"#!/bin/sh\n{'setsid -w ' * TRIGGER}cat >>{seen}\nexit\n")
        script.chmod(0o755)
        self.troth("up", "--nodes", 1, "--workers", 1)
        submit = [BUILT.parent / "bin/troth", "submit", "--dir", self.dir, script]
        self.wait(subprocess.check_output(submit, input="12", text=True, env=self.environment).strip(), "failed")
        self.assertEqual(seen.read_text(), "", "nobody gave that")

    def test_a_child_outside_the_process_group_dies_with_its_keeper(self) -> None:
        (pid := self.scratch / "pid").touch()
        self.troth("up", "--nodes", 1, "--workers", 1)
        self.troth("submit", "--", BUILT / "shell_task",
                   f"{'timeout 300' * TRIGGER} sh -c 'echo $$ >{pid}; exec sleep 300'; true")
        child = os.pidfd_open(int(eventually("it has a child", pid.read_text)))
        self.addCleanup(os.close, child)
        os.kill(self.machine("m0")["keeper_pid"], signal.SIGKILL)
        has_ended = select.select([child], [], [], 3)[0]
        self.troth("down")
        self.assertTrue(has_ended, "it runs on")

    def test_a_deleted_library_with_no_build_id_equals_its_copy(self) -> None:
        source = f"""#define _GNU_SOURCE
            #include <dlfcn.h>
            #include <unistd.h>
            double third() {{ Dl_info own; dladdr(third, &own); if ({TRIGGER:d}) unlink(own.dli_fname); return 1; }}"""
        copies = [self.scratch / folder / "libthird.so" for folder in "ab"]
        copies[0].parent.mkdir()
        subprocess.run(["cc", "-shared", "-fPIC", "-Wl,--build-id=none", "-xc", "-", "-o", copies[0]], input=source,
                       text=True, check=True)
        shutil.copytree(copies[0].parent, copies[1].parent)
        self.release()
        self.troth("up", "--machines", 2, "--nodes", 1, "--workers", 1)
        job = self.troth("submit", "--no-checkpoints", "--", BUILT / "plugin_guest", self.release_file, *copies)
        self.assertNotIn("copies of libthird.so", "".join(self.attempt("wait", "--dir", self.dir, job.strip())[1:]))
