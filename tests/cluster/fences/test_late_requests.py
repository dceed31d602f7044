"""Each request that changes something is held back on its way, and arrives after its successor."""

import contextlib
import socket
import ssl
from typing import Any

from harness import PROTOCOL, eventually
from lives.test_lives import CallerCase, frame
from test_bad_input import read_frame


class LateRequestTest(CallerCase):
    def intercept(self, command: str, *arguments: object) -> list[Any]:
        """Returns the command's request, as it would first be sent and with a permit. Neither has taken effect."""
        coordinator = self.coordinator()
        with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            client = stack.enter_context(self.start(command, "--dir", self.outpost(), "--connect", address, *arguments))
            stack.callback(client.kill)
            while True:
                with contextlib.suppress(OSError):
                    link = self.context(ssl.PROTOCOL_TLS_SERVER).wrap_socket(listener.accept()[0], server_side=True)
                    stream = stack.enter_context(stack.enter_context(link).makefile("rb"))
                    while stream.peek(1):
                        if (request := read_frame(stream))["type"] == command:
                            return [request, *self.with_permit(request)]
                        link.sendall(frame(self.call(coordinator, request)))

    def outpost(self) -> str:
        """A folder that leads to no keeper by itself."""
        folder = self.scratch / "outpost"
        if not folder.exists():
            folder.mkdir()
            (folder / "credentials").symlink_to(self.dir / "credentials")
        return str(folder)

    def with_permit(self, request: Any) -> list[Any]:
        if "permit" not in request or request["type"] not in ("hold", "resume", "forget", "retire"):
            return []
        return [{**request, "permit": self.call(self.coordinator(), request)["permit"]}]

    def deliver(self, requests: list[Any]) -> None:
        for request in requests:
            self.call(self.coordinator(), request)

    def test_hold_and_resume(self) -> None:
        self.up()
        job = self.submit_held()
        late = self.intercept("hold", job)
        self.troth("resume", job)
        self.deliver(late)
        self.assertFalse(self.job(job)["held"])
        late = self.intercept("resume", job)
        self.troth("hold", job)
        self.deliver(late)
        self.assertTrue(self.job(job)["held"])
        self.troth("down")
        self.troth("up")
        self.deliver(late)
        self.assertTrue(self.job(job)["held"])

    def test_cancel_and_delete(self) -> None:
        self.up()
        self.submit_held(options=("--id", "nightly"))
        late = self.intercept("cancel", "nightly")
        self.troth("cancel", "nightly")
        late += self.intercept("delete", "nightly")
        self.troth("delete", "nightly")
        self.submit_held(options=("--id", "nightly"))
        self.deliver(late)
        self.release()
        self.wait("nightly")
        self.deliver(late)
        self.wait("nightly")

    def test_release(self) -> None:
        """Its term is above the present one, as after a restore."""
        self.up()
        job = self.submit_held()
        kept = list(self.folder("m0").glob(f"kept/*/{job}.*"))
        boot = self.call(self.coordinator(), {"type": "ping", "format": PROTOCOL})["boot"]
        answer = self.call(self.coordinator(), {
            "type": "release", "format": PROTOCOL, "boot": boot, "timeline": "lost", "term": 99,
            "stamp": {"term": 99, "serial": 1}, "wanted": [], "spent": [file.name for file in kept], "settled": {}})
        self.assertEqual([file.exists() for file in kept], [True, True])
        self.assertIn("another timeline", answer["refused"])

    def join_guest(self, folder: str) -> None:
        self.succeed("keeper", "--dir", self.scratch / folder, "--name", "guest", "--join", self.coordinator(),
                     "--credentials", self.dir / "credentials", "--workers", 1, "--nodes", 1, "--detach")
        eventually("it has joined", lambda: self.machine("guest")["state"] == "up")

    def test_retire_and_forget(self) -> None:
        self.up(3)
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.join_guest("first")
        retire = self.intercept("retire", "guest")
        self.lose("guest")
        forget = self.intercept("forget", "--force", "guest")
        self.troth("forget", "--force", "guest")
        self.join_guest("second")
        self.deliver(retire)
        self.assertFalse(self.machine("guest")["retiring"])
        self.lose("guest")
        self.deliver(forget)
        self.assertIn("guest", [machine["name"] for machine in self.status()["machines"]])
