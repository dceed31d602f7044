"""Headless Chromium, driven through ChromeDriver's WebDriver protocol."""

import base64
import contextlib
import json
import os
import pathlib
import shutil
import socket
import subprocess
import urllib.error
import urllib.request
from typing import Any

INSTALLED = bool(shutil.which("chromium") and shutil.which("chromedriver"))
ELEMENT = "element-6066-11e4-a52e-4f735466cecf"  # WebDriver's key for a reference to one


class Browser:
    def __init__(self, profile: pathlib.Path, environment: dict[str, str]) -> None:
        # Left to itself, the driver picks a port that is free for IPv6 and then needs it for IPv4 too.
        with socket.socket() as reserved:
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
            port = reserved.getsockname()[1]
            command = ["chromedriver", f"--port={port}"]
            self.driver = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)
            next(line for line in self.driver.stdout if "started successfully" in line)
        self.url = f"http://127.0.0.1:{port}/session"
        arguments = [
            *("--headless", "--disable-gpu", "--disable-dev-shm-usage", f"--user-data-dir={profile}"),
            *("--no-first-run", "--disable-quic", "--disable-sync", "--disable-component-update"),
            *("--disable-background-networking", "--no-proxy-server"),
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            *(["--no-sandbox"] if os.geteuid() == 0 else []),  # it does not start as root otherwise
        ]
        wishes = {
            "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": arguments},
            "goog:loggingPrefs": {"browser": "ALL"},
        }
        self.url += "/" + self.call("", {"capabilities": {"alwaysMatch": wishes}})["sessionId"]
        self.resize(1280, 900)

    def call(self, path: str, body: Any = None, method: str | None = None) -> Any:
        request = urllib.request.Request(self.url + path, None if body is None else json.dumps(body).encode())
        request.method = method or request.get_method()
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as response:
                return json.load(response)["value"]
        except urllib.error.HTTPError as error:
            raise AssertionError(error.read().decode()) from None

    def close(self) -> None:
        self.call("", method="DELETE")
        self.driver.terminate()
        self.driver.communicate()

    def emulate(self, command: str, **parameters: Any) -> None:
        self.call("/goog/cdp/execute", {"cmd": f"Emulation.{command}", "params": parameters})

    def resize(self, width: int, height: int) -> None:
        self.emulate("setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False)

    def open(self, url: str) -> None:
        """Accepts the certificate as a user would, if the browser warns of it."""
        with contextlib.suppress(AssertionError):  # which is how the driver may report a warning
            self.call("/url", {"url": url})
        if self.warns():
            for button in ("#details-button", "#proceed-link"):
                self.call(self.find("css selector", button) + "/click", {})
            self.complaints()

    def warns(self) -> bool:
        return bool(self.run("return document.getElementById('proceed-link') !== null"))

    def run(self, script: str, *arguments: Any) -> Any:
        return self.call("/execute/sync", {"script": script, "args": arguments})

    def text(self, selector: str) -> str:
        """What can be read there, which is "" if it is hidden."""
        script = "const e = document.querySelector(arguments[0]); return e?.checkVisibility() ? e.innerText : ''"
        return self.run(script, selector)

    def find(self, using: str, value: str) -> str:
        return "/element/" + self.call("/element", {"using": using, "value": value})[ELEMENT]

    def press(self, button: str) -> None:
        self.call(self.find("xpath", f"//button[text()='{button}']") + "/click", {})

    def type(self, selector: str, text: str) -> None:
        self.call(self.find("css selector", selector) + "/value", {"text": text})

    def point_at(self, selector: str, x: int, y: int) -> None:
        box = self.run("return document.querySelector(arguments[0]).getBoundingClientRect().toJSON()", selector)
        move = {"type": "pointerMove", "x": round(box["left"] + x), "y": round(box["top"] + y)}
        self.call("/actions", {"actions": [{"type": "pointer", "id": "mouse", "actions": [move]}]})

    def tap(self, selector: str, x: int, y: int) -> None:
        box = self.run("return document.querySelector(arguments[0]).getBoundingClientRect().toJSON()", selector)
        move = {"type": "pointerMove", "x": round(box["left"] + x), "y": round(box["top"] + y)}
        steps = [move, {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}]
        finger = {"type": "pointer", "id": "finger", "parameters": {"pointerType": "touch"}, "actions": steps}
        self.call("/actions", {"actions": [finger]})

    def complaints(self) -> list[str]:
        """Errors of scripts, refusals by the content policy and failed fetches, since the last call."""
        return [entry["message"] for entry in self.call("/se/log", {"type": "browser"}) if entry["level"] == "SEVERE"]

    def screenshot(self, file: pathlib.Path) -> None:
        file.write_bytes(base64.b64decode(self.call("/screenshot")))
