"""The checker accepts an honest record, and objects to each doctored one by the right promise."""

import sys
import unittest
from dataclasses import asdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "tools/chaos"))

import hermits  # noqa: E402
import jobs  # noqa: E402
from checker import check  # noqa: E402
from jobs import Job  # noqa: E402

GRAPH = Job("graph", 7, rounds=3, width=4)
CLOCK = Job("clock", 8, rounds=2, width=1)
CRASH = Job("crash", 9)
HLU = Job("hlu", 10)
HERMITS = Job("hermits", 11, rounds=3, width=2)
TALK = Job("talk", 12, rounds=2, width=2)
FOLDERS = ["/m0/kept/node0", "/m1/kept/node0"]


def story(job, state, result=None, error=""):
    name, file = " ".join(job.arguments()), f"{job.seed}.hash"
    copies = [f"{folder}/{file}" for folder in FOLDERS] if result else []
    report = {"job": name, "id": str(job.seed), "state": state, "result": result, "error": error, "leaked": 0}
    files = jobs.result_files(job)
    events = [
        {"kind": "sent", "at": 1, "job": name, "description": asdict(job), "digest": "abc"},
        {"kind": "accepted", "at": 2, "job": name, "id": str(job.seed), "via": "m0"},
        {"kind": "report", "at": 6, "asked": 2, "current": False, "copies": copies, **report},
        {"kind": "report", "at": 9, "asked": 8, "current": True, "copies": copies, **report},
        {
            "kind": "last seen",
            "job": name,
            "state": state,
            "remarks": "",
            "copies": dict.fromkeys(copies, files),
        },
    ]
    if result:
        events.append({"kind": "result", "job": name, "text": result, "files": files | jobs.emitted_files(job)})
    return events + [{"kind": "file synced", "when": 4, "path": copy} for copy in copies]


def talked():
    name, files = " ".join(TALK.arguments()), jobs.emitted_files(TALK)
    send = {"kind": "send", "job": name, "round": 0, "is_other": False, "is_last_word": False}
    fetch = {"kind": "emitted", "job": name}
    return [
        {**send, "outcome": "no coordinator answers"},
        {**send, "outcome": "kept"},
        {**send, "outcome": "refused", "is_other": True},
        {**send, "outcome": "kept", "is_last_word": True},
        {**fetch, "files": {"told-0-1": files["told-0-1"]}, "announced": ["told-0-1"], "state": ""},
        {**fetch, "files": dict(files), "announced": list(files), "state": "done"},
    ]


def lived(first_reading):
    """The diaries of one run, whose steps begin at 102.1 s or a little later and are 5 ms apart."""
    steps = [
        [hermits.Step(first_reading + 5000 * index, "m0") for index in range(hermits.step_count(HERMITS, hermit))]
        for hermit in range(HERMITS.width)
    ]
    return [
        " ".join([str(state), *(f"{step.microseconds}@{step.machine}" for step in diary)])
        for state, diary in zip(hermits.last_states(HERMITS, steps), steps)
    ]


def two_attempts():
    lost = {"count": 1, "names": ["m2"], "first_silent_at": 102.2, "last_heard_at": 102.2, "given_up_at": 102.3}
    keys = ("attempt", "began_at", "running_at", "ended_at", "checkpoint", "checkpoint_at", "restored_tasks", "lost")
    rows = [(1, 102.0, 102.1, 102.3, 0, None, 0, lost), (2, 102.3, 102.4, 105.5, 1, 102.2, 20, None)]
    return [dict(zip(keys, row), ended_because="a reason") for row in rows]


