"""An etcd that the site runs, beside the clients and on no machine of the cluster."""

import shutil
import signal
import subprocess

from machine import Site, shell


class OutsideEtcd:
    def __init__(self, site: Site) -> None:
        self._host, self._log = site.address(254), site.logs / "etcd.log"
        keys = site.scratch / "etcd"
        self._data, self._snapshot = keys / "data", keys / "snapshot"
        authority, self._certificate, self._key = keys / "authority.pem", keys / "member.pem", keys / "member.key"
        shell(site.troth, "credentials", keys)
        shell("openssl", "req", "-x509", "-config", "/dev/null", "-subj", "/CN=site", "-key", self._key,
              "-CA", authority, "-CAkey", keys / "authority.key",
              "-addext", f"subjectAltName=IP:{self._host},IP:127.0.0.1", "-out", self._certificate)
        self._authority, self._url = authority, f"https://{self._host}:2379"
        self.keeper_options = [f"--etcd-endpoints={self._url}", f"--etcd-ca={authority}",
                               f"--etcd-cert={self._certificate}", f"--etcd-key={self._key}"]
        self._process = self._start()

    def _start(self) -> "subprocess.Popen[bytes]":
        command = ["etcd", f"--data-dir={self._data}", f"--listen-peer-urls=http://{self._host}:2380"]
        command += [f"--listen-client-urls={self._url}", f"--advertise-client-urls={self._url}"]
        command += [f"--cert-file={self._certificate}", f"--key-file={self._key}"]
        with self._log.open("ab") as log:
            return subprocess.Popen([*command, f"--trusted-ca-file={self._authority}"], stderr=log)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)

    def heal(self) -> None:
        self._process.send_signal(signal.SIGCONT)
        if self._process.poll() is not None:
            self._process = self._start()

    def take_snapshot(self) -> None:
        self.kill()
        shell("cp", "--archive", "--sparse=always", self._data, self._snapshot)

    def go_back(self) -> None:
        self.kill()
        shutil.rmtree(self._data)
        self._snapshot.rename(self._data)
