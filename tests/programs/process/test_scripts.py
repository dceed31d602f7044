"""A job whose command is a script."""

import sys

from harness import BIN, ClusterTest


class ScriptTest(ClusterTest):
    def test_a_second_program_fails_its_job_although_its_descriptors_are_closed(self) -> None:
        self.up()
        script = self.scratch / "script"
        script.touch(0o755)
        for habits in ([], ["logs"]):  # a log takes the number of the keeper's socket
            command = [str(BIN.parent / "tests/after_run"), str(self.scratch), *habits]
            script.write_text(f"#!{sys.executable}\nimport subprocess\n"
                              f"subprocess.run({command}, close_fds=False)\nsubprocess.run({command})\n")
            job = self.troth("submit", "--", script).strip()
            self.assertIn("close_fds=False", self.wait(job, "failed")["error"])
