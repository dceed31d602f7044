"""An OpenSSH server on loopback, whose addresses stand in for three hosts."""

import os
import pathlib
import socket
import subprocess
import unittest

from harness import BIN, ClusterTest, eventually

SSHD = pathlib.Path("/usr/sbin/sshd")
ADDRESSES = {"alpha": "127.0.0.2", "beta": "127.0.0.3", "gamma": "127.0.0.4", "closed": "127.0.0.5"}


@unittest.skipUnless(SSHD.exists(), "needs openssh-server")
class SshLab(ClusterTest):
    server_settings = ""

    def setUp(self) -> None:
        super().setUp()
        self.hosts = self.scratch / "hosts"
        self.config = self.scratch / "ssh_config"
        self.options = ("--hosts", self.hosts, "--ssh-config", self.config)
        self.hosts.write_text("alpha slots=1\nbeta slots=1\ngamma slots=1\n")
        for key in ("host_key", "user_key"):
            subprocess.run(
                ["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", self.scratch / key], check=True
            )
        # Bound and never listening: it keeps the port ours on every host, and makes "closed" refuse connections.
        reservation = self.enterContext(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("", 0))
        port = self.port = reservation.getsockname()[1]
        (self.scratch / "known_hosts").write_text("server " + (self.scratch / "host_key.pub").read_text())
        self.config.write_text(
            "".join(f"Host {name}\n HostName {address}\n" for name, address in ADDRESSES.items())
            + f"Host *\n HostName {ADDRESSES['closed']}\n Port {port}\n"
            f" IdentityFile {self.scratch}/user_key\n"
            f" IdentityFile {self.scratch}/user_key\n IdentitiesOnly yes\n IdentityAgent none\n"
            f" HostKeyAlias server\n UserKnownHostsFile {self.scratch}/known_hosts\n"
        )
        self.start_server(port)

    def start_server(self, port: int) -> None:
        # The hosts get a home of their own, whose login script prints something, as many do.
        (self.scratch / ".bashrc").write_text("printf 'Welcome\\nto the cluster'\n")
        (self.scratch / "sshd_config").write_text(
            "".join(f"ListenAddress {ADDRESSES[name]}:{port}\n" for name in ("alpha", "beta", "gamma"))
            + f"HostKey {self.scratch}/host_key\nAuthorizedKeysFile {self.scratch}/user_key.pub\n"
            f"PidFile {self.scratch}/sshd.pid\nStrictModes no\nUsePAM no\nPasswordAuthentication no\n"
            f"KbdInteractiveAuthentication no\nLogLevel ERROR\n"
            f"SetEnv TMPDIR={self.environment['TMPDIR']} HOME={self.scratch}\n{self.server_settings}"
        )
        if os.geteuid() == 0:
            pathlib.Path("/run/sshd").mkdir(exist_ok=True)
        server = subprocess.Popen([SSHD, "-D", "-e", "-f", self.scratch / "sshd_config"])
        self.addCleanup(server.wait)
        self.addCleanup(server.terminate)
        eventually("sshd listens", (self.scratch / "sshd.pid").exists)

    def as_separate_hosts(self) -> tuple[object, ...]:
        if subprocess.run(["unshare", "-u", "true"], capture_output=True, check=False).returncode != 0:
            self.skipTest("needs root, to give each host a name")
        remote = self.scratch / "troth"
        remote.write_text(f"#!/bin/sh\nexec unshare -u sh -c 'hostname h$$; exec {BIN}/troth \"$@\"' - \"$@\"\n")
        remote.chmod(0o755)
        return (*self.options, "--remote-troth", remote)

    def assert_nothing_runs(self) -> None:
        eventually("every process is gone", lambda: not self.processes())
