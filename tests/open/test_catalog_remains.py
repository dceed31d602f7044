"""Callers that the keepers do not check, and waits that are left."""

import http.client
import pathlib
import re
import runpy
import shutil
import socket
import ssl
import subprocess

from bugs import TRIGGER
from harness import ClusterTest

ISOLATED = True
ROOT = pathlib.Path(__file__).resolve().parents[2]


class RemainsTest(ClusterTest):
    def test_etcd_refuses_a_peer_at_an_address_that_its_certificate_lacks(self) -> None:
        self.up(3)
        (etcd,) = subprocess.check_output(["pgrep", "--parent", str(self.machine("m0")["keeper_pid"]), "etcd"]).split()
        flags = pathlib.Path(f"/proc/{int(etcd)}/cmdline").read_bytes()
        host, port = re.findall(r"--listen-peer-urls=https://([\d.]+):(\d+)", flags.decode())[0]
        certificate, key = (re.findall(f"--peer-{each}-file=([^\0]+)", flags.decode())[0] for each in ("cert", "key"))
        context = ssl.create_default_context(cafile=self.dir / "credentials/authority.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(certificate, key)
        source = ("127.0.0.9" if TRIGGER else host, 0)
        peer = http.client.HTTPSConnection(host, int(port), timeout=30, context=context, source_address=source)
        self.addCleanup(peer.close)
        try:
            peer.request("GET", "/version")
            is_served = peer.getresponse().status == 200
        except OSError:
            is_served = False
        self.assertEqual(is_served, not TRIGGER, "it serves any address")

    def test_the_starpu_benchmark_answers_no_stranger(self) -> None:
        server = runpy.run_path(str(ROOT / "bench/starpu_hlu/rendezvous.py"))["Server"](("127.0.0.1", 0), 1)
        with socket.create_connection(server.listener.getsockname()) as stranger:
            stranger.sendall(b"cmd=hello run=any rank=0\ncmd=join\n")
            self.assertEqual(stranger.recv(100), b"", "a stranger has joined")

    def test_a_rekey_outranks_a_lost_one_from_a_clock_that_was_ahead(self) -> None:
        def generation() -> int:
            return int((self.dir / "credentials/lineage").read_text().split()[1])

        self.up()
        self.troth("down")
        backup = shutil.copytree(self.dir, self.scratch / "backup", symlinks=True)
        self.troth("up")
        self.troth("rekey")
        self.troth("down")
        earlier = generation() + 3_600_000 * TRIGGER  # as a clock that is an hour ahead makes it
        shutil.rmtree(self.dir)
        backup.rename(self.dir)
        self.troth("up", "--restored")
        self.troth("rekey")
        self.assertTrue(generation() > earlier, "the earlier set would win")
