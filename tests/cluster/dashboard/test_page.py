"""The page, in a real browser."""

import json
import time

from browsing import BrowsingTest
from harness import BIN, eventually
from watching import ERROR, JOB, LABELS, PROGRAM, impostor, reserved_port

# How many pixels of a canvas have one of the style sheet's colours.
COUNT_PIXELS = """
const [id, name, top, height] = arguments, canvas = document.getElementById(id);
const wanted = getComputedStyle(canvas).getPropertyValue(`--${name}`).match(/\\w\\w/g).map((hex) => parseInt(hex, 16));
const { data } = canvas.getContext("2d").getImageData(0, top, canvas.width, height || canvas.height);
let found = 0;
for (let at = 0; at < data.length; at += 4)
  found += data[at + 3] === 255 && wanted.every((channel, index) => Math.abs(channel - data[at + index]) < 12);
return found;
"""

# Moves the pointer over the whole heat map, and returns the first line of each tip that it is shown.
SWEEP = """
const canvas = document.getElementById("heat-map"), box = canvas.getBoundingClientRect(), seen = new Set();
const tip = document.getElementById("tip");
tip.style.display = "none";
for (let y = 1; y < box.height; y += arguments[0]) {
  for (let x = 1; x < box.width; x += arguments[0]) {
    canvas.dispatchEvent(new PointerEvent("pointermove", { clientX: box.left + x, clientY: box.top + y }));
    seen.add(tip.textContent.split("\\n")[0]);
  }
}
canvas.dispatchEvent(new PointerEvent("pointerleave"));
tip.style.display = "";
return [...seen].filter(Boolean);
"""

# From now on the page is given made-up machines, since a test cannot start a thousand. Every tenth is down.
PRETEND = """
const [count, nodes, overview] = arguments;
overview.machines = Array.from({ length: count }, (_, index) => (
  { name: `m${index}`, nodes, workers: 1, state: index % 10 === 9 ? "down" : "up" }));
overview.activity.machines = overview.machines.flatMap(({ name, state }, index) => {
  const list = Array.from({ length: nodes }, (_, node) => (index * 7 + node * 3) % 100);
  const activity = { machine: name, job: "j", first_node: index * nodes, memory_bytes: 1, budget_bytes: 2 };
  return state === "up" ? [{ ...activity, busy_percent: list, task_rate: list, ready: list }] : [];
});
fetch = async () => new Response(JSON.stringify(overview));
"""


