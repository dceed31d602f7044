"""Jobs finish, from their checkpoints, whatever happens to nodes and machines."""

import os
import shutil
import signal

from harness import ClusterTest, eventually


class RecoveryCase(ClusterTest):
    def begin(self, machines: int, *options: object) -> str:
        self.up(machines)
        job = self.submit_held(options=options)
        self.await_checkpoint(job)
        return job

    def assert_resumed(self, job: str) -> None:
        self.release()
        report = self.wait(job)
        self.assertEqual(report["result"], "hello")
        self.assertGreater(report["attempts"], 1)
        rounds = self.first_rounds(job)
        self.assertTrue(all(rounds[attempt] > 0 for attempt in rounds if attempt > 1), rounds)

    def bystander(self) -> str:
        status = self.status()
        return str(next(each["name"] for each in status["machines"] if each["name"] != status["coordinator"]))


class NodeFaultTest(RecoveryCase):
    def test_killed_node(self) -> None:
        job = self.begin(1)
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        self.await_checkpoint(job, attempt=2)
        self.assert_resumed(job)

    def test_stopped_node(self) -> None:
        job = self.begin(2)
        pid = self.node_pid("m1")
        os.kill(pid, signal.SIGSTOP)
        self.await_checkpoint(job, attempt=2)
        self.assertNotIn(pid, self.processes())
        self.assert_resumed(job)

    def test_a_task_that_always_crashes_fails_the_job_by_name(self) -> None:
        self.up(2)
        report = self.wait(self.submit("--crash", "--rounds", 99), "failed")
        self.assertEqual(report["attempts"], 3)
        self.assertIn("the promise 'pivot'", report["error"])

    def test_one_broken_link_benches_one_of_its_ends(self) -> None:
        self.up(3)
        report = self.wait(self.submit("--cut", "m1", "m2"))
        self.assertEqual((report["attempts"], report["machines"]), (2, 2))

    def test_a_node_that_waits_for_a_core_is_not_taken_for_a_broken_link(self) -> None:
        self.up(3)
        fed = self.scratch / "fed"
        job = self.submit("--cut", "m1", "m2", "--starves-until", fed)
        log = self.folder("m1") / "keeper.log"
        eventually("it has been excused often", lambda: log.read_text().count("the nodes of m2 are late") >= 4)
        self.assertEqual(self.job(job)["attempts"], 1)
        fed.touch()
        report = self.wait(job)
        self.assertEqual((report["attempts"], report["machines"]), (2, 2))

    def corrupt_and_restart(self, job: str, *machines: str) -> None:
        node = self.node_pid("m0")
        for machine in machines:
            with open(self.folder(machine) / "checkpoints" / job / "files/a1-d1.values", "r+b") as values:
                values.write(b"damage")
        os.kill(node, signal.SIGKILL)
        self.await_checkpoint(job, attempt=3)

    def test_a_corrupt_checkpoint_file_falls_back_to_its_other_copy(self) -> None:
        job = self.begin(2)
        os.kill(self.node_pid("m1"), signal.SIGSTOP)  # so that it cannot checksum the damage
        self.corrupt_and_restart(job, "m1")
        self.assert_resumed(job)

    def test_a_one_machine_job_moves_to_its_sound_copy(self) -> None:
        job = self.begin(2, "--machines", 1)
        node = self.node_pid("m0")
        os.kill(node, signal.SIGSTOP)
        (self.folder("m0") / "checkpoints" / job / "files/a1-d0.values").unlink()
        os.kill(node, signal.SIGKILL)
        self.await_checkpoint(job, attempt=2)
        self.assert_resumed(job)

    def test_two_corrupt_copies_fall_back_to_the_root(self) -> None:
        job = self.begin(2)
        os.kill(self.node_pid("m1"), signal.SIGSTOP)
        self.corrupt_and_restart(job, "m0", "m1")
        self.release()
        report = self.wait(job)
        self.assertEqual(self.first_rounds(job)[report["attempts"]], 0)
        self.assertEqual((report["history"][-1]["checkpoint"], report["history"][-1]["restored_tasks"]), (0, 0))

    def test_old_checkpoint_files_are_removed(self) -> None:
        job = self.begin(2)
        eventually("ten checkpoints commit", lambda: self.job(job)["checkpoints"] >= 10)
        eventually(
            "the first are gone", lambda: not list(self.dir.glob("machines/*/checkpoints/*/files/*-e[1-8].*"))
        )


