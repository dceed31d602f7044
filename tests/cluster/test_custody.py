"""Inputs and results stay on two machines, and clusters can be put together by hand."""

import os
import pathlib
import shutil

from harness import ClusterTest, eventually


class CustodyTest(ClusterTest):
    def sound_copies(self, job: str) -> set[str]:
        paths = {
            copy["machine"]: pathlib.Path(copy["path"]) for copy in self.job(job).get("result_copies", [])
        }
        return {
            name for name, path in paths.items() if path.exists() and path.read_bytes().endswith(b"hello")
        }

    def test_a_damaged_or_deleted_result_is_copied_again(self) -> None:
        for machines in (1, 2):
            self.dir = self.scratch / f"cluster-of-{machines}"
            self.up(machines)
            job = self.submit()
            first, second = (pathlib.Path(copy["path"]) for copy in self.wait(job)["result_copies"])
            sound = first.read_bytes()
            first.write_bytes(sound[:-1] + b"!")
            self.assertEqual(self.troth("result", job), "hello\n")
            eventually("it is mended", lambda: first.exists() and first.read_bytes() == sound)
            second.unlink()
            eventually("it is back", lambda: second.exists() and second.read_bytes() == sound)

    def test_a_cached_file_that_decayed_is_not_counted_as_a_copy(self) -> None:
        self.up(2)
        (self.scratch / "mesh").write_text("triangles")
        self.wait(self.submit("mesh"))
        cached = next(path for path in self.folder("m1").glob("cache/*") if path.stat().st_size == 9)
        before = cached.stat()
        with cached.open("r+") as file:
            file.write("T")
        os.utime(cached, ns=(before.st_atime_ns, before.st_mtime_ns))
        job = self.submit_held("mesh")
        copies = [path.read_text() for path in self.dir.glob(f"machines/*/kept/*/{job}.{cached.name}")]
        self.assertEqual(copies, ["triangles"] * 2)

    def test_a_result_with_no_sound_copy_is_an_error(self) -> None:
        self.up()
        job = self.submit()
        for copy in self.wait(job)["result_copies"]:
            pathlib.Path(copy["path"]).write_text("wrong")
        self.assert_refused("sound copy", "result", "--dir", self.dir, job)

    def test_a_result_outlives_both_of_its_first_holders(self) -> None:
        self.up(5)
        job = self.submit()
        for victim in [copy["machine"] for copy in self.wait(job)["result_copies"]]:
            self.kill_machines(victim)
            eventually("it has two copies", lambda: len(self.sound_copies(job) - {victim}) == 2)
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_a_machine_that_returns_with_an_old_disk_gets_its_copy_back(self) -> None:
        self.up(2)
        self.troth("down")
        shutil.copytree(self.folder("m1"), self.scratch / "old")
        self.troth("up")
        job = self.submit()
        self.wait(job)
        self.kill_machines("m1")
        shutil.rmtree(self.folder("m1"))
        os.rename(self.scratch / "old", self.folder("m1"))
        self.succeed("keeper", "--dir", self.folder("m1"), "--restored", "--detach")
        eventually("it has two copies", lambda: self.sound_copies(job) == {"m0", "m1"})

    def test_an_input_with_no_copy_left_fails_the_job_by_name(self) -> None:
        self.up(2)
        (self.scratch / "mesh").write_text("triangles")
        self.submit_held()
        job = self.submit("mesh")
        self.troth("down")
        for path in self.dir.rglob("*"):
            if path.is_file() and path.stat().st_size == 9 and path.read_bytes() == b"triangles":
                path.unlink()
        self.release()
        self.troth("up")
        self.assertIn('input("mesh")', self.wait(job, "failed")["error"])

    def test_forget_lets_the_survivor_of_two_go_on(self) -> None:
        self.up(2)
        job = self.submit()
        self.wait(job)
        self.assert_refused("is up", "forget", "--dir", self.dir, "m0")
        self.kill_machines("m0")
        self.troth("forget", "m0")
        self.assertEqual(self.troth("result", job), "hello\n")
        self.assertEqual(
            [copy["machine"] for copy in self.wait(self.submit())["result_copies"]], ["m1", "m1"]
        )
        self.kill_machines("m1")
        self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
        self.assertEqual(self.troth("result", job), "hello\n")


class JoinTest(ClusterTest):
    def test_the_same_command_on_every_machine_makes_a_cluster(self) -> None:
        self.succeed("credentials", "secret")
        port = self.reserve_port()
        for index in (3, 2, 1):
            self.succeed(
                "keeper",
                "--dir",
                f"disk{index}",
                "--credentials",
                "secret",
                "--workers",
                1,
                "--detach",
                "--advertise",
                f"127.0.0.{index}",
                "--listen",
                f"127.0.0.{index}:{port}",
                "--ports",
                "9000-15999",
                "--join",
                f"127.0.0.1:{port}",
                "--machines",
                3,
            )
        self.dir = self.scratch / "disk3"
        self.troth("ready", "--machines", 3)
        self.assertEqual(self.wait(self.submit("--rounds", 1))["machines"], 3)
        self.troth("down")
        eventually("nothing is left", lambda: not self.processes())

    def test_a_machine_that_joined_only_itself_restarts_alone(self) -> None:
        self.succeed("credentials", "secret")
        address = f"127.0.0.1:{self.reserve_port()}"
        self.troth(
            "keeper",
            "--credentials",
            "secret",
            "--listen",
            address,
            "--join",
            address,
            "--machines",
            1,
            "--detach",
        )
        job = self.submit()
        self.wait(job)
        self.kill_machines(self.status()["coordinator"])
        self.troth("keeper", "--detach")
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_a_cluster_deeper_than_one_level_survives_its_relay(self) -> None:
        self.up(36)
        job = self.submit_held("--checkpoint-bytes", 10)
        self.await_checkpoint(job)
        status = self.status()
        relays = {each["parent"] for each in status["machines"]} - {status["coordinator"], ""}
        self.kill_machines(min(relays))
        self.await_checkpoint(job, attempt=2)
        self.release()
        self.assertEqual(self.wait(job)["machines"], 35)
