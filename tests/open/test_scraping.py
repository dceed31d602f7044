"""What a scraper of `troth dashboard` can be told. journal/bugs/dashboard-port-taken.md says why."""

import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster/dashboard"))

from watching import WatchingTest, get, impostor, reserved_port  # noqa: E402


class ScrapingTest(WatchingTest):
    def test_a_scraper_takes_no_figures_from_a_listener_on_a_stopped_dashboards_port(self) -> None:
        self.up()
        with reserved_port() as port:
            self.open_dashboard("--port", port, "--token-file", self.scratch / "token")
            token = (self.scratch / "token").read_text().strip()
            self.assertIn('troth_machines{state="up"} 1\n', get(self.url + "metrics", token)[1])
            self.close_dashboard(self.dashboard)
            with impostor(port, 'troth_machines{state="up"} 7\n') as heard:
                self.assertNotIn("7", get(self.url + "metrics", token)[1], "it took false figures")
                self.assertNotIn(token, "".join(heard))
