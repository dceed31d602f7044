"""Runs four systems that only nap for each of many stand-ins, and prints the job's course and the keepers' CPU.

    TROTH_BIN=build/bin PYTHONPATH=tests/cluster measure_crew.py MACHINES SECONDS_A_SYSTEM FAULT...

There is a job for each FAULT: `none`; `silent:P`, in which a keeper stops every P seconds from the start; `tenth`,
in which a tenth of them stop for a system's time; or `coordinator`, in which that does. Other holders are spared.
"""

import json
import os
import random
import shutil
import signal
import sys
import time

from harness import BIN, ClusterTest, cpu_seconds

LOOK_SECONDS = 5


def measure(cluster: ClusterTest, seconds: int, fault: str) -> None:
    status = cluster.status()
    keepers = {each["name"]: each["keeper_pid"] for each in status["machines"]}
    spared = {status["coordinator"], *status["catalog"]["holders"]}
    victims = [pid for name, pid in keepers.items() if name not in spared]
    random.Random(1).shuffle(victims)
    plan: list[tuple[float, int, int]] = []
    if fault in ("tenth", "coordinator"):
        victims = victims[: len(keepers) // 10] if fault == "tenth" else [keepers[status["coordinator"]]]
        steps = ((1.5 * seconds, signal.SIGSTOP), (2.5 * seconds, signal.SIGCONT))
        plan = [(at, pid, number) for at, number in steps for pid in victims]
    elif fault != "none":
        period = float(fault.removeprefix("silent:"))
        plan = [(index * period, pid, signal.SIGSTOP) for index, pid in enumerate(victims)]

    before = {name: cpu_seconds(pid) for name, pid in keepers.items()}
    command = (BIN.parent / "tests/chaos_job", "systems", 7, seconds, 4 * len(keepers), 1000)
    job = cluster.troth("submit", "--", *command).strip()
    began, course = time.monotonic(), list[str]()
    while True:
        time.sleep(0.1)
        while plan and plan[0][0] < time.monotonic() - began:
            os.kill(*plan.pop(0)[1:])
        if time.monotonic() - began < LOOK_SECONDS * (len(course) + 1):
            continue
        report = next(each for each in json.loads(cluster.troth("jobs", "--json")) if each["id"] == job)
        course.append("{running}/{done}".format(**report["groups"]) if report.get("groups") else "-")
        print(course[-1], end=" ", flush=True)
        if report["state"] not in ("queued", "running"):
            break
    spent = sorted((round(cpu_seconds(pid) - before[name], 1), name) for name, pid in keepers.items())
    print(f"\n{fault}: {report['result']} in {report['seconds']:.1f} s, with {report['groups']['restarts']} restarts")
    for each in report["history"]:
        print(f"  from {each['began_at'] - report['submitted_at']:.1f} s until {each['ended_because']}")
    print(f"CPU s: median {spent[len(spent) // 2][0]}, most {spent[-3:]}; {status['coordinator']} coordinated")
    for pid in victims:
        os.kill(pid, signal.SIGCONT)
    cluster.troth("ready", "--machines", len(keepers))


def main(machines: str, seconds: str, *faults: str) -> None:
    cluster = ClusterTest()
    cluster.setUp()
    try:
        cluster.up(int(machines), "--memory", "256M")
        for fault in faults:
            measure(cluster, int(seconds), fault)
    finally:
        cluster.clean_up()
        shutil.rmtree(cluster.scratch, ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
