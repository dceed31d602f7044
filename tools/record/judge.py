"""Checks a run against each promise. It sees only the record."""

import itertools
import json
from collections import Counter, defaultdict
from typing import Iterator

import answers
import script
from checker import ENDED, Verdict
from jobs import fingerprint
from record import Json
from script import Order

PROMISES = {
    "G1.one-run": "answers that depend on the clock are all of one run",
    "G2.ends": "every job and driver ends once the faults have",
    "G3.no-leak": "a done job has leaked no promise",
    "G4.result": "a result is that of a run with no fault",
    "G7.kept": "an accepted job stays, and so does its result",
    "G8.no-failure": "no fault fails a job",
    "G9.message": "a message has one value, which is the one that tasks read",
    "G9.file": "an emitted file has the right bytes, and a done job has them all",
    "driver.value": "get() gives the value of a run with no fault, in C++, C and Fortran",
    "driver.error": "a driver gets an error only for a cause that the manual names",
    "driver.exit": "a driver exits with 0 only with every answer and a done job, and a killed one's job ends",
    "driver.mpi": "the MPI example prints what it would with no fault",
    "ended.final": "an ended job's state and result do not change",
    "era.fresh": "nothing that a lost past computed reaches a later result",
    "hold": "a held job runs no task",
    "machines": "attempts keep to --machines",
    "once-at-a-time": "no task runs twice at once, except on a machine that was given up",
    "out": "when `wait` succeeds, --out has just the job's files",
    "set-aside": "a result outlasts a catalog that goes back",
}
DIFFERS, LOST = "differs from what get() has returned", "has lost its checkpoints"
NO_CLUSTER = ("is not running", "no coordinator")  # what a submission may meet
SPLITS = ("split_evenly", "split_apart", "break_link")  # they cut off more than the machine that they name
SILENCERS = ("isolate", "deafen", "pause_machine", "pause_keeper", "lose_packets", "reset_connections", "throttle")
DESTROYERS = ("corrupt_checkpoints",)
Events = dict[str, list[Json]]


def parse_answers(text: str) -> list[tuple[int, int | str]]:
    """Each is a value, or the text of an error. A line that is cut short is left out."""
    parsed: list[tuple[int, int | str]] = []
    for number, _, rest in (line.partition(" ") for line in text.split("\n")[:-1]):
        if number.isdigit():
            parsed.append((int(number), script.FAILED if script.FAILURE in rest else
                           rest if rest.startswith("error") else int(rest)))
    return parsed


def result_file(result: str) -> dict[str, str]:
    heads = [value for _, value in parse_answers(result) if isinstance(value, int) and value != script.FAILED]
    return {f"answers-{script.gather(0, heads)}": fingerprint(result.encode())}


class Story:
    """All that the record says of one job."""

    def __init__(self, sent: Json) -> None:
        self.sent, self.tag, self.language = sent, sent["tag"], sent["language"]
        self.orders = [Order(*order) for order in sent["orders"]]
        self.events: Events = defaultdict(list)
        self._values: dict[tuple[tuple[int, int], ...], dict[int, int]] = {}

    def __str__(self) -> str:
        return f"{self.tag} ({self.language})"

    def numbers(self, verb: str) -> list[int]:
        return [order.id for order in self.orders if order.verb == verb]

    def values(self, answered: list[tuple[int, int | str]]) -> dict[int, int]:
        """What every value must be, given the first answer for each clock and message."""
        free = {*self.numbers("clock"), *self.numbers("receive")}
        given = {number: value for number, value in reversed(answered) if number in free and isinstance(value, int)}
        if (key := tuple(sorted(given.items()))) not in self._values:
            self._values[key] = script.evaluate(self.orders, given)
        return self._values[key]

    def ends(self) -> list[Json]:
        """Whole reports, each with the event that it came in."""
        waits = [json.loads(each["out"]) | {"event": each} for each in self.events["wait answer"]
                 if each["out"].endswith("}\n")]
        last = [each["report"] | {"event": each | {"asked": each["at"]}} for each in self.events["last seen"]]
        return [report for report in waits + last if report["state"] in ENDED]


