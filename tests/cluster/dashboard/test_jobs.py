"""What the page says of jobs and losses is true, and all of it can be reached."""

import re
import time

from browsing import IDS, BrowsingTest
from harness import eventually
from watching import AUDIENCE, JOB

# Whatever in the table is cut short by its box, or lies beyond the screen's side.
HIDDEN = """
return [...document.querySelectorAll("#jobs td, #jobs td *")]
  .filter((each) => each.getBoundingClientRect().right > innerWidth || each.scrollWidth > each.clientWidth + 1)
  .map((each) => each.innerText);
"""


class JobsTest(BrowsingTest):
    def fail_with(self, job: str, error: str) -> None:
        self.troth("submit", "--id", job, "--", AUDIENCE, self.scratch, error)
        self.wait(job, "failed")

    def test_every_job_can_be_reached_and_a_failure_stays_in_the_events(self) -> None:
        self.watch(1)
        self.fail_with("early", "the pivot is singulière")
        ids = [f"later-{index}" for index in range(22)]
        for job in ids:
            self.troth("submit", "--id", job, "--", AUDIENCE, self.scratch, "")
        self.await_text("#running-detail", "22 done")
        self.await_text("#events", "job early: failed", "the pivot is singulière")

        self.await_text("#page", "23 jobs, page 1 of 2")
        first = self.browser.run(IDS)
        self.browser.press("Next")
        self.await_text("#page", "page 2 of 2")
        self.assertCountEqual(first + self.browser.run(IDS), ["early", *ids])

        self.browser.type("#find", "Pivot is singulière")
        self.await_ids(["early"])
        self.browser.type("#find", '"} <b>')
        self.await_text("#jobs", "No job has that text")
        self.assertEqual(self.browser.complaints(), [])

    def await_ids(self, ids: list[str]) -> None:
        eventually(f"the table has {ids}", lambda: self.browser.run(IDS) == ids)

    def test_long_errors_and_ids_are_whole_on_a_laptop_and_a_phone(self) -> None:
        self.watch(1)
        stem = "north-sea-survey-of-the-outer-bay-at-twelve-hertz-"
        self.fail_with(stem + "a", "\n".join(f"row {row} " + "x" * 30 for row in range(100)) + " is the last")
        self.fail_with(stem + "b", "abort")
        for job in "ab":
            last_words = self.job(stem + job)["error"].strip().splitlines()[-1].strip()[-60:]
            self.await_text("#jobs", stem + job, last_words)
        self.await_text("#jobs", "row 0 ", "give_up")
        for name, width in (("laptop", 1280), ("phone", 375)):
            self.browser.resize(width, 800)
            self.assertEqual(self.browser.run(HIDDEN), [], name)
            self.keep_picture(f"errors-on-a-{name}")

    def test_a_machine_with_no_job_is_idle(self) -> None:
        self.watch(1)
        self.browser.point_at("#heat-map", 20, 40)
        self.await_text("#tip", "m0 is idle")

    def test_a_job_of_four_systems_is_not_as_far_as_its_furthest(self) -> None:
        self.watch(2)
        self.submit_held("--parts", 0.96, 0.6, 0.3, 0.18)
        self.await_text("#jobs", "50%")

    def test_a_loss_has_its_reason_and_its_cost(self) -> None:
        self.watch(4)
        self.submit_audience()
        self.await_checkpoint(JOB)
        self.kill_machines(self.status()["coordinator"])
        self.await_text("#events", "attempt 1 stopped: the coordinator changed", "tasks kept", "to do again")
        lost, *later = self.job(JOB)["history"]
        running_at = next(attempt["running_at"] for attempt in later if attempt["running_at"])
        struck_at = min(lost["ended_at"], (lost["lost"] or {}).get("first_silent_at") or lost["ended_at"])
        shown = re.findall(r"running again after ([\d.]+) s", self.browser.text("#events"))[-1]
        self.assertAlmostEqual(float(shown), running_at - struck_at, delta=0.06)
        self.keep_picture("cost-of-a-loss")

    def test_without_a_majority_nothing_is_made_up_and_the_loss_is_not_dated_to_the_recovery(self) -> None:
        self.watch(3)
        self.fail_with("earlier", "no matter")
        self.await_text("#jobs", "earlier")
        eventually("all three hold the catalog", lambda: len(self.status()["catalog"]["holders"]) == 3)
        coordinator = self.status()["coordinator"]
        other, survivor = (name for name in ("m0", "m1", "m2") if name != coordinator)
        self.kill_machines(coordinator, other)
        lost_by = time.time()
        self.await_text("#machines", "? of 3")
        self.await_text("#machines-detail", f"{survivor} answers")
        self.await_text("#page", "as they stood at")
        self.assertEqual(self.browser.run(IDS), ["earlier"])
        self.browser.call("/refresh", {})
        self.await_text("#jobs", "cannot be listed")

        time.sleep(max(0, lost_by + 6 - time.time()))  # so that the two dates differ
        returned_at = time.time()
        self.troth("up")
        self.await_text("#events", "restarted, then or in the", "without a coordinator")
        events = [event for event in self.overview()["history"]["events"] if event["kind"] == "down"]
        self.assertLess(max(event["unseen_since"] or event["at"] for event in events), returned_at)
