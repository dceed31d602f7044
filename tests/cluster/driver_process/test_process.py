"""A driver's tasks have the process that its main() had, and its exit status tells the truth."""

import os
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually, files_with

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
TESTS = BIN.parent / "tests"
READER = TESTS / "early_reader"
DRIVE = [BIN / "troth", "drive", "--machines", "2", "--nodes", "1", "--workers", "1"]


class ProcessTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.environment.update(TROTH_WORKERS="2", TROTH_COMMAND=str(BIN / "troth"))

    def places(self) -> list[dict[str, str]]:
        """The variables for this host, and for a cluster, whose path is relative."""
        self.up(2)
        return [{}, {"TROTH_CLUSTER": self.dir.name}]

    def write(self, name: str, text: str) -> Path:
        (path := self.scratch / name).parent.mkdir(exist_ok=True)
        path.write_text(text)
        return path

    def ended(self, command: list[Any], variables: dict[str, str], status: int = 0, **options: Any) -> Any:
        if "input" not in options:
            options.setdefault("stdin", subprocess.DEVNULL)
        ended = subprocess.run(command, env={**self.environment, **variables}, cwd=self.scratch, capture_output=True,
                               encoding="latin-1", timeout=PATIENCE_SECONDS, **options)
        self.assertEqual(ended.returncode, status, (variables, ended.stderr))
        return ended

    def assert_found(self, expected: str, *arguments: Any, **options: Any) -> None:
        self.assertEqual(self.ended(*arguments, **options).stdout, f"{expected} \n" * 2, arguments)


class PrologueTest(ProcessTest):
    def test_tasks_have_the_name_arguments_and_variables_with_which_main_began(self) -> None:
        (self.scratch / "other").symlink_to(READER)
        for place in self.places():
            self.assert_found("./other caf\xe9 early+ 3+",
                              ["./other", "name", b"word:caf\xe9", "extend:WORD", "extend:PMI_RANK"],
                              {**place, "WORD": "early", "PMI_RANK": "3", "SLURM_JOB_ID": "1"})
            for options, count in ("", "1"), ("--env OMP_NUM_THREADS=2", "2"), ("--env OMP_NUM_THREADS", "3"):
                ended = self.ended([READER, "threads"], {**place, "OMP_NUM_THREADS": "3", "TROTH_SUBMIT": options})
                self.assertEqual(ended.stdout.split()[-1], count)

    def test_tasks_have_the_files_that_main_read_whatever_it_does_to_them_later(self) -> None:
        for place in self.places():
            for name in "settings", "case/settings", "old":
                self.write(name, name)
            (self.scratch / "optional").unlink(missing_ok=True)
            steps = ["read:settings", "read:optional", "exists:optional", "exists:old", "remove:old", "log:log",
                     "enter:case", "read:settings", "enter:.."]
            self.assert_found("settings none no yes 0 log 0 case/settings 0", [READER, *steps],
                              {**place, "AFTERWARDS": "echo late | tee settings optional old log >case/settings"})
            self.assertEqual([(self.scratch / name).read_text() for name in ("old", "log")], ["late\n"] * 2)

    def test_what_main_has_changed_is_not_changed_again(self) -> None:
        host, cluster = self.places()
        for place, entry in (host, "."), (cluster, "."), ({"TROTH_CLUSTER": str(self.dir)}, self.scratch):
            for name in "results", "out/old", "emptied":
                self.write(name, "old")
            self.write("runs", "")
            steps = [f"enter:{entry}", "rotate:results", "clear:out", "point:latest", "empty:emptied",
                     "shell:printf x >>runs", "make:made"]
            ended = self.ended([READER, *steps], {**place, "AFTERWARDS": "printf new | tee results out/old >emptied"})
            self.assertEqual(ended.stdout, "0 rotate clear point empty shell make \n" * 2 + "made\n")
            names = ("results", "out/old", "emptied", "results.old", "runs", "made")
            self.assertEqual([(self.scratch / name).read_text() for name in names],
                             ["new", "new", "new", "old", "x", "made"], (place, entry))

    def test_tasks_write_to_a_file_that_main_has_opened_and_mapped(self) -> None:
        for place in self.places():
            self.ended([READER, f"table:{self.scratch}/table"], place)
            self.assertEqual((self.scratch / "table").read_text(), "ABCDE")

    def test_a_file_that_tasks_would_not_find_by_its_name_is_refused(self) -> None:
        self.write("settings", "seven")
        host, cluster = self.places()
        self.assert_found("seven", [READER, "absolute:settings"], host)
        self.assertIn("has not asked for it", self.ended([READER, "absolute:settings"], cluster, 1).stderr)

    def test_what_is_not_sent_must_be_as_main_found_it(self) -> None:
        self.write("folder/one", "")
        for place in self.places():
            os.truncate(self.write("large", "mesh "), 40 << 20)
            self.assert_found("mesh 1", [READER, "read:large", "list:folder"], place)
            errors = self.ended([READER, "read:large"], {**place, "AFTERWARDS": "echo >>large"}, 1).stderr
            self.assertIn("opens 'large' before it makes its driver", errors)
            self.assert_found("1", [READER, "list:folder"], {**place, "AFTERWARDS": "touch folder/two"})
            (self.scratch / "folder/two").unlink()
            for number in 3, 4, 7:
                errors = self.ended(["bash", "-c", f"{READER} inherited:{number} {number}<large"], place, 1).stderr
                self.assertIn("a descriptor that it has inherited", errors)
                self.assert_found("unread", ["bash", "-c", f"{READER} word:unread {number}<large"], place)
            errors = self.ended(["bash", "-c", f"{READER} read:<(echo piped)"], place, 1).stderr
            self.assertIn("only one process can read a pipe", errors)

    def test_tasks_have_a_standard_input_that_is_a_file_and_are_refused_any_other(self) -> None:
        for place in self.places():
            with self.write("input", "skipped first second").open("rb", buffering=0) as file:
                file.seek(8)
                self.assertEqual(self.ended([READER, "input", "rest"], place, stdin=file).stdout,
                                 "first rest \nfirst rest \n second\n")
            self.assert_found("none", [READER, "input"], place)
            for step in "input", "read:/dev/stdin":
                self.assertIn("reads its standard input before it makes its driver",
                              self.ended([READER, step], place, 1, input="piped").stderr)
            self.assertIn("standard input only if", self.ended([READER, "rest"], place, 1, input="piped").stderr)

    def test_the_line_to_the_driver_is_no_open_socket_of_the_programs(self) -> None:
        self.assertEqual(self.ended([READER], {"TROTH_NODES": "2", "TROTH_WORKERS": "1"}).stderr, "")

    def test_only_main_runs_the_exit_handlers(self) -> None:
        self.assertEqual(self.ended([READER, "guard"], {}).stderr, "guard\n")
        self.assertEqual(self.ended([*DRIVE, "--", READER, "guard"], {}).stderr, "guard\n")

    def test_an_emitted_file_spares_one_that_an_argument_names(self) -> None:
        for place in self.places():
            field = self.write("field", "measured")
            self.assertIn("was not replaced", self.ended([READER, "emit:field", "--from=field"], place, 1).stderr)
            self.assertEqual(field.read_text(), "measured")


