"""Runs steps against a cluster that is up, and adds a line of JSON to a file for each job or command.

    campaign.py BIN CLUSTER_DIR RECORDS.jsonl STEP...

A step is one of these, and a job's may end in `@N` to run on N machines, or `@NxJ` for J such jobs at once:
    empty                the smallest job
    hot                  troth-bench hot, which checks itself
    tree:SECONDS         one connected job with no hints, of so many seconds a worker, which checks itself
    speeds               measures the machines, so that later `hlu` records in that file have an `efficiency`
    hlu:UNKNOWNS:K       K systems, checked against references.json
    couriers:N:STEPS     a long job that takes almost no CPU, and checks itself
    commands             times each `troth` command
    machines             records how many are up, and their pauses and losses
For later steps, `label=TEXT` names the records, `options=TEXT` goes to `troth submit`, and `limit=SECONDS`
cancels a job that takes longer. With stand-in machines, `kill=N` kills N of them after a job's first checkpoint,
and `pause=N` stops N for 15 seconds. The exit status is 1 if a job was not done, or its digest was wrong
or is not known.
"""

import contextlib
import json
import os
import pathlib
import random
import signal
import subprocess
import sys
import time
from typing import Any

REFERENCES = json.loads(pathlib.Path(__file__).with_name("references.json").read_text())
KEPT = (
    "state error result seconds start_seconds machines cores attempts checkpoints tasks tasks_rerun "
    "restored_tasks cpu_seconds work_seconds peak_bytes network_bytes stolen_tasks submitted_at history "
    "groups course most_home_copies_sent most_home_operations most_relay_copies_sent most_relay_operations"
).split()
SAMPLE_SECONDS = 4


def machines_up(status: Any) -> list[Any]:
    return [each for each in status["machines"] if each["state"] == "up"]


def in_brief(fields: dict[str, Any]) -> dict[str, Any]:
    """In place of the history: the seconds until each attempt ran, and until each lost machine was given up."""
    brief = {key: round(value, 3) if isinstance(value, float) else value for key, value in fields.items() if value}
    history = brief.pop("history", [])
    brief.pop("course", None)
    if "silences" in brief:
        pauses = [each["seconds"] for each in brief["silences"]["longest_pauses"]]
        brief["silences"] = {**brief["silences"], "longest_pauses": pauses}
    ends = [brief.pop("submitted_at", 0), *(each["ended_at"] for each in history)]
    brief["starts"] = [each["running_at"] and round(each["running_at"] - end, 2) for end, each in zip(ends, history)]
    losses = [each["lost"] for each in history if each["lost"]]
    brief["give_ups"] = [round(each["given_up_at"] - each["last_heard_at"], 2) for each in losses]
    brief["stops"] = [each["ended_because"] for each in history if not each["lost"]][:-1]
    return {key: value for key, value in brief.items() if value != []} | {"right": fields.get("right", True)}


