"""Whatever decays on one disk is caught when it is used, and mended from another."""

import os
import pathlib
import shutil
import signal

from harness import BIN, SCRIPTED_NODE, ClusterTest, eventually

LATE_READER = BIN.parent / "tests/late_reader"


def decay(path: pathlib.Path, old: bytes, new: bytes) -> bool:
    """Changes the file in place, as a disk does: its size and time stay. Returns whether it had `old`."""
    before, content = path.stat(), path.read_bytes()
    with path.open("r+b") as file:
        place = content.find(old)
        while place >= 0:
            file.seek(place)
            file.write(new)
            place = content.find(old, place + 1)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    return old in content


class DamageTest(ClusterTest):
    def cached(self, machine: str, size: int) -> pathlib.Path:
        return next(path for path in self.folder(machine).glob("cache/*") if path.stat().st_size == size)

    def test_an_input_that_is_damaged_or_deleted_under_a_running_job_is_fetched_again(self) -> None:
        self.up(3)
        for size, machine, deleted in ((3_000_001, "m0", False), (3_000_002, "m1", False), (70, "m2", True)):
            (self.scratch / "mesh").write_bytes(bytes([1]) * (size - 1) + bytes([2]))
            gate = self.scratch / f"gate-{size}"
            job = self.troth("submit", "--", LATE_READER, "mesh", gate).strip()
            eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
            if deleted:
                self.cached(machine, size).unlink()
            else:
                decay(self.cached(machine, size), bytes([2]), bytes([3]))
            gate.mkdir()
            self.assertEqual(self.wait(job)["result"], str([size + 1] * 3))

    def test_a_program_that_decayed_between_jobs_is_not_run(self) -> None:
        self.up(3)
        self.assertEqual(self.wait(self.submit())["result"], "hello")
        for machine in ("m0", "m1"):
            self.assertTrue(decay(self.cached(machine, SCRIPTED_NODE.stat().st_size), b'"hello"', b'"hellp"'))
        self.assertEqual(self.wait(self.submit())["result"], "hello")

    def test_nothing_counts_from_an_attempt_whose_program_decayed_as_it_ran(self) -> None:
        self.up(2)
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        self.assertTrue(decay(self.cached("m1", SCRIPTED_NODE.stat().st_size), b'"hello"', b'"hellp"'))
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["attempts"]), ("hello", 2))
        self.assertIn("damaged", report["history"][0]["ended_because"])

    def test_a_damaged_list_of_a_checkpoints_files_gives_way_to_its_other_copy(self) -> None:
        self.up(2)
        job = self.submit_held()
        self.await_checkpoint(job)
        self.troth("down")
        indexes = list(self.folder("m1").glob(f"checkpoints/{job}/parts/*"))
        self.assertTrue(indexes and all(decay(each, b'"manifest":"a1', b'"manifest":"a3') for each in indexes))
        self.release()
        self.troth("up")
        report = self.wait(job)
        self.assertEqual(report["attempts"], 2)
        self.assertGreater(report["restored_tasks"], 0)

    def damage_record(self, machine: str, old: bytes, new: bytes) -> None:
        database = next(self.folder(machine).glob("catalog/etcd-*/member/snap/db"))
        # The record has the result before the job is done, and damage to that earlier version is never read.
        eventually("etcd has the job as done", lambda: b'"state":"done"' in database.read_bytes())
        eventually("etcd has written the record", lambda: decay(database, old, new))

    def test_a_keeper_with_a_damaged_catalog_mends_it_from_the_others(self) -> None:
        self.up(3)
        job = self.submit("--say", "seven")
        self.wait(job)
        status = self.status()
        victim = next(each["name"] for each in status["machines"] if each["name"] != status["coordinator"])
        self.damage_record(victim, b'"result":"seven', b'"result":"sever')
        others = [each["keeper_pid"] for each in status["machines"] if each["name"] != victim]
        for pid in others:
            os.kill(pid, signal.SIGSTOP)
        log = self.folder(victim) / "keeper.log"
        eventually("it has mended the record", lambda: "written again" in log.read_text())
        for pid in others:
            os.kill(pid, signal.SIGCONT)
        self.assertEqual(self.wait(job)["result"], "seven")
        self.assertEqual(self.wait(self.submit())["result"], "hello")

    def damage_every_database(self, stopped: bool) -> dict[str, str]:
        """Each in another job's record, the last in its key. Returns the jobs' results."""
        self.up(3)
        results = {self.submit("--say", text): text for text in ("seven", "eight", "three")}
        for job in results:
            self.wait(job)
        databases = list(self.dir.glob("machines/*/catalog/etcd-*/member/snap/db"))
        eventually("all have them", lambda: all(b'"result":"three' in each.read_bytes() for each in databases))
        if stopped:
            self.troth("down")
        self.damage_record("m0", b'"result":"seven', b'"result":"sever')
        self.damage_record("m1", b'"result":"eight', b'"result":#eight')
        last = list(results)[-1].encode()
        self.damage_record("m2", b"/records/job/" + last, b"/recordr/job/" + last)
        return results

    def test_a_catalog_is_rebuilt_although_no_database_is_sound(self) -> None:
        results = self.damage_every_database(stopped=True)
        self.troth("up")
        self.assertEqual({job: self.wait(job)["result"] for job in results}, results)

    def test_a_coordinator_is_elected_although_no_database_is_sound(self) -> None:
        results = self.damage_every_database(stopped=False)
        status = self.status()
        coordinator = self.machine(status["coordinator"])["keeper_pid"]
        os.kill(coordinator, signal.SIGSTOP)
        eventually("another takes over", lambda: self.status().get("term", 0) > status["term"])
        os.kill(coordinator, signal.SIGCONT)
        self.assertEqual({job: self.wait(job)["result"] for job in results}, results)


