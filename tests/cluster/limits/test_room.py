"""A copy goes to whichever machine has room for it."""

import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import time
import unittest

from harness import BIN, eventually
from isolation import isolate, shell
from site_etcd import SiteEtcd
from test_isolated import IsolatedCase


class RoomCase(IsolatedCase):
    def leave_room(self, name: str, room: int) -> None:
        disk = os.statvfs(self.folder(name))
        used = (disk.f_blocks - disk.f_bavail) * disk.f_frsize
        shell(f"mount -o remount,size={used + room} {self.folder(name)}")

    def await_one_copy(self) -> str:
        """Returns a job whose result is the number of its attempt, for which only m0 has room."""
        self.wait(self.submit())
        for name in self.names[1:]:
            self.leave_room(name, 36 << 20)
        job = self.submit("--say", "{attempt}", "--repeat", 10_000_000, options=("--no-checkpoints",))
        eventually("it waits", lambda: "the result needs two copies" in self.job(job)["waiting"])
        return job

    def large_files(self, name: str, job: str) -> list[pathlib.Path]:
        return [file for file in self.folder(name).glob(f"kept/*/{job}.*") if file.stat().st_size > 10_000_000]

    def stop_with_one_copy(self) -> tuple[str, pathlib.Path]:
        """Returns such a job, and m0's copy of its result."""
        job = self.await_one_copy()
        self.troth("down")
        for name in self.names[1:]:
            self.leave_room(name, 200 << 20)
        (copy,) = self.large_files("m0", job)
        return job, copy

    def start_keepers(self, *names: str) -> None:
        for name in names:
            keeper = [BIN / "troth", "keeper", "--dir", self.folder(name), "--detach"]
            subprocess.check_output(["nsenter", f"--net=/run/netns/{name}", *keeper], env=self.environment)


class LateHoldersTest(RoomCase):
    """The cluster stops when a result has both copies, and the catalog has yet to hear that its job is done."""

    def keeper_options(self) -> tuple[object, ...]:
        self.site = SiteEtcd(self, 7100, "10.0.0.254")
        return self.site.options

    def setUp(self) -> None:
        super().setUp()
        self.up_apart(4)
        self.late = self.await_one_copy()

    def stall_the_record(self) -> None:
        log = self.folder(self.status()["coordinator"]) / "keeper.log"
        self.site.process.send_signal(signal.SIGSTOP)
        self.leave_room("m3", 200 << 20)
        eventually("the last write has begun", lambda: f"job {self.late} is done" in log.read_text())

    def stop_before_the_record(self) -> pathlib.Path:
        """Returns m0's copy. The other is on m3, and the result is the number of its attempt."""
        (copy,) = self.large_files("m0", self.late)
        self.stall_the_record()
        self.site.stop()
        self.clean_up()
        eventually("the keepers are gone", lambda: not self.processes())
        self.site.start()
        for name in ("m1", "m2"):
            self.leave_room(name, 200 << 20)
        # Which machines have the program is a matter of chance, and it must outlast the result's.
        inputs = [file for file in self.dir.glob(f"machines/*/kept/*/{self.late}.*") if file.name != copy.name]
        (self.folder("m1") / "kept/node0").mkdir(parents=True, exist_ok=True)
        for file in inputs:
            (self.folder("m1") / "kept/node0" / file.name).write_bytes(file.read_bytes())
        self.given = set(self.attempt("result", "--dir", self.dir, self.late)[1][:1])
        return copy

    def assert_one_result(self) -> None:
        result = self.wait(self.late)["result"][0]
        self.assertEqual(self.given | {result}, {result}, "the job has given two results")
        self.clean_up()
        self.assertEqual(self.troth("result", self.late)[0], result)

    def test_what_a_job_has_spent_does_not_fall_while_its_end_is_being_recorded(self) -> None:
        spent = eventually("it has spent some", lambda: self.job(self.late)["cpu_seconds"])
        self.stall_the_record()
        self.assertGreaterEqual(self.job(self.late)["cpu_seconds"], spent)

    def test_a_job_has_one_result_though_one_copy_is_lost_and_the_others_machine_is_late(self) -> None:
        self.stop_before_the_record().unlink()
        self.start_keepers("m0", "m1", "m2")
        self.assert_one_result()

    def test_a_job_has_one_result_though_the_machines_with_its_copies_are_given_up(self) -> None:
        self.stop_before_the_record()
        self.start_keepers("m1", "m2")
        forget = ("forget", "--dir", self.dir, "--force", "m0", "m3")
        eventually("they are forgotten", lambda: self.attempt(*forget)[0] == 0)
        self.assert_one_result()

    def test_a_job_has_one_result_and_lets_others_pass_while_the_machines_with_its_copies_are_late(self) -> None:
        self.stop_before_the_record()
        self.start_keepers("m1", "m2")
        self.wait(self.submit())
        self.start_keepers("m0", "m3")
        self.assert_one_result()