class Campaign:
    def __init__(self, programs: str, cluster: str, records: str) -> None:
        self.programs = pathlib.Path(programs)
        self.cluster = cluster
        self.records = pathlib.Path(records)
        self.settings = {"label": "", "limit": "120", "options": "", "kill": "0", "pause": "0"}
        self.all_right = True

    def troth(self, command: str, *arguments: object) -> str:
        line = [str(self.programs / "troth"), command, "--dir", self.cluster, *map(str, arguments)]
        return subprocess.run(line, capture_output=True, text=True, check=False).stdout

    def record(self, step: str, fields: dict[str, Any]) -> None:
        line = json.dumps({"step": step, "label": self.settings["label"], **fields})
        with self.records.open("a") as records:
            print(line, file=records)
        print(step, self.settings["label"], json.dumps(in_brief(fields)), flush=True)

    def command_for(self, name: str) -> list[object]:
        kind, *sizes = name.split(":")
        if kind == "hlu":
            return [self.programs / "troth-hlu", "--unknowns", sizes[0], "--systems", sizes[1]]
        if kind == "tree":
            return [self.programs / "troth-bench", "tree-search", "--seconds", sizes[0]]
        if kind in ("couriers", "speeds"):
            return [self.programs / kind, *sizes]
        return {"empty": [self.programs / "fib", 1], "hot": [self.programs / "troth-bench", "hot"]}[kind]

    def strike(self, job: str) -> None:
        killed, paused = int(self.settings["kill"]), int(self.settings["pause"])
        while killed + paused > 0:
            status = json.loads(self.troth("status", "--json"))
            report = next(each for each in status["jobs"] if each["id"] == job)
            if report["checkpoints"] > 0 or report["state"] not in ("queued", "running"):
                break
            time.sleep(0.5)
        else:
            return
        victims = random.Random(1).sample(machines_up(status), killed + paused)
        print(f"struck at {time.time():.1f}:", *(each["name"] for each in victims), flush=True)
        for each in victims[:killed]:
            os.kill(each["keeper_pid"], signal.SIGKILL)
        sleepers = [pid for each in victims[killed:] for pid in (each["keeper_pid"], *each["node_pids"])]
        for pid in sleepers:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(15 if sleepers else 0)
        for pid in sleepers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def finish(self, job: str) -> Any:
        """Its report, with a `course` of the seconds, machines, tasks, CPU seconds, and groups running and done."""
        course = []
        deadline = time.monotonic() + float(self.settings["limit"])
        while not (output := self.troth("wait", job, "--json", "--timeout", SAMPLE_SECONDS)):
            for each in json.loads(self.troth("jobs", "--json") or "[]"):
                if each["id"] != job:
                    continue
                sample = [round(each.get(key) or 0) for key in ("seconds", "machines", "tasks", "cpu_seconds")]
                groups = each.get("groups")
                course.append(sample + ([groups["running"], groups["done"]] if groups else []))
                if time.monotonic() > deadline:
                    print("over the limit:", self.troth("why", job), flush=True)
            if time.monotonic() > deadline:
                self.troth("cancel", job)
                output = self.troth("wait", job, "--json")
                break
        return {**json.loads(output), "course": course}

    def measured_speed(self) -> float:
        """Steps a second of all the machines together, at the best of the times that they were measured; or 0."""
        lines = self.records.read_text().splitlines() if self.records.exists() else []
        return max((float(json.loads(line).get("steps_a_second", 0)) for line in lines), default=0)

    def run_jobs(self, step: str) -> None:
        name, _, share = step.partition("@")
        kind, _, size = name.partition(":")
        machines, _, count = share.partition("x")
        options = self.settings["options"].split() + (["--machines", machines] if machines else [])
        options += ["--no-checkpoints"] if name == "speeds" else []
        up = machines_up(json.loads(self.troth("status", "--json"))) if kind == "tree" else []
        jobs = [self.troth("submit", *options, "--", *self.command_for(name)).strip() for _ in range(int(count or 1))]
        for job in jobs:
            self.strike(job)
            report = self.finish(job)
            fields = {key: report[key] for key in KEPT if key in report}
            if name in REFERENCES:
                fields["right"] = report["result"] == REFERENCES[name]["digest"]
                if fields["right"] and not machines and (speed := self.measured_speed()):
                    fields["efficiency"] = round(REFERENCES[name]["steps"] / speed / report["seconds"], 3)
            if up and not machines and report["state"] == "done":
                # Its tasks take the same time on any core. Lost machines still count.
                work = float(size) * sum(each["nodes"] * each["workers"] for each in up)
                cores = len(up) * report["cores"] / report["machines"]
                fields["efficiency"] = round(work / cores / report["seconds"], 3)
            if name == "speeds" and report["state"] == "done":
                speeds = sorted(json.loads(fields.pop("result")))
                fields["steps_a_second"] = sum(speeds)
                fields["deciles"] = [speeds[(len(speeds) - 1) * tenth // 10] for tenth in range(11)]
            fields["right"] = report["state"] == "done" and fields.get("right", kind != "hlu")
            self.all_right &= fields["right"]
            self.record(step, fields)

    def time_commands(self) -> None:
        seconds: dict[str, float] = {}

        def timed(command: str, *arguments: object) -> str:
            began = time.monotonic()
            output = self.troth(command, *arguments)
            seconds[command] = round(time.monotonic() - began, 3)
            return output

        machines = json.loads(timed("status", "--json"))["machines"]
        timed("jobs")
        timed("ready", "--machines", 1)
        job = timed("submit", "--", *self.command_for("empty")).strip()
        for command in ("wait", "result", "logs", "why", "cancel", "delete"):
            timed(command, job)
        self.record("commands", {"machines": len(machines), "seconds": seconds})

    def take(self, step: str) -> None:
        if "=" in step:
            name, _, value = step.partition("=")
            self.settings[name] = value
        elif step == "commands":
            self.time_commands()
        elif step == "machines":
            status = json.loads(self.troth("status", "--json"))
            away = [each["name"] for each in status["machines"] if each["state"] != "up"]
            fields = {key: status.get(key) for key in ("coordinator", "silences")}
            self.record(step, {"up": len(machines_up(status)), "away": away, **fields})
        else:
            self.run_jobs(step)


if __name__ == "__main__":
    campaign = Campaign(*sys.argv[1:4])
    for each_step in sys.argv[4:]:
        campaign.take(each_step)
    sys.exit(0 if campaign.all_right else 1)
