"""Records what a release leaves on the disk, for test_releases.py. Usage, with that release's programs:

    export TROTH_BIN=RELEASE/build/bin PYTHONPATH=tests/cluster
    python3 -B tests/releases/record.py PROGRAM tests/releases/VERSION

PROGRAM is program.cpp, compiled against that release with `-Os -s -Wl,--gc-sections`. To keep the archives small,
link it with the shared libcrypto and libstdc++.
Each archive is a stopped cluster without its credentials, and what that release said about its jobs.
"""

import json
import pathlib
import shutil
import sys
import tarfile

from harness import ClusterTest
from isolation import isolate

HOME = pathlib.Path("/run/release")  # records name their paths, so the test unpacks in the same place
ATTACHMENT = bytes(range(256)) * 20
TEXTS = {"short": "hello \u00e9", "long": "0123456789" * 300}
MACHINES = (1, 2, 3)  # the catalog is then a file, a mirror and etcd


class ReleaseCase(ClusterTest):
    def settle_at_home(self) -> None:
        HOME.mkdir()
        self.addCleanup(self.leave_home)
        self.dir = HOME / "cluster"
        self.release_file = HOME / "release"

    def leave_home(self) -> None:
        """A keeper writes there until it has died, so the folder is moved aside before it is deleted."""
        while self.processes():
            self.clean_up()
        shutil.rmtree(HOME.rename(HOME.with_name(self.scratch.name)), ignore_errors=True)


class Recorder(ReleaseCase):
    def submit_as(self, job: str, *arguments: object) -> str:
        return self.troth("submit", "--id", job, "--", self.program, *arguments).strip()

    def record(self, program: pathlib.Path, machines: int, archive: pathlib.Path) -> None:
        self.settle_at_home()
        self.program = shutil.copy(program, HOME / "program")
        for name in ("TROTH_BIN", "TROTH_BUILD"):  # a job would keep them
            self.environment.pop(name, None)
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        (self.scratch / "attachment").write_bytes(ATTACHMENT)
        self.up(machines, "--memory", "1G")
        self.wait(self.submit_as("short", "say", TEXTS["short"]))
        self.wait(self.submit_as("long", "say", TEXTS["long"], "attachment"))
        self.wait(self.submit_as("failed", "fail", "no pivot"), "failed")
        self.troth("cancel", self.submit_as("cancelled", "hold", self.release_file))
        self.await_checkpoint(self.submit_as("running", "hold", self.release_file))
        self.submit_as("queued", "say", "hello", "attachment")
        said = {"jobs": self.status()["jobs"], "logs": self.troth("logs", "short")}
        self.troth("down")

        (HOME / "said.json").write_text(json.dumps(said))
        unwanted = ("credentials", ".key", ".pem", "keeper.log", "etcd.log", ".tmp", "cache")
        with tarfile.open(archive, "w:xz") as packed:
            for name in ("cluster", "said.json"):
                packed.add(HOME / name, name, filter=lambda each: None if each.name.endswith(unwanted) else each)


if __name__ == "__main__":
    isolate()
    for count in MACHINES:
        recorder = Recorder()
        recorder.setUp()
        recorder.record(pathlib.Path(sys.argv[1]), count, pathlib.Path(sys.argv[2]) / f"{count}.tar.xz")
        recorder.doCleanups()
        shutil.rmtree(recorder.scratch)
