"""A troth::driver on this host, and on clusters whose machines fail. clerk.cpp is the program."""

import concurrent.futures
import fcntl
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

CLERK = BIN.parent / "tests" / "clerk"


class DriverTest(ClusterTest):
    def begin(self, *before: object, **variables: object) -> None:
        self.clerk = subprocess.Popen(
            [*map(str, before), CLERK],
            env={**self.environment, **{name: str(value) for name, value in variables.items()}},
            text=True,
            cwd=self.scratch,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.reader = concurrent.futures.ThreadPoolExecutor(1)

    def connect(self, **variables: object) -> str:
        """Starts a driver on the test's cluster, and returns its job."""
        self.begin(TROTH_CLUSTER=self.dir, TROTH_COMMAND=BIN / "troth", **variables)
        self.order("fib first 10")
        self.assertEqual(self.ask("get first"), "55")
        return str(next(job["id"] for job in self.status()["jobs"] if job["command"] == ["clerk"]))

    def say(self, line: str) -> None:
        assert self.clerk.stdin
        self.clerk.stdin.write(line + "\n")
        self.clerk.stdin.flush()

    def hear(self) -> str:
        assert self.clerk.stdout and self.clerk.stderr
        answer: str = self.reader.submit(self.clerk.stdout.readline).result(PATIENCE_SECONDS)
        return answer.strip() if answer else self.fail(self.clerk.stderr.read())

    def ask(self, line: str) -> str:
        self.say(line)
        return self.hear()

    def order(self, *lines: str) -> None:
        for line in lines:
            self.assertEqual(self.ask(line), "ok", line)

    def end(self, status: int = 0) -> str:
        output, errors = self.clerk.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual((self.clerk.returncode, output), (status, ""), errors)
        return errors

    def root(self, job: str) -> Any:
        address = eventually("the job has a desk", lambda: self.job(job)["desk"])["address"]
        return next(each for each in self.status()["machines"] if each["address"] == address)

    def restart(self, job: str) -> None:
        os.kill(eventually("the root has nodes", lambda: self.root(job)["node_pids"])[0], signal.SIGKILL)

    def await_state(self, job: str, state: str) -> None:
        eventually(f"the job is {state}", lambda: self.job(job)["state"] == state)


class HostTest(DriverTest):
    def setUp(self) -> None:
        super().setUp()
        self.environment["TROTH_WORKERS"] = "2"

    def test_calls_give_typed_values_and_named_errors(self) -> None:
        self.begin()
        self.order("calls", f"loops {self.scratch} 3", "flood many 20000", "emit note")
        self.assertEqual(self.ask("get many"), "20000")
        self.assertEqual(self.end(), "")
        self.assertEqual((self.scratch / "note").read_text(), "note")

    def test_nothing_runs_before_the_first_call_or_after_the_driver_is_killed(self) -> None:
        self.begin()
        self.order("drop nothing")
        self.assertEqual(self.processes(), [self.clerk.pid])
        self.order("await never", "fib some 10")
        self.assertEqual((self.ask("get some"), len(self.processes())), ("55", 2))
        self.order("fork")
        self.clerk.kill()
        self.clerk.wait()
        eventually("only its child is left", lambda: len(self.processes()) == 1)

    def test_the_program_exits_with_0_only_if_its_calls_have_run_or_it_has_been_told(self) -> None:
        self.begin()
        self.order("emit late")
        self.say("exit")
        self.assertEqual((self.end(), (self.scratch / "late").exists()), ("", True))
        self.begin("env", "--ignore-signal=CHLD")
        self.order("crash unread")
        self.assertIn("the process that runs the tasks has gone", self.end(1))
        self.begin()
        self.order("crash unread")
        self.assertIn("error: the process that runs the tasks died of SIGABRT", self.ask("finish"))
        self.end()

    def test_finish_refuses_later_calls_and_waits_for_an_earlier_get(self) -> None:
        self.begin()
        self.order(f"race {self.release_file}")
        self.assertEqual(self.end(), "")

    def test_a_task_that_reads_the_drivers_input_gives_no_value(self) -> None:
        self.begin()
        self.order("input stolen")
        self.assertIn("error: the standard input was read", self.ask("get stolen"))
        self.end()

    def test_a_get_that_can_never_be_answered_throws(self) -> None:
        self.begin()
        self.order("deadlock stuck")
        self.assertIn("error: deadlock: 2 tasks can never run; waiting for promise 'stuck'", self.ask("get stuck"))
        self.end()


class ClusterUseTest(DriverTest):
    def test_one_command_runs_the_program_on_a_cluster_and_leaves_only_its_files(self) -> None:
        self.begin(BIN / "troth", "drive", "--machines", 2, "--nodes", 2, "--workers", 1, "--out", "out", "--")
        self.order("calls", "emit note")
        self.assertEqual(self.end(), f"wrote {self.scratch}/out/note\n")
        self.assertEqual((self.scratch / "out/note").read_text(), "note")
        eventually("the cluster has stopped", lambda: not self.processes())
        self.assertEqual(self.attempt("drive", "--machines", 1, "--workers", 1, "--", "sh", "-c", "exit 7")[0], 7)
        self.begin(BIN / "troth", "drive", "--machines", 1, "--workers", 1, "--", "sh", "-c", '"$0"; exit 0')
        self.order("deadlock unread")
        self.assertIn("is failed: deadlock", self.end(1))
        self.assert_refused("start it with `troth drive`", "run", "--machines", 1, "--workers", 1, "--", CLERK)

    def test_the_job_is_done_when_the_driver_ends_and_cancelled_when_it_is_killed(self) -> None:
        self.up(2)
        job = self.connect(TROTH_SUBMIT="--priority 4 --trace")
        self.order("flood many 40000")  # more than its log holds
        self.assertEqual(self.ask("get many"), "40000")
        self.order(f"await {self.release_file} 0", "fib other 8")  # while the root's only worker is busy
        self.assertEqual((self.ask("get first"), self.ask("get other")), ("55", "21"))
        self.release()
        self.end()
        report = self.wait(job)
        self.assertEqual((report["priority"], report["leaked_promises"], report["attempts"]), (4, 0, 1))
        self.assertIn("job", self.troth("trace", job))
        self.troth("delete", job)

        job = self.connect()
        self.order("emit kept")
        eventually("the file is emitted", (self.scratch / "kept").exists)
        self.clerk.kill()
        self.clerk.communicate()
        self.assertEqual(self.wait(job, "cancelled")["emitted_files"], 1)

    def test_values_beyond_the_budget_go_to_the_disk_and_come_back(self) -> None:
        self.up(2, "--memory", "64M")
        job = self.connect()
        self.order("hoard values 48", "hoard values 48")
        self.end()
        self.assertGreater(self.wait(job)["evicted_bytes"], 0)

    def test_calls_for_a_slow_machine_hold_their_driver_back(self) -> None:
        self.up(2, "--memory", "64M")
        job = self.connect()
        self.order(f"await {self.release_file} 1")
        self.say("backlog 1 12000")
        eventually("calls pile up", lambda: self.job(job)["tasks_ready"] > 2000)
        time.sleep(2)
        self.assertLess(self.job(job)["tasks_ready"], 6000)
        self.release()
        self.assertEqual(self.hear(), "ok")
        self.order("backlog 200000 100")  # more than the budget
        self.end()
        self.assertEqual(self.wait(job)["attempts"], 1)

    def test_a_job_that_ends_gives_its_driver_the_reason(self) -> None:
        self.up(2)
        job = self.connect()
        self.order("deadlock stuck")
        self.assertRegex(self.ask("get stuck"), f"error: job {job}: deadlock.*'stuck'")
        self.assertIn("deadlock", self.ask("fib more 3"))
        self.end()
        self.begin(TROTH_CLUSTER=self.scratch / "absent", TROTH_COMMAND=BIN / "troth")
        self.say("fib first 1")
        self.hear()
        self.assertRegex(self.ask("get first"), "^error: .*absent")
        self.end()


class LossesTest(DriverTest):
    def test_loops_give_the_plain_loops_bits_while_machines_are_killed_paused_and_drained(self) -> None:
        self.up(5)
        job = self.connect(TROTH_CHECKPOINT_MS=300)
        self.say(f"loops {self.release_file} 2")

        def go_on() -> None:
            self.await_checkpoint(job, attempts + 1)

        attempts = 0
        go_on()
        for whom, how in (("root", signal.SIGSTOP), ("coordinator", signal.SIGKILL), ("root", signal.SIGTERM)):
            attempts = self.job(job)["attempts"]
            machine = self.root(job) if whom == "root" else self.machine(self.status()["coordinator"])
            pids = [machine["keeper_pid"], *(machine["node_pids"] if how == signal.SIGSTOP else [])]
            for pid in pids:
                os.kill(pid, how)
            go_on()
            if how == signal.SIGSTOP:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
                eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.release()
        self.assertEqual(self.hear(), "ok")
        self.assertEqual(self.ask("get first"), "55")
        self.end()
        self.assertEqual(self.wait(job)["leaked_promises"], 0)

    def test_a_remote_of_a_job_that_has_lost_its_checkpoints_throws_its_name(self) -> None:
        self.up(2)
        job = self.connect(TROTH_CHECKPOINT_MS=100)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        self.troth("hold", job)
        self.order("next first", "fib later 11")
        self.troth("down")
        for folder in self.dir.glob("machines/*/checkpoints"):
            shutil.rmtree(folder)
        self.troth("up")
        self.troth("resume", job)
        self.assertEqual(self.ask("get later"), "89")
        for name in ("first", "first+"):
            self.assertRegex(self.ask(f"get {name}"), "^error: .* lost .* promise #[0-9a-f]{16} .* call number 1\\)")
        self.assertIn("and with them any call that had not ended", self.end(1))


class AbsenceTest(DriverTest):
    def kill_every_holder(self) -> list[str]:
        """Of a driver's checkpoint, but not of its program, for which any job would wait."""
        self.up(5)
        while True:
            job = self.connect(TROTH_CHECKPOINT_MS=100, TROTH_SUBMIT="--machines 2")
            self.await_checkpoint(job)
            self.await_checkpoint(job)
            holders = [each["name"] for each in self.status()["machines"] if each["node_pids"]]
            if len(holders) == 2 and any(copy["machine"] not in holders for copy in self.job(job)["input_copies"]):
                break
            self.end()
            self.troth("delete", job)
        self.kill_machines(*holders)
        eventually("it misses them", lambda: "machines that are down" in self.job(job).get("waiting", ""))
        return holders

    def test_remotes_outlast_an_absence_after_which_another_job_would_have_begun_again(self) -> None:
        self.kill_every_holder()
        time.sleep(time.time() - self.status()["jobs"][0]["submitted_at"])
        self.troth("up")
        self.assertEqual(self.ask("get first"), "55")
        self.end()

    def test_remotes_are_given_up_when_their_machines_are_forgotten(self) -> None:
        self.troth("forget", "--force", *self.kill_every_holder())
        self.assertRegex(self.ask("get first"), "^error: .* lost ")
        self.end(1)


class RerunsTest(DriverTest):
    def test_a_value_that_was_returned_is_never_contradicted(self) -> None:
        self.up(2)
        job = self.connect(TROTH_CHECKPOINT_MS=600_000)
        # An idle driver asks for a checkpoint, so this one waits for something.
        self.order("padded", "clock time", f"await {self.release_file} 1")
        self.assertRegex(self.ask("get time"), "^[0-9]+$")
        self.order("next time", "drop time")
        self.say(f"get {self.release_file}")
        self.restart(job)
        self.assertRegex(self.hear(), "^error: promise #.*read_clock.*clerk.cpp:[0-9]+.* differs from what get")
        self.assertIn("differs", self.ask("get time+"))
        self.end()
        self.wait(job, "cancelled")

    def test_only_machines_that_round_as_a_returned_value_did_may_compute_it_again(self) -> None:
        for count in range(1, 4):
            self.environment["TZ"] = f"ZONE{count}"
            self.up(count)
        job = self.connect(TROTH_CHECKPOINT_MS=600_000, TROTH_SUBMIT="--machines 1 --keeper-env TZ")
        self.order(f"await {self.release_file} 0")
        self.say(f"get {self.release_file}")
        root = self.root(job)
        zone = (Path("/proc") / str(root["keeper_pid"]) / "environ").read_text().split("TZ=ZONE")[1][0]
        self.kill_machines(root["name"])
        eventually("another machine is refused", lambda: "time_zone" in str(self.job(job)["history"]))
        self.environment["TZ"] = f"ZONE{zone}"
        self.troth("up")
        self.release()
        self.assertEqual((self.hear(), self.ask("get first")), ("1", "55"))
        self.end()

    def test_a_value_that_a_checkpoint_has_is_not_computed_again(self) -> None:
        self.up(2)
        job = self.connect(TROTH_CHECKPOINT_MS=100)
        self.order("clock time")
        first = self.ask("get time")
        time.sleep(0.2)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        self.restart(job)
        self.order("next time")
        self.assertEqual((self.ask("get time"), self.ask("get time+")), (first, str(int(first) + 1)))
        self.end()
        self.assertEqual(self.wait(job)["attempts"], 2)

    def test_no_value_leaves_machines_whose_program_can_change_or_whose_libraries_differ(self) -> None:
        self.up(2)
        self.connect(TROTH_CHECKPOINT_MS=600_000)
        for machine in self.status()["machines"]:
            with open(f"/proc/{machine['node_pids'][0]}/exe", "rb") as program:
                self.assertTrue(fcntl.fcntl(program, fcntl.F_GET_SEALS) & fcntl.F_SEAL_WRITE)
        for value in (0, 1):
            (folder := self.scratch / str(value)).mkdir()
            command = ["cc", "-shared", "-fPIC", "-Wl,--build-id", "-xc", "-", "-o", str(folder / "libfit.so")]
            subprocess.run(command, input=f"int fit(void) {{ return {value}; }}", text=True, check=True)
            self.order(f"fit {folder} {value}")
            self.assertRegex(self.ask(f"get {folder}"), "^error: .*copies of libfit.so" if value else "^0$")
        self.end()


class SharingTest(DriverTest):
    def test_an_idle_driver_lends_its_machines_and_takes_them_back(self) -> None:
        self.up(3)
        job = self.connect()
        queued = self.submit_held()
        eventually("the queued job has them", lambda: self.job(queued).get("machines") == 3)
        self.assertTrue(self.job(job)["idle"])
        self.order("next first", "await never 2")
        self.assertEqual(self.ask("get first+"), "56")
        self.assertEqual((self.job(job)["machines"], self.job(queued)["waits_for"]), (3, [job]))
        self.clerk.kill()
        self.clerk.communicate()
        self.release()
        self.wait(queued)

    def test_a_silent_driver_has_its_job_held_until_it_returns_and_a_users_hold_stays(self) -> None:
        self.up(2)
        job = self.connect(TROTH_SUBMIT="--hold-after 2")
        self.clerk.send_signal(signal.SIGSTOP)
        self.await_state(job, "held")
        self.assertEqual(self.job(job)["waiting"], "its driver is silent")
        self.clerk.send_signal(signal.SIGCONT)
        self.assertEqual(self.ask("get first"), "55")

        self.troth("hold", job)
        self.order("next first")
        self.say("get first+")
        time.sleep(1)
        self.assertEqual(self.job(job)["state"], "held")
        self.troth("resume", job)
        self.assertEqual(self.hear(), "56")
        self.end()