class CheckerTest(unittest.TestCase):
    def setUp(self):
        self.events = [
            {"kind": "format", "unix_origin": 100},
            {"kind": "cluster", "at": 0, "machines": 3},
            *story(HERMITS, "done", ";".join(lived(102_100_000))),
            *story(GRAPH, "done", str(jobs.digest(GRAPH))),
            {"kind": "reads", "job": " ".join(GRAPH.arguments()), "reads": [[2, 1, jobs.rows(GRAPH)[2][1]]]},
            *story(CLOCK, "done", "8 100,100 200,200"),
            *story(CRASH, "failed", error="the result of task always_crashes cannot be set"),
            *story(HLU, "done", "abc"),
            *story(TALK, "done", str(jobs.digest(TALK))),
            *talked(),
            *({"kind": "folder synced", "when": 5, "path": folder} for folder in FOLDERS),
            {"kind": "finished"},
        ]
        self.history = two_attempts()
        self.change("report", HERMITS, history=self.history, attempts=2, checkpoints=3)

    def find(self, kind, job=GRAPH):
        name = " ".join(job.arguments())
        return [event for event in self.events if event["kind"] == kind and event.get("job", name) == name]

    def change(self, kind, job=GRAPH, **fields):
        for event in self.find(kind, job):
            event.update(fields)

    def change_result(self, job, text):
        self.change("report", job, result=text)
        self.change("result", job, text=text)

    def assert_broken(self, *promises):
        self.assertEqual({promise for promise, _ in check(self.events).violations}, set(promises))

    def test_an_honest_record_passes(self):
        self.assert_broken()

    def test_an_empty_record(self):
        self.events = []
        self.assert_broken("run.complete")

    def test_a_stale_read(self):
        self.change("reads", reads=[[2, 1, jobs.rows(GRAPH)[1][1]]])
        self.assert_broken("G1.read")

    def test_a_torn_log_line_is_no_read_but_a_wrong_value_is(self):
        line = f"[m0 node 0 attempt 1] read 2 1 55 {jobs.mix(jobs.mix(2, 1), 55)}"
        self.assertEqual(jobs.parse_reads(f"{line[:-1]}\n{line}\n"), [[2, 1, 55]])

    def test_a_mixture_of_two_runs(self):
        self.change_result(CLOCK, "8 100,100 200,250")
        self.assert_broken("G1.one-run")

    def test_hermits_of_two_runs(self):
        self.change_result(HERMITS, f"{lived(102_100_000)[0]};{lived(102_100_001)[1]}")
        self.assert_broken("G1.one-run")

    def test_a_hermit_that_skipped_a_step(self):
        self.change_result(HERMITS, ";".join(lived(102_100_000)).rpartition(" ")[0])
        self.assert_broken("G1.one-run")

    def test_steps_between_a_checkpoint_and_its_restore_count_as_kept(self):
        self.assertEqual(check(self.events).kept_steps, 2 * 19)  # from 102.205 s to 102.295 s

    def test_a_history_that_skips_an_attempt(self):
        self.change("report", HERMITS, attempts=3)
        self.assert_broken("history")

    def test_a_history_that_denies_a_restore(self):
        self.history[1].update(checkpoint=0, checkpoint_at=None, restored_tasks=0)
        self.assert_broken("history")

    def test_a_history_with_a_checkpoint_that_never_was(self):
        self.history[1]["checkpoint"] = 4
        self.assert_broken("history")

    def test_a_history_whose_attempts_overlap(self):
        self.history[0]["ended_at"] = 102.35
        self.assert_broken("history")

    def test_a_history_with_a_loss_in_the_wrong_attempt(self):
        self.history[0]["lost"]["given_up_at"] = 104
        self.assert_broken("history")

    def test_a_history_that_changes(self):
        self.find("report", HERMITS)[1]["history"] = self.history[:1]
        self.assert_broken("history")

    def test_a_job_that_never_ends(self):
        for kind in ("report", "last seen"):
            self.change(kind, CRASH, state="running")
        self.assert_broken("G2.ends")

    def test_a_leak(self):
        self.change("report", leaked=1)
        self.assert_broken("G3.no-leak")

    def test_a_result_wrong_by_one_bit(self):
        self.change_result(GRAPH, str(jobs.digest(GRAPH) ^ 1))
        self.assert_broken("G4.result")

    def test_a_wrong_digest(self):
        self.change_result(HLU, "abd")
        self.assert_broken("G4.result")

    def test_a_failure_with_no_cause(self):
        self.change("report", state="failed", error="something")
        self.assert_broken("G4.result")

    def test_an_error_that_names_no_promise(self):
        self.change("report", CRASH, error="a node died")
        self.assert_broken("G4.crash")

    def test_an_error_that_names_no_input(self):
        self.events.append(
            {"kind": "doomed", "job": " ".join(CRASH.arguments()), "promise": "G4.input", "naming": "input("}
        )
        self.assert_broken("G4.input")

    def test_done_before_the_second_sync(self):
        self.find("folder synced")[1]["when"] = 7
        self.assert_broken("G5.synced")

    def test_done_before_a_segment_has_two_copies(self):
        self.change("report", segments=["segment"])
        for folder in FOLDERS:
            self.assert_broken("G5.synced")
            self.events.append({"kind": "file synced", "when": 4, "path": f"{folder}/7.segment"})
        self.assert_broken()

    def test_both_syncs_on_one_machine(self):
        for event in self.find("file synced") + self.find("folder synced"):
            event["path"] = event["path"].replace("/m1/kept/node0", "/m0/kept/node1")
        self.assert_broken("G5.synced")

    def test_a_damaged_file_is_handed_out(self):
        self.change("result", files={"payload": "other"})
        self.assert_broken("G5.fetch")

    def test_a_minority_accepts(self):
        self.events.append({"kind": "cut off", "since": 0, "at": 3, "machines": ["m0"]})
        self.assert_broken("G6.stall")

    def test_a_job_ends_with_no_majority(self):
        self.events.append({"kind": "cut off", "since": 3, "at": 7, "machines": ["m0", "m1", "m2"]})
        self.assert_broken("G6.stall")

    def test_an_accepted_job_vanishes(self):
        self.events.remove(self.find("last seen")[0])
        self.assert_broken("G7.kept")

    def test_a_copy_is_not_made_again(self):
        self.find("last seen")[0]["copies"].popitem()
        self.assert_broken("G7.two-copies")

    def test_a_retry_makes_two_jobs(self):
        self.find("report")[1]["id"] = "another"
        self.assert_broken("G7.one-job")

    def test_an_end_changes(self):
        self.find("report")[1]["state"] = "cancelled"
        self.assert_broken("ended.final")

    def test_an_ended_job_runs_again(self):
        self.find("report")[1]["state"] = "running"
        self.assert_broken("ended.final")

    def test_a_cancellation_that_nobody_asked_for(self):
        self.change("report", CRASH, state="cancelled")
        self.assert_broken("cancel")

    def test_a_message_with_two_values(self):
        self.find("send", TALK)[2]["outcome"] = "kept"
        self.assert_broken("G9.message")

    def test_a_confirmed_message_is_forgotten(self):
        self.find("send", TALK)[3]["outcome"] = "late"
        self.assert_broken("G9.message")

    def test_an_emitted_file_changes(self):
        self.find("emitted", TALK)[0]["files"]["told-0-1"] = "other"
        self.assert_broken("G9.file")

    def test_an_emitted_file_comes_twice(self):
        self.find("emitted", TALK)[1]["announced"].append("told-0-1")
        self.assert_broken("G9.file")

    def test_a_cancel_takes_an_emitted_file(self):
        self.find("emitted", TALK)[1].update(state="cancelled", files={})
        self.assert_broken("G9.kept")

    def add(self, kind, job=None, **fields):
        self.events.append({"kind": kind, **fields} | ({"job": " ".join(job.arguments())} if job else {}))

    def test_a_command_crashes_or_shows_its_insides(self):
        self.add("request", verb="status", code=1, error="no coordinator answers")
        self.assert_broken()
        for fields in ({"code": -11}, {"code": 1, "error": "[json.exception.type_error.302]"}):
            self.change("request", **fields)
            self.assert_broken("exit")

    def test_two_coordinators_in_a_term(self):
        self.add("status", coordinator="m0", term=3)
        self.add("status", coordinator="m1", term=4)
        self.assert_broken()
        self.add("status", coordinator="m1", term=3)
        self.assert_broken("one-coordinator")

    def test_a_cancel_that_did_nothing_must_say_so(self):
        self.add("cancel ended", GRAPH, code=0, error="job 7 has already ended as done")
        self.assert_broken()
        self.change("cancel ended", error="")
        self.assert_broken("cancel")

    def compete(self, job, machines, priority, history):
        self.change("accepted", job, options={"--machines": machines, "--priority": priority})
        self.change("report", job, history=history, attempts=len(history), checkpoints=3)
        for attempt in history:
            attempt["machines"] = 2

    def be_calm(self, *steps):
        self.change("cluster", nodes=1, workers=1)
        self.compete(HERMITS, "1:3", "0", self.history)
        self.add("calm")
        self.add("trail", steps=[{"seed": HERMITS.seed, "lane": 0, "step": step, "when": when} for step, when in steps])

    def test_an_attempt_outside_its_range_of_machines(self):
        for machines, broken in (("3", []), ("2:3", []), ("1", ["machines"]), ("3:4", ["machines"])):
            self.compete(HERMITS, machines, "0", self.history)
            self.assert_broken(*broken)

    def test_a_held_job_runs_a_task(self):
        self.be_calm((0, 2.5), (1, 4.5))
        self.add("hold", HERMITS, at=3, code=0)
        self.add("resuming", at=4, id=str(HERMITS.seed))
        self.assert_broken()
        self.change("resuming", at=5)
        self.assert_broken("hold")

    def test_a_job_that_nobody_held(self):
        self.be_calm()
        self.change("report", HERMITS, held=True)
        self.assert_broken("hold")

    def test_giving_way_repeats_more_than_the_running_tasks(self):
        self.be_calm(*[(0, 3)] * 4)
        self.assert_broken()
        self.be_calm((0, 4))
        self.assert_broken("keeps-work")

    def test_a_job_begins_out_of_turn(self):
        self.be_calm()
        first = two_attempts()[0] | {"began_at": 101.8, "lost": None}
        self.change("accepted", HERMITS, at=1.5)
        for priority, broken in (("1", []), ("-1", ["order"])):
            self.compete(GRAPH, "2", priority, [first])
            self.assert_broken(*broken)

    def test_a_scenario_objects(self):
        self.events.append(
            {"kind": "observed", "promise": "no-eviction", "kept": False, "detail": "2 attempts"}
        )
        self.assert_broken("no-eviction")


if __name__ == "__main__":
    unittest.main()
