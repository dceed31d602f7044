"""The host's openssl.cnf, for which OPENSSL_CONF stands, changes nothing about who gets in."""

import contextlib
import socket
import ssl
import unittest

from harness import BIN, ClusterTest, eventually
from isolation import isolate
from site_etcd import SiteEtcd

LAX = "CipherString = ALL:eNULL:@SECLEVEL=0\nMinProtocol = None"
# By itself, each line would keep out a peer that has the usual settings, or Troth's own certificates.
NARROW = """MaxProtocol = TLSv1.1
Protocol = -ALL,TLSv1
CipherString = AES256-SHA:@SECLEVEL=5
Ciphersuites = TLS_AES_128_CCM_8_SHA256
Groups = brainpoolP512r1
SignatureAlgorithms = ed448
ClientSignatureAlgorithms = ed448
VerifyMode = Require
RecordPadding = 4096"""


class HostsOpensslTest(ClusterTest):
    def configure(self, lines: str) -> None:
        file = self.scratch / "openssl.cnf"
        file.write_text(f"openssl_conf = top\n[top]\nssl_conf = tls\n[tls]\nsystem_default = all\n[all]\n{lines}\n")
        self.environment["OPENSSL_CONF"] = str(file)

    def heard_by_stand_in(self, context: ssl.SSLContext, *command: object) -> bytes:
        """`command` has {} where it takes the stand-in's address."""
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.settimeout(60)
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            with self.start(*(str(word).format(address) for word in command)) as process:
                try:
                    with context.wrap_socket(listener.accept()[0], server_side=True) as stream:
                        return stream.recv(200)
                except (ssl.SSLError, ConnectionError):
                    return b""
                finally:
                    process.terminate()

    @staticmethod
    def without_certificate() -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers("aNULL:@SECLEVEL=0")
        return context

    def heard_from_status(self, context: ssl.SSLContext) -> bytes:
        return self.heard_by_stand_in(context, "status", "--dir", self.dir, "--connect", "{}")

    def test_a_command_tells_nothing_to_a_listener_without_a_certificate(self) -> None:
        self.up()
        self.troth("down")
        self.configure(LAX)
        self.assertEqual(self.heard_from_status(self.without_certificate()), b"")

    def test_nor_does_it_speak_unencrypted(self) -> None:
        self.up()
        self.troth("down")
        self.configure(LAX)
        context = self.without_certificate()
        context.load_cert_chain(self.dir / "credentials/member.pem", self.dir / "credentials/member.key")
        context.set_ciphers("ECDHE-ECDSA-AES128-GCM-SHA256")
        self.assertNotEqual(self.heard_from_status(context), b"")
        context.set_ciphers("ECDHE-ECDSA-NULL-SHA:@SECLEVEL=0")
        self.assertEqual(self.heard_from_status(context), b"")

    def test_a_keeper_tells_nothing_to_an_etcd_without_a_certificate(self) -> None:
        site = SiteEtcd(self, 7100)
        self.configure(LAX)
        keeper = ("up", "--dir", self.dir, "--machines", 1, "--etcd-endpoints", "https://{}", *site.files)
        self.assertEqual(self.heard_by_stand_in(self.without_certificate(), *keeper), b"")

    def test_a_host_that_forbids_what_troth_needs_runs_a_job_on_three_machines(self) -> None:
        self.configure(NARROW)
        self.up(3)
        eventually("etcd has the catalog", lambda: self.status()["catalog"]["backend"] == "etcd")
        report = self.wait(self.troth("submit", "--machines", 3, "--", BIN / "fib", 20).strip())
        self.assertEqual(report["attempts"], 1)

    def test_its_dashboard_serves_a_usual_browser(self) -> None:
        self.configure(NARROW)
        self.up()
        with self.start("dashboard", "--dir", self.dir, "--keep", self.scratch / "kept") as dashboard:
            with contextlib.ExitStack() as stack:
                stack.callback(dashboard.terminate)
                port = int(dashboard.stdout.readline().split(":")[2].split("/")[0])
                browser = ssl.create_default_context(cafile=self.scratch / "kept/certificate.pem")
                plain = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
                stream = stack.enter_context(browser.wrap_socket(plain, server_hostname="127.0.0.1"))
                stream.sendall(f"GET / HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\n\r\n".encode())
                self.assertRegex(stream.recv(200), rb"^HTTP/1.1 200")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
