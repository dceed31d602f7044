#!/usr/bin/env python3
"""Says where the time went along the chain of tasks that ended last in a file from `troth trace`.

Usage: critical_path.py TRACE [STEPS_TO_LIST]
"""

import collections
import json
import re
import sys
from typing import Any

Event = dict[str, Any]


def short(name: str) -> str:
    """A task's function, without its namespace and template arguments."""
    while (bare := re.sub(r"<[^<>]*>", "", name)) != name:
        name = bare
    return name.rsplit("::", 1)[-1]


def cause_of(task: Event, by_name: dict[str, Event]) -> tuple[Event | None, str]:
    """The task that this one waited for: the maker of its last input, unless its own spawn came later."""
    parent = by_name.get(task["args"]["parent"])
    maker = by_name.get(task["args"]["after"])
    if maker and (not parent or maker["ts"] + maker["dur"] > parent["ts"]):
        return maker, "value"
    return parent, "fetch" if task["args"]["after"] != "0" else "spawn"


def main() -> None:
    with open(sys.argv[1], encoding="utf-8") as file:
        tasks = [event for event in json.load(file)["traceEvents"] if event["ph"] == "X"]
    by_name = {task["args"]["task"]: task for task in tasks}
    spent: dict[str, float] = collections.defaultdict(float)
    counts: dict[str, int] = collections.defaultdict(int)
    steps = []
    task: Event = max(tasks, key=lambda each: float(each["ts"]))
    end = task["ts"] + task["dur"]
    while by_name.pop(task["args"]["task"], None):
        cause, how = cause_of(task, by_name)
        if not cause:
            break
        gap = task["ts"] - cause["ts"] - cause["dur"]
        queued = max(0, task["args"]["queued_us"])
        route = "local" if cause["pid"] == task["pid"] else "remote"
        edge = f"  {route} {how}: {short(cause['name'])} -> {short(task['name'])}"
        parts = {"running": task["dur"], "queued": queued, f"{route} {how}": gap - queued, edge: gap - queued}
        parts[f"  queued: {short(task['name'])}"] = queued
        for part, microseconds in parts.items():
            spent[part] += microseconds
            counts[part] += 1
        steps.append(f"node {task['pid']:3} {how:5} wait {gap - queued:7.0f} queue {queued:6} "
                     f"run {task['dur']:4.0f} priority {task['args']['priority']} {short(task['name'])}")
        task = cause

    print(f"{len(steps)} tasks over {(end - task['ts']) / 1000:.0f} ms")
    for part in sorted(spent, key=lambda each: (each.startswith(" "), -spent[each]))[:22]:
        print(f"{spent[part] / 1000:9.1f} ms {counts[part]:6} x {spent[part] / counts[part]:7.0f} us  {part}")
    listed = int(sys.argv[2]) if len(sys.argv) > 2 else 0
    print("\n".join(reversed(steps[len(steps) // 2:][:listed])))


if __name__ == "__main__":
    main()