class LanguagesTest(ProcessTest):
    def build(self, *command: object) -> Path:
        libraries = (TESTS / "link_arguments").read_text().split()
        words = [*command, f"-I{ROOT}/include", *libraries, "-lstdc++", "-lm", "-o", "program"]
        subprocess.run(list(map(str, words)), cwd=self.scratch, check=True)
        return self.scratch / "program"

    def test_fortran_tasks_have_the_namelists_that_were_read_before_the_start(self) -> None:
        self.write("model.nml", "&model speed=7 /\n")
        places = self.places()
        for options in [], ["-static", "-Wl,-u,pthread_mutex_destroy"]:
            program = self.build("gfortran", *options, "-frecursive", ROOT / "include/troth/troth.F90",
                                 HERE / "settings.f90")
            for place in places:
                with self.write("input", "&model seconds=6 /\n").open() as file:
                    self.assertEqual(self.ended([program], place, stdin=file).stdout, "42\n")
                self.assertIn("standard input", self.ended([program], place, 1, input="&model seconds=6 /\n").stderr)


class EndingTest(ProcessTest):
    def begin(self, way: str, place: dict[str, str]) -> "subprocess.Popen[bytes]":
        driver = self.enterContext(subprocess.Popen([TESTS / "ender", way], env={**self.environment, **place},
                                                    cwd=self.scratch, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE))
        self.addCleanup(driver.kill)
        assert driver.stdout
        os.set_blocking(driver.stdout.fileno(), False)
        eventually("it has called", driver.stdout.readline)
        return driver

    def test_every_way_to_exit_with_0_waits_for_the_calls(self) -> None:
        for place in self.places():
            for way in "handler", "handler_among_threads", "handler_in_finish", "256", "last_thread", "children":
                driver = self.begin(way, place)
                if way.startswith("handler"):
                    self.interrupt_wait(driver.pid)
                self.release()
                status = driver.wait(PATIENCE_SECONDS)
                self.assertEqual((self.scratch / "saved").exists(), status == 0, (way, place))
                self.assertEqual(status, 0, (way, place))
                (self.scratch / "saved").unlink()
                self.release_file.rmdir()

    def interrupt_wait(self, pid: int) -> None:
        threads = Path(f"/proc/{pid}/task")
        eventually("it polls", lambda: any(each.read_text().startswith("7 ") for each in threads.glob("*/syscall")))
        eventually("it sleeps", lambda: Path(f"/proc/{pid}/stat").read_text().split()[2] == "S")
        os.kill(pid, signal.SIGTERM)

    def test_no_task_outlives_a_driver_on_this_host(self) -> None:
        self.assertEqual(self.begin("throw", {}).wait(PATIENCE_SECONDS), 3)
        self.assertEqual(self.processes(), [])
        driver = self.begin("finish", {})
        eventually("the desk has the last frame", lambda: len(self.processes()) == 2)
        time.sleep(0.5)
        self.interrupt_wait(driver.pid)
        eventually("the node has gone", lambda: not self.processes())

    def test_a_job_is_cancelled_when_the_cluster_returns_that_was_down_as_its_driver_ended(self) -> None:
        driver = self.begin("finish", self.places()[1])
        job = eventually("the job runs", lambda: [each["id"] for each in self.status()["jobs"] if each.get("desk")])[0]
        self.troth("down")
        (link,) = set(self.processes()) - {driver.pid}
        driver.kill()
        eventually("the link has handed over", lambda: link not in self.processes())
        self.troth("up")
        self.await_state(job, "cancelled")
        self.troth("down")
        eventually("nothing is left", lambda: not self.processes())

    def await_state(self, job: str, state: str) -> None:
        eventually(f"the job is {state}", lambda: self.job(job)["state"] == state)


