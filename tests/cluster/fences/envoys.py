"""What the tests of this folder share."""

import pathlib

from harness import BIN, ClusterTest, entries

ENVOY = BIN.parent / "tests/envoy"


def contents(folder: pathlib.Path) -> dict[str, str]:
    return {file.name: file.read_text() if file.is_file() else "a folder" for file in entries(folder)}


class EnvoyCase(ClusterTest):
    def envoy(self, *words: object, options: tuple[object, ...] = ()) -> str:
        return self.troth("submit", *options, "--", ENVOY, *words).strip()

    def tell(self, job: str, name: str, text: str) -> None:
        (self.scratch / "message").write_text(text)
        self.troth("send", job, name, self.scratch / "message")
