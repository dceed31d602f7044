"""A node that is refused its threads neither hangs nor fails its job."""

import os
import subprocess

from harness import BIN, ClusterTest, eventually


class ThreadLimitTest(ClusterTest):
    def limit(self) -> dict[str, str]:
        (self.scratch / "limit").touch()
        return {"LD_PRELOAD": str(BIN.parent / "tests/libfew_threads.so"), "THREAD_LIMIT": str(self.scratch / "limit")}

    def test_a_direct_run_says_why_it_ends(self) -> None:
        ended = subprocess.run([BIN / "fib", "20"], env=os.environ | self.limit() | {"TROTH_WORKERS": "2"},
                               capture_output=True, text=True, timeout=60)
        self.assertEqual(ended.returncode, 1)
        self.assertIn("ulimit -u", ended.stderr)

    def test_a_job_goes_on_once_the_limit_has_passed(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2)
        variables = [f"--env={name}={value}" for name, value in self.limit().items()]
        job = self.troth("submit", *variables, "--", BIN / "fib", 20).strip()
        eventually("it tries again", lambda: self.job(job)["attempts"] > 1)
        (self.scratch / "limit").unlink()
        report = self.wait(job)
        self.assertEqual(report["result"], "6765")
        self.assertRegex(str(report["history"]), "was killed")
