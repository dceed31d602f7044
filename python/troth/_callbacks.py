"""Running futures' callbacks so that none can keep another future from being settled."""

import collections
import contextlib
import logging
import threading
from collections.abc import Callable, Iterator

LOGGER = logging.getLogger("concurrent.futures")


class ThisThread(threading.local):
    waiting: collections.deque[Callable[[], object]] | None = None


this_thread = ThisThread()


def call_in_turn(callback: Callable[[], object]) -> None:
    if this_thread.waiting is None:
        callback()
    else:
        this_thread.waiting.append(callback)


@contextlib.contextmanager
def callbacks_afterwards() -> Iterator[None]:
    """They run one after another, and never inside each other. `SystemExit` and its like are raised after the last."""
    if this_thread.waiting is not None:
        yield
        return
    escaping: BaseException | None = None
    this_thread.waiting = waiting = collections.deque[Callable[[], object]]()
    try:
        yield
    finally:
        while waiting:
            try:
                waiting.popleft()()
            except Exception:
                LOGGER.exception("exception calling a job's callback")
            except BaseException as error:
                escaping = escaping or error
        this_thread.waiting = None
    if escaping is not None:
        raise escaping
