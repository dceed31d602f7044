"""The life of a job on a healthy cluster."""

import json
import os
import pathlib
import signal

from harness import ClusterTest, eventually


class JobTest(ClusterTest):
    def test_report_has_every_key_and_two_copies_on_one_machine(self) -> None:
        self.up()
        report = self.wait(self.submit("--say", "forty-two"))
        self.assertEqual(report["result"], "forty-two")
        self.assertEqual(
            [report[key] for key in ("attempts", "tasks_rerun", "cores", "error")], [1, 0, 1, ""]
        )
        for key in ("seconds", "cpu_seconds", "peak_bytes"):
            self.assertGreater(report[key], 0, key)
        self.assertLessEqual({"tasks", "network_bytes", "leaked_promises"}, set(report))
        copies = report["result_copies"]
        self.assertEqual(len({copy["node"] for copy in copies}), 2)
        self.assertEqual(len({os.stat(copy["path"]).st_ino for copy in copies}), 2)
        for copy in copies:
            self.assertTrue(pathlib.Path(copy["path"]).read_text().endswith("forty-two"))

    def test_inputs_reach_the_job_and_files_come_back(self) -> None:
        self.up(2)
        contents = {"mesh one.obj": os.urandom(3_000_000), "empty": b"", "named": b"x"}
        for name, content in contents.items():
            (self.scratch / name).write_bytes(content)
        job = self.submit("--repeat", 50_000, "mesh one.obj", "empty", options=("--input", "named"))
        report = self.wait(job)
        self.assertEqual(report["result"], "hello" * 50_000)
        self.assertEqual({copy["machine"] for copy in report["result_copies"]}, {"m0", "m1"})
        self.assertEqual(self.troth("result", job, "--out", "out"), "hello" * 50_000 + "\n")
        for name, content in contents.items():
            self.assertEqual((self.scratch / "out" / f"copy-of-{name}").read_bytes(), content)

    def test_jobs_queue_and_can_be_cancelled(self) -> None:
        self.up()
        first, second, third = self.submit_held(), self.submit(), self.submit()
        self.assertIn("queued", self.job(second)["waiting"])
        self.assertIn(second, self.job(third)["waiting"])
        eventually("the node answers", lambda: "domain 0 is in a round" in self.troth("why", first))
        self.assert_refused("no result", "result", "--dir", self.dir, first)
        self.troth("cancel", second)
        self.troth("cancel", first)
        self.wait(first, "cancelled")
        self.assertEqual(self.wait(second, "cancelled")["attempts"], 0)
        self.wait(third)

    def test_jobs_run_side_by_side(self) -> None:
        self.up(3)
        jobs = [self.submit_held(options=("--machines", count)) for count in (1, 2)]
        for job in jobs:
            self.await_checkpoint(job)
        self.assertEqual([each["jobs"] for each in self.status()["machines"]], [jobs[:1], jobs[1:], jobs[1:]])
        self.release()
        self.assertEqual([self.wait(job)["machines"] for job in jobs], [1, 2])

    def test_a_repeated_submission_is_one_job(self) -> None:
        self.up()
        for _ in range(2):
            self.assertEqual(self.submit(options=("--id", "nightly")), "nightly")
        self.assert_refused(
            "exists", "submit", "--dir", self.dir, "--id", "nightly", *self.scripted("--crash")
        )
        self.assertEqual(self.wait("nightly")["attempts"], 1)
        self.assertEqual(len(json.loads(self.troth("jobs", "--json"))), 1)

    def test_logs_and_traces_come_from_every_domain(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 2, "--workers", 1, "--transport", "tcp")
        job = self.submit("--rounds", 1, options=("--trace",))
        self.wait(job)
        self.assertEqual(
            self.troth("logs", job).splitlines(),
            [f"[m{node // 2} node {node} attempt 1] began at round 0 with 4 domains" for node in range(4)],
        )
        self.troth("trace", job, "--node", "1,2", "--out", "trace.json")
        events = json.loads((self.scratch / "trace.json").read_text())["traceEvents"]
        tasks = [event for event in events if event["name"] == "round"]
        # The critical path is drawn once more, on a track of its own.
        self.assertEqual(sorted(task["pid"] for task in tasks if task["pid"] in range(4)), [1, 2])

    def test_only_the_result_stays_on_disk_until_the_job_is_deleted(self) -> None:
        self.up(2)
        job = self.submit("--rounds", 2)
        copies = {pathlib.Path(copy["path"]) for copy in self.wait(job)["result_copies"]}

        def files(*folders: str) -> set[pathlib.Path]:
            return {path for folder in folders for path in self.dir.glob(f"machines/*/{folder}/*/*")}

        eventually("only the result is left", lambda: files("kept", "checkpoints", "work") == copies)
        self.troth("delete", job)
        eventually("nothing is left", lambda: not files("kept", "logs"))
        self.assert_refused("no job", "wait", "--dir", self.dir, job)

    def test_wait_gives_a_stopped_cluster_time_to_start(self) -> None:
        self.up()
        job = self.submit("--say", "kept")
        self.wait(job)
        self.troth("down")
        with self.start("wait", "--dir", self.dir, job) as waiting:
            self.assert_refused("not running", "wait", "--dir", self.dir, job, "--timeout", 0.5)
            self.troth("up")
            self.assertEqual(waiting.communicate()[0], "kept\n")

    def test_results_and_unfinished_jobs_outlast_down(self) -> None:
        self.up()
        finished = self.submit("--say", "kept")
        held = self.submit_held()
        self.await_checkpoint(held)
        self.troth("down")
        self.assertEqual(self.processes(), [])
        self.assert_refused("not running", "status", "--dir", self.dir)
        self.release()
        self.troth("up")
        self.assertEqual(self.troth("result", finished), "kept\n")
        self.wait(held)
        self.assertGreater(self.first_rounds(held)[2], 0)


class RunTest(ClusterTest):
    def test_run_leaves_only_the_two_copies(self) -> None:
        report = json.loads(self.succeed("run", "--machines", 3, "--json", *self.scripted("--rounds", 1)))
        self.assertEqual(self.processes(), [])
        left = {str(path) for path in (self.scratch / "tmp").rglob("*") if path.is_file()}
        self.assertEqual(left, {copy["path"] for copy in report["result_copies"]})
        self.assertEqual(len(left), 2)

    def test_nothing_is_left_when_run_is_interrupted_or_killed(self) -> None:
        for number in (signal.SIGINT, signal.SIGKILL):
            with self.subTest(number), self.start(
                "run", "--machines", 3, *self.scripted("--rounds", 999)
            ) as run:
                eventually(
                    "it runs", lambda: list(self.scratch.glob("tmp/*/machines/m2/checkpoints/*/parts/*"))
                )
                run.send_signal(number)
                self.assertNotEqual(run.wait(), 0)
                eventually("it is all gone", lambda: not self.processes())
                self.assertEqual(os.listdir(self.scratch / "tmp"), [])
