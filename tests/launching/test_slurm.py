"""srun troth run, against the real Slurm of slurm-lab."""

import json
import os
import pathlib
import random
import shlex
import shutil
import subprocess
import tempfile
import time
import unittest
from typing import Any

from harness import BIN, PATIENCE_SECONDS, eventually
from words import awkward_words, echoed

LAB = pathlib.Path(__file__).resolve().with_name("slurm-lab")
SRUN = "srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0"
NAMED = "--checkpoint-dir saved --resume mine --continue"
HOLD = "-- guest hold /home/ada/release"


def setUpModule() -> None:
    if not shutil.which("slurmd", path="/usr/sbin") or not shutil.which("munged", path="/usr/sbin"):
        raise unittest.SkipTest("needs slurm-wlm and munge")
    if subprocess.run(["unshare", "-pfmnui", "true"], capture_output=True, check=False).returncode != 0:
        raise unittest.SkipTest("needs root, for namespaces")


class SlurmTest(unittest.TestCase):
    topology = "none"

    def setUp(self) -> None:
        self.root = pathlib.Path(tempfile.mkdtemp(prefix="troth-slurm-lab-"))
        self.home = self.root / "home" / "ada"
        self.addCleanup(shutil.rmtree, self.root, ignore_errors=True)
        self.addCleanup(self.lab, "down")
        started = self.lab("up", BIN.parent, 3)
        self.assertEqual(started.returncode, 0, started.stderr)

    def lab(self, *arguments: object) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            [LAB, *map(str, arguments)],
            env={**os.environ, "LAB": str(self.root), "LAB_TOPOLOGY": self.topology},
            text=True,
            capture_output=True,
            stdin=subprocess.DEVNULL,
            timeout=2 * PATIENCE_SECONDS,
            check=False,
        )

    def ada(self, script: str) -> "subprocess.CompletedProcess[str]":
        return self.lab("sh", "ada", "login", script)

    def step(self, job: str, options: str = "--nodes=3") -> "subprocess.CompletedProcess[str]":
        return self.ada(f"{SRUN} {options} troth run --json {job}")

    def batch(self, job: str, options: str = "--nodes=3", start: str = SRUN) -> str:
        """Submits the script of docs/cluster/launching.md, and returns Slurm's id for it."""
        script = f"#!/bin/sh\nexport TROTH_CHECKPOINT_MS=200\n{start} troth run --json {job}\n"
        (self.home / "job.sh").write_text(script)
        flags = "--parsable --exclusive --mem=0 --no-kill --open-mode=append --output=out"
        return self.ada(f"sbatch {flags} {options} job.sh").stdout.strip()

    def await_checkpoint(self, count: int = 2) -> None:
        """The second is committed only after the keepers have heard of the first."""

        def checkpoints() -> int:
            status = self.ada("troth status --json --dir troth-slurm-*").stdout
            return int(sum(job.get("checkpoints", 0) for job in json.loads(status or "{}").get("jobs", [])))

        eventually("checkpoints commit", lambda: checkpoints() >= count)

    def await_end(self) -> None:
        eventually("the queue is empty", lambda: not self.ada("squeue --noheader").stdout)

    def release(self) -> None:
        (self.home / "release").mkdir()  # a file would become an input

    def report(self, folder: str) -> Any:
        path = self.home / folder / "report.json"
        eventually(f"{folder} has a report", path.exists)
        return json.loads(path.read_text())

    def assert_only_results_are_left(self, copies: int) -> None:
        def left() -> list[str]:
            return [path.parent.parent.name for path in self.root.glob("node/n*/tmp/**/*") if path.is_file()]

        eventually(f"only {copies} files are left", lambda: left() == ["kept"] * copies)
        for node in ("n1", "n2", "n3"):
            eventually("only Slurm runs", lambda: not self.lab("sh", "root", node, "pgrep -u ada").stdout)


class SwitchesTest(SlurmTest):
    topology = "tree"

    def test_a_nodes_failure_domain_is_its_switch_unless_it_is_told_another(self) -> None:
        script = '[ "$SLURMD_NODENAME" != n3 ] || told="--failure-domain told"\nshift 2\nexec troth run $told "$@"\n'
        (self.home / "label").write_text(script)
        self.batch(HOLD, start=f"{SRUN} sh label")
        self.await_checkpoint(1)
        status = json.loads(self.ada("troth status --json --dir troth-slurm-*").stdout)
        self.assertEqual([each["failure_domain"] for each in status["machines"]], ["left", "right", "told"])
        self.release()
        self.await_end()


