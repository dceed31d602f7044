"""What scraping `troth dashboard` gives away."""

import http.server
import pathlib
import sys
import threading

ROOT = pathlib.Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tests/dashboard"))

from watching import WatchingTest, get  # noqa: E402

ISOLATED = True  # so that nothing else takes the port
PORT = 9464


class ScrapingTest(WatchingTest):
    def listen_in_its_place(self, answers: dict[str, tuple[int, str]]) -> list[str]:
        """Repeats what the dashboard tells anybody. Returns a list that gathers the requests' headers."""
        heard: list[str] = []

        class Mock(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                heard.append(str(self.headers))
                status, text = answers[self.path[1:]]
                self.send_response(status)
                self.end_headers()
                self.wfile.write(text.encode())

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", PORT), Mock))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return heard

    def test_a_listener_on_a_stopped_dashboards_port_is_not_sent_the_token(self) -> None:
        self.up()
        self.open_dashboard("--port", PORT, "--token-file", self.scratch / "token")
        token = (self.scratch / "token").read_text().strip()
        self.assertEqual(get(self.url + "metrics", token)[0], 200)
        public = {path: get(self.url + path) for path in ("", "overview", "metrics")}
        self.close_dashboard(self.dashboard)

        heard = self.listen_in_its_place(public)
        # This client is warier than Prometheus, but the link gives it nothing that only the dashboard can prove.
        if all(get(self.url + path) == answer for path, answer in public.items()):
            get(self.url + "metrics", token)
        self.assertFalse(token in "".join(heard), "another listener passed for the dashboard, and was sent its token")
