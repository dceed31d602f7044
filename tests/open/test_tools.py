"""What Troth cannot see of the processes that a job starts, or keep from them."""

import os
import py_compile
import select
import shutil
import signal
import subprocess

from bugs import BUILT, TRIGGER, BugTest
from harness import PATIENCE_SECONDS, eventually
from test_hidden_uses import ToolCase
from test_resume import GUEST, AllocationTest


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


class UnwatchedToolTest(AllocationTest):
    def test_a_resumed_job_does_not_answer_for_a_file_that_an_unwatched_tool_has_read(self) -> None:
        self.seed.write_text("monday")
        self.command = (self.script(f"exec {GUEST} {self.scratch} word $({'env -i ' * TRIGGER}cat {self.seed})"),)
        self.preempt()
        self.seed.write_text("tuesday")
        output = self.allocate().communicate(timeout=PATIENCE_SECONDS)[0]
        self.assertFalse("monday" in output, "it gave the old file's answer")

    def test_a_file_that_an_unwatched_tool_made_keeps_no_job_from_resuming(self) -> None:
        made = self.scratch / "made"
        making = f"test -e {made} || {'env -i ' * TRIGGER}sh -c 'echo 1 >{made}'"
        self.command = (self.script(f"{making}; exec {GUEST} {self.scratch} word monday"),)
        self.preempt()
        self.assertTrue("monday" in self.allocate().communicate(timeout=PATIENCE_SECONDS)[0], "it is refused")


class WatchedToolTest(ToolCase):
    def assert_told_of(self, name: str) -> None:
        self.preempt()
        (self.data / name).parent.mkdir(exist_ok=True)
        (self.data / name).write_text("2")
        self.assertTrue("is new" in self.allocate().communicate(timeout=PATIENCE_SECONDS)[1], "it gave the old answer")

    def test_a_resumed_job_does_not_answer_for_a_tool_that_execlp_would_now_find(self) -> None:
        call = 'execlp("echo", "echo", "1", 0)' if TRIGGER else 'execvp("echo", (char*[]){"echo", "1", 0})'
        tool = self.compile("tool", f"#include <unistd.h>\nint main() {{ {call}; }}")
        self.use(f"PATH=$DATA:$PATH {tool}")
        self.assert_told_of("echo")

    def test_a_resumed_job_does_not_answer_for_a_new_folder_that_is_named_like_troths(self) -> None:
        self.use("ls $DATA | wc -l")
        self.assert_told_of("troth-2/case" if TRIGGER else "other-2/case")

    def test_a_resumed_job_does_not_answer_for_a_link_below_its_own_link(self) -> None:
        for word in ("monday", "tuesday"):
            (self.data / word).write_text(word)
        self.seed.symlink_to("monday")
        self.use("ln -s $DATA all; cat all/seed" if TRIGGER else "ln -s $DATA/seed .; cat seed")
        self.preempt()
        self.seed.unlink()
        self.seed.symlink_to("tuesday")
        output = self.allocate().communicate(timeout=PATIENCE_SECONDS)[0]
        self.assertFalse("monday" in output, "it gave the old answer")

    def test_a_resumed_job_does_not_answer_for_a_match_that_has_gone(self) -> None:
        self.seed.write_text("monday")
        self.use(f"test -e $DATA/seed && {'echo monday' if TRIGGER else 'cat $DATA/seed'}")
        self.preempt()
        self.seed.unlink()
        output = self.allocate().communicate(timeout=PATIENCE_SECONDS)[0]
        self.assertFalse("monday" in output, "it gave the old answer")

    def test_a_kill_just_after_an_update_in_place_keeps_no_job_from_resuming(self) -> None:
        os.mkfifo(self.data / "go")
        os.mkfifo(self.data / "done")
        self.seed.write_text("1")
        self.use("cd $DATA; cat seed; (: <go; echo 2 1<>seed; : >done) >/dev/null 2>&1 &")
        job = self.start()
        (self.data / "go").write_text("")
        (self.data / "done").read_text()
        job.send_signal(signal.SIGKILL if TRIGGER else signal.SIGTERM)
        job.communicate()
        self.release()
        said = self.allocate().communicate(timeout=PATIENCE_SECONDS)[1]
        self.assertFalse("seed has changed" in said, "it is refused")

    def test_a_cache_that_python_has_made_again_keeps_no_job_from_resuming(self) -> None:
        (module := self.data / "model.py").write_text("print(1)")
        py_compile.compile(str(module), invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
        self.use("PYTHONPATH=$DATA $PYTHON -c 'import model'")
        self.preempt()
        os.utime(module, (1, 1))
        if TRIGGER:
            py_compile.compile(str(module), invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
        self.assertFalse("pyc has changed" in self.allocate().communicate(timeout=PATIENCE_SECONDS)[1], "it is refused")