class DriverTest(SlurmTest):
    def test_the_first_task_runs_the_program_once_and_its_calls_use_every_node(self) -> None:
        (self.home / "orders").write_text("calls\nfib sum 20\nget sum\nemit note\n")
        program = "sh -c 'clerk <orders; troth jobs --json --dir $TROTH_CLUSTER >jobs; exit 5'"
        step = self.ada(f"{SRUN} --nodes=3 troth drive --workers 1 -- {program}")
        self.assertEqual((step.returncode, step.stdout.split()), (5, ["ok", "ok", "6765", "ok"]), step.stderr)
        jobs = json.loads((self.home / "jobs").read_text())
        self.assertEqual([(job["state"], job["machines"]) for job in jobs], [("done", 3)])
        self.assertEqual((self.home / "note").read_text(), "note")
        for node in ("n1", "n2", "n3"):
            eventually("only Slurm runs", lambda: not self.lab("sh", "root", node, "pgrep -u ada").stdout)

    def begin(self) -> None:
        program = "sh -c '(echo await /home/ada/release 1; echo get /home/ada/release) | clerk'"
        (self.home / "job.sh").write_text(f"#!/bin/sh\n{SRUN} troth drive --workers 1 -- {program}\necho status $?\n")
        self.ada("sbatch --exclusive --mem=0 --no-kill --no-requeue --output=out --nodes=3 job.sh").check_returncode()
        self.await_checkpoint(1)

    def test_the_program_outlives_the_keeper_beside_it(self) -> None:
        self.begin()
        status = json.loads(self.ada("troth status --json --dir troth-slurm-*").stdout)
        pid = next(each["keeper_pid"] for each in status["machines"] if each["name"] == "n1")
        self.lab("sh", "root", "n1", f"kill -TERM {pid}").check_returncode()
        eventually("that is noted", lambda: list(self.home.glob("troth-slurm-*/gone-0*")))
        time.sleep(7)  # the others look every 5 s
        self.release()
        self.await_end()
        self.assertRegex((self.home / "out").read_text(), r"(?ms)^1$.*^status 0$")

    def test_the_allocation_ends_if_the_programs_node_dies(self) -> None:
        self.begin()
        self.lab("kill", "n1").check_returncode()
        self.lab("sh", "root", "login", "scontrol update nodename=n1 state=down reason=test").check_returncode()
        eventually("it is cancelled", lambda: not self.ada("squeue --noheader --states=running").stdout)

    def test_the_program_is_no_rank_of_the_step_and_may_start_steps_of_its_own(self) -> None:
        program = "sh -c 'env | grep -c -e ^PMI -e ^SLURM_STEP; srun --nodes=3 --ntasks=3 echo rank'"
        step = self.ada(f"{SRUN} --mpi=pmi2 --nodes=3 troth drive --workers 1 -- {program}")
        self.assertEqual((step.returncode, step.stdout.split()), (0, ["0", "rank", "rank", "rank"]), step.stderr)