class MachineFaultTest(RecoveryCase):
    def test_lost_machine(self) -> None:
        job = self.begin(3)
        victim = self.machine(self.bystander())
        self.kill_machines(victim["name"])
        self.await_checkpoint(job, attempt=2)
        self.assertNotIn(victim["node_pids"][0], self.processes())
        self.assertEqual(self.machine(victim["name"])["state"], "down")
        self.assert_resumed(job)

    def test_the_history_tells_of_a_silent_machine_and_then_of_a_lost_coordinator(self) -> None:
        job = self.begin(5)
        victim = self.machine(self.bystander())
        os.kill(victim["keeper_pid"], signal.SIGSTOP)
        self.await_checkpoint(job, attempt=2)
        coordinator = self.status()["coordinator"]
        self.kill_machines(coordinator)
        self.await_checkpoint(job, attempt=3)
        self.release()
        history = self.wait(job)["history"]
        self.assertEqual(
            [(each["attempt"], each["machines"], each["ended_because"]) for each in history],
            [(1, 5, f"{victim['name']} was lost"), (2, 4, "the coordinator changed"), (3, 3, "the job is done")],
        )
        self.assertEqual({each["attempt"]: each["restored_tasks"] for each in history}, self.first_rounds(job))
        first, second, third = history
        self.assertTrue(0 == first["checkpoint"] < second["checkpoint"] < third["checkpoint"], history)
        self.assertEqual((first["lost"]["names"], second["lost"]["names"]), ([victim["name"]], [coordinator]))
        self.assertIsNone(third["lost"])
        # The silence that it takes to be given up is not counted as hearing from it.
        self.assertTrue(first["began_at"] < first["lost"]["last_heard_at"] < first["lost"]["given_up_at"] - 1, history)
        self.assertTrue(first["began_at"] < second["lost"]["last_heard_at"] <= second["ended_at"], history)
        moments = [first["began_at"], first["running_at"], second["checkpoint_at"], first["ended_at"]]
        moments += [second["began_at"], second["running_at"], third["checkpoint_at"], second["ended_at"]]
        moments += [third["began_at"], third["running_at"], third["ended_at"]]
        self.assertEqual(moments, sorted(moments))

    def test_lost_coordinator(self) -> None:
        job = self.begin(3)
        with self.start("wait", "--dir", self.dir, job) as waiter:
            self.kill_machines(self.status()["coordinator"])
            self.await_checkpoint(job, attempt=2)
            self.assert_resumed(job)
            self.assertEqual(waiter.communicate()[0], "hello\n")

    def test_a_paused_coordinator_is_replaced_and_then_returns(self) -> None:
        job = self.begin(3)
        old = self.machine(self.status()["coordinator"])
        os.kill(old["keeper_pid"], signal.SIGSTOP)
        self.await_checkpoint(job, attempt=2)
        os.kill(old["keeper_pid"], signal.SIGCONT)
        eventually("its old node is gone", lambda: old["node_pids"][0] not in self.processes())
        eventually("it is up", lambda: self.machine(old["name"])["state"] == "up")
        self.assertNotEqual(self.status()["coordinator"], old["name"])
        self.assert_resumed(job)

    def test_a_short_pause_costs_nothing(self) -> None:
        job = self.begin(3)
        pid = self.machine(self.bystander())["keeper_pid"]
        os.kill(pid, signal.SIGSTOP)
        self.status()
        os.kill(pid, signal.SIGCONT)
        self.await_checkpoint(job)
        self.release()
        self.assertEqual(self.wait(job)["attempts"], 1)

    def test_a_machine_that_returns_with_an_empty_disk_is_used_again(self) -> None:
        job = self.begin(3)
        self.kill_machines("m0")
        self.await_checkpoint(job, attempt=2)
        shutil.rmtree(self.folder("m0"))
        self.troth("up")
        eventually("it has nodes", lambda: self.machine("m0")["node_pids"])
        self.assert_resumed(job)

    def test_a_one_machine_job_resumes_from_its_second_copy(self) -> None:
        job = self.begin(3, "--machines", 1)
        self.kill_machines("m0")
        self.await_checkpoint(job, attempt=2)
        self.assert_resumed(job)

    def test_every_machine_dies_at_once(self) -> None:
        job = self.begin(3)
        self.kill_machines("m0", "m1", "m2")
        eventually("nothing is left", lambda: not self.processes())
        for machine in ("m2", "m1", "m0"):
            self.succeed("keeper", "--dir", self.folder(machine), "--detach")
        self.await_checkpoint(job, attempt=2)
        self.assert_resumed(job)

    def test_two_machines_wait_for_each_other_and_say_why(self) -> None:
        job = self.begin(2)
        victim = self.bystander()
        self.kill_machines(victim)
        self.release()
        eventually("status says why", lambda: victim in self.job(job)["waiting"])
        self.succeed("keeper", "--dir", self.folder(victim), "--detach")
        self.assertEqual({copy["machine"] for copy in self.wait(job)["result_copies"]}, {"m0", "m1"})


class DoubleFaultTest(RecoveryCase):
    def test_a_job_waits_for_both_holders_of_a_part_to_return(self) -> None:
        self.up(8)
        job = self.submit_held()
        eventually("it has much to lose", lambda: self.job(job)["seconds"] > 15)
        self.kill_machines("m3", "m7")
        eventually("status says why", lambda: "are down may have" in self.job(job)["waiting"])
        self.succeed("keeper", "--dir", self.folder("m7"), "--detach")
        self.await_checkpoint(job)
        self.assert_resumed(job)

    def test_a_job_starts_over_when_both_holders_stay_away(self) -> None:
        job = self.begin(8)
        self.kill_machines("m3", "m7")
        self.await_checkpoint(job, attempt=2)
        self.release()
        self.assertEqual(self.first_rounds(job)[self.wait(job)["attempts"]], 0)
