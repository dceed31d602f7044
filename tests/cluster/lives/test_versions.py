"""Keepers, clients and programs of different protocols refuse each other by name."""

import contextlib
import json
import os
import socketserver
import ssl
import subprocess
import threading

from harness import BIN, PROTOCOL
from test_bad_input import read_frame
from test_lives import CallerCase, frame

REFUSAL = "this keeper is of another version of Troth"  # every release's words


class VersionTest(CallerCase):
    def play_earlier_keeper(self) -> str:
        """Returns its address."""
        context = self.context(ssl.PROTOCOL_TLS_SERVER)
        self.heard: list[str] = []
        heard = self.heard

        class EarlierKeeper(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(Exception), context.wrap_socket(self.request, server_side=True) as link:
                    heard.append(read_frame(link.makefile("rb"))["type"])
                    link.sendall(frame({"refused": REFUSAL}))

        server = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), EarlierKeeper))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_address[1]}"

    def test_a_keeper_refuses_every_request_of_another_protocol(self) -> None:
        self.up()
        for kind in ("hello", "attach", "ping", "status", "submit", "delete", "release", "stop"):
            for number in (1, PROTOCOL - 1, PROTOCOL + 1):
                answer = self.call(self.coordinator(), {"type": kind, "format": number})
                self.assertTrue(answer["refused"].startswith(REFUSAL), answer)
        # An earlier keeper that reads this stops, and so does not stand.
        self.assertIn(b'"format":%d,"generation"' % PROTOCOL, (self.folder("m0") / "catalog/records").read_bytes())

    def test_a_client_and_a_new_keeper_name_one_that_refuses_them(self) -> None:
        self.dir.mkdir()
        self.succeed("credentials", self.dir / "credentials")
        address = self.play_earlier_keeper()
        words = f"the keeper at {address} is of another version"
        self.assert_refused(words, "status", "--dir", self.dir, "--connect", address)
        self.assert_refused(words, "keeper", "--dir", "new", "--credentials", self.dir / "credentials",
                            "--listen", "127.0.0.1", "--join", address)

    def test_one_that_the_upgrade_has_missed_keeps_no_machine_out(self) -> None:
        self.up(3)
        peers = f"{self.play_earlier_keeper()}\n{self.machine('m0')['address']}\n"
        while "hello" not in self.heard:  # it greets them in a random order
            self.kill_machines("m2")
            (self.folder("m2") / "peers").write_text(peers)
            self.succeed("keeper", "--dir", self.folder("m2"), "--detach")
            self.troth("ready", "--machines", 3)

    def test_a_node_of_another_protocol_fails_its_job_although_it_gives_a_result(self) -> None:
        self.up(2)
        for behind in (1, -1):
            report = self.wait(self.submit("--protocols-behind", behind), "failed")
            self.assertIn("scripted_node.py was built with another version of Troth; rebuild it", report["error"])

    def test_a_program_refuses_a_keeper_that_names_no_protocol(self) -> None:
        (launch := self.scratch / "launch").write_text('{"domains": [{}]}')
        done = subprocess.run([BIN / "fib", "10"], env={**os.environ, "TROTH_LAUNCH": str(launch)}, text=True,
                              capture_output=True, timeout=60)
        self.assertEqual((done.returncode, done.stdout), (1, ""))
        self.assertIn("the cluster runs another version of Troth", done.stderr)

    def test_a_folder_of_a_later_format_is_refused(self) -> None:
        self.up()
        self.troth("down")
        settings = self.folder("m0") / "keeper.json"
        saved = json.loads(settings.read_text())
        self.assertEqual(saved["format"], 2)  # the releases that delete what they do not list take only 1
        (self.folder("m0") / "keeper.spare").unlink()
        settings.write_text(json.dumps({**saved, "format": 3}))
        self.assert_refused("written by another version", "keeper", "--dir", self.folder("m0"), "--detach")
