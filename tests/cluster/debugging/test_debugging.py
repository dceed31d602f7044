"""why, logs, trace, crash reports and the job's report, for real programs on stand-in machines."""

import contextlib
import json
import os
import pathlib
import resource
import signal
import subprocess
import time
from typing import Any

from harness import BIN, ClusterTest, eventually

PATIENT = BIN.parent / "tests/patient"
SLOW = BIN.parent / "tests/slow"
SOURCE = pathlib.Path(__file__).with_name("patient.cpp").read_text().splitlines()


def place_of(code: str) -> str:
    (line,) = [number for number, text in enumerate(SOURCE, 1) if code in text]
    return f"patient.cpp:{line}"


class PatientTest(ClusterTest):
    machines = 3

    def setUp(self) -> None:
        super().setUp()
        self.troth("up", "--machines", self.machines, "--nodes", 2, "--workers", 1, "--memory", "2G")

    def admit(self, case: str, number: int, *options: object) -> str:
        return self.troth("submit", *options, "--", PATIENT, case, number, self.release_file).strip()

    def admit_slow(self, *arguments: object, options: tuple[object, ...] = ()) -> str:
        return self.troth("submit", *options, "--", SLOW, *arguments).strip()

    def assert_mentions(self, text: str, *parts: str) -> None:
        for part in parts:
            self.assertIn(part, text)

    def why_once(self, job: str, *signs: str) -> str:
        text = ""

        def explained() -> bool:
            nonlocal text
            text = self.troth("why", job)
            return all(sign in text for sign in signs)

        try:
            eventually(f"why says {signs}", explained)
        except AssertionError as failure:
            raise AssertionError(f"{failure}. It last said:\n{text}") from None
        self.assertLess(len(text.splitlines()), 20, text)
        return text


