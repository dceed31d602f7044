"""No file is emitted before every machine that may have computed it has been audited."""

import subprocess

from envoys import ENVOY, EnvoyCase, contents
from harness import eventually


class AuditTest(EnvoyCase):
    def emitted(self, job: str) -> dict[str, str]:
        self.attempt("result", "--dir", self.dir, job, "--out", self.scratch / job)
        return contents(self.scratch / job)

    def test_a_damaged_program_on_another_machine(self) -> None:
        self.up(3)
        for way in ("task", "group"):
            gate = self.scratch / way
            job = self.envoy("vouch", way, gate, options=("--env", "TROTH_CHECKPOINT_MS=600000"))
            eventually("the task has begun", gate.with_suffix(".reached").exists)
            for file in self.folder("m2").glob("cache/*"):
                if file.stat().st_size == ENVOY.stat().st_size:
                    file.unlink()
            gate.mkdir()
            self.wait(job)
            self.assertEqual(self.emitted(job), {"word": "sound"})

    def test_libraries_that_differ(self) -> None:
        self.up(2)
        for value in (0, 1):
            (folder := self.scratch / str(value)).mkdir()
            subprocess.run(["cc", "-shared", "-fPIC", "-Wl,--build-id", "-xc", "-", "-o", folder / "libfit.so"],
                           input=f"int fit(void) {{ return {value}; }}", text=True, check=True)
        for way in ("task", "group"):
            job = self.envoy("fit", way, self.scratch)
            self.assertIn("copies of libfit.so", self.wait(job, "failed")["error"])
            self.assertEqual(self.emitted(job), {}, way)
