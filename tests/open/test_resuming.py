"""What `troth run --resume` does not notice."""

import json
import shutil

from harness import PATIENCE_SECONDS
from test_resume import GUEST, AllocationTest


class ResumingTest(AllocationTest):
    def test_a_library_that_now_hides_the_one_that_a_task_opened_is_noticed(self) -> None:
        early, late = self.scratch / "early", self.scratch / "late"
        self.variables["LD_LIBRARY_PATH"] = f"{early}:{late}"
        self.command = (GUEST, self.scratch, "plugin", "libplugin.so")
        for folder in (early, late):
            folder.mkdir()
        shutil.copy(GUEST.parent / "seed_1/libseed.so", late / "libplugin.so")
        self.preempt()
        shutil.copy(GUEST.parent / "seed_2/libseed.so", early / "libplugin.so")
        output, _ = self.allocate().communicate(timeout=PATIENCE_SECONDS)
        self.assertNotEqual(json.loads(output)["result"], "1", "it has the old library's answer")
