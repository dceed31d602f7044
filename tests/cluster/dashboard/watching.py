"""What the dashboard's tests share: a job with hostile text in it, and ways to look at the cluster."""

import contextlib
import http.server
import json
import pathlib
import shutil
import socket
import ssl
import threading
import urllib.error
import urllib.request
from typing import Any, Iterator

from harness import BIN, ClusterTest, eventually

AUDIENCE = BIN.parent / "tests/audience"

# Each would break out of HTML, of a script or of Prometheus's format, if it were not kept as text.
LABELS = [
    '<img src=x onerror="document.title=`owned`">',
    '"} 1\ntroth_owned{a="\\',
    "</script><b>pivot</b> &amp; {{7*7}} \u202e\u00e9\U0001f30a",
]
PROGRAM = '<i onclick="alert(1)">solver\\n'
JOB = "watched"
ERROR = '<svg onload="document.title=`owned`">\n# TYPE troth_owned gauge\ntroth_owned 1\r\x1b[2J'


def get(url: str, token: str = "", tls: ssl.SSLContext | None = None) -> tuple[int, str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"} if token else {})
    try:
        with opener.open(request, timeout=60) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


@contextlib.contextmanager
def reserved_port() -> Iterator[int]:
    """A server may listen there, but the kernel gives it to nobody who asks for any port."""
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        yield reserved.getsockname()[1]


@contextlib.contextmanager
def impostor(port: int, text: str, tls: ssl.SSLContext | None) -> Iterator[list[str]]:
    """Answers every request with `text`. Gathers their headers, and "" for each connection."""
    heard: list[str] = []

    class Mock(http.server.BaseHTTPRequestHandler):
        def setup(self) -> None:
            heard.append("")
            self.request = tls.wrap_socket(self.request, server_side=True) if tls else self.request
            super().setup()

        def do_GET(self) -> None:
            heard.append(str(self.headers))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(text.encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Mock) as server:
        server.handle_error = lambda *_: None  # callers hang up on it
        threading.Thread(target=server.serve_forever).start()
        try:
            yield heard
        finally:
            server.shutdown()


class WatchingTest(ClusterTest):
    def open_dashboard(self, *options: object) -> None:
        self.environment["XDG_STATE_HOME"] = str(self.scratch / "state")
        self.dashboard = self.start("dashboard", "--dir", self.dir, *options)
        self.addCleanup(self.close_dashboard, self.dashboard)
        self.link = self.dashboard.stdout.readline().strip()
        self.url, _, self.token = self.link.partition("#")
        self.assertRegex(self.url, r"^https://127\.0\.0\.1:\d+/$")
        self.kept = self.scratch / "state/troth/dashboard"
        if "--keep" in options:
            self.kept = pathlib.Path(str(options[options.index("--keep") + 1]))
            self.token = (self.kept / "token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=self.kept / "certificate.pem")

    def get(self, path: str, token: str | None = None) -> tuple[int, str]:
        return get(self.url + path, self.token if token is None else token, self.tls)

    def impostors_tls(self) -> ssl.SSLContext:
        """With the certificate of another user's dashboard, which has the same names."""
        with self.start("dashboard", "--dir", self.dir, "--keep", self.scratch / "another") as other:
            other.stdout.readline()
            self.close_dashboard(other)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.scratch / "another/certificate.pem", self.scratch / "another/key.pem")
        return context

    @staticmethod
    def close_dashboard(process: Any) -> str:
        """Returns what it printed after the link."""
        if process.returncode is not None:
            return ""
        process.terminate()
        return "".join(process.communicate())

    def overview(self) -> Any:
        def ask() -> Any:
            status, text = self.get("overview")
            return status == 200 and json.loads(text)

        return eventually("there is an overview", ask)

    def submit_audience(self, error: str = "") -> None:
        program = shutil.copy(AUDIENCE, self.scratch / PROGRAM)
        self.environment["TROTH_CHECKPOINT_MS"] = "1000"
        self.troth("submit", "--id", JOB, "--", program, self.release_file, error, *LABELS)
