"""What the two ways of scraping in docs/monitoring.md give away."""

import contextlib
import http.server
import json
import pathlib
import re
import socket
import ssl
import struct
import sys
import threading

from harness import SCRIPTED_NODE
from test_bad_input import read_frame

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

    def scrapers_link(self) -> ssl.SSLSocket:
        """A connection to the keeper, with only the files that the manual gives to Prometheus."""
        files = dict(re.findall(r"(\w+)_file: c/(\S+)", (ROOT / "docs/monitoring.md").read_text()))
        context = ssl.create_default_context(cafile=self.dir / files["ca"])
        context.load_cert_chain(self.dir / files["cert"], self.dir / files["key"])
        host, port = self.machine("m0")["address"].split(":")
        return context.wrap_socket(socket.create_connection((host, int(port))), server_hostname="localhost")

    def test_the_files_that_scrape_a_keeper_cannot_submit_a_job(self) -> None:
        self.up()
        held = self.submit_held()  # so that the cluster has a program
        blob = self.job(held)["input_copies"][0]["path"][-32:]
        submission = {
            "id": "scrapers",
            "command": [SCRIPTED_NODE.name, "--meet", str(self.scratch), "--say", "from the scraper"],
            "program": {"hash": blob, "bytes": SCRIPTED_NODE.stat().st_size},
            "machines": 1,
        }
        body = json.dumps({"type": "submit", "format": 1, "submission": submission}).encode()
        with self.scrapers_link() as link, link.makefile("rb") as stream, contextlib.suppress(OSError):
            reply = {}
            while "refused" not in reply and reply.get("state") in (None, "submitting"):
                if "working" not in reply:
                    link.sendall(struct.pack(">I", len(body)) + body)
                reply = read_frame(stream)
        self.release()
        results = [self.wait(job["id"])["result"] for job in self.status()["jobs"]]
        self.assertNotIn("from the scraper", results, "the scraper's credential ran a job")
