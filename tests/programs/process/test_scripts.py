"""A job whose command is a script."""

import sys

from harness import BIN, ClusterTest


class ScriptTest(ClusterTest):
    def test_a_second_program_fails_its_job_although_its_descriptors_are_closed(self) -> None:
        self.up()
        command = [str(BIN.parent / "tests/after_run"), str(self.scratch)]
        script = self.scratch / "script"
        script.write_text(f"#!{sys.executable}\nimport subprocess\n"
                          f"subprocess.run({command}, close_fds=False)\n"
                          f"subprocess.run({command}, close_fds=True)\n")
        script.chmod(0o755)
        job = self.troth("submit", "--", script).strip()
        self.assertIn("close_fds=False", self.wait(job, "failed")["error"])