class StepsTest(SlurmTest):
    def test_the_tasks_run_one_job_and_leave_it_in_the_users_folder(self) -> None:
        step = self.step("-- guest files a")
        self.assertEqual(step.returncode, 0, step.stderr)
        report = json.loads(step.stdout)
        self.assertEqual((report["machines"], report["copies_share_file_system"]), (3, False))
        self.assertEqual(self.report("troth-1.0"), report)
        files = {str(p.relative_to(self.home)): p.read_text() for p in self.home.rglob("*") if p.is_file()}
        del files["troth-1.0/report.json"]
        self.assertEqual(files, {"a": "a", "troth-1.0/files/a": "a", "troth-1.0/result.txt": "files\n"})
        self.assert_only_results_are_left(2)

        refused = self.step("--disk disk -- guest sum <<<'20 22'")
        self.assertEqual((refused.returncode, refused.stdout), (1, ""))
        self.assertIn("--one-disk", refused.stderr)
        shared = json.loads(self.step("--disk disk --one-disk -- guest sum <<<'20 22'").stdout)
        self.assertEqual((shared["result"], shared["copies_share_file_system"]), ("42", True))
        self.assertEqual(self.ada(f"troth result --dir disk {shared['id']}").stdout, "42\n")

    def test_a_task_on_another_node_gets_the_standard_input(self) -> None:
        for source, text in (("echo 1 2 |", "1 2\n"), ("(echo 1; sleep 3; echo 2) |", "1\n2\n"), ("</dev/null", "")):
            step = self.ada(f"{source} {SRUN} --nodes=2 troth run --json -- guest rest")
            self.assertEqual(json.loads(step.stdout)["result"], text, step.stderr)

    def test_there_is_no_report_until_the_files_are_in_place(self) -> None:
        self.ada("mkdir closed; echo earlier >closed/a; chmod 555 closed")
        for number, name, report in ((1, "a", "undelivered.json"), (2, "b", "report.json")):
            step = self.ada(f"cd closed; {SRUN} --nodes=3 troth run --dir /home/ada -- guest files {name}")
            self.assertEqual(step.returncode, 1, step.stderr)
            self.assertEqual([path.name for path in self.home.glob(f"troth-{number}.0/*.json")], [report])

    def test_a_result_does_not_replace_an_input(self) -> None:
        self.ada("echo mine >a")
        step = self.step("-- guest files a b")
        self.assertEqual(step.returncode, 1, step.stderr)
        self.assertIn("is an input of the job", step.stderr)
        texts = [(self.home / name).read_text() for name in ("a", "b", "troth-1.0/files/a")]
        self.assertEqual(texts, ["mine\n", "b", "a"])

    def test_array_jobs_keep_their_files(self) -> None:
        self.batch("-- guest files a", "--nodes=1 --array=1-3")
        self.await_end()
        self.assertEqual(len(list(self.home.glob("troth-1_[123].0/files/a"))), 3)

    def test_a_step_that_leaves_cores_unused_says_so(self) -> None:
        for start, cramped in (
            (f"{SRUN} --nodes=3 --exclusive", True),
            (f"{SRUN} --nodes=3 --exclusive --cpus-per-task=2", False),
            (f"salloc --nodes=3 --exclusive --no-kill {SRUN}", False),
        ):
            step = self.ada(f"{start} troth run --workers 1 --nodes 1 -- guest sum")
            self.assertEqual(step.returncode, 0, step.stderr)
            self.assertEqual("--cpus-per-task=2" in step.stderr, cramped, step.stderr)

    def test_the_allotment_holds_without_cgroups(self) -> None:
        self.assertEqual(json.loads(self.step("-- guest sum", "--nodes=3 -c2").stdout)["workers"], 6)
        for options in ("--mem=1280", "--mem-per-cpu=640 -c2"):
            self.assertIn("1.0 GiB for a job", self.ada(f"srun {options} troth doctor").stdout)
        for nodes in (1, 2):
            job = "--keeper-env SLURM_MEM_PER_NODE -- guest variable SLURM_MEM_PER_NODE"
            step = self.step(job, f"--nodes={nodes} --mem=2G")
            self.assertEqual(json.loads(step.stdout)["result"], "2048")

    def test_a_failure_ends_every_task(self) -> None:
        self.ada("mkdir -m 555 closed")
        for job, options, words in (
            ("-- guest pivot", "--nodes=3", "no such case: pivot"),
            ("-- ./missing", "--nodes=3", "missing"),
            ("--out closed -- guest sum", "--nodes=3", "cannot write to /home/ada/closed"),
            ("-- guest sum", "--nodes=3 --ntasks-per-node=2", "one task on each node"),
        ):
            step = self.step(job, options)
            self.assertEqual(step.returncode, 1, step.stderr)
            self.assertIn(words, step.stdout + step.stderr)
            self.assert_only_results_are_left(0)
            self.assertEqual(list(self.home.glob("troth-slurm-*")), [])
        self.lab("sh", "root", "n2", "mount -o remount,bind,noexec /tmp").check_returncode()
        for command in ("run -- guest sum", "doctor"):
            step = self.ada(f"{SRUN} --nodes=3 troth {command}")
            self.assertEqual(step.returncode, 1, step.stderr)
            self.assertIn("noexec", step.stdout + step.stderr)