class WhyTest(PatientTest):
    def assert_pivot_is_blamed(self, job: str, readers: int, *signs: str) -> None:
        text = self.why_once(job, f"awaited by  {readers} tasks on", "held by     slow_setter at", *signs)
        made = place_of("promise<int> pivot(")
        self.assert_mentions(text, f"The wait ends at promise 'pivot [2J', made by root at {made}")
        self.assert_mentions(text, f"such as reader at {place_of('spawn<reader>(pivot)')}", "the job's result")
        self.assertNotIn("\033", text)

    def test_a_crowd_waits_for_a_promise_that_has_left_its_home(self) -> None:
        job = self.admit("stall", 100_000)
        self.assert_pivot_is_blamed(job, 300_000, "no task has ended for", "1 of 6 workers busy")
        self.assertRegex(self.troth("why", job), r"slow_setter at \S+ running on node 5 of m\d for \d+ s")
        self.release()
        self.assertEqual(self.wait(job)["result"], "300000")
        self.assertIn("with no task to run", self.troth("why", job))

    def test_busy_workers_neither_hide_the_wait_nor_suffer_from_the_asking(self) -> None:
        job = self.admit("busy", 1000)
        self.assert_pivot_is_blamed(job, 3000, "tasks a second")
        for _ in range(15):
            self.troth("why", job)
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["attempts"], report["leaked_promises"]), ("3000", 1, 0))

    def test_tasks_that_are_pinned_behind_a_long_one_are_counted(self) -> None:
        text = self.why_once(self.admit("hog", 2), "1 of 6 workers busy; 2 tasks queued", "The longest tasks")
        self.assertRegex(text, r"hog at .* on node 4 of m\d for \d+ s, with 2 tasks queued for that node alone")

    def test_a_wait_is_followed_from_machine_to_machine(self) -> None:
        text = self.why_once(self.admit("far", 40), "The wait ends at the result of slow at", "through 43 tasks")
        self.assert_mentions(text, "awaited by  patient_setter at", "holds up    promise 'relay'")

    def test_a_cycle_is_found_while_other_tasks_run(self) -> None:
        for apart in (0, 1):
            job = self.admit("cycle", apart)
            text = self.why_once(job, "These wait for each other")
            self.assertEqual((text.count("promise 'hen'"), text.count("promise 'egg'")), (1, 1), text)
            self.assertEqual(text.count("held by patient_setter"), 2, text)
            self.troth("cancel", job)

    def test_holders_are_known_after_a_restore(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        job = self.admit("restored", 0)
        self.why_once(job, "These wait for each other")
        self.await_checkpoint(job)
        os.kill(self.node_pid("m1"), signal.SIGKILL)
        text = self.why_once(job, "attempt 2", "These wait for each other")
        self.assertEqual(text.count("held by patient_setter"), 2, text)

    def test_waiting_for_a_stalled_job_gives_the_command(self) -> None:
        waiting = self.start("wait", "--dir", self.dir, self.admit("far", 3), "--timeout", 90)
        assert waiting.stderr
        hint = next(line for line in waiting.stderr if "see: troth" in line)
        self.assertIn("The wait ends at the result of slow", self.succeed(*hint.split("see: troth")[1].split()))
        self.release()
        self.assertEqual(waiting.communicate()[0], "1\n")

    def test_answers_are_not_pieced_together_across_the_end_of_an_attempt(self) -> None:
        job = self.submit_held("--mute-machine", "m1")

        def ask_and_end_the_attempt() -> bool:
            pids = eventually("the job runs", lambda: self.machine("m2")["node_pids"])
            asking = self.start("why", "--dir", self.dir, job)
            time.sleep(1)  # of the three for which it waits for m1
            with contextlib.suppress(ProcessLookupError):
                os.kill(pids[0], signal.SIGKILL)
            return "the last attempt ended because" in asking.communicate()[0].partition("or began meanwhile")[2]

        eventually("why says that its answers are out of date, and why", ask_and_end_the_attempt)

    def test_a_machine_that_does_not_answer_is_named(self) -> None:
        job = self.admit("far", 3)
        self.why_once(job, "The wait ends at the result of slow")
        status = self.status()
        victim = next(each for each in status["machines"] if each["name"] != status["coordinator"])
        os.kill(victim["keeper_pid"], signal.SIGSTOP)
        self.assertRegex(self.troth("why", job), f"waits for {victim['name']}|{victim['name']} was lost")

    def test_a_coordinator_that_dies_while_it_is_asked_is_no_error_in_the_reply(self) -> None:
        job = self.admit("far", 3)
        self.why_once(job, "The wait ends at the result of slow")
        status = self.status()
        silent, asked, *_, leader = sorted(status["machines"], key=lambda each: each["name"] == status["coordinator"])
        os.kill(silent["keeper_pid"], signal.SIGSTOP)
        asking = self.start("why", "--dir", self.dir, "--connect", asked["address"], job)
        time.sleep(0.6)  # Any moment must pass. At this one, the coordinator is likely to wait for the silent machine.
        os.kill(leader["keeper_pid"], signal.SIGKILL)
        self.assertNotIn("json.exception", asking.communicate()[1])


class RelayedWhyTest(PatientTest):
    machines = 40

    def under_a_relay(self) -> Any:
        status = self.status()
        return next(each for each in status["machines"] if each["parent"] not in ("", status["coordinator"]))

    def admit_a_crowd(self) -> str:
        job = self.admit("stall", 10)
        self.why_once(job, "1 of 80 workers busy", "awaited by  400 tasks on 40 machines", "on node 79 of m")
        return job

    def test_the_client_needs_fewer_descriptors_than_there_are_machines(self) -> None:
        command = [BIN / "troth", "why", "--dir", self.dir, self.admit_a_crowd()]

        def why_with_few_descriptors() -> str:
            return subprocess.check_output(command, text=True,
                                           preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (32, 32)))

        eventually("it hears from all", lambda: "400 tasks on 40 machines" in why_with_few_descriptors())

    def test_a_silent_node_under_a_relay_is_named_and_hides_no_other(self) -> None:
        name = self.under_a_relay()["name"]
        job = self.submit_held("--mute-machine", name)
        self.why_once(job, f"the job waits for {name}, which does not answer: its node", "is in a round")

    def test_a_silent_relay_is_named(self) -> None:
        job = self.admit_a_crowd()
        relay = self.under_a_relay()["parent"]
        os.kill(self.machine(relay)["keeper_pid"], signal.SIGSTOP)
        self.assertRegex(self.troth("why", job), f"waits for {relay},|{relay} was lost")


