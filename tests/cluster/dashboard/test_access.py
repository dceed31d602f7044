"""Who may look at a cluster, and what they are told by one that is large, busy or broken."""

import contextlib
import json
import socket
import ssl
import struct
import subprocess

from harness import PROTOCOL, eventually
from watching import WatchingTest, get, impostor, reserved_port


def listening_at(*pids: object) -> set[str]:
    listeners = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    return {line.split()[3] for line in listeners if any(f"pid={pid}," in line for pid in pids)}


class AccessTest(WatchingTest):
    def test_a_browsers_token_dies_with_the_dashboard_although_a_scrapers_lasts(self) -> None:
        self.up()
        tokens: list[str] = []
        for _ in range(2):
            self.open_dashboard("--keep", self.scratch / "kept")
            link = self.kept / "link"
            self.assertEqual(link.stat().st_mode & 0o077, 0)
            tokens.insert(0, link.read_text().strip().removeprefix(self.url + "#"))
            self.assertEqual([self.get("overview", token)[0] for token in tokens], [200, 401][:len(tokens)])
            self.assertNotIn(tokens[0], self.link + self.close_dashboard(self.dashboard))

    def test_only_the_token_opens_the_dashboard_and_it_is_written_nowhere(self) -> None:
        self.up()
        job = self.submit_held()
        self.open_dashboard()
        for path in ("overview", "metrics"):
            for token in ("", self.token[:-1], self.token + "0", "x" * len(self.token)):
                status, text = self.get(path, token)
                self.assertEqual(status, 401)
                self.assertNotIn(job, text)
            self.assertEqual(self.get(f"{path}?token={self.token}", "")[0], 401)
            self.assertIn(job, self.get(path)[1])
        self.assertEqual(self.get("", "")[0], 200)
        self.assertEqual(self.get("../credentials/member.key")[0], 404)

        port = int(self.url.split(":")[2].strip("/"))
        self.assertEqual(listening_at(self.dashboard.pid), {f"127.0.0.1:{port}"})

        old = self.token
        self.assertNotIn(old, self.close_dashboard(self.dashboard))
        for file in self.scratch.rglob("*"):
            with contextlib.suppress(FileNotFoundError):  # the job's checkpoints come and go
                self.assertFalse(file.is_file() and old.encode() in file.read_bytes(), file)
        self.open_dashboard()
        self.assertEqual(self.get("overview", old)[0], 401)

    def test_the_link_outlasts_a_change_of_credentials(self) -> None:
        self.up()
        self.open_dashboard()
        self.troth("rekey")
        job = self.submit_held()
        self.assertIn(job, self.get("overview")[1])

    def test_a_kept_token_is_private_lasts_and_is_not_printed(self) -> None:
        self.up()
        options = ("--keep", self.scratch / "kept")
        self.open_dashboard(*options)
        file, token, tls = self.kept / "token", self.token, self.tls
        self.assertEqual({each.stat().st_mode & 0o777 for each in (file, self.kept / "key.pem")}, {0o600})
        self.assertNotIn(token, self.link + self.close_dashboard(self.dashboard))

        file.write_bytes(token.encode() + b"\r\n")
        self.open_dashboard(*options)
        self.assertEqual(get(self.url + "metrics", token, tls)[0], 200)

        command = ("dashboard", "--dir", self.dir, *options)
        (self.kept / "key.pem").chmod(0o644)
        self.assert_refused("chmod 600", *command)
        (self.kept / "key.pem").chmod(0o600)
        file.write_text("")
        self.assert_refused("at least 16", *command)
        file.chmod(0o644)
        self.assert_refused("chmod 600", *command)

    def test_a_scraper_takes_no_figures_from_a_listener_on_a_stopped_dashboards_port(self) -> None:
        self.up()
        with reserved_port() as port:
            self.open_dashboard("--port", port, "--keep", self.scratch / "kept")
            self.assertIn('troth_machines{state="up"} 1\n', self.get("metrics")[1])
            self.close_dashboard(self.dashboard)
            for tls in (None, self.impostors_tls()):
                with impostor(port, 'troth_machines{state="up"} 7\n', tls) as heard:
                    self.assertRaises(OSError, self.get, "metrics")
                    self.assertEqual(heard, [""])

    def test_those_who_would_send_a_token_in_the_clear_are_told_what_to_change(self) -> None:
        self.up()
        self.assert_refused("Give --keep", "dashboard", "--dir", self.dir, "--token-file", self.scratch / "token")
        self.open_dashboard()
        status, text = get(self.url.replace("https", "http") + "metrics", self.token)
        self.assertEqual(status, 400)
        self.assertIn("serves only https://", text)

    def test_every_keeper_serves_the_holder_of_the_credentials_and_nobody_else(self) -> None:
        self.up(2)
        credentials = self.dir / "credentials"
        stranger = ssl.create_default_context(cafile=credentials / "authority.pem")
        member = ssl.create_default_context(cafile=credentials / "authority.pem")
        member.verify_flags |= ssl.VERIFY_X509_STRICT
        member.load_cert_chain(credentials / "member.pem", credentials / "member.key")
        for machine in self.status()["machines"]:
            url = f"https://{machine['address']}/"
            self.assertIn('troth_machines{state="up"} 2\n', get(url + "metrics", tls=member)[1])
            self.assertIn("<title>Troth</title>", get(url, tls=member)[1])
            self.assertRaises(OSError, get, url + "metrics", tls=stranger)

    def test_the_scrapers_certificate_opens_the_metrics_and_nothing_else(self) -> None:
        self.up(3)
        self.troth("down")
        credentials = self.dir / "credentials"
        (credentials / "scraper.key").unlink()  # as earlier versions left it
        self.troth("up")
        self.succeed("credentials", self.scratch / "other")
        scraper, foreign = (ssl.create_default_context(cafile=credentials / "authority.pem") for _ in range(2))
        for context, folder in ((scraper, credentials), (foreign, self.scratch / "other")):
            context.load_cert_chain(folder / "scraper.pem", folder / "scraper.key")
        address = self.machine("m0")["address"]
        self.assertIn('troth_machines{state="up"} 3\n', get(f"https://{address}/metrics", tls=scraper)[1])
        self.assertRaises(OSError, get, f"https://{address}/metrics", tls=foreign)

        def ask(port: int, request: bytes) -> bytes:
            plain = socket.create_connection(("127.0.0.1", port))
            with scraper.wrap_socket(plain, server_hostname="localhost") as link:
                link.sendall(request)
                return link.recv(4096)

        body = b'{"type": "stop", "format": %d}' % PROTOCOL
        frame = struct.pack(">I", len(body)) + body
        port = int(address.split(":")[1])
        self.assertIn(b"only lets it look", ask(port, frame))
        # The others are the catalog's, and its etcd's two.
        pid = self.machine("m0")["keeper_pid"]
        owners = [pid, *subprocess.check_output(["pgrep", "--parent", str(pid)], text=True).split()]
        others = {int(each.split(":")[1]) for each in listening_at(*owners)} - {port}
        self.assertEqual(len(others), 3)
        for other in others:
            self.assertRaises(OSError, ask, other, b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")

    def test_bad_requests_are_refused_and_hold_nobody_up(self) -> None:
        self.up()
        self.open_dashboard()
        address = ("127.0.0.1", int(self.url.split(":")[2].strip("/")))
        requests = {
            b"\x00\xff nonsense\r\n\r\n": b"400",
            b"POST /overview HTTP/1.1\r\n\r\n": b"405",
            b"GET / HTTP/1.1\r\nCookie: " + b"x" * 65536: b"400",
        }

        def connect() -> ssl.SSLSocket:
            return self.tls.wrap_socket(socket.create_connection(address, timeout=60), server_hostname="localhost")

        with connect() as slow, socket.create_connection(address) as slower:
            slower.sendall(b"\x16")
            slow.sendall(b"GET / HT")
            for request, status in requests.items():
                with connect() as connection:
                    connection.sendall(request)
                    self.assertEqual(connection.recv(12), b"HTTP/1.1 " + status)
            self.assertEqual(self.get("metrics")[0], 200)

    def test_the_dashboard_outlives_its_cluster(self) -> None:
        self.up()
        self.open_dashboard()
        self.troth("down")
        status, text = self.get("metrics")
        self.assertEqual((status, text), (503, f"the cluster of {self.dir} is not running\n"))
        self.assert_refused("is not running", "dashboard", "--dir", self.dir)
        self.up()
        eventually("it answers", lambda: "troth_can_decide 1\n" in self.get("metrics")[1])

    def test_a_cluster_without_a_majority_says_so(self) -> None:
        self.up(3)
        self.open_dashboard()
        coordinator = self.status()["coordinator"]
        other = next(name for name in ("m0", "m1") if name != coordinator)
        self.kill_machines(coordinator, other)
        eventually("it is told", lambda: "has no coordinator" in self.overview()["problem"])
        self.assertIn("troth_can_decide 0\n", self.get("metrics")[1])

    def test_the_history_has_a_job_that_began_as_soon_as_the_cluster_was_up(self) -> None:
        for start in range(10):
            self.up()
            self.wait(job := self.submit())
            self.open_dashboard()
            events = self.overview()["history"]["events"]
            self.assertIn([job], [event["subjects"] for event in events], f"at start {start}")
            self.troth("down")

    def test_a_survey_reaches_machines_behind_relays(self) -> None:
        self.up(40)
        self.submit_held("--checkpoint-bytes", 1)
        self.open_dashboard()
        self.assertGreater(len({machine["parent"] for machine in self.status()["machines"]} - {""}), 1)
        everyone = [*range(40)]
        eventually(
            "every node is seen once",
            lambda: sorted(each["first_node"] for each in self.overview()["activity"]["machines"]) == everyone,
        )

    def test_an_overview_stays_small_however_many_jobs_there_are(self) -> None:
        self.up()
        jobs = [self.submit_held("--say", "x" * 10_000) for _ in range(50)]
        for job in jobs[25:]:
            self.troth("cancel", job)
        self.open_dashboard()
        overview = self.overview()
        self.assertEqual([job["id"] for job in overview["jobs"]], jobs[:21] + jobs[30:])
        self.assertEqual(overview["job_counts"], {"running": 1, "queued": 24, "cancelled": 25, "done": 0, "failed": 0})
        self.assertLess(len(json.dumps(overview["jobs"])), 40_000)
