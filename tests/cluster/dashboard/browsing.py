"""A cluster and a browser. Set SCREENSHOTS to a folder to keep pictures of the page."""

import os
import pathlib
import unittest

from browser import INSTALLED, Browser
from harness import eventually
from watching import WatchingTest

IDS = "return [...document.querySelectorAll('#jobs td.name')].map((cell) => cell.innerText.trim())"


@unittest.skipUnless(INSTALLED, "needs chromium and chromium-driver")
class BrowsingTest(WatchingTest):
    def setUp(self) -> None:
        super().setUp()
        self.browser = Browser(self.scratch / "profile", self.environment)
        self.addCleanup(self.browser.close)

    def watch(self, machines: int, *options: object) -> None:
        self.up(machines, *options)
        self.open_dashboard()
        self.browser.open(self.link)
        self.await_text("#machines", f"{machines} of {machines}")

    def await_text(self, selector: str, *texts: str) -> None:
        try:
            eventually(f"{selector} shows {texts}", lambda: all(text in self.browser.text(selector) for text in texts))
        except AssertionError as failure:
            raise AssertionError(f"{failure}; it shows {self.browser.text(selector)!r}") from None

    def keep_picture(self, name: str) -> None:
        if folder := os.environ.get("SCREENSHOTS"):
            self.browser.screenshot(pathlib.Path(folder) / f"{name}.png")
