"""Judges a record against the promises listed in journal/testing/fault-harness.md. It sees nothing else."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import PurePath
from typing import Iterable

import answers
import calm
import hermits
import history
import jobs
import mail
from jobs import Job
from record import Json

ENDED = ("done", "failed", "cancelled")
NAMING_PROMISE = {
    "crash": "G4.crash",
    "diverge": "G4.replay",
    "twice": "G1.set-once",
    "drop": "G2.named",
    "deadlock": "G2.named",
}


@dataclass
class Verdict:
    checks: Counter[str] = field(default_factory=Counter)
    violations: list[tuple[str, str]] = field(default_factory=list)
    steps: int = 0  # in the results of hermits
    kept_steps: int = 0  # those of them that outlived their attempt with no checkpoint to hold them

    def require(self, promise: str, kept: bool, detail: str) -> None:
        self.checks[promise] += 1
        if not kept and (promise, detail) not in self.violations:
            self.violations.append((promise, detail))

    def forbid(self, promise: str, subject: object, untruths: Iterable[str]) -> None:
        found = list(untruths)
        self.require(promise, not found, f"{subject}: {found[:2]}")


@dataclass
class Story:
    """All that the record says of one job."""

    job: Job
    sent: Json
    events: dict[str, list[Json]] = field(default_factory=lambda: defaultdict(list))

    def __str__(self) -> str:
        return f"job '{' '.join(self.job.arguments())}'"

    def ends(self) -> list[Json]:
        return [report for report in self.events["report"] if report["state"] in ENDED]

    def options(self) -> Json:
        return {name: value for each in self.events["accepted"] for name, value in each.get("options", {}).items()}

    def last_history(self) -> list[Json]:
        return next((end["history"] for end in self.ends() if end.get("history")), [])


def place(path: str, machines: int) -> PurePath:
    """What two copies must not share: a machine's folder, or on a cluster of one a node's."""
    return PurePath(path).parents[0 if machines == 1 else 2]


def is_one_run(job: Job, text: str) -> bool:
    """Whether all readers of each clock reading saw the same, and the readings are in order."""
    seed, *groups = text.split() or [""]
    readings = [group.split(",") for group in groups]
    if seed != str(job.seed) or len(readings) != job.rounds or any(len(set(seen)) != 1 for seen in readings):
        return False
    stamps = [int(seen[0]) for seen in readings]
    return sum(map(len, readings)) == job.rounds * (job.width + 1) and stamps == sorted(stamps)


class Checker:
    def __init__(self, events: list[Json]) -> None:
        self.verdict = Verdict()
        self.require, self.forbid = self.verdict.require, self.verdict.forbid
        self.events: dict[str, list[Json]] = defaultdict(list)
        sent = [event for event in events if event["kind"] == "sent"]
        self.stories = {event["job"]: Story(Job(**event["description"]), event) for event in sent}
        for event in events:
            self.events[event["kind"]].append(event)
            if self.events["went back"] and event["kind"] == "report":
                continue  # its job may have lost its end and its history, but never its result
            if event.get("job") in self.stories:
                self.stories[event["job"]].events[event["kind"]].append(event)
            elif "job" in event:
                self.require("G7.one-job", False, f"nobody submitted '{event['job']}'")
        # The event is repeated when machines are added or forgotten.
        self.sizes = [(event["at"], event["machines"]) for event in self.events["cluster"]]

    def judge(self) -> Verdict:
        self.require("run.complete", bool(self.events["finished"]), "the run stopped before its last check")
        for event in self.events["observed"]:
            self.require(event["promise"], event["kept"], event["detail"])
        self.forbid("exit", "a command", answers.wrong_exits(self.events["request"]))
        self.forbid("one-coordinator", "status", answers.rival_coordinators(self.events["status"]))
        if self.events["calm"]:
            self.check_calm()
        for story in self.stories.values():
            self.check_identity(story)
            self.check_reads(story)
            self.check_stalls(story)
            if story.job.kind in ("talk", "medley"):
                self.check_mail(story)
            if story.ends():
                self.check_end(story)
                self.check_history(story)
            if story.events["deleted"]:
                self.require("delete", not story.events["last seen"], f"{story} was deleted, and is back")
            elif self.events["went back"]:
                continue
            elif self.events["finished"] and (story.events["accepted"] or story.ends()):
                self.check_kept(story)
        return self.verdict

    def check_identity(self, story: Story) -> None:
        ids = {event["id"] for event in story.events["accepted"] + story.events["report"]}
        self.require("G7.one-job", len(ids) <= 1, f"{story} became {sorted(ids)}")

    def check_reads(self, story: Story) -> None:
        for event in story.events["reads"]:
            rows = jobs.rows(story.job)
            for round_, column, value in event["reads"]:
                right = round_ < len(rows) and column < story.job.width and rows[round_][column] == value
                self.require("G1.read", right, f"{story} read {value} from cell ({round_}, {column})")

    def check_mail(self, story: Story) -> None:
        self.forbid("G9.message", story, mail.wrong_messages(story.events["send"]))
        self.forbid("G9.file", story, mail.wrong_files(story.job, story.events["emitted"]))
        self.forbid("G9.kept", story, mail.lost_files(story.job, story.events["emitted"]))

    def check_calm(self) -> None:
        """A `calm` event says that no machine failed in the whole run."""
        shape, origin = self.events["cluster"][0], self.events["format"][0]["unix_origin"]
        trail = [step for event in self.events["trail"] for step in event["steps"]]
        turns = []
        for story in self.stories.values():
            if not (attempts := story.last_history()) or not story.events["accepted"]:
                continue
            accepted, options = story.events["accepted"][0], story.options()
            steps = [step for step in trail if step["seed"] == story.job.seed]
            resumes = [event for event in self.events["resuming"] if event["id"] == accepted["id"]]
            self.forbid("hold", story, calm.work_while_held(story.events["hold"], resumes, steps))
            is_held = any(report.get("held") for report in story.events["report"])
            self.require("hold", not is_held or bool(story.events["holding"]), f"nobody held {story}")
            if "--no-checkpoints" in options:
                continue
            stops = story.ends()[0]["attempts"] - 1 + len(story.events["holding"]) + len(self.events["notice"])
            stops += (story.ends()[0].get("groups") or {}).get("moved", 0)
            workers = shape["machines"] * shape["nodes"] * shape["workers"]
            self.forbid("keeps-work", story, calm.repeated_work(steps, workers, stops))
            if not story.events["holding"]:
                turns.append(calm.Turn(accepted["id"], int(options["--priority"]),
                                       int(options["--machines"].partition(":")[0]), origin + story.sent["at"],
                                       origin + accepted["at"], attempts[0]["began_at"], attempts[0]["machines"]))
        if not self.events["notice"]:
            self.forbid("order", "the queue", calm.jumped_turns(turns))
        for status in self.events["status"]:
            self.require("G7.kept", not status.get("set_aside"), f"files are set aside: {status.get('set_aside')}")

    def check_text(self, story: Story, text: str) -> None:
        job = story.job
        if job.kind == "clock":
            self.require("G1.one-run", is_one_run(job, text), f"{story} mixes runs: {text[:300]}")
        elif job.kind == "hermits":
            self.check_hermits(story, hermits.parse(text))
        elif job.kind in jobs.MUST_NAME:
            self.require(NAMING_PROMISE[job.kind], False, f"{story} must fail, but gave {text}")
        else:
            expected = story.sent["digest"] if job.kind == "hlu" else str(jobs.digest(job))
            self.require("G4.result", text == expected, f"{story} gave {text}, not {expected}")

    def check_hermits(self, story: Story, diaries: list[hermits.Diary]) -> None:
        self.require("G1.one-run", hermits.is_one_run(story.job, diaries), f"{story} mixes runs")
        attempts = story.ends()[0].get("history") or []
        times = [step.microseconds / 1e6 for diary in diaries for step in diary.steps]
        self.verdict.steps += len(times)
        self.verdict.kept_steps += len(hermits.kept_steps(diaries, attempts))
        for attempt in attempts:
            if attempt["checkpoint"] == 0 and attempt["running_at"] and times:
                fresh = history.in_order(attempt["began_at"], min(times))
                self.require("history", fresh, f"{story} has work from before it began anew: {attempt}")

    def check_history(self, story: Story) -> None:
        ends = [end for end in story.ends() if end.get("history") is not None]
        if not ends:
            return
        untruths = list(history.wrong_counts(ends[0]))
        untruths += [f"it changed to {end['history']}" for end in ends if end["history"] != ends[0]["history"]]
        if not any(fault["name"] == "skew_clock" for fault in self.events["fault"]):
            origin = self.events["format"][0]["unix_origin"]
            untruths += history.wrong_times(ends[0]["history"], origin + story.sent["at"], origin + ends[0]["at"])
        self.forbid("history", story, untruths)
        if asked := story.options().get("--machines"):
            self.forbid("machines", story, answers.wrong_widths(asked, ends[0]["history"]))

    def check_end(self, story: Story) -> None:
        first = story.ends()[0]
        for end in story.ends():
            same = end["state"] == first["state"] and end["error"] == first["error"]
            self.require("ended.final", same, f"{story} was {first['state']}, then {end['state']} or changed")
        for report in story.events["report"]:
            if report["asked"] > first["at"] and report["current"]:
                self.require("ended.final", report["state"] in ENDED, f"{story} ended, then ran again")
        self.forbid("cancel", story, answers.wrong_cancels(story.events["cancel ended"], first["state"]))
        if first["state"] == "done":
            self.check_done(story, first)
        elif first["state"] == "failed":
            self.check_failure(story, first["error"])
        else:
            self.require("cancel", bool(story.events["cancelling"]), f"nobody cancelled {story}")

    def check_failure(self, story: Story, error: str) -> None:
        kind = story.job.kind
        if doomed := story.events["doomed"]:
            self.require(doomed[0]["promise"], doomed[0]["naming"] in error, f"{story}: {error}")
        elif kind in jobs.MUST_NAME:
            self.require(NAMING_PROMISE[kind], jobs.MUST_NAME[kind] in error, f"{story}: {error}")
        else:
            self.require("G4.result", False, f"{story} failed: {error}")

    def check_done(self, story: Story, first: Json) -> None:
        # A list of jobs leaves out a long result.
        texts = {end["result"] for end in story.ends() if end["result"] is not None}
        texts |= {fetched["text"] for fetched in story.events["result"]}
        self.require("ended.final", len(texts) <= 1, f"{story} has {len(texts)} results")
        for text in texts:
            self.check_text(story, text)
        self.require("G3.no-leak", first["leaked"] == 0, f"{story} leaked {first['leaked']} promises")
        for fetched in story.events["result"]:
            right = fetched["files"] == jobs.result_files(story.job) | jobs.emitted_files(story.job)
            self.require("G5.fetch", right, f"`troth result` of {story} gave other files")
        for syncs in [self.result_syncs(story), *(self.syncs_of({name}) for name in first.get("segments", []))]:
            places = self.synced_places(story, syncs, first["at"])
            self.require("G5.synced", len(places) >= 2, f"{story} was done when synced only in {sorted(places)}")

    def fewest_machines(self, since: float, until: float) -> int:
        before = [machines for at, machines in self.sizes if at <= since]
        return int(min([before[-1], *(machines for at, machines in self.sizes if since < at <= until)]))

    def result_syncs(self, story: Story) -> list[Json]:
        return self.syncs_of({PurePath(path).name for end in story.ends() for path in end["copies"]})

    def syncs_of(self, names: set[str]) -> list[Json]:
        return [sync for sync in self.events["file synced"] if any(name in sync["path"] for name in names)]

    def synced_places(self, story: Story, syncs: list[Json], until: float) -> set[str]:
        """Where the file and then its folder had been synced by then."""
        machines = self.fewest_machines(story.sent["at"], until)
        return {
            str(place(file["path"], machines))
            for file in syncs
            for folder in self.events["folder synced"]
            if file["when"] <= folder["when"] <= until and file["path"].startswith(folder["path"] + "/")
        }

    def check_stalls(self, story: Story) -> None:
        """A `cut off` event names machines that could reach no catalog majority from `since` until `at`."""
        for cut in self.events["cut off"]:
            for accepted in story.events["accepted"]:
                inside = cut["since"] < story.sent["at"] and accepted["at"] < cut["at"]
                kept = not (inside and accepted["via"] in cut["machines"])
                self.require("G6.stall", kept, f"{story} was accepted with no majority")
            syncs = [sync["when"] for sync in self.result_syncs(story)]
            if len(cut["machines"]) == self.sizes[-1][1] and syncs and min(syncs) > cut["since"]:
                self.require("G6.stall", story.ends()[0]["at"] > cut["at"], f"{story} ended with no majority")

    def check_kept(self, story: Story) -> None:
        last = story.events["last seen"]
        self.require("G7.kept", bool(last), f"{story} was accepted, and is gone")
        for seen in last:
            self.require("G2.ends", seen["state"] in ENDED, f"{story} never ended: {seen['remarks']}")
            if seen["state"] == "done":
                places = {place(path, self.sizes[-1][1]) for path in seen["copies"]}
                in_head = jobs.result_files(story.job)
                if any(end.get("segments") for end in story.ends()):  # the heads then only say where the bytes are
                    in_head = [*seen["copies"].values(), {}][0] or {}
                whole = all(copy == in_head for copy in seen["copies"].values())
                self.require("G7.two-copies", len(places) >= 2 and whole, f"{story} has {seen['copies']}")
                self.require(
                    "G7.kept", bool(story.events["result"]), f"the result of {story} cannot be fetched"
                )


def check(events: list[Json]) -> Verdict:
    return Checker(events).judge()
