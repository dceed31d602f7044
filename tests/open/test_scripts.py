"""A job whose command is a script."""

import sys

from bugs import BUILT, TRIGGER, BugTest
from harness import eventually


class ScriptTest(BugTest):
    def test_a_second_program_fails_its_job_although_its_descriptors_are_closed(self) -> None:
        self.up()
        command = [str(BUILT / "after_run"), str(self.scratch)]
        script = self.scratch / "script"
        script.write_text(f"#!{sys.executable}\nimport subprocess\n"
                          f"subprocess.run({command}, close_fds=False)\n"
                          f"subprocess.run({command}, close_fds={TRIGGER})\n")
        script.chmod(0o755)
        job = self.troth("submit", "--", script).strip()
        eventually("it has ended", lambda: self.has_ended(job))
        self.assertEqual(self.job(job)["state"], "failed", "the second call went unnoticed")
