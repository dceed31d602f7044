"""A survivor's long task outlasts the attempt in which it began."""

import os
import pathlib
import signal
import subprocess
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, decay, eventually

STAYERS = BIN.parent / "tests" / "stayers"


def is_alive(pid: int) -> bool:
    return pathlib.Path(f"/proc/{pid}").exists()


def resident_mebibytes(pid: int) -> float:
    return int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 2**20


class LingeringCase(ClusterTest):
    def begin(self, *words: str, machines: int = 3, nodes: int = 1, workers: int = 2,
              options: tuple[object, ...] = ()) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        budget = ("--memory", "128M") if {"tiles", "echo"} & set(words) else ()
        self.troth("up", "--machines", machines, "--nodes", nodes, "--workers", workers, *budget)
        if "spare-coordinator" in words and eventually("one leads", lambda: self.status()["coordinator"]) == "m1":
            words += ("further",)
        self.name = self.troth("submit", *options, "--", STAYERS, self.scratch, self.release_file, *words).strip()
        if "mail" in words:
            (self.scratch / "input").write_bytes(b"\1" * 50_000)
            self.troth("send", self.name, "input", self.scratch / "input")
        self.await_run(1)

    def await_run(self, number: int) -> None:
        """The slow task is then running, in the process `self.first` on the machine `self.home`."""
        self.first = eventually("the slow task has begun", lambda: self.notes("slow")[number - 1])
        self.home = eventually("its machine is known", lambda: next(
            each["name"] for each in self.status()["machines"] if self.first in each["node_pids"]))
        self.await_checkpoint(self.name)

    def notes(self, what: str) -> list[int]:
        file = self.scratch / what
        return list(map(int, file.read_text().split())) if file.exists() else []

    def others(self) -> list[Any]:
        return [each for each in self.status()["machines"] if each["name"] != self.home and each["node_pids"]]

    def lose_node(self) -> None:
        attempt = self.job(self.name)["attempts"]
        os.kill(eventually("another node is known", self.others)[-1]["node_pids"][0], signal.SIGKILL)
        self.await_checkpoint(self.name, attempt + 1)

    def finish(self, runs: int) -> Any:
        self.release_file.mkdir(exist_ok=True)
        report = self.wait(self.name)
        self.assertEqual((report["result"], report["leaked_promises"], len(self.notes("slow"))), ("100000", 0, runs))
        for task in ("slow", "coroutine", "tool"):
            beats = self.notes(f"{task}-beats")
            self.assertEqual(beats, sorted(beats, key=self.notes(task).index), f"{task} ran twice at once")
        eventually("the first process is gone", lambda: not is_alive(self.first))
        return report