class LossesTest(SlurmTest):
    def test_the_job_outlives_its_first_node(self) -> None:
        self.batch(f"--env TROTH_CHATTY=1 {HOLD}")
        self.await_checkpoint()
        self.lab("kill", "n1").check_returncode()
        # More is printed than Slurm can hold for an srun that has gone.
        log = self.home / "troth-1.0" / "output" / "n2.log"
        eventually("its output has been copied", log.exists)
        before = log.stat().st_size
        eventually("the output goes on", lambda: log.stat().st_size > before + (16 << 20))
        self.release()
        report = self.report("troth-1.0")
        self.assertEqual(
            (report["result"], {copy["machine"] for copy in report["result_copies"]}), ("42", {"n2", "n3"})
        )

    def test_a_node_that_slurm_removed_is_not_waited_for(self) -> None:
        for node in ("n1", "n2", "n3"):
            self.lab("sh", "root", node, "mount --bind /dev/null $(command -v etcd)").check_returncode()
        # These defaults of the user's would hide the job from squeue.
        self.batch(HOLD, start=f"SQUEUE_PARTITION=other SQUEUE_ACCOUNT=other {SRUN}")
        self.await_checkpoint()
        catalog = json.loads(self.ada("troth status --json --dir troth-slurm-*").stdout)["catalog"]
        self.assertEqual(catalog["backend"], "mirror")
        (holder,) = set(catalog["holders"]) - {"n1"}
        self.lab("kill", holder).check_returncode()
        self.lab("sh", "root", "login", f"scontrol update nodename={holder} state=down reason=test")
        self.release()
        self.assertEqual(self.report("troth-1.0")["result"], "42")

    def test_cancelling_leaves_the_output_and_nothing_on_the_nodes(self) -> None:
        for target in ("{}", "--signal=KILL {}.0"):
            self.assertEqual(list(self.home.glob("troth-slurm-*")), [])
            job = self.batch(HOLD)
            self.await_checkpoint()
            self.ada("scancel " + target.format(job)).check_returncode()
            self.await_end()
            self.assert_only_results_are_left(0)
            logs = "".join(log.read_text() for log in self.home.glob(f"troth-{job}.0/output/*.log"))
            self.assertIn("holding on", logs)
        self.assertIn("holding on", (self.home / "out").read_text())

    def test_the_next_allocation_resumes_on_other_nodes(self) -> None:
        def commits() -> set[str]:
            return set(self.ada("cat saved/*/*/*/*/committed | grep -o 'token[^}]*'").stdout.split())

        for nodes, target in (("--nodes=3", "{}"), ("--nodelist=n3", "--signal=KILL {}.0")):
            before = commits()
            job = self.batch(f"{NAMED} {HOLD}", nodes)
            eventually("it commits", lambda: commits() - before)
            self.ada("scancel " + target.format(job)).check_returncode()
            self.await_end()
        (self.home / "release-fail").mkdir()
        self.assertEqual(self.report(f"troth-{self.batch(f'{NAMED} {HOLD}')}.0")["state"], "failed")
        self.await_end()
        (self.home / "release-fail").rmdir()
        self.release()
        report = self.report(f"troth-{self.batch(f'{NAMED} {HOLD}', '--nodelist=n1,n2')}.0")
        self.assertEqual((report["result"], report["machines"]), ("42", 2))
        self.assertGreater(report["restored_tasks"], 0, (self.home / "out").read_text())
        self.assertEqual((self.home / "out").read_text().count("holding on"), 1)
        self.await_end()
        self.assertEqual(list((self.home / "saved").iterdir()), [])


