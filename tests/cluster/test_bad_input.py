"""Bad input gets a clear error, and the cluster goes on."""

import contextlib
import json
import os
import pathlib
import shutil
import socket
import ssl
import struct
from typing import Any, BinaryIO, Iterator

from harness import PROTOCOL, ClusterTest


def read_frame(stream: BinaryIO) -> Any:
    return json.loads(stream.read(struct.unpack(">I", stream.read(4))[0]))


class BadInputTest(ClusterTest):
    @contextlib.contextmanager
    def dial(self, with_certificate: bool = True) -> Iterator[ssl.SSLSocket]:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        if with_certificate:
            context.load_cert_chain(self.dir / "credentials/member.pem", self.dir / "credentials/member.key")
        host, port = self.machine("m0")["address"].split(":")
        with context.wrap_socket(socket.create_connection((host, int(port)), timeout=60)) as connection:
            yield connection

    def test_wrong_or_missing_credentials(self) -> None:
        self.up()
        address = self.machine("m0")["address"]
        self.assert_refused("credentials", "status", "--dir", "nowhere", "--connect", address)
        (self.scratch / "other").mkdir()
        self.succeed("credentials", "other/credentials")
        self.assert_refused("credentials", "status", "--dir", "other", "--connect", address)
        self.assert_refused("credentials", "keeper", "--dir", "other", "--join", address)
        self.assert_refused("credentials", "keeper", "--dir", "bare", "--join", address)
        with self.assertRaises(OSError), self.dial(with_certificate=False) as connection:
            request = b'{"type": "stop", "format": %d}' % PROTOCOL
            connection.sendall(struct.pack(">I", len(request)) + request)
            connection.recv(1)
        self.assertEqual(len(self.status()["machines"]), 1)

    def test_the_coordinator_keeps_its_links_for_guides(self) -> None:
        self.up()
        request = {"type": "attach", "format": PROTOCOL, "name": "new", "address": "a:1", "boot": "b", "term": 0}
        for yields, expected in ((True, "reserved"), (False, "attached")):
            with self.dial() as connection, connection.makefile("rb") as stream:
                body = json.dumps({**request, "version": {}, "yields": yields}).encode()
                connection.sendall(struct.pack(">I", len(body)) + body)
                self.assertEqual(set(read_frame(stream)), {"boot", expected})

    def test_malformed_frames(self) -> None:
        self.up()
        job = self.submit_held()
        bodies = {
            b"\xff\x00 not json": "malformed",
            b"[" * 100_000: "malformed",
            b'{"type":' + b"[" * 100_000 + b"]" * 100_000 + b"}": "nested too deeply",
            b'{"type": "status", "format": 99}': "version",
            b'{"type": "dance", "format": %d}' % PROTOCOL: "not a request",
            b'{"type": "submit", "format": %d}' % PROTOCOL: "submission",
            b'{"type": "submit", "format": 5}': "version",
            b'{"type": "stop", "format": 1}': "version",
            b'{"type": "fetch", "format": %d, "blob": {"hash": "../keeper.json"}}' % PROTOCOL: "plain file name",
        }
        frames = {struct.pack(">I", len(body)) + body: words for body, words in bodies.items()}
        frames[struct.pack(">I", 2**32 - 1)] = "over the limit"
        for frame, words in frames.items():
            with self.subTest(words), self.dial() as connection, connection.makefile("rb") as stream:
                connection.sendall(frame)
                reply = {"working": True}
                while "working" in reply:
                    reply = read_frame(stream)
                self.assertIn(words, str(reply["refused"]))
        self.release()
        self.assertEqual(self.wait(job)["attempts"], 1)

    def test_bad_programs_and_inputs(self) -> None:
        self.up()
        (self.scratch / "notes").write_text("not a program")
        submit = ("submit", "--dir", self.dir)
        self.assert_refused("no program", *submit, "--", "./absent")
        self.assert_refused("not an executable", *submit, "--", "./notes")
        self.assert_refused("not a file", *submit, "--input", "absent", *self.scripted())
        self.assert_refused("UTF-8", *submit, *self.scripted("--say", os.fsdecode(b"\xff")))
        self.assert_refused("id", *submit, "--id", "../x", *self.scripted())
        with open(self.scratch / "huge", "wb") as huge:
            huge.truncate(257 << 30)
        self.assert_refused("256 GiB", *submit, *self.scripted("huge"))
        self.assert_refused("no job", "wait", "--dir", self.dir, "absent")
        (self.scratch / "notes").chmod(0o755)
        for program, words in (("./notes", "cannot run"), (shutil.which("false"), "Troth program")):
            self.assertIn(words, self.wait(self.troth("submit", "--", program).strip(), "failed")["error"])

    def test_a_jobs_own_error_is_not_retried(self) -> None:
        self.up(2)
        report = self.wait(self.submit("--fail", "the promise 'x' was set twice"), "failed")
        self.assertEqual((report["error"], report["attempts"]), ("the promise 'x' was set twice", 1))

    def test_a_port_in_use(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as taken:
            self.assert_refused(
                "in use", "up", "--dir", self.dir, "--listen", "127.0.0.1:%d" % taken.getsockname()[1]
            )
        self.assertEqual(self.processes(), [])

    def test_a_folder_or_name_in_use(self) -> None:
        self.up()
        self.assert_refused("already running", "keeper", "--dir", self.folder("m0"))
        self.assert_refused("other options", "up", "--dir", self.dir, "--workers", 2)
        self.assert_refused(
            "named m0",
            "keeper",
            "--dir",
            "twin",
            "--name",
            "m0",
            "--credentials",
            self.dir / "credentials",
            "--join",
            self.machine("m0")["address"],
        )

    def test_nodes_of_another_build_are_refused(self) -> None:
        self.up(3)
        report = self.wait(self.submit("--odd-machine", "m0"))
        self.assertEqual((report["attempts"], report["machines"]), (2, 2))

    def test_a_local_cluster_listens_on_loopback_only(self) -> None:
        self.up(3)
        self.await_checkpoint(self.submit_held())
        sockets = set()
        for pid in self.processes():
            for descriptor in pathlib.Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    sockets.add(os.readlink(descriptor))
        rows = [
            line.split()
            for table in pathlib.Path("/proc/net").glob("tcp*")
            for line in table.read_text().splitlines()[1:]
        ]
        hosts = {row[1].split(":")[0] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets}
        self.assertEqual(hosts, {"0100007F"})