class CrashTest(PatientTest):
    def error_of(self, how: int) -> str:
        error: str = self.wait(self.admit("crash", how), "failed")["error"]
        # After two crashes on the last machine, the task is tried on the last of the others.
        self.assert_mentions(error, "the result of task faulty", place_of("spawn<faulty>"), "on node 3 of m")
        self.assertNotIn("_Z", error)
        self.assertLess(len(error.splitlines()), 15, error)
        return error

    def test_a_bad_read(self) -> None:
        frames = rf"SIGSEGV.*\nbacktrace:\n +read_through.*{place_of('the bad read')}\n +faulty"
        self.assertRegex(self.error_of(0), frames)

    def test_a_crash_in_a_loop_has_the_loops_place(self) -> None:
        error = self.wait(self.admit("loop", 0), "failed")["error"]
        self.assertRegex(error, rf"task faulty, spawned at \S*{place_of('parallel_for<faulty>')}")

    def test_a_stack_overflow(self) -> None:
        self.assert_mentions(self.error_of(1), "recurse", "(repeated)")

    def test_a_call_through_a_null_pointer(self) -> None:
        self.assertIn(place_of("nowhere() + 1"), self.error_of(2))

    def test_an_abort_has_the_last_output(self) -> None:
        self.assert_mentions(self.error_of(3), "SIGABRT", "last output: the pivot is zero", place_of("std::abort"))

    def test_without_a_cluster(self) -> None:
        ended = subprocess.run([PATIENT, "crash", "0"], capture_output=True, text=True, cwd=self.scratch,
                               env={**self.environment, "TROTH_WORKERS": "2"})
        self.assertEqual(ended.returncode, -signal.SIGSEGV)
        self.assert_mentions(ended.stderr, "SIGSEGV on node 0", "task faulty", place_of("the bad read"))


class ReportTest(PatientTest):
    def report_of(self, case: str, number: int) -> Any:
        report = self.wait(self.admit(case, number))
        shares = report["work_seconds"] + report["network_seconds"] + report["idle_seconds"]
        self.assertAlmostEqual(shares, 6 * report["run_seconds"])
        self.assertLess(report["run_seconds"], report["seconds"])
        return report

    def test_a_chain_has_no_parallelism(self) -> None:
        report = self.report_of("chain", 50)
        self.assertGreaterEqual(report["path_seconds"], 0.5)
        self.assertLess(report["parallelism"], 2)
        self.assertIn("no task to run, mostly while", report["advice"])
        self.assertIn(report["advice"], self.attempt("wait", "--dir", self.dir, report["id"])[2])

    def test_time_is_given_by_function(self) -> None:
        report = self.report_of("wide", 60)
        self.assertEqual(report["functions"][0]["name"], "nap")
        self.assertGreaterEqual(report["functions"][0]["seconds"], 0.6)
        self.assertLessEqual(report["system_seconds"], report["cpu_seconds"])
        self.assertRegex(self.attempt("wait", "--dir", self.dir, report["id"])[2], r"% in tasks.*\n.*\d% nap")

    def test_a_loop_goes_by_its_function(self) -> None:
        names = [function["name"] for function in self.wait(self.admit_slow("chain", 100, "cured"))["functions"]]
        self.assertEqual(names[0], "sample")
        self.assertNotIn("Halving", str(names))

    def test_bytes_are_given_by_function(self) -> None:
        def mebibytes(case: str, key: str) -> dict[str, int]:
            functions = self.wait(self.admit_slow(case, 30))["functions"]
            return {function["name"]: function[key] >> 20 for function in functions if function[key] >> 20}

        self.assertEqual(mebibytes("values", "sent_bytes"), {"make": 30})
        self.assertEqual(mebibytes("values", "received_bytes"), {"use": 30})
        self.assertEqual(mebibytes("values", "received_argument_bytes"), {})
        self.assertEqual(mebibytes("arguments", "received_argument_bytes"), {"use_own": 20})

    def test_a_running_job_is_diagnosed(self) -> None:
        job = self.admit("lopsided", 6000)
        self.why_once(job, "So far:", "idle beside queued tasks", "beside tasks of nap that could not move")
        self.troth("cancel", job)

    def test_an_unread_error_is_printed(self) -> None:
        self.assertIn("singular", self.attempt("wait", "--dir", self.dir, self.admit("unread", 1))[2])

    def test_progress_and_work_outlast_an_attempt(self) -> None:
        silent = self.admit("hog", 1)
        eventually("it runs", lambda: self.job(silent).get("tasks"))
        self.assertIsNone(self.job(silent)["progress"])
        self.troth("cancel", silent)

        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        job = self.admit("advance", 0)
        eventually("an end is foreseen", lambda: self.job(job).get("seconds_left"))
        self.assertRegex(self.troth("status"), r"running .* \d+%")
        self.assertRegex(self.attempt("wait", "--dir", self.dir, job, "--timeout", 0.1)[2], r"running .*, \d+%")
        self.await_checkpoint(job)
        before = self.job(job)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        self.kill_machines(next(name for name in ("m1", "m2") if name != self.status()["coordinator"]))

        def has_resumed() -> bool:
            now = self.job(job)
            for key in ("tasks", "progress"):
                self.assertGreaterEqual(now.get(key, before[key]), before[key], now)
            return bool(now and now["attempts"] > 1 and now["history"][-1]["running_at"])

        eventually("it has resumed", has_resumed)
        self.release()
        report = self.wait(job)
        self.assertGreater(report["restored_work_seconds"], 0)
        self.assertGreater(report["work_seconds"], report["restored_work_seconds"])
        self.assertGreaterEqual(report["network_bytes"], before["network_bytes"])

    def test_tasks_on_one_machine_leave_the_others_idle(self) -> None:
        report = self.report_of("lopsided", 200)
        self.assertGreaterEqual(report["work_seconds"], 2)
        self.assertGreater(report["idle_seconds"], report["work_seconds"])
        self.assertGreater(report["parallelism"], 2)
        self.assertGreater(report["time"]["queued"], report["work_seconds"])
        self.assertIn("beside tasks of nap that could not move", report["advice"])

    def test_moving_large_values_is_network_time(self) -> None:
        report = self.report_of("ship", 100)
        self.assertGreater(report["network_bytes"], 99 << 24)
        self.assertGreater(report["network_seconds"], report["work_seconds"])


