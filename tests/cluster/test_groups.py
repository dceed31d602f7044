"""Groups on a cluster: a fault, a slow machine or another job disturbs only the systems that it touches."""

import os
import pathlib
import shutil
import signal
import subprocess
from typing import Any, NamedTuple

from harness import BIN, ClusterTest, eventually

PROGRAM = BIN.parent / "tests" / "chaos_job"


class Sighting(NamedTuple):
    run: str  # changes only if the system starts afresh
    folder: pathlib.Path  # of its processes

    @property
    def machine(self) -> str:
        return self.folder.parts[-4]


class GroupTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.steps = 20
        self.gate = self.scratch / "gate"
        self.environment["TROTH_CHECKPOINT_MS"] = "200"

    def submit_systems(self, count: int, kind: str = "systems") -> str:
        self.command = [PROGRAM, kind, 7, self.steps, count]
        return self.troth("submit", "--", *self.command, 10, "-", self.gate).strip()

    def sight(self, system: int) -> Sighting:
        """Where the system is held at the gate, from now on."""
        note = self.scratch / f"gate.{system}"
        note.unlink(missing_ok=True)
        eventually(f"system {system} runs", note.exists)
        run, folder = note.read_text().split(" ", 1)
        return Sighting(run, pathlib.Path(folder))

    def await_move(self, system: int, before: Sighting) -> Sighting:
        eventually(f"system {system} moves", lambda: self.sight(system).folder != before.folder)
        return self.sight(system)

    def stores(self, seen: Sighting) -> list[pathlib.Path]:
        """The folders that have a committed checkpoint of it."""
        name = seen.folder.parent.name.split(".")[0]
        return [note.parent for note in self.dir.glob(f"machines/*/checkpoints/{name}/group")]

    def hold_systems(self, machines: int, count: int) -> tuple[str, list[Sighting]]:
        self.up(machines)
        self.troth("ready", "--machines", machines)
        self.gate.mkdir()
        job = self.submit_systems(count)
        eventually("the trunk narrows", lambda: (self.job(job)["groups"] or {}).get("trunk_machines") == 1)
        self.await_checkpoint(job)
        seen = [self.sight(system) for system in range(count)]
        eventually("each has two copies", lambda: all(len(self.stores(each)) >= 2 for each in seen))
        return job, seen

    def finish(self, job: str) -> Any:
        if self.gate.exists():
            self.gate.rmdir()
        report = self.wait(job)
        self.assertEqual((report["result"], report["leaked_promises"]), (self.succeed_directly(), 0))
        self.assertEqual(report["groups"]["given_up"], "")
        folders = [self.folder(each["name"]) for each in self.status()["machines"] if each["state"] == "up"]
        for pattern in ("checkpoints/*/", "work/*.bundles", "work/*.offered"):
            eventually("its files go", lambda: not any(list(folder.glob(pattern)) for folder in folders))
        return report

    def succeed_directly(self) -> str:
        return subprocess.check_output([*map(str, self.command), "0"], text=True).split()[-1]


class GroupLossTest(GroupTest):
    def test_a_loss_stops_only_the_system_on_that_machine_even_if_it_has_the_root(self) -> None:
        job, seen = self.hold_systems(7, 5)
        for victim in (max(each.machine for each in seen), "m0"):
            eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
            self.kill_machines(victim)
            self.await_checkpoint(job)
            for system, before in enumerate(seen):
                seen[system] = self.await_move(system, before) if before.machine == victim else self.sight(system)
                self.assertEqual(seen[system].run, before.run)
                self.assertEqual(seen[system].folder == before.folder, before.machine != victim)
        self.finish(job)

    def test_a_group_of_several_machines_has_checkpoints_of_its_own(self) -> None:
        job, seen = self.hold_systems(6, 2)
        system = next(index for index, each in enumerate(seen) if each.machine != "m0")
        self.assertTrue(all(each["node_pids"] for each in self.status()["machines"]))
        self.kill_machines(seen[system].machine)
        self.assertEqual(self.await_move(system, seen[system]).run, seen[system].run)
        self.assertEqual(self.sight(1 - system), seen[1 - system])
        self.finish(job)

    def test_a_checkpoint_that_is_lost_altogether_sends_only_its_own_group_to_the_start(self) -> None:
        job, seen = self.hold_systems(5, 3)
        system = next(index for index, each in enumerate(seen) if each.machine != "m0")
        keeper = self.machine(seen[system].machine)["keeper_pid"]
        dispatcher = self.machine("m0")["keeper_pid"]
        os.kill(dispatcher, signal.SIGSTOP)
        os.kill(keeper, signal.SIGKILL)
        for store in self.stores(seen[system]):
            shutil.rmtree(store.rename(self.scratch / "lost"), ignore_errors=True)
        os.kill(dispatcher, signal.SIGCONT)
        self.assertNotEqual(self.await_move(system, seen[system]).run, seen[system].run)
        self.assertEqual([self.sight(each) == seen[each] for each in range(3)].count(True), 2)
        self.finish(job)

    def test_groups_outlast_the_whole_cluster(self) -> None:
        job, seen = self.hold_systems(3, 3)
        self.troth("down")
        self.troth("up")
        self.assertEqual([self.sight(each).run for each in range(3)], [each.run for each in seen])
        self.finish(job)


class GroupMoveTest(GroupTest):
    def test_a_begun_system_leaves_a_slow_machine(self) -> None:
        self.steps = 400
        job, seen = self.hold_systems(3, 3)
        (self.scratch / "gate.slow").write_text(f"{self.folder('m2')}/")
        self.assertGreaterEqual(self.finish(job)["groups"]["moved"], 1)
        self.assertEqual(self.troth("logs", job).count("begins"), 3)

    def test_an_urgent_job_and_a_hold_lose_no_system(self) -> None:
        job, seen = self.hold_systems(3, 3)
        self.wait(self.submit(options=("--priority", 5, "--machines", 1)))
        self.assertEqual([self.sight(each) == seen[each] for each in range(3)].count(True), 2)
        self.troth("hold", job)
        eventually("no node is left", lambda: not any(each["node_pids"] for each in self.status()["machines"]))
        self.troth("resume", job)
        self.assertEqual([self.sight(each).run for each in range(3)], [each.run for each in seen])
        self.finish(job)


class OneJobTest(GroupTest):
    def test_the_report_and_the_logs_cover_every_group(self) -> None:
        self.up(3)
        job = self.submit_systems(12)
        report = self.finish(job)
        self.assertEqual((report["groups"]["done"], report["machines"]), (12, 3))
        self.assertEqual(report["tasks"], 5 + 12 * (2 * 20 + 5))
        logs = self.troth("logs", job)
        self.assertTrue(all(f"system {system} begins" in logs for system in range(12)), logs)

    def test_errors_are_those_of_a_job_without_groups(self) -> None:
        self.up(3)
        for trouble, words in (("throw", "singular; thrown for"), ("crash", "SIGABRT"), ("deadlock", "'ouroboros'")):
            self.assertIn(words, self.wait(self.submit_systems(3, f"systems-{trouble}"), "failed")["error"])

    def test_cancelling_ends_every_group(self) -> None:
        job, _ = self.hold_systems(3, 3)
        nodes = {pid for each in self.status()["machines"] for pid in each["node_pids"]}
        self.assertEqual(len(nodes), 4)
        self.troth("cancel", job)
        eventually("they end", lambda: not any(pathlib.Path(f"/proc/{pid}").exists() for pid in nodes))
        eventually("their files go", lambda: not list(self.dir.glob("machines/*/checkpoints/*/")))