class BatchNodeTest(SlurmTest):
    def lose_first_node(self) -> None:
        self.await_checkpoint()
        self.lab("kill", "n1").check_returncode()

    def give_it_up(self) -> None:
        """As Slurm does by itself after SlurmdTimeout."""
        self.lab("sh", "root", "login", "scontrol update nodename=n1 state=down reason=test").check_returncode()

    def finish(self, folder: str) -> None:
        self.release()
        self.assertEqual(self.report(folder)["result"], "42")
        eventually("every task has left", lambda: not list(self.home.glob("troth-slurm-*")))

    def running(self) -> str:
        return self.ada("squeue --noheader --states=running --format=%i").stdout

    def test_an_allocation_ends_with_its_job_though_the_batch_scripts_node_died(self) -> None:
        self.batch(HOLD, "--nodes=3 --no-requeue")
        self.lose_first_node()
        self.give_it_up()
        self.finish("troth-1.0")
        self.await_end()

    def test_it_ends_if_slurm_notices_only_afterwards(self) -> None:
        self.batch(HOLD, "--nodes=3 --no-requeue --array=7")
        self.lose_first_node()
        self.finish("troth-1_7.0")
        self.assertEqual(self.running(), "1_7\n")
        self.give_it_up()
        self.await_end()

    def test_it_ends_although_the_step_had_left_out_that_node(self) -> None:
        self.batch(HOLD, "--nodes=3 --no-requeue", f"{SRUN} --nodes=2 --exclude=n1")
        self.lose_first_node()
        self.give_it_up()
        self.finish("troth-1.0")
        self.await_end()

    def test_it_ends_if_that_step_ends_before_slurm_notices(self) -> None:
        self.batch(HOLD, "--nodes=3 --no-requeue", f"{SRUN} --nodes=2 --exclude=n1")
        self.lose_first_node()
        self.finish("troth-1.0")
        time.sleep(2)  # in which a task that did not wait would leave
        self.give_it_up()
        self.await_end()

    def test_a_step_does_not_wait_for_a_script_that_lives_elsewhere(self) -> None:
        self.batch("-- guest sum; echo srun gave $?", start=f"{SRUN} --nodes=2 --exclude=n1")
        self.await_end()
        self.assertIn("srun gave 0", (self.home / "out").read_text())

    def test_it_stays_for_another_step(self) -> None:
        other = "srun --overlap --nodes=1 --nodelist=n3 --mem=1 --no-kill sleep 600"
        self.batch(HOLD, "--nodes=3 --no-requeue", f"{other} & sleep 2; {SRUN} --overlap")
        self.lose_first_node()
        self.give_it_up()
        self.finish(next(self.home.glob("troth-1.*")).name)
        for node in ("n2", "n3"):
            eventually("troth has ended", lambda: not self.lab("sh", "root", node, "pgrep -x troth").stdout)
        self.assertEqual(self.running(), "1\n")


class InputTest(SlurmTest):
    def test_arguments_arrive_as_they_were_given(self) -> None:
        words = ["echo", *awkward_words(random.Random(1))]
        step = self.step(f"-- errand {shlex.join(words)}")
        self.assertEqual(json.loads(step.stdout)["result"], echoed(words), step.stderr)

    def test_a_pipe_reaches_the_program_however_late_or_long(self) -> None:
        for producer, total in (("sleep 4; echo 20 22", 42), ("sleep 4", 0), ("seq 1000000", 500000500000)):
            step = self.ada(f"({producer}) | {SRUN} --nodes=3 troth run -- guest sum")
            self.assertEqual((step.returncode, step.stdout), (0, f"{total}\n"), step.stderr)

    def test_a_large_input_goes_with_the_first_start(self) -> None:
        report = json.loads(self.ada(f"seq 1000000 | {SRUN} --nodes=3 troth run --json -- guest sum").stdout)
        self.assertEqual((report["result"], "-input" in report["id"]), ("500000500000", False))

    def test_no_byte_is_dropped_of_one_that_pauses(self) -> None:
        step = self.ada(f"(echo 2; sleep 5; echo 10; sleep 2; echo 30) | {SRUN} --nodes=3 troth run -- guest sum")
        self.assertEqual((step.returncode, step.stdout), (0, "42\n"), step.stderr)


