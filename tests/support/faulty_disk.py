"""An ext4 disk that can fail, slow down or hang below the page cache, as a real one does.

It is a loop device over platter.cpp, and needs root, /dev/fuse and loop devices. A program that uses it calls
`enter_own_mounts()` first, so that no mount outlasts it.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SKIPPED = 77
MIB = 1 << 20


def can_make_disks() -> bool:
    devices = all(os.access(device, os.W_OK) for device in ("/dev/fuse", "/dev/loop-control"))
    return os.geteuid() == 0 and devices and subprocess.run(["unshare", "--mount", "true"], check=False).returncode == 0


def enter_own_mounts() -> None:
    """Starts this program again with mounts of its own, and returns there. Exits with 77 if it cannot make disks."""
    if "TROTH_TEST_OWN_MOUNTS" in os.environ:
        return
    if not can_make_disks():
        sys.exit(SKIPPED)
    os.environ.update(TROTH_TEST_OWN_MOUNTS="1", PATH=os.environ["PATH"] + ":/usr/sbin")
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv])


class Platter:
    """Serves the file `image`, from memory, for a loop device."""

    def __init__(self, program: Path, image: Path, mib: int) -> None:
        self.image = image
        image.touch()
        self.server = subprocess.Popen(
            [program, image, str(mib * MIB)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.set()

    def set(
        self,
        *,
        mib_a_second: float = 0,
        flush_seconds: float = 0,
        hangs: bool = False,
        least_failing_write: int = 0,
        fails_reads: bool = False,
    ) -> None:
        """Replaces its faults, so with no argument it is well again. Failing a small write would stop the journal."""
        assert self.server.stdin and self.server.stdout
        faults = (mib_a_second * MIB, flush_seconds, int(hangs), least_failing_write, int(fails_reads))
        print(*faults, file=self.server.stdin, flush=True)
        assert self.server.stdout.readline(), "the disk has gone"


class FaultyDisk(Platter):
    def __init__(self, platter: Path, folder: Path, mib: int = 1024) -> None:
        self.folder = folder
        descriptor, image = tempfile.mkstemp(prefix="troth-disk-")
        os.close(descriptor)
        super().__init__(platter, Path(image), mib)
        folder.mkdir(parents=True, exist_ok=True)
        layout = ["-m0", "-b4096", "-E", "nodiscard,assume_storage_prezeroed=1"]
        subprocess.run(["mkfs.ext4", "-qF", *layout, self.image], check=True)
        subprocess.run(["mount", "-o", "loop,discard,errors=remount-ro", self.image, folder], check=True)
        (folder / "lost+found").rmdir()
        folder.chmod(0o700)

    def drop_cache(self, inner: str = ".") -> None:
        """The page cache lets go of what the files in that folder hold, as it does in time. What is unwritten stays."""
        for file in (Path(folder, name) for folder, _, names in os.walk(self.folder / inner) for name in names):
            with contextlib.suppress(OSError), file.open("rb") as stream:
                os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        self.set()
        subprocess.run(["umount", "--lazy", self.folder, self.image], check=True)
        self.server.communicate()
        os.unlink(self.image)