class Judge:
    def __init__(self, events: list[Json]) -> None:
        self.verdict, self.coverage = Verdict(), Counter[str]()
        self.require, self.forbid = self.verdict.require, self.verdict.forbid
        self.events: Events = defaultdict(list)
        self.stories = {event["tag"]: Story(event) for event in events if event["kind"] == "script"}
        for event in events:
            self.events[event["kind"]].append(event)
            if "tag" in event:
                self.stories[event["tag"]].events[event["kind"]].append(event)
        self.runs: dict[str, list[tuple[int, str, float, float]]] = defaultdict(list)
        for tag, salt, machine, began, seen in (run for each in self.events["runs"] for run in each["runs"]):
            self.runs[tag].append((salt, machine, began, seen))
        self.unix_origin = self.events["format"][0]["unix_origin"]

    def judge(self) -> Verdict:
        self.require("run.complete", bool(self.events["finished"]), "the run stopped before its last check")
        for event in self.events["observed"]:
            self.require(event["promise"], event["kept"], event["detail"])
        self.forbid("exit", "a command", answers.wrong_exits(self.events["request"]))
        if not self.events["went back"]:
            self.forbid("one-coordinator", "status", answers.rival_coordinators(self.events["status"]))
        for story in self.stories.values():
            self.check_messages(story)
            self.check_results(story)
            self.check_ends(story)
            for ended in story.events["driver ended"]:
                self.check_driver(story, ended)
            self.check_overlaps(story)
            self.check_holds(story)
            if self.events["finished"]:
                self.check_kept(story)
            self.count(story)
        self.coverage.update(f"fault {event['name']}" for event in self.events["fault"])
        self.coverage.update({"drains": len(self.events["notice"]), "commands": len(self.events["request"]),
                              "catalogs that went back": len(self.events["went back"]),
                              "changes of coordinator": len({each["term"] for each in self.events["status"]
                                                             if each["coordinator"]}) - 1})
        return self.verdict

    def went_back(self, since: float, until: float = float("inf")) -> bool:
        return any(since < each["at"] and each["since"] < until for each in self.events["went back"])

    def wrong_messages(self, story: Story, answered: list[tuple[int, int | str]], since: float,
                       until: float) -> Iterator[str]:
        """Of those that were read between these times."""
        for number, head in answered:
            if number not in story.numbers("receive") or isinstance(head, str):
                continue
            sends = [send for send in story.events["send answer"] if send["id"] == number]
            if not any(send["head"] == head and "other bytes" not in send["error"] for send in sends):
                yield f"message {number} was read as {head}, which was refused or never sent"
            for send in sends:
                if send["code"] == 0 and send["head"] != head and not self.went_back(
                        min(since, send["asked"]), max(until, send["at"])):
                    yield f"message {number} was confirmed as {send['head']}, and read as {head}"

    def check_messages(self, story: Story) -> None:
        kept = [send for send in story.events["send answer"] if send["code"] == 0]
        for first, second in itertools.combinations(kept, 2):
            if first["id"] == second["id"] and not self.went_back(min(first["asked"], second["asked"]), second["at"]):
                self.require("G9.message", False, f"{story} took two values for message {first['id']}")

    def check_values(self, promise: str, story: Story, answered: list[tuple[int, int | str]]) -> None:
        values = story.values(answered)
        timeless = story.values([each for each in answered if each[0] not in story.numbers("clock")])
        for number, value in answered:
            if isinstance(value, int) and number in values:
                self.require(promise if number in timeless else "G1.one-run", value == values[number] != -1,
                             f"{story} has {value} for value {number}, not {values[number]}")

    def check_files(self, story: Story, files: Json, answered: list[tuple[int, int | str]], is_whole: bool,
                    result: str = "", promise: str = "G9.file") -> None:
        wanted = script.emitted_files(story.orders, story.values(answered))
        wanted |= result_file(result) if result else {}
        for name in files.keys() | (wanted.keys() if is_whole else set()):
            right = name in wanted and name in files and wanted[name] in (None, files[name])
            self.require(promise, right, f"{story} has {files.get(name)} for {name}, not {wanted.get(name)}")

    def check_results(self, story: Story) -> None:
        for fetched in story.events["result answer"]:
            if story.language != "job" or fetched["code"] != 0:
                emitted = {name: data for name, data in fetched["files"].items() if not name.startswith("answers-")}
                self.check_files(story, emitted, [], is_whole=False)
                continue
            answered = parse_answers(text := fetched["out"].removesuffix("\n").removesuffix("\n") + "\n")
            is_whole = [number for number, value in answered if isinstance(value, int)] == story.numbers("get")
            self.require("G4.result", is_whole, f"{story} has the result {text}")
            self.check_values("G4.result", story, answered)
            self.check_files(story, fetched["files"], answered, is_whole=True, result=text)
            if fetched["name"] == story.tag:
                self.forbid("G9.message", story, self.wrong_messages(story, answered, fetched["asked"], fetched["at"]))

    def check_ends(self, story: Story) -> None:
        ends = story.ends()
        for first, later in zip(ends, ends[1:]):
            if not self.went_back(first["event"]["asked"], later["event"]["at"]):
                texts = {first["result"], later["result"]} - {None}
                same = (first["state"], first["error"]) == (later["state"], later["error"]) and len(texts) <= 1
                self.require("ended.final", same, f"{story} was {first['state']}, and then changed")
        asked = next(each for each in story.sent["options"] if each.startswith("--machines=")).partition("=")[2]
        for end in ends:
            self.forbid("machines", story, answers.wrong_widths(asked, end.get("history", [])))
            if end["state"] == "done":
                self.check_done(story, end, end["event"])
            elif end["state"] == "failed" or story.language == "job":
                # One that ended in the lost past has no inputs left. It takes up its result, unless that had other
                # messages, or it is a driver's and was cancelled.
                excused = self.went_back(story.sent["at"]) and (
                    "message" if story.language == "job" else "every copy of") in end["error"]
                self.require("G8.no-failure", excused, f"{story} is {end['state']}: {end['error']}")

    def check_done(self, story: Story, end: Json, event: Json) -> None:
        self.require("G8.no-failure", True, "")
        self.require("G3.no-leak", not end.get("leaked_promises"), f"{story} leaked {end.get('leaked_promises')}")
        if story.language != "job" or not end["result"]:
            return
        answered = parse_answers(end["result"])
        self.check_values("G4.result", story, answered)
        if event.get("code") == 0 and end.get("out") and not self.went_back(event["asked"], event["at"] + 1):
            self.check_files(story, event.get("files", {}), answered, True, end["result"], "out")
        elif event.get("code") == 1:
            self.require("out", self.went_back(story.sent["at"]), f"{story} is done, but: {event['error']}")
            self.coverage["waits that named a lost past's file in --out"] += "answers-" in event["error"]
        origin = self.events["runs"][0]["origin"]
        clocks = [int(value) / 1e9 - origin for number, value in answered if number in story.numbers("clock")]
        for back in self.events["went back"]:
            if clocks and any((each["running_at"] or 0) - self.unix_origin > back["at"]
                              for each in end.get("history", [])):
                stale = [when for when in clocks if (0 if back["is_known"] else back["to"]) < when < back["since"]]
                self.require("era.fresh", not stale, f"{story} has clock readings from {stale}, before {back}")

    def check_driver(self, story: Story, ended: Json) -> None:
        self.require("G2.ends", not story.events["driver stuck"], f"{story} never ended: {ended['error']}")
        is_ended_by_client = bool(story.events["driver stuck"] or story.events["driver killed"])
        since, until = story.sent["at"], ended["at"]
        if story.language == "mpi":
            errors = [ended["error"]] if ended["code"] else []
            lines = script.mpi_output(story.sent["ranks"], ended["lines"] if errors else story.sent["turns"])
            self.require("driver.mpi", ended["out"] == fingerprint(lines.encode()), f"{story} printed other lines")
        else:
            answered = parse_answers(ended["out"])
            errors = [value for _, value in answered if isinstance(value, str)]
            self.check_values("driver.value", story, answered)
            self.check_files(story, ended["files"], answered, is_whole=ended["code"] == 0)
            self.forbid("G9.message", story, self.wrong_messages(story, answered, since, until))
            late = list(itertools.dropwhile(lambda each: DIFFERS not in str(each[1]), answered))
            # In C and Fortran a handle keeps an array that it has fetched.
            kept = [] if story.language == "cpp" else [(0, 0), *answered[:len(answered) - len(late)]]
            news = [each for each in late if isinstance(each[1], int) and each not in kept]
            self.require("driver.value", not news, f"{story} was told of another value, and then got {news}")
            is_whole = not errors and [number for number, _ in answered] == story.numbers("get")
            self.require("driver.exit", is_whole if ended["code"] == 0 else bool(errors) or is_ended_by_client,
                         f"{story} exited with {ended['code']}: {errors[:1]} {ended['error']}")
        is_damaged = any(since < each["at"] < until and each["name"] in DESTROYERS for each in self.events["fault"])
        for error in errors:
            never_began = not story.events["last seen"] and any(words in error for words in NO_CLUSTER)
            has_cause = self.went_back(since, until) or is_ended_by_client or never_began or (
                bool(story.numbers("clock")) if DIFFERS in error else LOST in error and is_damaged)
            self.require("driver.error", has_cause, f"{story}: {error}")
        for last in story.events["last seen"]:
            if ended["code"] == 0 and not self.went_back(since):
                self.require("driver.exit", last["report"]["state"] == "done", f"{story} left {last['report']}")

    def check_kept(self, story: Story) -> None:
        last = story.events["last seen"]
        for seen in last:
            report = seen["report"]
            self.require("G2.ends", report["state"] in ENDED,
                         f"{story} is {report['state']}: {report['waiting']}; {report['note']}; {seen['why']}")
        results = [each for each in story.events["result answer"] if each["code"] == 0]
        stock = min((each["at"] for each in self.events["last seen"]), default=0)
        wiped = max((each["at"] for each in self.events["went back"] if each.get("loses_results")), default=0)
        for result in (each for each in results if wiped < each["asked"] and each["at"] < stock):
            is_there = any(each["at"] > stock and (each["out"], each["files"]) == (result["out"], result["files"])
                           for each in results)
            self.require("set-aside" if self.went_back(result["asked"]) else "G7.kept", is_there,
                         f"the result that {story} had at {result['at']:.1f} is gone")
        accepted = [each for each in story.events["submit answer"] + story.events["driver ended"] if each["code"] == 0]
        if accepted and not self.went_back(story.sent["at"]):
            self.require("G7.kept", bool(last), f"{story} was accepted, and is gone")

    def was_out_of_touch(self, story: Story, machine: str, since: float, until: float) -> bool:
        """Whether it had such a fault between these times, or was given up with none."""
        for fault in self.events["fault"]:
            healed = min((each["at"] for each in self.events["heal"] if each["at"] > fault["at"]), default=until)
            is_hit = fault["name"] in SPLITS or (fault["name"] in SILENCERS and fault["machine"] == machine)
            if is_hit and fault["at"] < until and since < healed + 3:  # TCP takes a while to notice
                return True
        attempts = [each for end in story.ends() for each in end.get("history", [])]
        losses = [each["ended_at"] for each in attempts if each["ended_because"] == f"{machine} was lost"]
        losses += [each["lost"]["given_up_at"] for each in attempts if machine in (each["lost"] or {}).get("names", ())]
        return any(since - 3 < when - self.unix_origin < until for when in losses)

    def check_overlaps(self, story: Story) -> None:
        by_task = defaultdict(list)
        for salt, machine, began, seen in sorted(self.runs[story.tag], key=lambda run: run[2]):
            by_task[salt].append((machine, began, seen))
        for salt, runs in by_task.items():
            for (first, began, seen), (second, again, _) in itertools.combinations(runs, 2):
                excused = again <= seen and first != second and any(
                    self.was_out_of_touch(story, machine, began, seen) for machine in (first, second))
                self.coverage["tasks that went on where their machine was given up"] += excused
                self.require("once-at-a-time", again > seen or excused,
                             f"{story} ran task {salt} on {first} from {began:.2f} to {seen:.2f}, and on {second} "
                             f"from {again:.2f}")

    def check_holds(self, story: Story) -> None:
        for hold in story.events["hold answer"]:
            resumes = [each["at"] for each in story.events["resuming"] if each["at"] > hold["asked"]]
            resumes += [each["since"] for each in self.events["went back"] if each["at"] > hold["asked"]]
            until = min(resumes, default=hold["at"])
            ran = [(machine, round(began, 2), round(seen, 2)) for _, machine, began, seen in self.runs[story.tag]
                   if seen > hold["at"] and began < until
                   and not self.was_out_of_touch(story, machine, min(began, hold["asked"]), until)]
            if hold["code"] == 0 and until > hold["at"]:
                self.require("hold", not ran, f"{story} was held from {hold['at']:.2f} to {until:.2f}: {ran[:3]}")

    def count(self, story: Story) -> None:
        """What the run has covered."""
        counts = Counter({f"jobs in {story.language}": 1, "timed runs of tasks": len(self.runs[story.tag])})
        for ended in story.events["driver ended"]:
            counts["drivers' answers"] = ended["lines"]
            counts["drivers' calls"] = ended["lines"] * story.sent["ranks"] if story.language == "mpi" else sum(
                order.size if order.verb == "chain" else order.verb not in ("get", "drop", "nap")
                for order in story.orders if ended["code"] == 0)
            counts["drivers told of another value"] = int(DIFFERS in ended["out"])
            counts["drivers told of lost remotes"] = int(LOST in ended["out"])
        for end in story.ends()[-1:]:
            counts["jobs that evicted"] = int(bool(end.get("evicted_bytes")))
            counts["jobs with groups"] = int(bool(end.get("groups")))
            for attempt in end.get("history", []):
                counts[f"restarts in {story.language}"] += attempt["attempt"] > 1
                counts[f"lingering tasks in {story.language}"] += attempt.get("lingering_tasks", 0)
                counts["attempts from a young or pending cut"] += "young_cut" in attempt
                counts["attempts that gave way"] += "gives way" in (attempt["ended_because"] or "")
        for noise in self.events["noise"]:
            hosts = [machine for _, machine, began, _ in self.runs[story.tag] if 1 < began - noise["at"] < 4]
            counts["runs of tasks while 3 machines of 10 were noisy"] += len(hosts)
            counts["runs of tasks while their own machine was"] += sum(host in noise["machines"] for host in hosts)
        self.coverage += counts
