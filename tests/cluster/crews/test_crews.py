"""A job with groups, as its machines and the width of its trunk change."""

import os
import signal

import test_groups
from harness import BIN, ClusterTest, eventually


class CrewTest(test_groups.GroupTest):
    def await_groups(self, job: str, **figures: int) -> None:
        eventually(f"it has {figures}", lambda: figures.items() <= (self.job(job).get("groups") or {}).items())

    def await_catalog(self) -> None:
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])


class TrunkTest(CrewTest):
    def parts_on(self, job: str, machines: set[str]) -> list[tuple[int, str]]:
        """The time and machine of each part, or none if one was removed meanwhile."""
        pattern = f"checkpoints/{job}/parts/*"
        try:
            return [(part.stat().st_mtime_ns, name) for name in machines for part in self.folder(name).glob(pattern)]
        except FileNotFoundError:
            return []

    def test_a_narrow_trunk_gets_another_spare_with_no_restart(self) -> None:
        job, _ = self.hold_systems(7, 2)
        others = {f"m{index}" for index in range(1, 7)}
        for _ in range(2):
            self.await_catalog()
            self.await_checkpoint(job)
            spare = max(eventually("its copies are seen", lambda: self.parts_on(job, others)))[1]
            others.remove(spare)
            self.kill_machines(spare)
            eventually("it is given up", lambda: self.job(job).get("machines") == len(others) + 1)
            # The first two may have been copied before the loss.
            for _ in range(3):
                self.await_checkpoint(job)
            self.assertNotIn(f"{spare} was lost", [each["ended_because"] for each in self.job(job)["history"]])
        self.await_catalog()
        self.kill_machines("m0")
        eventually("it is given up", lambda: self.job(job).get("machines") == len(others))
        self.assertGreater(self.finish(job)["restored_tasks"], 0)

    def test_a_narrow_trunk_counts_all_its_machines_and_takes_them_back_for_plain_tasks(self) -> None:
        self.up(3)
        self.troth("ready", "--machines", 3)
        gates = {1: self.gate, 3: self.gate.with_suffix(".wide")}
        for gate in gates.values():
            gate.mkdir()
        job = self.troth("submit", "--", BIN.parent / "tests/phases", self.gate).strip()
        for width, gate in gates.items():
            self.await_groups(job, trunk_machines=width)
            gate.rmdir()
        self.assertEqual(self.wait(job)["result"], "3")

    def test_a_final_cut_that_is_refused_is_tried_again_without_waiting_for_the_interval(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "600000"
        self.up(2)
        self.gate.mkdir()
        job = self.troth("submit", "--machines", 1, "--", BIN.parent / "tests/phases", self.gate).strip()
        eventually("it runs", lambda: self.job(job)["tasks"] > 0)
        store = self.folder("m1") / "checkpoints" / job
        eventually("its spare has a folder", store.exists)
        away = store.rename(self.scratch / "away")
        hold = self.start("hold", "--dir", self.dir, job)
        eventually("its copy is refused", lambda: "cannot save" in (self.folder("m0") / "keeper.log").read_text())
        away.rename(store)
        hold.communicate()
        eventually("it is held", lambda: self.job(job)["state"] == "held")
        self.assertEqual(self.job(job)["checkpoints"], 1)

    def test_systems_leave_machines_that_retire_or_have_notice_and_keep_their_work(self) -> None:
        job, seen = self.hold_systems(6, 4)
        self.await_catalog()
        self.troth("retire", max(each.machine for each in seen))
        self.await_catalog()
        root = self.machine("m0")["keeper_pid"]
        os.kill(root, signal.SIGTERM)
        eventually("the root's machine has stopped", lambda: root not in self.processes())
        self.assertEqual([self.sight(system).run for system in range(4)], [each.run for each in seen])
        self.finish(job)


class GatheredTest(ClusterTest):
    def test_a_job_that_fits_without_groups_fits_after_their_results_have_come(self) -> None:
        self.up(4, "--memory", "128M")
        self.troth("ready", "--machines", 4)
        for how in ("unmarked", "marked"):
            job = self.troth("submit", "--", BIN.parent / "tests/gathered_results", how).strip()
            self.attempt("wait", "--dir", self.dir, job)
            self.assertEqual(self.job(job)["state"], "done", f"when {how}: {self.job(job)['error']}")


class ForemanTest(CrewTest):
    def test_every_machine_of_a_crew_that_has_foremen_works_and_so_do_those_that_come_later(self) -> None:
        del self.environment["TROTH_CHECKPOINT_MS"]
        self.up(36, "--memory", "256M")
        self.gate.mkdir()
        job = self.submit_systems(100)
        self.await_groups(job, running=36, trunk_machines=1)
        self.up(40, "--memory", "256M")
        self.await_groups(job, running=40)
        self.await_catalog()
        self.kill_machines("m0")
        self.await_groups(job, running=39)
        self.finish(job)