class DriveTest(ProcessTest):
    def test_the_program_gets_each_signal_once_and_may_take_its_time(self) -> None:
        script = 'for s in INT USR1; do trap "echo $s" $s; done; echo up; until [ -d release ]; do sleep 0.05; done'
        with self.write("out", "").open("w") as out:
            drive = subprocess.Popen([*DRIVE, "--", "sh", "-c", script], env=self.environment, cwd=self.scratch,
                                     stdout=out, start_new_session=True)
        heard = ["up"]
        for send, name in (os.killpg, "INT"), (os.kill, "USR1"), (os.killpg, "USR1"), (os.kill, "INT"):
            eventually(f"it has heard {heard}", lambda: (self.scratch / "out").read_text().split() == heard)
            time.sleep(1)
            send(drive.pid, getattr(signal, f"SIG{name}"))
            heard.append(name)
        eventually(f"it has heard {heard}", lambda: (self.scratch / "out").read_text().split() == heard)
        self.release()
        self.assertEqual(drive.wait(PATIENCE_SECONDS), 0)

    def test_no_variable_stays_in_the_folder(self) -> None:
        secret = os.urandom(16).hex()
        for machines in "1", "3":
            folder = self.scratch / machines
            self.ended([*DRIVE[:3], machines, *DRIVE[4:], "--dir", folder, "--", TESTS / "clerk"], {"SECRET": secret},
                       input="fib any 5\n")
            self.assertEqual(files_with(secret, folder), [])

    def test_copies_are_marked_for_removal_only_once_their_files_are_delivered(self) -> None:
        self.ended([*DRIVE, "--", READER, "emit:field"], {})
        (first,) = (self.scratch / "tmp").iterdir()
        self.assertTrue((first / "delivered").exists())
        (self.scratch / "blocked/inner").mkdir(parents=True)
        errors = self.ended([*DRIVE, "--", "sh", "-c", f"{READER} emit:blocked; exit 0"], {}, 1).stderr
        self.assertIn("troth result --dir", errors)
        (second,) = set((self.scratch / "tmp").iterdir()) - {first}
        self.assertEqual(((second / "delivered").exists(), len(files_with("payload", second))), (False, 2))

    def test_a_failed_jobs_files_are_not_written_again_at_the_end(self) -> None:
        script = f"{READER} emit:field abandon; echo later >field"
        self.assertIn("is cancelled", self.ended([*DRIVE, "--", "sh", "-c", script], {}, 1).stderr)
        self.assertEqual((self.scratch / "field").read_text(), "later\n")

    def test_a_program_that_makes_no_job_is_remarked_on(self) -> None:
        self.assertIn("was not used", self.ended([*DRIVE, "--", "env", "-u", "TROTH_CLUSTER", READER], {}).stderr)

    @unittest.skipUnless(shutil.which("mpirun"), "needs MPI")
    def test_a_rank_that_is_started_with_no_variables_has_the_cluster(self) -> None:
        agent = self.write("agent", '#!/bin/sh\nshift\nexec env -i PATH="$PATH" TMPDIR="$TMPDIR" sh -c "$*"\n')
        agent.chmod(0o700)
        mpirun = ["mpirun", "--allow-run-as-root", "--bind-to", "none", "--mca", "plm_rsh_agent", agent, "--mca",
                  "oob_tcp_if_include", "lo", "--mca", "if_base_do_not_resolve", "1", "--host", "far", "-n", "1"]
        ended = self.ended([*DRIVE, "--dir", self.dir, "--out", "out", "--", *mpirun, READER, "emit:field"], {})
        self.assertNotIn("was not used", ended.stderr)
        self.assertTrue((self.scratch / "out/field").exists())
