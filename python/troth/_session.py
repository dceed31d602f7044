"""The way to a cluster: `troth session` processes, which hold the connections and all the rules for using them."""

import concurrent.futures
import contextlib
import json
import os
import select
import shutil
import socket
import subprocess
import time
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from ._errors import Closed, Error, Refused, Unreachable, UsageError

CAUSES = {"usage": UsageError, "unreachable": Unreachable, "refused": Refused}


def find_command(name: str) -> str:
    found = shutil.which(name)
    if found is None:
        raise Error(f"there is no command '{name}'; put Troth's bin folder on PATH, or give command=PATH")
    return str(Path(found).absolute())


def surroundings() -> object:
    """What a process that started now would inherit, and a job may depend on."""
    folder = os.stat(".")
    return folder.st_dev, folder.st_ino, dict(os.environb)


def umask() -> bytes:
    """`os.umask` can read it only by changing it, under other threads."""
    return Path("/proc/self/status").read_bytes().partition(b"\nUmask:")[2].partition(b"\n")[0]


class Session:
    """One process, which answers one request at a time."""

    def __init__(self, command: str) -> None:
        self._surroundings = surroundings()
        self._umask = umask()
        self._command = command
        self._is_in_step = True
        self._owes_reply = False  # to a request whose caller has stopped waiting
        self._socket, other_end = socket.socketpair()
        with other_end:
            # The application may have set a default timeout.
            self._socket.setblocking(True)
            other_end.setblocking(True)
            # Ctrl-C at a prompt or in a notebook must not stop the cluster.
            self._process = subprocess.Popen([command, "session"], stdin=other_end.fileno(),
                                             stdout=other_end.fileno(), start_new_session=True)
        self._replies = self._socket.makefile("rb")

    def call(self, request: dict[str, Any], attachment: bytes | None = None, seconds: float | None = None) -> Any:
        if attachment is not None:
            request = {**request, "attached": len(attachment)}
        try:
            line = json.dumps(request, ensure_ascii=False).encode() + b"\n"
        except UnicodeEncodeError:
            raise UsageError("arguments, variables and file names must be UTF-8") from None
        deadline = None if seconds is None else time.monotonic() + seconds
        # A signal's handler may raise anything, anywhere. A late reply would be taken for that of the next request.
        self._is_in_step = False
        try:
            reply = self._exchange(line, attachment or b"", deadline)
        except ConnectionResetError:
            reply = None
        self._is_in_step = reply is not None or self._owes_reply
        if self._owes_reply:
            raise concurrent.futures.TimeoutError("the cluster has not answered in time")
        if reply is None:
            self._hang_up()
            raise Error(f"'{self._command} session' ended with status {self._process.returncode}; "
                        "it was killed, or is older than this package")
        if "error" in reply:
            raise CAUSES[reply["cause"]](reply["error"])
        return reply["answer"]

    def _exchange(self, line: bytes, attachment: bytes, deadline: float | None) -> dict[str, Any] | None:
        if self._owes_reply:
            if not self._await_reply(deadline):
                return None
            self._read_reply()
        # A session that refuses an attachment says why, and ends without reading it.
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            self._socket.sendall(line, socket.MSG_NOSIGNAL)
            self._socket.sendall(attachment, socket.MSG_NOSIGNAL)
        return self._read_reply() if self._await_reply(deadline) else None

    def _await_reply(self, deadline: float | None) -> bool:
        """A process that is late goes on looking for the cluster, so that the next call need not begin again."""
        watch = select.poll()
        watch.register(self._socket, select.POLLIN)
        self._owes_reply = deadline is not None and not watch.poll(1000 * max(deadline - time.monotonic(), 0))
        return not self._owes_reply

    def _read_reply(self) -> dict[str, Any] | None:
        """None if it is cut short."""
        line = self._replies.readline()
        if not line.endswith(b"\n"):
            return None
        reply: dict[str, Any] = json.loads(line)
        if "attached" not in reply:
            return reply
        attachment = self._replies.read(reply["attached"])
        return {"answer": attachment} if len(attachment) == reply["attached"] else None

    def is_only_late(self) -> bool:
        return self._is_in_step and self._owes_reply

    def is_fit_for(self, kind: str) -> bool:
        """Whether it would serve that request as a new session would."""
        if self._process.poll() is not None or (kind == "submit" and self._surroundings != surroundings()):
            return False
        return kind not in ("submit", "result", "save") or self._umask == umask()

    def interrupt(self) -> None:
        self._process.terminate()
        self._hang_up()

    def close(self) -> None:
        if self._owes_reply or not self._is_in_step:
            self._process.terminate()
        self._hang_up()
        self._replies.close()
        self._socket.close()

    def _hang_up(self) -> None:
        # Unlike a close, this is heard even if a forked child has the socket too.
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)
        self._process.wait()


