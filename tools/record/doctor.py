"""Spoils a sound record in one way for each promise, to show that the judge objects."""

import json
from typing import Callable, Iterator

from judge import Judge, Story, parse_answers
from record import Json

Spoiler = Callable[[Judge, Story], bool]  # gives whether this job lent itself to it


def first(story: Story, kind: str, **wanted: object) -> Json:
    return next((each for each in story.events[kind] if wanted.items() <= each.items()), {})


def change_answer(event: Json, numbers: list[int]) -> bool:
    for number, value in parse_answers(event.get("out", "")):
        if number in numbers and isinstance(value, int) and value > 0:
            event["out"] = event["out"].replace(f"{number} {value}\n", f"{number} {value + 1}\n", 1)
            return True
    return False


def change_report(story: Story, **changes: object) -> bool:
    report = first(story, "last seen").get("report", {})
    if report.get("state") != "done" or not first(story, "wait answer", code=0):
        return False
    report.update(changes)
    return True


def change(event: Json, **changes: object) -> bool:
    if event:
        event.update(changes)
    return bool(event)


def lose_a_file(event: Json) -> bool:
    return any(event["files"].pop(name) for name in list(event.get("files", ())) if name.startswith("e"))


def stale_clock(_: Judge, story: Story) -> bool:
    """The answers that depend on a reading stay as they are."""
    answers = parse_answers((ended := first(story, "driver ended", code=0)).get("out", ""))
    return any([number for number, _ in answers].count(clock) > 1 and change_answer(ended, [clock])
               for clock in story.numbers("clock"))


def run_twice(judge: Judge, story: Story) -> bool:
    judge.runs[story.tag] += [(0, "m0", 1, 3), (0, "m0", 2, 4)]
    return True


def run_while_held(judge: Judge, story: Story) -> bool:
    if not (hold := first(story, "hold answer", code=0)) or judge.went_back(0):
        return False
    judge.runs[story.tag].append((0, "a sound machine", hold["at"], hold["at"] + 0.001))
    return not judge.was_out_of_touch(story, "a sound machine", hold["asked"], hold["at"] + 10)


def lose_a_result(judge: Judge, story: Story) -> bool:
    """One from before the catalog went back. Nothing is promised if every disk did."""
    if any(each.get("loses_results") for each in judge.events["went back"]):
        return False
    result = first(story, "result answer", code=0, name=story.tag)
    return bool(result) and judge.went_back(result["at"]) and change(result, out="another\n")


def forget_later(judge: Judge, story: Story) -> bool:
    """Says that the catalog went back between a reading of the clock and the job's last attempt."""
    for end in story.ends():
        if story.language == "job" and story.numbers("clock") and end["result"]:
            judge.events["went back"].append({"at": 0, "since": 1e9, "is_known": True})
            return True
    return False


def is_steady(judge: Judge, story: Story) -> bool:
    return not judge.went_back(story.sent["at"])


SPOILERS: dict[str, Spoiler] = {
    "G1.one-run": stale_clock,
    "G2.ends": lambda _, story: change_report(story, state="running"),
    "G3.no-leak": lambda _, story: change_report(story, leaked_promises=1),
    "G4.result": lambda _, story: story.language == "job" and change_answer(
        first(story, "result answer", code=0), story.numbers("step")),
    "G7.kept": lambda judge, story: is_steady(judge, story) and bool(first(story, "submit answer", code=0)) and bool(
        story.events.pop("last seen")),
    "G8.no-failure": lambda _, story: change_report(story, state="failed", error="nodes died"),
    "G9.message": lambda _, story: bool(first(story, "driver ended", code=0)) and all(
        [change(send, head=1) for send in story.events["send answer"]] or [False]),
    "G9.file": lambda _, story: lose_a_file(first(story, "driver ended", code=0)),
    "driver.value": lambda _, story: not story.numbers("clock") and change_answer(
        first(story, "driver ended", code=0), story.numbers("step")),
    "driver.error": lambda judge, story: is_steady(judge, story) and story.language != "mpi" and change(
        first(story, "driver ended", code=0) if not story.events["driver killed"] else {}, out="0 error no line\n"),
    "driver.exit": lambda _, story: story.language != "mpi" and change(first(story, "driver ended", code=0), out=""),
    "driver.mpi": lambda _, story: story.language == "mpi" and change(first(story, "driver ended"), out="other"),
    "ended.final": lambda judge, story: is_steady(judge, story) and change_report(story, state="cancelled"),
    "era.fresh": forget_later,
    "hold": run_while_held,
    "machines": lambda _, story: change_report(story, history=[
        {"attempt": 1, "machines": 99, "lost": None, "running_at": 0, "ended_because": ""}]),
    "once-at-a-time": run_twice,
    "out": lambda judge, story: is_steady(judge, story) and lose_a_file(first(story, "wait answer", code=0)),
    "set-aside": lose_a_result,
}


def try_spoilers(events: list[Json], promises: list[str]) -> Iterator[tuple[str, bool]]:
    """Gives each of these promises that the record can be made to break, and whether the judge saw that."""
    text = json.dumps([event for event in events if event["kind"] not in ("report", "request")])
    for promise in promises:
        judge = Judge(json.loads(text))
        if story := next((each for each in judge.stories.values() if SPOILERS[promise](judge, each)), None):
            judge.stories = {story.tag: story}
            yield promise, any(broken == promise for broken, _ in judge.judge().violations)
