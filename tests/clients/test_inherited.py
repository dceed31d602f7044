"""Commands work whatever they inherit, and whatever has become of what they were pointed at."""

import os
import shutil
import signal

from courier_case import COURIER, SMALL, TROTH, CourierCase, texts_in
from harness import eventually
from lives.test_set_aside import SetAsideCase


class SurroundingsTest(CourierCase):
    def test_a_killed_node_is_called_so_although_children_were_ignored(self) -> None:
        started = self.execute(TROTH, "up", "--dir", self.dir, *SMALL,
                               preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
        self.assertEqual(started.returncode, 0, started.stderr)
        job = self.script("go")
        os.kill(eventually("it runs", lambda: self.machine("m0")["node_pids"])[0], signal.SIGKILL)
        self.assertIn("SIGKILL", eventually("it is judged", lambda: self.job(job)["history"][0]["ended_because"]))

    def test_an_input_that_an_editor_has_replaced_is_still_spared(self) -> None:
        for name in ("log", "mesh"):
            (self.out / name).write_text("old")
        run, job = self.start_run("--input", "out/mesh", "--", COURIER, "script", "log=1", "go", "mesh=emitted")
        eventually("the first is written", lambda: (self.out / "log").read_text() == "1")
        (self.out / "draft").write_text("edited")
        (self.out / "draft").rename(self.out / "mesh")
        self.tell_last(job, "go")
        self.assertEqual(self.end_of(run).returncode, 1)
        self.assertEqual(texts_in(self.out), {"log": "1", "mesh": "edited", "mesh.result": "emitted"})

    def test_ssh_never_becomes_a_master(self) -> None:
        ssh = shutil.which("ssh")
        (self.scratch / "config").write_text("ControlMaster auto\n")
        (self.out / "ssh").write_text(f'#!/bin/sh\n{ssh} -G "$@" >{self.scratch}/settings\n')
        (self.out / "ssh").chmod(0o755)
        (self.scratch / "hosts").write_text("localhost\n")
        self.environment["PATH"] = f"{self.out}:{os.environ['PATH']}"
        self.attempt("up", "--dir", self.dir, "--hosts", "hosts", "--ssh-config", "config")
        self.assertIn("controlmaster false", (self.scratch / "settings").read_text())

    def test_the_paths_of_shared_files_are_no_arguments(self) -> None:
        folder = self.scratch.joinpath(*["long" * 60] * 12)
        folder.mkdir(parents=True)
        for number in range(100):
            (folder / str(number)).touch()
        self.up()
        self.wait(self.script(options=("--shared-input", folder)))


class AddressTest(CourierCase):
    def test_a_copy_is_not_led_astray_by_its_retired_machines(self) -> None:
        self.up(3)
        job = self.script("x:1")
        self.wait(job)
        self.troth("retire", "m0")
        self.troth("down")
        copy = shutil.copytree(self.dir, self.scratch / "copy")
        self.troth("up")
        self.succeed("up", "--dir", copy, "--copy")
        self.succeed("down", "--dir", copy)
        self.succeed("result", "--dir", copy, job, "--out", self.out)
        self.assertEqual(texts_in(self.out), {"x": "1"})

    def test_down_fails_if_it_cannot_learn_of_the_other_keepers(self) -> None:
        self.up()
        shutil.copytree(self.dir / "credentials", self.out / "credentials")
        self.assert_refused("may still be running", "down", "--dir", self.out, "--connect",
                            f"127.0.0.1:{self.reserve_port()}")

    def test_a_first_call_has_all_its_time(self) -> None:
        self.up()
        os.kill(self.machine("m0")["keeper_pid"], signal.SIGSTOP)
        self.assert_refused("has not accepted the job", "submit", "--dir", self.dir, "--timeout", 5, COURIER, "script")


class SendingTest(SetAsideCase):
    def test_a_job_that_is_set_aside_refuses_messages(self) -> None:
        self.up()
        self.back_up("m0/catalog")
        self.troth("up")
        name = self.finish_monday()
        self.restore("m0/catalog")
        self.troth("up")
        self.await_set_aside(name)
        self.assert_refused("has ended", "send", "--dir", self.dir, name, "go", os.devnull)