def take_each(sessions: list[Session]) -> Iterator[Session]:
    with contextlib.suppress(IndexError):
        while True:
            yield sessions.pop()


def close_each(sessions: list[Session], owner_pid: int) -> None:
    for session in take_each(sessions) if os.getpid() == owner_pid else ():
        session.close()


class Link:
    """Lends a session to each call, so that a slow upload or `hold` keeps no other thread waiting.

    It has no lock, which a finaliser could meet again. Each session changes hands in one step, and a call looks at
    `_closed` after each such step.
    """

    def __init__(self, command: str, folder: Path, connect: Sequence[str]) -> None:
        self.folder = folder
        # What has been saved, by job and path: an emitted file's letter, or None for a file of the result.
        self.saved: dict[tuple[str, Path], dict[str, Any] | None] = {}
        self.private: set[str] = set()  # the jobs that were made through it, with no id for others to use
        self.serving: set[str] = set()  # the jobs of its solvers, which do not end by themselves
        self.unsaved: set[str] = set()  # the jobs whose results the program has not saved
        self._command = command
        self._connect = list(connect)
        self._pid = os.getpid()
        self._idle: list[Session] = []
        self._busy: dict[Session, str] = {}
        self._closed = False
        weakref.finalize(self, close_each, self._idle, self._pid)

    def is_inherited(self) -> bool:
        return os.getpid() != self._pid

    def call(self, kind: str, attachment: bytes | None = None, seconds: float | None = None, **fields: Any) -> Any:
        if self.is_inherited():
            raise Closed("a Cluster does not work after a fork; use Cluster.join(cluster.dir) in the child")
        self._require_open(kind)
        session = self._take_session(kind)
        self._busy[session] = kind
        is_sound = False
        try:
            self._require_open(kind)
            request = {"type": kind, "dir": str(self.folder), "connect": self._connect, **fields}
            answer = session.call(request, attachment, seconds)
            is_sound = True
            return answer
        except Error:
            self._require_open(kind)
            raise
        finally:
            del self._busy[session]
            # After a failure its connection may be in the middle of a transfer.
            if (is_sound or session.is_only_late()) and not self._closed:
                self._idle.append(session)
            else:
                session.close()
            if self._closed:
                close_each(self._idle, self._pid)

    def output_of(self, verb: str, *words: str) -> str:
        """Runs a command that only prints."""
        where = [f"--dir={self.folder}", *(f"--connect={address}" for address in self._connect)]
        ended = subprocess.run([self._command, verb, *where, *words], stdin=subprocess.DEVNULL, capture_output=True,
                               encoding="utf-8", errors="replace")
        if ended.returncode != 0:
            raise Refused(ended.stderr.strip().removeprefix("troth: "))
        return ended.stdout

    def close(self) -> None:
        self._closed = True
        close_each(self._idle, self._pid)
        for session, kind in self._busy.copy().items():
            if kind != "result":
                session.interrupt()

    def _require_open(self, kind: str) -> None:
        # A result can be read from the folders of a cluster that has stopped.
        if self._closed and kind != "result":
            raise Closed("this Cluster has been shut down") from None

    def _take_session(self, kind: str) -> Session:
        for session in take_each(self._idle):
            if session.is_fit_for(kind):
                return session
            session.close()
        return Session(self._command)
