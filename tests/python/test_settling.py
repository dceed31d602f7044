"""Every future is settled and every cluster ends, whatever callbacks, finalisers and forks do."""

import concurrent.futures as futures
import gc
import os
import pathlib
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from types import FrameType

from harness import PATIENCE_SECONDS, eventually
from test_client import ECHO, ClientTest
from test_exactness import COURIER

import troth

FORKS_AND_DIES = """
import os, sys, time, troth
troth.Cluster(sys.argv[1], workers=1)
if os.fork() == 0:
    time.sleep(1000)
os.kill(os.getpid(), 9)
"""

SAVES_NOTHING = """
import sys, time, troth
def solve():
    with troth.Cluster(workers=1) as cluster:
        result = cluster.submit(sys.argv[1], "script", "x:1", id="dear").result()
        if "looks" in sys.argv:
            result.names()
        return result
try:
    print(solve(), 1 / int(sys.argv[2]))
finally:
    time.sleep(3 * ("lingers" in sys.argv))
"""


class SettlingTest(ClientTest):
    def waiters(self, count: int) -> list[troth.Job]:
        cluster = self.cluster()
        return [cluster.submit(COURIER, "script", "go") for _ in range(count)]

    def assert_settled(self, jobs: list[troth.Job]) -> None:
        self.assertEqual(futures.wait(jobs, PATIENCE_SECONDS).not_done, set())

    def test_no_exception_from_a_signals_handler_shifts_the_replies(self) -> None:
        def ring(number: int, frame: FrameType | None) -> None:
            raise kind("the alarm")

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, ring))
        jobs = self.waiters(3)
        for kind in (TimeoutError, futures.TimeoutError, ConnectionError, KeyboardInterrupt):
            for timeout in (None, PATIENCE_SECONDS):
                with self.assertRaisesRegex(kind, "the alarm"):
                    signal.setitimer(signal.ITIMER_REAL, 0.1)
                    jobs[0].read("x", timeout)
                self.assertEqual(jobs[1]._link.call("find", job=jobs[1].id)["id"], jobs[1].id)
        for job in jobs:
            job.send("go", job.id.encode())
        self.assertEqual([job.result().text for job in jobs], [job.id for job in jobs])

    def test_a_job_that_was_lost_from_sight_can_still_be_cancelled(self) -> None:
        (job,) = self.waiters(1)
        job.set_exception(troth.Unreachable("as after a minute without the cluster"))
        job.cancel()
        self.assertEqual(job._link.call("find", job=job.id)["state"], "cancelled")

    def test_a_callback_that_exits_stops_nothing_else(self) -> None:
        first, second = self.waiters(2)
        first.add_done_callback(sys.exit)
        first.add_done_callback(lambda _: second.send("go", b""))
        with self.assertLogs("concurrent.futures"):
            first.send("go", b"")
            self.assert_settled([first, second])

    def test_callbacks_may_cancel_a_chain_of_any_length(self) -> None:
        jobs = self.waiters(40)
        for job, following in zip(jobs, jobs[1:]):
            job.add_done_callback(lambda _, cancel=following.cancel: cancel())
        self.addCleanup(sys.setrecursionlimit, sys.getrecursionlimit())
        sys.setrecursionlimit(120)
        jobs[0].cancel()
        self.assert_settled(jobs)

    def test_a_finaliser_may_use_a_job_from_within_any_of_its_calls(self) -> None:
        (job,) = self.waiters(1)
        interrupted = []

        def collect(frame: FrameType, event: str, _: object) -> Callable[..., object]:
            """As the collector may, before each line of the package."""
            if event == "line" and frame.f_globals["__name__"].startswith("troth."):
                interrupted.append(job.resume())
            return collect

        def use() -> None:
            sys.settrace(collect)
            job.resume()

        thread = threading.Thread(target=use, daemon=True)
        thread.start()
        thread.join(PATIENCE_SECONDS)
        self.assertFalse(thread.is_alive())
        self.assertGreater(len(interrupted), 20)
        self.assertTrue(job.cancel())

    def test_a_timeout_needs_no_answer(self) -> None:
        (job,) = self.waiters(1)
        keeper = self.machine("m0")["keeper_pid"]
        self.addCleanup(os.kill, keeper, signal.SIGCONT)
        os.kill(keeper, signal.SIGSTOP)
        self.assertRaisesRegex(futures.TimeoutError, "has not answered", job.read, "x", timeout=0.1)
        os.kill(keeper, signal.SIGCONT)
        job.send("go", b"in step")
        self.assertEqual(job.result().text, "in step")

    def test_every_job_of_a_map_gets_inputs_that_can_be_listed_only_once(self) -> None:
        pathlib.Path("a.csv").write_text("1")
        results = self.cluster().map([COURIER, "script"], ["a.csv:2"] * 2, inputs=pathlib.Path().glob("*.csv"))
        for result in results:
            self.assertRaisesRegex(troth.Refused, "is an input", result.save, ".")

    def test_a_job_cannot_have_the_sessions_standard_input(self) -> None:
        self.assertRaises(troth.UsageError, self.cluster().submit, ECHO, "stdin", options=["--stdin"])