class TraceTest(PatientTest):
    def events_of(self, job: str, *options: object) -> list[Any]:
        self.troth("trace", job, "--out", "trace.json", *options)
        return list(json.loads((self.scratch / "trace.json").read_text())["traceEvents"])

    def test_the_critical_path_runs_forward_over_skewed_clocks(self) -> None:
        self.environment["TROTH_SKEW_MS"] = "300"
        job = self.admit("chain", 30, "--trace")
        report = self.wait(job)
        events = self.events_of(job)
        tasks = [event for event in events if event["ph"] == "X"]
        self.assertEqual(len({task["args"]["task"] for task in tasks}), report["tasks"])
        naps = sorted((task for task in tasks if task["name"] == "nap"), key=lambda task: task["ts"])
        self.assertEqual([task["cat"] for task in naps], ["critical"] * 30)
        self.assertEqual([task["pid"] // 2 for task in naps], [0, 1, 2] * 10)

        def task_under(end: Any) -> Any:
            track = [task for task in tasks if (task["pid"], task["tid"]) == (end["pid"], end["tid"])]
            (task,) = [task for task in track if task["ts"] <= end["ts"] <= task["ts"] + task["dur"]]
            return task

        starts = {event["id"]: event for event in events if event["ph"] == "s"}
        arrows = [(task_under(starts[event["id"]]), task_under(event)) for event in events if event["ph"] == "f"]
        for arrow in zip(naps, naps[1:]):
            self.assertIn(arrow, arrows)

    def test_the_critical_path_is_whole_through_coroutines(self) -> None:
        job = self.admit("braid", 100, "--trace")
        self.assertEqual(self.wait(job)["result"], "200")
        self.assertRegex(self.troth("trace", job), r"from the job's first task:(.|\n)* 100 x .* running: nap")
        tasks = [event for event in self.events_of(job) if event["ph"] == "X"]
        self.assertEqual([task["cat"] for task in tasks if task["name"] == "nap"], ["critical"] * 100)
        names = {task["args"]["task"] for task in tasks}
        orphans = [task for task in tasks if not names & {task["args"]["parent"], task["args"]["after"]}]
        self.assertEqual([task["args"]["task"] for task in orphans], ["1"])

    def test_moves_and_steals_are_marked(self) -> None:
        def tasks_of(job: str, name: str) -> list[Any]:
            self.wait(job)
            events = self.events_of(job)
            return [event for event in events if event["ph"] == "X" and event["name"].endswith(f"::{name}")]

        readers = tasks_of(self.admit_slow("values", 6, options=("--trace",)), "use")
        self.assertCountEqual([task["args"]["came"] for task in readers], ["sent"] * 4 + ["spawned here"] * 2)
        self.assertEqual({task["args"]["received_bytes"] >> 20 for task in readers}, {1})
        job = self.admit_slow("pinned", 1000, "cured", options=("--trace",))
        stolen = [task for task in tasks_of(job, "sample") if task["args"]["came"] == "stolen"]
        self.assertTrue(stolen)
        marks = {(event["tid"], event["ts"]) for event in self.events_of(job) if event["name"] == "stolen"}
        self.assertLessEqual({(task["tid"], task["ts"]) for task in stolen}, marks)

    def test_filters(self) -> None:
        job = self.admit("wide", 300, "--trace")
        self.wait(job)
        tasks = [event for event in self.events_of(job) if event["ph"] == "X"]
        middle = sorted(task["ts"] for task in tasks)[len(tasks) // 2] + 0.0005
        wanted = [task for task in tasks if task["pid"] in (2, 3) and task["ts"] + task["dur"] >= middle]
        chosen = self.events_of(job, "--node", "2,3", "--from", f"{middle / 1e6:.10f}")
        self.assertCountEqual([event for event in chosen if event["ph"] == "X"], wanted)

        overview = self.events_of(job, "--max-tasks", 100)
        critical = [task for task in tasks if task["cat"] == "critical"]
        self.assertCountEqual([event for event in overview if event["ph"] == "X"], critical)
        loads = [event for event in overview if event["ph"] == "C"]
        self.assertEqual({event["pid"] for event in loads}, {task["pid"] for task in tasks})
        self.assertEqual(max(event["args"]["busy"] for event in loads), 1)
        self.assert_refused("no task ran", "trace", "--dir", self.dir, job, "--from", 1000)

    def test_a_damaged_file_is_cut_short(self) -> None:
        job = self.admit("wide", 30, "--trace")
        report = self.wait(job)
        (file,) = self.folder("m1").glob(f"logs/{job}/*.trace")
        file.write_bytes(file.read_bytes() + b"\xfe" * 100)
        self.assertIn("from m1 is damaged", self.troth("trace", job))
        self.assertEqual(len({event["args"]["task"] for event in self.events_of(job) if event["ph"] == "X"}),
                         report["tasks"])

    def test_a_pipe_or_a_link_is_written_to_and_stays(self) -> None:
        job = self.admit("wide", 1, "--trace")
        self.wait(job)
        events = self.events_of(job)
        pipe, link = self.scratch / "pipe", self.scratch / "link"
        os.mkfifo(pipe)
        with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
            self.troth("trace", job, "--out", pipe)
            self.assertTrue(pipe.is_fifo())
            self.assertEqual(json.load(reader)["traceEvents"], events)
        log = self.scratch / "log"
        log.write_text("earlier\n")
        with log.open("a") as end:
            command = [BIN / "troth", "trace", "--dir", self.dir, job, "--out", "/dev/stdout"]
            subprocess.run(command, stdout=end, env=self.environment, check=True, timeout=90)
        self.assertRegex(log.read_text(), r"^earlier\n(?s:.*)traceEvents")
        (self.scratch / "linked").touch()
        link.symlink_to("linked")
        self.troth("trace", job, "--out", link)
        self.assertEqual(json.loads((self.scratch / "linked").read_text())["traceEvents"], events)
        (self.scratch / "linked").write_text("not the user's choice")
        link.rename(self.scratch / f"{job}.trace.json")
        self.troth("trace", job)
        self.assertEqual((self.scratch / "linked").read_text(), "not the user's choice")

    def test_a_job_that_was_not_traced(self) -> None:
        job = self.admit("wide", 1)
        self.wait(job)
        self.assert_refused("--trace", "trace", "--dir", self.dir, job)


class LogTest(PatientTest):
    def test_each_line_has_its_node(self) -> None:
        job = self.admit("print", 6)
        self.wait(job)
        lines = [line.split(" ", 1)[1] for line in self.troth("logs", job).splitlines()]
        ways = ("printf", "cerr", "no newline")
        self.assertEqual(lines, [f"node {node} attempt 1] {way} from {node}" for node in range(6) for way in ways])
        self.assertEqual(len(self.troth("logs", job, "--node", "1,4").splitlines()), 6)

    def test_each_line_has_its_attempt(self) -> None:
        job = self.admit("crash", 3)
        self.wait(job, "failed")
        for attempt, node in ((1, 5), (2, 5), (3, 3)):
            self.assertIn(f"node {node} attempt {attempt}] the pivot is zero", self.troth("logs", job))