class LingeringTest(LingeringCase):
    def test_it_outlasts_repeated_losses_and_the_coordinator(self) -> None:
        self.begin("mail", "group", "spare-coordinator", machines=4)
        self.lose_node()
        eventually("status says so", lambda: "long tasks of an earlier attempt go on" in str(self.job(self.name)))
        self.assertIn(self.first, self.machine(self.home)["node_pids"])
        self.assertNotEqual(self.status()["coordinator"], self.home)
        self.kill_machines(self.status()["coordinator"])
        self.await_checkpoint(self.name, 3)
        self.lose_node()
        report = self.finish(runs=1)
        self.assertEqual(report["history"][-1]["lingering_tasks"], 1)

    def test_a_drivers_call_outlasts_a_loss(self) -> None:
        self.up(3)
        variables = {"TROTH_CLUSTER": self.dir, "TROTH_COMMAND": BIN / "troth",
                     "DRIVEN_FOLDER": self.scratch, "TROTH_CHECKPOINT_MS": 200}
        environment = self.environment | {name: str(value) for name, value in variables.items()}
        with subprocess.Popen([STAYERS], env=environment, text=True, stdout=subprocess.PIPE) as driver:
            try:
                self.name = eventually("it has a job", lambda: self.status()["jobs"][0]["id"])
                self.await_run(1)
                self.lose_node()
            finally:
                self.release()
            self.assertEqual(driver.communicate(timeout=PATIENCE_SECONDS)[0], "100000\n")
        self.assertEqual((driver.returncode, self.notes("slow")), (0, [self.first]))

    def test_other_tasks_are_parked_and_their_memory_is_freed(self) -> None:
        self.begin("coroutine", "ballast", workers=3)
        eventually("the rest has begun", lambda: self.notes("coroutine") and resident_mebibytes(self.first) > 48)
        before = resident_mebibytes(self.first)
        self.lose_node()
        eventually("the coroutine begins again", lambda: len(self.notes("coroutine")) == 2)
        self.assertLess(resident_mebibytes(self.first), before - 40)
        self.finish(runs=1)

    def test_a_task_is_parked_in_another_node(self) -> None:
        self.begin("coroutine", nodes=2)
        eventually("the coroutine has begun", lambda: self.notes("coroutine"))
        self.lose_node()
        eventually("the coroutine begins again", lambda: len(self.notes("coroutine")) == 2)
        self.finish(runs=1)

    def test_no_task_is_parked_with_a_lock_of_the_runtimes(self) -> None:
        self.begin("churn", workers=5)
        eventually("the others have begun", lambda: len(self.notes("churn")) == 4)
        self.lose_node()
        self.finish(runs=1)

    def test_no_task_is_parked_with_a_lock_on_a_file(self) -> None:
        self.begin("coroutine", "lock")
        eventually("the coroutine has begun", lambda: self.notes("coroutine"))
        self.lose_node()
        eventually("both begin again", lambda: len(self.notes("coroutine")) == len(self.notes("slow")) == 2)
        self.finish(runs=2)

    def test_one_that_spawns_at_last_runs_again(self) -> None:
        self.begin("spawns")
        self.lose_node()
        self.assertEqual(self.notes("slow"), [self.first])
        self.finish(runs=2)

    def test_one_that_dies_runs_again_in_the_same_attempt(self) -> None:
        self.begin()
        self.lose_node()
        os.kill(self.first, signal.SIGKILL)
        eventually("it begins again", lambda: len(self.notes("slow")) == 2)
        self.assertEqual(self.finish(runs=2)["attempts"], 2)

    def test_its_value_does_not_count_if_its_program_was_damaged(self) -> None:
        self.begin()
        self.lose_node()
        program = pathlib.Path(f"/proc/{self.first}/exe").resolve()
        # A running program cannot be written to, but it is as bad that its file has been replaced.
        damaged = program.with_name("damaged")
        damaged.write_bytes(program.read_bytes())
        decay(damaged)
        damaged.rename(program)
        self.release()
        self.assertEqual(self.wait(self.name)["result"], "100000")
        self.assertGreater(len(self.notes("slow")), 1)

    def test_the_loss_of_its_machine_ends_it(self) -> None:
        self.begin()
        self.lose_node()
        self.kill_machines(self.home)
        eventually("it begins again", lambda: len(self.notes("slow")) == 2)
        self.finish(runs=2)

    def test_only_the_drain_of_its_own_machine_stops_it(self) -> None:
        self.begin(machines=4)
        os.kill(self.others()[-1]["keeper_pid"], signal.SIGTERM)
        self.await_checkpoint(self.name, 2)
        self.assertEqual(self.notes("slow"), [self.first])
        os.kill(self.machine(self.home)["keeper_pid"], signal.SIGTERM)
        eventually("it begins again", lambda: len(self.notes("slow")) == 2)
        self.finish(runs=2)

    def test_a_hold_waits_for_it(self) -> None:
        self.begin()
        self.lose_node()
        hold = self.start("hold", "--dir", self.dir, self.name)
        eventually("it is saving", lambda: hold.poll() is not None or "saving" in self.job(self.name)["waiting"])
        before = self.job(self.name)["checkpoints"]
        eventually("a cut has passed it",
                   lambda: hold.poll() is not None or self.job(self.name)["checkpoints"] > before + 1)
        self.release()
        self.assertNotIn("could not be saved", hold.communicate(timeout=PATIENCE_SECONDS)[1])
        self.troth("resume", self.name)
        self.finish(runs=1)

    def test_a_hold_stops_it_and_so_does_a_cancel(self) -> None:
        self.begin()
        self.lose_node()
        self.troth("hold", self.name)
        eventually("the hold has stopped it", lambda: not is_alive(self.first))
        self.troth("resume", self.name)
        self.await_run(2)
        self.lose_node()
        self.assertTrue(is_alive(self.first))
        self.troth("cancel", self.name)
        eventually("the cancel has stopped it", lambda: not is_alive(self.first))


class HarmlessTest(LingeringCase):
    def assert_it_begins_again(self) -> None:
        self.lose_node()
        self.assertNotIn("lingering_tasks", self.job(self.name)["history"][-1])
        eventually("it begins again", lambda: len(self.notes("slow")) == 2)
        self.finish(runs=2)

    def test_a_task_lingers_only_if_its_program_lets_it(self) -> None:
        self.begin("unasked")
        self.assert_it_begins_again()

    def test_none_lingers_beside_the_tool_of_a_suspended_coroutine(self) -> None:
        self.begin("tool")
        eventually("the tool has begun", lambda: self.notes("tool"))
        self.assert_it_begins_again()

    def test_none_lingers_beside_a_lock_of_mains(self) -> None:
        self.begin("main-lock", nodes=2)
        self.assert_it_begins_again()

    def test_none_lingers_beside_a_socket_of_mains(self) -> None:
        self.begin("main-port")
        self.assert_it_begins_again()

    def test_its_values_buffers_stay_shared(self) -> None:
        self.begin("tiles")
        self.lose_node()
        self.assertEqual(self.finish(runs=1)["attempts"], 2)

    def test_a_value_that_does_not_fit_is_made_again(self) -> None:
        self.begin("echo")
        self.lose_node()
        self.assertIn("left too little memory", self.finish(runs=2)["history"][1]["ended_because"])

    def test_it_stops_when_another_job_takes_its_machine(self) -> None:
        self.begin("spare-coordinator", machines=4, options=("--machines", "4:4"))
        status = self.status()
        lost = next(each["name"] for each in self.others() if each["name"] != status["coordinator"])
        self.kill_machines(lost)
        eventually("the job waits", lambda: "at least 4" in self.job(self.name)["waiting"])
        self.assertTrue(is_alive(self.first))
        other = self.submit_held()
        eventually("the other job runs", lambda: self.job(other)["state"] == "running")
        eventually("that has stopped it", lambda: not is_alive(self.first))
