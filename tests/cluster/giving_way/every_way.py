"""Takes a half-done H-LU through every way of giving way, and prints what each cost.

Each test needs 800 CPU-seconds, so the suite leaves them out. Run them from this folder, with TROTH_BIN set:
PYTHONPATH=..:../../launching:../../support python3 -m unittest every_way </dev/null
"""

import contextlib
import json
import os
import signal
import time
from typing import Any, Iterator

import harness
import test_slurm
from harness import BIN, eventually
from test_giving_way import RaceCase

harness.PATIENCE_SECONDS = 900
PROBLEM = ("--profile", "medium", "--seed", "1")
DIGEST = "b9879c25cf1c831a"  # from troth-hlu-check
SHAPE = ("--nodes", 1, "--workers", 1, "--memory", "1G")


def running_attempt(job: Any) -> Any:
    last = (job.get("history") or [{}])[-1]
    return last if last.get("running_at") and not last["ended_at"] else {}


def unsaved_seconds(history: list[Any]) -> list[float]:
    """How long each attempt went on after the checkpoint that the next began from."""
    return [
        round(max(0, old["ended_at"] - max(new["checkpoint_at"] or 0, old["running_at"] or old["ended_at"])), 1)
        for old, new in zip(history, history[1:])
    ]


class MediumTest(RaceCase):
    @contextlib.contextmanager
    def row(self, name: str, machines: int) -> Iterator[None]:
        before, began = self.job("lu"), time.monotonic()
        yield
        eventually(f"it runs on {machines}", lambda: self.runs_on(machines))
        after = self.job("lu")
        attempts = after["attempts"] - before["attempts"]
        history = after["history"][-attempts - 1 :]
        print(f"{name}: from progress {before['progress']}, runs on {machines} after {time.monotonic() - began:.1f} s, "
              f"{attempts} new attempts, unsaved {unsaved_seconds(history)} s, "
              f"{[each['ended_because'] for each in history[:-1]]}", flush=True)

    def runs_on(self, machines: int) -> bool:
        job = self.job("lu")
        self.assertNotIn(job.get("state"), ("done", "failed"), "it has ended too soon: use fewer cores")
        return bool(running_attempt(job).get("machines") == machines)

    def most_needed(self, count: int) -> list[Any]:
        status = self.settle()
        up = [each for each in status["machines"] if each["state"] == "up"]
        first = [status["coordinator"], *status["catalog"]["holders"], *(each["name"] for each in up)]
        return sorted(up, key=lambda each: first.index(each["name"]))[:count]

    def take_away(self, machines: list[Any]) -> None:
        """SIGTERM, SIGKILL 30 s later, and the disks go too."""
        pids, began = {each["keeper_pid"] for each in machines}, time.monotonic()
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        eventually("they have stopped", lambda: not pids & set(self.processes()) or time.monotonic() > began + 30)
        late = pids & set(self.processes())
        print(f"{len(late)} keepers are left after {time.monotonic() - began:.1f} s")
        for pid in late:
            os.kill(pid, signal.SIGKILL)
        self.wipe(*(each["name"] for each in machines))

    def test_one_cluster(self) -> None:
        self.troth("up", "--machines", 16, *SHAPE)
        earlier = self.wait(self.submit())["id"]
        self.troth("submit", "--id", "lu", "--machines", "4:40", "--", BIN / "troth-hlu", *PROBLEM)
        eventually("it is half done", lambda: time.sleep(1) or (self.job("lu").get("progress") or 0) > 0.5)
        leaving = self.most_needed(8)
        with self.row("notice to 8 of 16", 8):
            self.take_away(leaving)
        with self.row("they return", 16):
            self.troth("up")
        with self.row("an urgent job", 16):
            urgent = self.wait(self.submit(options=("--priority", 1, "--machines", "2:4")))
            print("the urgent job started after", urgent["start_seconds"])
        leaving = self.most_needed(8)
        with self.row("retiring 8 of 16", 8):
            self.troth("retire", *(each["name"] for each in leaving))
        with self.row("hold, down and up", 32):
            self.troth("hold", "lu")
            eventually("its memory is free", lambda: not any(each["node_pids"] for each in self.status()["machines"]))
            self.troth("down")
            self.troth("up", "--machines", 40)  # less the retired ones
            self.troth("resume", "lu")
        with self.row("adding 1 to 32", 33):
            self.add("new")
        dead = self.most_needed(2)[1]["name"]
        with self.row("replacing a dead machine, and rekey", 33):
            self.kill_machines(dead)
            eventually("it is down", lambda: self.machine(dead)["state"] == "down")
            self.add("newer")
            eventually("it has left the list", lambda: dead not in self.names())
            self.troth("rekey")
        report = self.wait("lu")
        print(report["tasks_rerun"], "of", report["tasks"], "tasks ran again")
        self.assertEqual((report["result"], self.troth("result", earlier)), (DIGEST, "hello\n"))
        self.assertNotIn(0, [attempt["checkpoint"] for attempt in report["history"][1:]])


class MediumUnderSlurmTest(test_slurm.SlurmTest):
    def look(self, allocation: str) -> Any:
        time.sleep(1)
        status = json.loads(self.ada(f"troth status --json --dir troth-slurm-{allocation}").stdout or "{}")
        return (status.get("jobs") or [{}])[0]

    def await_progress(self, allocation: str, least: float) -> None:
        eventually(f"it has passed {least}", lambda: (self.look(allocation).get("progress") or 0) > least)

    def end_allocation(self, allocation: str, command: str) -> int:
        """Gives the most finished tasks that the job was seen to have."""
        most = self.look(allocation)["tasks"]
        self.lab("sh", "root", "login", command).check_returncode()
        while job := self.look(allocation):
            most = max(most, job["tasks"])
        return int(most)

    def assert_restored(self, row: str, allocation: str, tasks: int) -> None:
        restored = eventually("it runs", lambda: running_attempt(self.look(allocation)))["restored_tasks"]
        print(f"{row}: {tasks} tasks were seen finished, and {restored} were restored", flush=True)
        with self.subTest(row):
            self.assertGreaterEqual(restored, tasks)

    def test_three_allocations(self) -> None:
        job, start = f"{test_slurm.NAMED} -- troth-hlu {' '.join(PROBLEM)}", f"trap : TERM; {test_slurm.SRUN}"
        start = f"unset TROTH_CHECKPOINT_MS; {start}"
        self.batch(job, start=start)
        self.await_progress("1.0.0", 0.45)
        tasks = self.end_allocation("1.0.0", "scontrol update JobId=1 TimeLimit=1")
        self.batch(job, "--nodes=3 --requeue", start)
        self.assert_restored("the time limit", "2.0.0", tasks)
        tasks = self.end_allocation("2.0.0", "scontrol requeue 2")  # as a preemption does
        eventually("it is queued", lambda: self.ada("squeue --noheader --states=pending").stdout)
        self.lab("sh", "root", "login", "scontrol update JobId=2 StartTime=now")
        self.assert_restored("a requeue", "2.*.1", tasks)
        self.await_end()
        (path,) = self.home.glob("troth-2*/report.json")
        self.assertEqual(json.loads(path.read_text())["result"], DIGEST)