class IdentityTest(ClusterTest):
    def test_keepers_keep_out_of_another_cluster_with_their_credentials(self) -> None:
        self.up(3)
        jobs = [self.submit("--say", number) for number in range(3)]
        for job in jobs:
            self.wait(job)
        address = self.machine("m0")["address"]
        self.troth("down")
        other = ("--dir", self.scratch / "other")
        founding = ("--credentials", self.dir / "credentials", "--listen", address, "--machines", 1)
        self.succeed("keeper", *other, *founding, "--name", "trial", "--detach")
        for name in ("m1", "m2"):
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
        log = self.folder("m1") / "keeper.log"
        eventually("they have met", lambda: "belongs to another cluster" in log.read_text())
        self.troth("down")
        self.assertNotIn("m1", self.succeed("status", *other))
        self.succeed("down", *other)
        self.troth("up")
        self.assertEqual([self.troth("result", job) for job in jobs], ["0\n", "1\n", "2\n"])

    def test_a_copy_of_a_running_keepers_folder_is_refused(self) -> None:
        for machines in (1, 2):
            self.dir = self.scratch / f"cluster-of-{machines}"
            self.up(machines)
            passing = shutil.ignore_patterns("*.new", ".draft-*")  # which may go between the listing and the copy
            clone = shutil.copytree(self.folder("m0"), self.scratch / f"clone-{machines}", ignore=passing)
            self.assert_refused("is a copy of the folder of m0", "keeper", "--dir", clone, "--restored", "--detach")
            self.assertEqual(self.wait(self.submit())["attempts"], 1)

    def test_a_keeper_that_wakes_to_find_its_clone_in_its_place_stops(self) -> None:
        self.up(3)
        status = self.status()
        original = next(each for each in status["machines"] if each["name"] != status["coordinator"])
        os.kill(original["keeper_pid"], signal.SIGSTOP)
        # By then no thread of it is still in the middle of renaming a file.
        eventually("it is given up", lambda: self.machine(original["name"])["state"] == "down")
        clone = shutil.copytree(
            original["dir"], self.scratch / "clone", ignore=shutil.ignore_patterns("etcd-*")
        )
        self.succeed("keeper", "--dir", clone, "--restored", "--detach")
        eventually("the clone is in", lambda: self.machine(original["name"])["dir"] == str(clone))
        os.kill(original["keeper_pid"], signal.SIGCONT)
        eventually("the original has stopped", lambda: original["keeper_pid"] not in self.processes())
        self.assertEqual(self.wait(self.submit())["result"], "hello")

    def test_forget_must_be_forced_to_strand_a_result(self) -> None:
        self.up(5)
        job = self.submit()
        holders = [copy["machine"] for copy in self.wait(job)["result_copies"]]
        self.kill_machines(*holders)
        eventually("both are down", lambda: all(self.machine(name)["state"] == "down" for name in holders))
        self.assert_refused(job, "forget", "--dir", self.dir, holders[0])
        self.troth("forget", "--force", holders[0])
        self.assert_refused(job, "forget", "--dir", self.dir, holders[1])
        self.assertEqual(len(self.status()["machines"]), 4)
        self.troth("forget", "--force", holders[1])
        self.assertEqual(len(self.status()["machines"]), 3)