class RoomTest(RoomCase):
    def test_the_only_machines_with_room_get_the_copies(self) -> None:
        self.up_apart(12, disk="300m")
        coordinator = self.status()["coordinator"]
        roomy = {"m0", "m1" if coordinator == "m0" else coordinator}
        for name in set(self.names) - roomy:
            self.leave_room(name, 36 << 20)
        for number in range(6):
            options = ("--id", f"job{number}", "--machines", 1, "--no-checkpoints")
            report = self.wait(self.submit("--repeat", 2_000_000, options=options))
            self.assertEqual({copy["machine"] for copy in report["result_copies"]}, roomy)

    def fill(self, name: str) -> None:
        with contextlib.suppress(OSError), open(self.folder(name) / "filler", "wb", buffering=0) as filler:
            self.leave_room(name, 1 << 20)
            while True:
                filler.write(bytes(4096))

    def test_a_result_is_given_while_one_of_two_disks_is_full(self) -> None:
        self.up_apart(2)
        job = self.submit()
        self.wait(job)
        self.fill("m1")
        self.assertEqual(self.troth("result", job), "hello\n")
        self.attempt("submit", "--dir", self.dir, "--timeout", 3, *self.scripted())  # a write that m1 cannot take
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_a_stopped_cluster_gives_no_result_for_a_job_that_was_cancelled_with_one_copy(self) -> None:
        self.up_apart(2)
        self.wait(self.submit())
        self.leave_room("m1", 36 << 20)
        job = self.submit("--repeat", 2_000_000, options=("--no-checkpoints",))
        eventually("it waits", lambda: "the result needs two copies" in self.job(job)["waiting"])
        (copy,) = (file for file in self.folder("m0").glob(f"kept/*/{job}.*") if file.stat().st_size > 10_000_000)
        content = copy.read_bytes()
        self.troth("cancel", job)
        self.troth("down")
        copy.write_bytes(content)  # if it was released in time
        self.assert_refused("was deleted", "result", "--dir", self.dir, job)

    def test_a_stopped_cluster_gives_a_result_only_once_it_has_had_both_copies(self) -> None:
        self.up_apart(2)
        self.wait(self.submit())
        self.leave_room("m1", 36 << 20)
        job = self.submit("--repeat", 2_000_000, options=("--no-checkpoints",))
        eventually("it waits", lambda: "the result needs two copies" in self.job(job)["waiting"])
        self.assert_refused("was not done", "result", "--dir", self.folder("m0") / "kept", job)
        self.leave_room("m1", 200 << 20)
        self.wait(job)
        self.troth("down")
        for name in self.names:
            self.assertEqual(len(self.succeed("result", "--dir", self.folder(name) / "kept", job)), 10_000_001)

    def test_the_first_copy_of_another_attempts_result_does_not_hide_the_one_that_was_given(self) -> None:
        self.up_apart(2)
        job, copy = self.stop_with_one_copy()
        other = copy.with_suffix("." + "0" * 32)
        other.write_bytes(copy.read_bytes()[:-1] + b"0")
        shutil.move(copy, self.folder("m1") / "kept/node0")
        (self.folder("m1") / "provisional-results" / copy.name).unlink(missing_ok=True)
        marks = self.folder("m0") / "provisional-results"
        (marks / copy.name).rename(marks / other.name)
        self.assertEqual(set(self.troth("result", job)), set("1\n"))
        self.start_keepers(*self.names)
        self.assertEqual(self.wait(job)["attempts"], 1)

    def test_a_result_that_a_stopped_cluster_gave_before_it_was_done_is_the_jobs_result(self) -> None:
        self.up_apart(2)
        job, copy = self.stop_with_one_copy()
        # As the disks are if the catalog has gone back to before its last write.
        shutil.copy(copy, self.folder("m1") / "kept/node0")
        shutil.rmtree(self.folder("m0") / "provisional-results")
        self.assertEqual(set(self.troth("result", job)), set("1\n"))
        self.start_keepers(*self.names)
        report = self.wait(job)
        self.assertEqual(set(report["result"]), {"1"})
        self.assertEqual((report["attempts"], report["machines"]), (1, 2))
        self.assertGreater(report["peak_bytes"], 0)

    def test_a_job_that_ends_while_the_catalog_is_stalled_leaves_no_result(self) -> None:
        self.up_apart(3)
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: [each for each in self.job(job)["history"] if each["running_at"]])
        eventually("etcd has the catalog", lambda: self.status()["catalog"]["backend"] == "etcd")
        keepers = ",".join(str(each["keeper_pid"]) for each in self.status()["machines"])
        for pid in subprocess.check_output(["pgrep", "--parent", keepers, "etcd"]).split():
            os.kill(int(pid), signal.SIGSTOP)
        self.release()
        time.sleep(2)  # for copies that must not be made
        self.clean_up()
        self.assertEqual(self.attempt("result", "--dir", self.dir / "machines", job)[:2], (1, ""))

    def test_files_that_went_round_a_full_coordinator_are_sent_again_if_their_machine_dies(self) -> None:
        self.up_apart(4)
        self.wait(self.submit())
        (self.scratch / "mesh").write_bytes(os.urandom(12_000_000))
        first, *others = (name for name in self.names if name != self.status()["coordinator"])
        for name in set(self.names) - {first}:
            self.leave_room(name, 36 << 20)
        with self.start("submit", "--dir", self.dir, "--id", "late", "--timeout", 60, *self.scripted("mesh")) as submit:
            assert submit.stderr
            while "two copies" not in (line := submit.stderr.readline()):
                self.assertTrue(line)
            submit.send_signal(signal.SIGSTOP)
            self.kill_machines(first)
            for name in others:
                self.leave_room(name, 200 << 20)
            submit.send_signal(signal.SIGCONT)
            self.assertEqual(submit.communicate()[0], "late\n")

    def test_a_full_disk_stops_a_rekey_before_it_begins(self) -> None:
        self.up_apart(3)
        keys = [folder / "credentials/authority.key" for folder in (self.dir, *map(self.folder, self.names))]
        before = keys[0].read_bytes()
        self.fill("m1")
        self.assert_refused("m1", "rekey", "--dir", self.dir)
        self.assertEqual({key.read_bytes() for key in keys}, {before})
        self.assertEqual(list(self.dir.glob("machines/*/credentials.*")), [])

    def test_new_results_reach_the_last_other_machine_while_its_retirement_waits_for_room(self) -> None:
        self.up_apart(2)
        self.wait(self.submit("--repeat", 8_000_000))
        eventually("the result's drafts are gone", lambda: not list(self.folder("m0").glob("work/*")))
        self.leave_room("m0", 36 << 20)
        retiring = self.start("retire", "--dir", self.dir, "m1")
        self.addCleanup(retiring.communicate)
        self.addCleanup(retiring.kill)
        eventually("it is retiring", lambda: self.machine("m1")["retiring"])
        job = self.submit()
        blob = self.wait(job)["result_blob"]["hash"]
        self.assertTrue((self.folder("m1") / f"kept/node0/{job}.{blob}").exists())

    def test_a_result_needs_room_only_for_its_files(self) -> None:
        self.up()
        data = os.urandom(3_000_000)
        (self.scratch / "mesh").write_bytes(data)
        (self.scratch / "empty").touch()
        job = self.submit("empty", "mesh")
        self.wait(job)
        (self.scratch / "out").mkdir()
        for folder, size in (("tmp", "1m"), ("out", "4m")):
            shell(f"mount -t tmpfs -o size={size} disk {self.scratch / folder}")
            self.addCleanup(shell, f"umount --lazy {self.scratch / folder}")
        self.assertEqual(self.troth("result", job, "--out", "out"), "hello\n")
        files = {path.name: path.read_bytes() for path in (self.scratch / "out").iterdir()}
        self.assertTrue(files == {"copy-of-empty": b"", "copy-of-mesh": data}, files.keys())


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
