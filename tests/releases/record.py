"""Records what a release leaves on the disk, for test_releases.py. Usage, with that release's programs:

    export TROTH_BIN=RELEASE/build/bin PYTHONPATH=tests/cluster
    python3 -B tests/releases/record.py PROGRAM LATER_PROGRAM tests/releases/VERSION

Those are program.cpp and later_program.cpp, compiled against that release with `-Os -s -Wl,--gc-sections`. To keep
the archives small, link them with the shared libcrypto and libstdc++.
Each archive is a stopped cluster without its credentials, and what that release said about its jobs.
"""

import json
import pathlib
import shutil
import sys
import tarfile
from typing import Callable

from harness import ClusterTest, eventually
from isolation import isolate

HOME = pathlib.Path("/run/release")  # records name their paths, so the test unpacks in the same place
ATTACHMENT = bytes(range(256)) * 20
TEXTS = {"short": "hello \u00e9", "long": "0123456789" * 300}
MACHINES = (1, 2, 3)  # the catalog is then a file, a mirror and etcd
TOKENS = {job: f"the-secret-of-the-job-called-{job}" for job in ("talked", "talking", "deleted")}
LARGE_MEBIBYTES = 70  # which makes segments


class ReleaseCase(ClusterTest):
    def settle_at_home(self) -> None:
        HOME.mkdir()
        self.addCleanup(self.leave_home)
        self.dir = HOME / "cluster"
        self.release_file = HOME / "release"

    def take_recorders_variables(self) -> None:
        """A job keeps some of its submitter's."""
        self.environment = {name: self.environment[name] for name in ("PATH", "TMPDIR")}
        self.environment.update(TROTH_CHECKPOINT_MS="200", TROTH_TEST_ISOLATED="1")

    def submit_talk(self, program: object, job: str, mebibytes: int) -> None:
        self.troth("submit", "--id", job, "--env", f"TOKEN={TOKENS[job]}", "--", program, "talk", mebibytes)

    def leave_home(self) -> None:
        """A keeper writes there until it has died, so the folder is moved aside before it is deleted."""
        while self.processes():
            self.clean_up()
        shutil.rmtree(HOME.rename(HOME.with_name(self.scratch.name)), ignore_errors=True)


class Recorder(ReleaseCase):
    def submit_as(self, job: str, *arguments: object) -> str:
        return self.troth("submit", "--id", job, "--", self.program, *arguments).strip()

    def begin(self, program: pathlib.Path, machines: int) -> None:
        self.settle_at_home()
        self.program = shutil.copy(program, HOME / "program")
        self.take_recorders_variables()
        (self.scratch / "attachment").write_bytes(ATTACHMENT)
        self.up(machines, "--memory", "1G")

    def leave_jobs(self) -> None:
        self.wait(self.submit_as("short", "say", TEXTS["short"]))
        self.wait(self.submit_as("long", "say", TEXTS["long"], "attachment"))
        self.wait(self.submit_as("failed", "fail", "no pivot"), "failed")
        self.troth("cancel", self.submit_as("cancelled", "hold", self.release_file))
        self.await_checkpoint(self.submit_as("running", "hold", self.release_file))
        self.submit_as("queued", "say", "hello", "attachment")

    def leave_later_jobs(self) -> None:
        for name in ("first", "second"):
            (self.scratch / name).write_text(f"{name} ")
        for job, mebibytes in (("talked", LARGE_MEBIBYTES), ("deleted", 0), ("talking", 1)):
            self.submit_talk(self.program, job, mebibytes)
            self.troth("send", job, "first", "first")
            if job != "talking":
                self.troth("send", job, "second", "second")
                self.wait(job)
        self.troth("delete", "deleted")
        eventually("it has answered", lambda: self.job("talking")["emitted_files"] == 1)
        self.troth("hold", "talking")
        self.submit_as("groups", "groups", self.release_file)
        eventually("its groups have checkpoints", lambda: (self.job("groups")["groups"] or {})["checkpoints"] >= 6)
        self.troth("hold", "groups")

    def pack(self, archive: pathlib.Path) -> None:
        jobs = self.status()["jobs"]
        said = {"jobs": jobs, "logs": self.troth("logs", jobs[0]["id"])}
        self.troth("down")

        (HOME / "said.json").write_text(json.dumps(said))
        unwanted = ("credentials", ".key", ".pem", "keeper.log", "etcd.log", ".tmp", "cache")
        with tarfile.open(archive, "w:xz") as packed:
            for name in ("cluster", "said.json"):
                packed.add(HOME / name, name, filter=lambda each: None if each.name.endswith(unwanted) else each)


def record(program: str, machines: int, leave: Callable[[Recorder], None], archive: pathlib.Path) -> None:
    recorder = Recorder()
    recorder.setUp()
    recorder.begin(pathlib.Path(program), machines)
    leave(recorder)
    recorder.pack(archive)
    recorder.doCleanups()
    shutil.rmtree(recorder.scratch)


if __name__ == "__main__":
    isolate()
    folder = pathlib.Path(sys.argv[3])
    for count in MACHINES:
        record(sys.argv[1], count, Recorder.leave_jobs, folder / f"{count}.tar.xz")
    record(sys.argv[2], 3, Recorder.leave_later_jobs, folder / "later.tar.xz")