class ResumeTest(SlurmTest):
    def preempt(self, job: str, options: str, start: str) -> None:
        before = set(self.home.glob("saved/*/*/*/*/committed"))
        number = self.batch(job, options, start)
        eventually("it commits", lambda: set(self.home.glob("saved/*/*/*/*/committed")) - before)
        self.ada(f"scancel {number}").check_returncode()
        self.await_end()

    def finish(self, job: str, options: str, start: str) -> tuple[str, bool]:
        """Returns the result, and whether the job resumed."""
        number = self.batch(job, options, start)
        self.await_end()
        (path,) = [*self.home.glob(f"troth-{number}/report.json"), *self.home.glob(f"troth-{number}[._]*/report.json")]
        report = json.loads(path.read_text())
        return report["result"], report["restored_tasks"] > 0

    def assert_refused(self, job: str, options: str, start: str, reason: str) -> None:
        (self.home / "out").unlink(missing_ok=True)
        self.batch(f"{job}; echo it gave $?", options, start)
        self.await_end()
        self.assertIn(reason, (self.home / "out").read_text())
        self.assertIn("it gave 1", (self.home / "out").read_text())

    def test_a_shared_folder_and_a_name_need_each_other(self) -> None:
        self.assert_refused(f"--checkpoint-dir saved {HOLD}", "--nodes=2", SRUN, "Add --resume NAME")
        self.assert_refused(f"--resume mine {HOLD}", "--nodes=2", SRUN, "needs a --checkpoint-dir")

    def test_a_job_resumes_only_with_the_same_variables(self) -> None:
        for name, flag in (("SLURM_ARRAY_TASK_ID", "--array="), ("SEED", "--export=ALL,SEED=")):
            job = f"{NAMED} -- guest seeded /home/ada/release {name}"
            self.preempt(job, f"--nodes=2 {flag}1", SRUN)
            self.release()
            self.assert_refused(job, f"--nodes=2 {flag}2", SRUN, f"the variable {name} has changed")
            self.assertEqual(self.finish(job.replace("mine", "other"), f"--nodes=2 {flag}2", SRUN), ("seed 2", False))
            self.assertEqual(self.finish(job, f"--nodes=1 {flag}1", SRUN), ("seed 1", True))
            (self.home / "release").rmdir()

    def test_a_script_resumes_by_its_name_when_its_job_is_requeued(self) -> None:
        (self.home / "launch").write_text("#!/bin/sh\nexec guest hold /home/ada/release\n")
        (self.home / "launch").chmod(0o755)
        number = self.batch("--checkpoint-dir saved --resume $SLURM_JOB_ID -- ./launch", "--nodes=2 --requeue")
        eventually("it commits", lambda: set(self.home.glob("saved/*/*/*/*/committed")))
        self.ada(f"scontrol requeue {number}").check_returncode()
        eventually("it starts again", (self.home / f"troth-{number}.0-2").exists)
        self.release()
        self.assertGreater(self.report(f"troth-{number}.0-2")["restored_tasks"], 0)

    def test_a_step_that_is_submitted_anew_goes_on_only_when_told(self) -> None:
        job = f"--checkpoint-dir saved --resume mine {HOLD}"
        self.preempt(job, "--nodes=2", SRUN)
        self.release()
        self.assert_refused(job, "--nodes=2", SRUN, "add --continue")
        self.assertEqual(self.finish(f"--continue {job}", "--nodes=2", SRUN), ("42", True))

    def test_the_jobs_of_an_array_go_on_when_they_are_requeued(self) -> None:
        job = f"--checkpoint-dir saved --resume mine-$SLURM_ARRAY_TASK_ID {HOLD}"
        number = self.batch(job, "--nodes=1 --requeue --array=1-2", "")
        for index in (1, 2):
            eventually("it commits", lambda: set(self.home.glob(f"saved/*-mine-{index}/*/*/*/committed")))
        self.ada(f"scontrol requeue {number}_1,{number}_2").check_returncode()
        folders = [f"troth-{number}_{index}-2" for index in (1, 2)]
        eventually("both start again", lambda: all((self.home / folder).exists() for folder in folders))
        self.release()
        for folder in folders:
            self.assertGreater(self.report(folder)["restored_tasks"], 0)

    def test_an_empty_pipe_is_an_empty_input(self) -> None:
        job = f"{NAMED} {HOLD}"
        self.preempt(job, "--nodes=1", "")
        self.release()
        self.assertEqual(self.finish(job, "--nodes=2", SRUN), ("42", True))
        report = json.loads(self.step(f"{NAMED} -- guest sum", "--nodes=2").stdout)
        self.assertEqual(report["result"], "0")
        self.assertNotIn("-input", report["id"], "it was started twice")

    def test_a_job_resumes_only_with_the_same_standard_input(self) -> None:
        job = f"{NAMED} -- guest seeded /home/ada/release input"
        self.preempt(job, "--nodes=1", f"echo 5 | {SRUN}")
        self.release()
        for start in ("echo 7 |", SRUN):
            self.assert_refused(job, "--nodes=1", start, "the standard input has changed")
        self.assertEqual(self.finish(job, "--nodes=2", f"(sleep 4; echo 5) | {SRUN}"), ("seed 5", True))

    def test_a_checkpoint_that_cannot_be_read_stays(self) -> None:
        job = f"{NAMED} {HOLD}"
        self.preempt(job, "--nodes=1", "")
        (note,) = self.home.glob("saved/*/*/*/*/committed")
        note.chmod(0)
        self.preempt(job, "--nodes=1", "")
        self.assertTrue(note.exists())


