"""An etcd that a site might run, on fixed ports of loopback. So a test that uses it calls isolate() first."""

import base64
import contextlib
import copy
import http.client
import json
import re
import shutil
import ssl
import subprocess

from harness import ClusterTest


class SiteEtcd:
    def __init__(self, test: ClusterTest, port: int, host: str = "127.0.0.1") -> None:
        self.test, self.port = test, port
        self.peer_flags: dict[str, object] = {}
        self.keys, self.url = test.scratch / f"site-{port}", f"https://{host}:{port}"
        test.succeed("credentials", self.keys)
        self.authority = self.keys / "authority.pem"
        self.certificate, self.key = self.keys / "member.pem", self.keys / "member.key"
        if host != "127.0.0.1":
            self.certify(host)
        self.files = ("--etcd-ca", self.authority, "--etcd-cert", self.certificate, "--etcd-key", self.key)
        self.options = ("--etcd-endpoints", self.url, *self.files)
        self.start()
        test.addCleanup(self.stop)

    def certify(self, host: str, subject: str = "/CN=site") -> None:
        signer = ("-CA", self.authority, "-CAkey", self.keys / "authority.key")
        names = ("-config", "/dev/null", "-subj", subject, "-addext", f"subjectAltName=IP:{host},IP:127.0.0.1")
        files = ("-key", self.key, "-out", self.certificate)
        subprocess.run(["openssl", "req", "-x509", *files, *signer, *names], check=True)

    def start(self, data: str = "data") -> None:
        flags = {
            **self.peer_flags,
            "data-dir": self.keys / data,
            "listen-client-urls": self.url,
            "advertise-client-urls": self.url,
            "listen-peer-urls": f"http://127.0.0.1:{self.port + 1}",
            "cert-file": self.certificate,
            "key-file": self.key,
            "trusted-ca-file": self.authority,
        }
        command = ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
        self.process = subprocess.Popen(command, env=self.test.environment, stderr=subprocess.DEVNULL)

    def start_members(self, *ports: int) -> "list[SiteEtcd]":
        """Another etcd with the same certificates. Each member's data is named after its port."""
        peers = {port: f"http://127.0.0.1:{port + 1}" for port in ports}
        members = [copy.copy(self) for _ in ports]
        for member, port in zip(members, ports):
            member.port, member.url = port, f"https://127.0.0.1:{port}"
            member.peer_flags = {
                "name": port,
                "initial-advertise-peer-urls": peers[port],
                "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
            }
            member.start(str(port))
            self.test.addCleanup(member.stop)
        return members

    def post(self, path: str, body: bytes, token: str = "") -> tuple[int, bytes]:
        client = ssl.create_default_context(cafile=self.authority)
        client.verify_flags &= ~ssl.VERIFY_X509_STRICT
        client.load_cert_chain(self.certificate, self.key)
        with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", self.port, context=client)) as etcd:
            etcd.request("POST", path, body, {"Authorization": token} if token else {})
            answer = etcd.getresponse()
            return answer.status, answer.read()

    def records(self, pattern: bytes) -> dict[bytes, bytes]:
        """Those whose keys end so, with their values as they are stored."""
        pairs = json.loads(self.post("/v3/kv/range", b'{"key": "AA==", "range_end": "AA=="}')[1]).get("kvs", [])
        found = {base64.b64decode(pair["key"]): base64.b64decode(pair.get("value", "")) for pair in pairs}
        return {key: value for key, value in found.items() if re.search(pattern + b"$", key)}

    def save_snapshot(self, data: str) -> None:
        """As etcd's manual backs up and restores. The member that is started on `data` has a new log."""
        files = ("--cacert", self.authority, "--cert", self.certificate, "--key", self.key)
        snapshot, peer = self.keys / "snapshot.db", "http://localhost:2380"
        restore = ("--data-dir", self.keys / data, "--initial-cluster", f"default={peer}")
        for arguments in (("save", snapshot, "--endpoints", self.url, *files), ("restore", snapshot, *restore)):
            subprocess.run(["etcdctl", "snapshot", *arguments], check=True, capture_output=True)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def back_up(self, data: str) -> None:
        self.stop()
        shutil.copytree(self.keys / "data", self.keys / data)
        self.start()

    def restart(self, data: str) -> None:
        self.stop()
        self.start(data)
