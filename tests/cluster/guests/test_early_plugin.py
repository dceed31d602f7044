"""A library that main() has closed again is compared like one that it keeps."""

import subprocess

from harness import BIN, ClusterTest


class EarlyPluginTest(ClusterTest):
    def test_a_machine_with_another_build_is_left_out(self) -> None:
        for value in (1, 2):
            (folder := self.scratch / str(value)).mkdir()
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "libfit.so"],
                           input=f"int fit(void) {{ return {value}; }}", text=True, check=True)
        self.up(3)
        job = self.troth("submit", "--", BIN.parent / "tests/early_plugin", self.scratch).strip()
        report = self.wait(job)
        self.assertEqual((report["result"], report["machines"]), ("[1, 1, 1]", 2))