class PageTest(BrowsingTest):
    def pixels(self, canvas: str, colour: str, top: int = 0, height: int = 0) -> int:
        return self.browser.run(COUNT_PIXELS, canvas, colour, top, height)

    def test_a_job_is_watched_through_the_death_of_the_coordinator(self) -> None:
        browser = self.browser
        self.up(4, "--memory", "256M")
        self.open_dashboard()
        browser.open(self.link)
        self.await_text("#jobs", "No job has been submitted")
        self.assertEqual(browser.run("return location.href"), self.url)

        self.submit_audience(ERROR)
        self.await_text("#jobs", JOB, PROGRAM, "running")
        self.await_text("#hot", *LABELS)
        self.await_text("#hot tbody tr", LABELS[0])
        self.await_text("#memory-detail", "of 1 GiB")
        self.await_text("#diagnosis", "critical path", "% in tasks", "of the time in tasks")
        eventually("tasks run", lambda: browser.text("#rate") != "0")
        eventually("nodes differ", lambda: all(self.pixels("heat-map", heat) > 999 for heat in ("hot", "cold")))
        eventually("a checkpoint is marked", lambda: self.pixels("timeline", "good", 179, 1))
        self.assertEqual(self.pixels("timeline", "bad", 0, 170), 0)
        browser.point_at("#heat-map", 20, 40)
        self.await_text("#tip", f"m0, node 0 of job {JOB}", "busy")
        self.assertEqual(browser.complaints(), [])

        coordinator = self.status()["coordinator"]
        self.kill_machines(coordinator)
        # The first attempt began under the last coordinator.
        self.await_text("#events", "attempt 1 began on 4", f"{coordinator} went down", "became the coordinator")
        self.await_text("#events", "began on 3 machines", "tasks kept")
        self.await_text("#machines", "3 of 4")
        self.await_text("#coordinator", self.status()["coordinator"])
        self.await_text("#hot tbody tr", LABELS[0])
        self.assertIn(f"{coordinator} is down", browser.run(SWEEP, 40))
        self.assertGreater(self.pixels("heat-map", "bad"), 999)
        self.assertGreater(self.pixels("timeline", "bad", 0, 170) + self.pixels("timeline", "warn", 0, 170), 100)
        browser.press("Tasks/s")
        self.assertNotIn("%", browser.text("#legend"))
        self.keep_picture("after-a-failure")

        self.release()
        self.await_text("#jobs", "failed", ERROR.split("\r")[0])
        self.assertEqual(browser.run("return document.querySelectorAll('img, svg, b, u, td i, body script').length"), 0)
        self.assertEqual(browser.run("return document.title"), "Troth")
        fetched = browser.run("return performance.getEntriesByType('resource').map((entry) => entry.name)")
        self.assertEqual([url for url in fetched if not url.startswith(self.url)], [])
        self.assertEqual([each for each in browser.complaints() if "status of 503" not in each], [])

        self.troth("down")
        self.await_text("#problem", "is not running", "This is how it stood at")

    def test_one_long_job_among_short_ones_on_a_small_screen(self) -> None:
        self.up(4)
        self.open_dashboard()
        self.browser.open(self.link)
        patient = BIN.parent / "tests" / "patient"
        self.troth("submit", "--id", "long", "--machines", 1, "--", patient, "advance", 0, self.release_file)
        self.await_text("#jobs", "%", "left")
        self.await_text("#busy-detail", "of 4, in 4 nodes")
        self.assertLessEqual(int(eventually("it is busy", lambda: self.browser.text("#busy").strip("–%"))), 25)
        self.browser.tap("#heat-map", 20, 40)
        self.await_text("#tip", "m0")
        self.browser.tap("h1", 2, 2)
        self.assertEqual(self.browser.text("#tip"), "")

        for job in [self.submit(options=("--machines", 1)) for _ in range(21)]:
            self.wait(job)
        self.troth("cancel", "long")
        self.await_text("#jobs tbody tr", "long", "cancelled")
        self.browser.resize(1280, 600)
        self.assertLess(self.browser.run("return jobs.tBodies[0].rows[0].getBoundingClientRect().bottom"), 600)
        self.keep_picture("laptop")

    def test_the_page_asks_for_a_token_that_the_link_lacks(self) -> None:
        self.up()
        self.open_dashboard("--keep", self.scratch / "kept")
        self.browser.open(self.link)
        self.await_text("#door", "paste the token")
        self.browser.type("#token", "wrong\n")
        self.await_text("#problem", "not this dashboard's token")
        self.assertEqual(self.browser.text("main"), "")
        self.browser.type("#token", self.token + "\n")
        self.await_text("#machines", "1 of 1")
        self.browser.call("/refresh", {})
        self.await_text("#machines", "1 of 1")

    def test_a_listener_on_a_stopped_dashboards_port_is_not_sent_the_token_and_is_not_believed(self) -> None:
        self.up()
        with reserved_port() as port:
            options = ("--port", port, "--keep", self.scratch / "kept")
            self.open_dashboard(*options)
            self.browser.open(f"{self.url}#{self.token}")
            self.await_text("#machines", "1 of 1")
            false = self.overview()
            false["machines"] *= 7
            tls = self.impostors_tls()
            self.close_dashboard(self.dashboard)
            with impostor(port, json.dumps(false), tls) as heard:
                eventually("it has been called", lambda: len(heard) > 2)
                self.assertEqual(self.browser.text("#machines"), "1 of 1")
                self.await_text("#problem", "cannot be reached")
                self.assertEqual("".join(heard), "")
            self.open_dashboard(*options)
            self.up(2)
            self.await_text("#machines", "2 of 2")

            self.close_dashboard(self.dashboard)
            with impostor(port, "<p>7 of 7", tls) as heard:
                self.browser.run("location.reload()")
                eventually("a page that is loaded meanwhile is stopped", self.browser.warns)
                self.assertEqual("".join(heard), "")

    def test_a_page_that_cannot_be_seen_asks_for_nothing(self) -> None:
        self.up()
        self.open_dashboard()
        self.browser.open(self.link)
        self.await_text("#machines", "1 of 1")
        self.browser.run(
            "Object.defineProperty(document, 'hidden', { value: true }); window.asked = 0; fetch = () => ++asked"
        )
        time.sleep(2.5)
        self.assertEqual(self.browser.run("return asked"), 0)

    def test_each_of_2000_nodes_has_a_cell_to_point_at(self) -> None:
        self.up()
        self.open_dashboard()
        self.browser.open(self.link)
        for machines, nodes in ((1, 2000), (32, 63), (250, 8), (1000, 2), (2000, 1)):
            with self.subTest(machines=machines):
                down = machines // 10
                self.browser.run(PRETEND, machines, nodes, self.overview())
                self.await_text("#busy-detail", f"in {(machines - down) * nodes:,} nodes")
                self.await_text("#machines", f"of {machines:,}")
                self.assertLessEqual(self.browser.run("return document.getElementById('heat-map').height"), 330)
                # A pointer that moves six pixels at a time misses none.
                self.assertEqual(len(self.browser.run(SWEEP, 6)), (machines - down) * nodes + down)
                self.keep_picture(f"{machines}-machines")
