"""What Troth cannot see of the processes that a job starts, or keep from them."""

import os
import select
import shutil
import signal
import subprocess

from bugs import BUILT, TRIGGER, BugTest
from harness import eventually


class ToolTest(BugTest):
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
