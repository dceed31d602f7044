"""A keeper whose cores are oversubscribed, on a sound link."""

import contextlib
import os
import pathlib
import subprocess
import time

from harness import ClusterTest, eventually


class CrowdingTest(ClusterTest):
    def test_a_keeper_that_gets_little_of_a_core_is_not_taken_for_a_poor_link(self) -> None:
        self.up(3)
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        status = self.status()
        starved = next(each for each in status["machines"] if each["name"] != status["coordinator"])
        core = max(os.sched_getaffinity(0))
        for _ in range(3):
            rival = subprocess.Popen(["sh", "-c", "while :; do :; done"], env=self.environment, start_new_session=True)
            self.addCleanup(rival.wait)
            self.addCleanup(rival.kill)
            os.sched_setaffinity(rival.pid, {core})
        keeper = pathlib.Path(f"/proc/{starved['keeper_pid']}")
        with contextlib.suppress(OSError):
            (keeper / "autogroup").write_text("19")  # where the kernel shares cores among sessions
        for thread in (keeper / "task").iterdir():
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), {core})
                os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)
        log = self.folder(status["coordinator"]) / "keeper.log"
        for _ in range(100):
            self.assertNotIn(" is down", log.read_text(), "the starved machine was given up")
            time.sleep(0.2)