class TasksTest(SlurmTest):
    def keeper_and_task(self, node: str) -> tuple[int, int]:
        machines = json.loads(self.ada("troth status --json --dir troth-slurm-*").stdout)["machines"]
        (keeper,) = (machine["keeper_pid"] for machine in machines if machine["name"] == node)
        return keeper, int(self.lab("sh", "ada", node, f"ps -o ppid= {keeper}").stdout)

    def kill_on_second_node(self, which: int, nodes: int) -> None:
        self.batch(HOLD, f"--nodes={nodes}")
        self.await_checkpoint()
        self.lab("sh", "ada", "n2", f"kill -9 {self.keeper_and_task('n2')[which]}").check_returncode()
        self.release()
        self.assertEqual(self.report("troth-1.0")["result"], "42")
        self.await_end()

    def test_a_killed_keeper_is_started_again(self) -> None:
        self.kill_on_second_node(0, 2)

    def test_a_killed_task_is_not_waited_for(self) -> None:
        self.kill_on_second_node(1, 3)

    def test_no_job_is_done_on_the_last_node(self) -> None:
        self.batch(HOLD, "--nodes=2")
        self.await_checkpoint()
        keeper, task = self.keeper_and_task("n2")
        self.lab("sh", "ada", "n2", f"kill -9 {task} {keeper}").check_returncode()
        self.release()
        self.await_end()
        self.assertIn("cannot end without n2", (self.home / "out").read_text())
        self.assertNotIn('"done"', (self.home / "out").read_text())

    def test_a_node_that_was_paused_as_the_job_ended_leaves_too(self) -> None:
        self.batch(HOLD)
        self.await_checkpoint()
        keeper, task = self.keeper_and_task("n1")
        self.lab("sh", "ada", "n1", f"kill -STOP {keeper} {task}").check_returncode()
        self.release()
        self.assertEqual(self.report("troth-1.0")["result"], "42")
        eventually("the others have left", lambda: not list(self.home.glob("troth-slurm-*")))
        self.lab("sh", "ada", "n1", f"kill -CONT {keeper} {task}").check_returncode()
        self.await_end()

    def test_the_step_fails_if_its_meeting_folder_goes(self) -> None:
        self.batch(f"{HOLD}; echo srun gave $?", "--nodes=2")
        self.await_checkpoint()
        self.ada("mv troth-slurm-* moved").check_returncode()
        self.await_end()
        output = (self.home / "out").read_text()
        self.assertIn("srun gave 1", output)
        self.assertIn("has been moved or removed", output)

    def test_the_job_outlives_a_short_absence_of_its_folders(self) -> None:
        self.ada("mkdir work").check_returncode()
        self.batch(f"{HOLD}; echo srun gave $? >/home/ada/status", "--nodes=2", f"cd work; {SRUN}")
        eventually("it runs", lambda: list(self.home.glob("work/troth-1.0/output/*.log")))
        (self.home / "work").rename(self.home / "away")
        time.sleep(2)
        self.release()
        time.sleep(3)
        (self.home / "away").rename(self.home / "work")
        self.await_end()
        self.assertEqual((self.home / "status").read_text(), "srun gave 0\n")
        self.assertEqual(self.report("work/troth-1.0")["result"], "42")

    def test_the_step_ends_if_the_first_task_dies_before_it_has_submitted(self) -> None:
        # It cannot submit while it waits to read an earlier run's note, here a pipe.
        job = f"{NAMED} {HOLD}"
        ResumeTest.preempt(self, job, "--nodes=1", "")
        (note,) = self.home.glob("saved/*/*/job")
        note.unlink()
        os.mkfifo(note)
        self.batch(job, "--nodes=3")
        eventually("all have joined", lambda: len(self.ada("cat troth-slurm-*/peers").stdout.split()) == 3)
        self.lab("sh", "ada", "n1", f"kill -9 {self.keeper_and_task('n1')[1]}").check_returncode()
        self.await_end()
        self.assertIn("n1 died before it had submitted", (self.home / "out").read_text())
