"""G9, for the events of one job. Each function lists its untruths."""

from typing import Iterator

import jobs
from jobs import Job
from record import Json


def wrong_messages(sends: list[Json]) -> Iterator[str]:
    """Clients send other bytes, and send at all after the run, only under a name that was confirmed."""
    for send in sends:
        if send["outcome"] != ("refused" if send["is_other"] else "kept"):
            if send["is_last_word"] or send["outcome"] in ("kept", "refused"):
                yield f"message {send['round']}, with {'other' if send['is_other'] else 'its'} bytes: {send['outcome']}"


def wrong_files(job: Job, fetches: list[Json]) -> Iterator[str]:
    right = jobs.emitted_files(job) | jobs.result_files(job)
    for fetch in fetches:
        yield from (f"{name} has other bytes" for name, found in fetch["files"].items() if right.get(name) != found)
        if len(set(fetch["announced"])) != len(fetch["announced"]):
            yield f"a file came twice: {fetch['announced']}"


def lost_files(job: Job, fetches: list[Json]) -> Iterator[str]:
    """A fetch has a `state` only if it went on to the job's end."""
    seen = {name for fetch in fetches for name in fetch["files"]}
    for fetch in fetches:
        wanted = set(jobs.emitted_files(job)) if fetch["state"] == "done" else seen
        if fetch["state"] and (lacking := wanted - set(fetch["files"])):
            yield f"it is {fetch['state']}, and lacks {sorted(lacking)}"