class EndingTest(ClientTest):
    def test_a_forked_child_keeps_no_cluster_running(self) -> None:
        self.assertEqual(subprocess.call([sys.executable, "-c", FORKS_AND_DIES, self.dir]), -signal.SIGKILL)
        eventually("it has stopped", lambda: "is not running" in self.attempt("status", "--dir", self.dir)[2])

    def test_a_temporary_cluster_lasts_as_long_as_anything_refers_to_it(self) -> None:
        result = troth.Cluster(workers=1).submit(COURIER, "script", "x:1").result()
        gc.collect()
        self.assertEqual(result.read("x"), b"1")
        del result
        eventually("it has gone", lambda: (gc.collect(), not self.processes() and not os.listdir("tmp"))[1])

    def test_its_results_outlast_a_program_that_dies_of_an_exception(self) -> None:
        subprocess.run([sys.executable, "-c", SAVES_NOTHING, COURIER, "1"], check=True, capture_output=True)
        self.assertEqual(os.listdir("tmp"), [])
        self.assert_outlasts()

    def test_so_do_those_that_it_has_only_looked_at(self) -> None:
        self.assert_outlasts("looks")

    def test_they_outlast_a_slow_finally_too(self) -> None:
        self.assert_outlasts("lingers")

    def assert_outlasts(self, *words: str) -> None:
        ended = subprocess.run([sys.executable, "-c", SAVES_NOTHING, COURIER, "0", *words],
                               capture_output=True, text=True)
        (self.dir,) = (self.scratch / "tmp").iterdir()
        self.assertIn(f"--dir {self.dir} JOB` gives those of dear", ended.stderr)
        self.troth("result", "dear", "--out", "saved")
        self.assertEqual((self.scratch / "saved/x").read_text(), "1")

    def test_a_copy_that_was_never_confirmed_stays_so(self) -> None:
        with troth.Cluster(workers=1) as cluster:
            result = cluster.submit(COURIER, "script", "x:1").result()
            self.dir = cluster.dir
            self.kill_machines("m0")
            marks = cluster.dir / "machines/m0/provisional-results"
            marks.mkdir(exist_ok=True)
            for copy in result.report["result_copies"]:
                (marks / pathlib.Path(copy["path"]).name).touch()
        self.assertRaises(troth.Error, result.read, "x")

    def test_a_named_cluster_keeps_the_checkpoints_outside_its_folder(self) -> None:
        cluster = troth.Cluster(self.dir, workers=1, options=["--checkpoint-dir", "fast"])
        job = cluster.submit(COURIER, "script", "x=1", "go", id="long")
        job.read("x")
        job.hold()
        cluster.shutdown(wait=False)
        self.assertTrue(list(self.scratch.glob("fast/*/long/parts/*")))
