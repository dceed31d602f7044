"""What docs/cluster/operations.md says of the `history` in an ended job's report. Each function lists its untruths."""

from typing import Iterator

from record import Json

ROUNDING_SECONDS = 0.002


def in_order(*times: float | None) -> bool:
    known = [time for time in times if time is not None]
    return all(early <= late + ROUNDING_SECONDS for early, late in zip(known, known[1:]))


def wrong_counts(report: Json) -> Iterator[str]:
    history, attempts = report["history"], report["attempts"]
    numbers = [number for number in range(1, attempts + 1) if number == 1 or number > attempts - 31]
    if [each["attempt"] for each in history] != numbers:
        yield f"{attempts} attempts are listed as {[each['attempt'] for each in history]}"
    origins = [each["checkpoint"] for each in history if each["checkpoint"]]
    if origins != sorted(origins) or max(origins, default=0) > report["checkpoints"]:
        yield f"of {report['checkpoints']} checkpoints, it resumed from {origins}"
    for each in history:
        if each["checkpoint"] and (each["attempt"] == 1 or each["checkpoint_at"] is None):
            yield f"a checkpoint that was never committed: {each}"
        if each["checkpoint"] == 0 and each["restored_tasks"]:
            yield f"tasks were restored from the root: {each}"
        if each["ended_at"] is None or each["ended_because"] is None:
            yield f"an attempt never ended: {each}"
        if (lost := each["lost"]) and len(set(lost["names"])) != min(lost["count"], 4):
            yield f"the lost machines are miscounted: {each}"


def wrong_times(history: list[Json], sent: float, seen: float) -> Iterator[str]:
    """The job was sent and its end seen at these Unix times, and every machine's clock was right."""
    times = [each[key] for each in history for key in ("began_at", "running_at", "ended_at")]
    if not in_order(sent, *times, seen):
        yield f"between {sent} and {seen}, the attempts have the times {times}"
    for each, following in zip(history, [*(each["began_at"] for each in history[1:]), seen]):
        if not in_order(sent, each["checkpoint_at"], each["began_at"]):
            yield f"it resumed from a checkpoint of another time: {each}"
        if (lost := each["lost"]) and not (
            in_order(lost["first_silent_at"], lost["last_heard_at"], lost["given_up_at"])
            and in_order(each["began_at"], lost["given_up_at"], following)
        ):
            yield f"machines were lost at another time: {each}, before {following}"
