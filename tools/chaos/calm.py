"""What docs/cluster/giving-way.md promises while no machine fails. Each function lists the untruths."""

from dataclasses import dataclass
from typing import Iterator

from record import Json


def work_while_held(holds: list[Json], resumes: list[Json], steps: list[Json]) -> Iterator[str]:
    for hold in holds:
        until = min((each["at"] for each in resumes if each["at"] > hold["at"]), default=float("inf"))
        ran = [step for step in steps if hold["at"] < step["when"] < until]
        if hold["code"] == 0 and ran:
            yield f"{len(ran)} tasks ended after the hold at {hold['at']:.2f}, such as {ran[0]}"


def repeated_work(steps: list[Json], workers: int, stops: int) -> Iterator[str]:
    """Each stop may cost the task that each worker is running."""
    again = len(steps) - len({(step["lane"], step["step"]) for step in steps})
    if again > workers * stops:
        yield f"{again} of {len(steps)} tasks ran again, with {stops} stops of {workers} workers"


@dataclass(frozen=True)
class Turn:
    """A job in the queue. The times are Unix times."""

    name: str
    priority: int
    least_machines: int
    sent: float
    accepted: float
    began: float
    machines: int

    def goes_before(self, other: "Turn") -> bool:
        return (self.priority, -self.accepted) > (other.priority, -other.sent)


def jumped_turns(turns: list[Turn]) -> Iterator[str]:
    for waiting in turns:
        for other in filter(waiting.goes_before, turns):
            if waiting.accepted < other.began < waiting.began - 0.05 and other.machines >= waiting.least_machines:
                yield f"{other} began while {waiting} waited"
