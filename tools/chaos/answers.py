"""What must be true of commands' answers under any fault. Each function lists the untruths."""

import re
from typing import Iterator

from record import Json

INTERNAL_ERROR = re.compile(r"json\.exception|std::bad_|map::at|basic_string|_M_")


def wrong_exits(requests: list[Json]) -> Iterator[str]:
    """A command that the client has killed for its time has no say."""
    for request in requests:
        if request["code"] not in (0, 1, -9) or INTERNAL_ERROR.search(request.get("error", "")):
            yield f"`troth {request['verb']}` ended with {request['code']}: {request.get('error')}"


def rival_coordinators(statuses: list[Json]) -> Iterator[str]:
    reigns: dict[int, str] = {}
    for status in statuses:
        name, term = status["coordinator"], status["term"]
        if name and reigns.setdefault(term, name) != name:
            yield f"{reigns[term]} and {name} both coordinate in term {term}"


def wrong_cancels(cancels: list[Json], state: str) -> Iterator[str]:
    for cancel in cancels:
        said = [*re.findall(r"already ended as (\w+)", cancel["error"]), "cancelled"][0]
        if cancel["code"] == 0 and said != state:
            yield f"`troth cancel` called it {said}, and it is {state}"


def wrong_widths(asked: str, history: list[Json]) -> Iterator[str]:
    """`asked` is the value of --machines. One number is only a most."""
    *least, most = map(int, asked.split(":"))
    for attempt in history:
        if not max(least, default=1) <= attempt["machines"] <= most:
            yield f"it asked for {asked} machines, and attempt {attempt['attempt']} has {attempt['machines']}"
