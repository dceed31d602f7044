"""The page shows groups, jobs that are held or have given way, draining machines, and values on the disk."""

import os
import signal

from browsing import BrowsingTest
from harness import BIN, eventually

PROGRAMS = BIN.parent / "tests"

# What the heat map writes for one machine that runs no job.
CELL_WORDS = """
return import("./heat_map.js").then(({ HeatMap, measures }) => {
  const canvas = document.body.appendChild(document.createElement("canvas")), words = [];
  canvas.getContext("2d").fillText = (text) => words.push(text);
  new HeatMap(canvas).draw([{ name: "m", state: "up", nodes: 1, jobs: [], ...arguments[0] }], measures.Busy);
  return words;
});
"""


class StatesTest(BrowsingTest):
    def test_a_job_that_gave_way_and_one_that_is_held(self) -> None:
        self.watch(1)
        self.await_checkpoint(self.submit_held(options=("--id", "patient")))
        self.submit_held(options=("--id", "urgent", "--priority", 1))
        self.await_text("#jobs", "queued behind job urgent")
        self.troth("hold", "patient")
        self.await_text("#running-detail", "1 held")
        self.browser.type("#find", "held")
        eventually("the other is left out", lambda: "urgent" not in self.browser.text("#jobs"))
        self.await_text("#jobs", "patient", "held")

    def test_a_draining_machine(self) -> None:
        self.watch(4, "--grace", 1000)
        job = self.submit_held("--stops-saving-while", self.scratch / "pause")
        self.await_checkpoint(job)
        (self.scratch / "pause").mkdir()
        name = "m2" if self.status()["coordinator"] == "m3" else "m3"
        os.kill(self.machine(name)["keeper_pid"], signal.SIGTERM)
        self.await_text("#machines-detail", f"{name} draining")

    def test_the_cell_of_a_machine_that_is_leaving_is_not_idle(self) -> None:
        self.watch(1)
        self.assertEqual(self.browser.run(CELL_WORDS, {"retiring": False, "draining": None}), ["idle", "m"])
        self.assertEqual(self.browser.run(CELL_WORDS, {"retiring": True, "draining": "copying"}), ["draining", "m"])

    def test_groups_and_their_values_on_the_disk(self) -> None:
        self.watch(4, "--memory", "32M")
        self.troth("submit", "--", PROGRAMS / "cold_values", 192, self.release_file, "groups")
        self.await_text("#jobs", "0 of 2 groups done, 2 running")
        self.await_text("#memory-detail", "MiB on disk")
        self.release()
        self.await_text("#jobs", "2 of 2 groups done")
        self.assertEqual(self.browser.complaints(), [])
