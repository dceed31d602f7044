"""Lists that are longer than one frame."""

import json
import socket
import ssl
import struct

from envoys import EnvoyCase
from harness import PROTOCOL, eventually
from lives.test_lives import CallerCase
from test_bad_input import read_frame


class LongListTest(EnvoyCase, CallerCase):
    def test_a_cluster_opens_with_many_held_jobs_that_have_long_arguments(self) -> None:
        self.up(3)
        quotes = '"' * 120_000
        for _ in range(75):
            job = self.envoy("stamp", self.release_file, quotes, quotes)
            request = {"type": "wait", "format": PROTOCOL, "job": job, "at_once": True}
            eventually("it has begun", lambda: self.call(self.address(), request)["attempts"])
            self.troth("hold", job)
        self.kill_machines("m1")
        self.troth("up")
        self.troth("down")
        self.troth("up")
        self.release()
        self.troth("resume", job)
        self.wait(job)
        for log in self.dir.glob("machines/*/keeper.log"):
            self.assertNotIn("over the limit", log.read_text())

    def address(self) -> str:
        """The coordinator's, without the list of jobs that `status` would fetch."""
        first = (self.folder("m0") / "address").read_text().strip()
        return str(self.call(first, {"type": "status", "format": PROTOCOL, "census": True}).get("redirect", first))

    def test_a_request_may_take_several_frames(self) -> None:
        self.up()
        host, port = self.address().split(":")
        body = json.dumps({"type": "ping", "format": PROTOCOL, "padding": "x" * (64 << 20)}).encode()
        first, last = body[:64 << 20], body[64 << 20:]
        link = self.context(ssl.PROTOCOL_TLS_CLIENT).wrap_socket(socket.create_connection((host, int(port))))
        with link, link.makefile("rb") as stream:
            link.sendall(struct.pack(">I", 1 << 31 | len(first)) + first + struct.pack(">I", len(last)) + last)
            while "working" in (reply := read_frame(stream)):
                pass
        self.assertEqual(reply["name"], "m0")

    def test_a_result_whose_names_take_more_than_a_frame(self) -> None:
        self.up(1, "--memory", "1G")
        report = self.wait(self.envoy("sheaf", 46_000))
        self.assertEqual((report["result_files"], report["attempts"]), (46_000, 1))
