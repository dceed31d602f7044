"""What a program gets from its surroundings, and what the user gets back, directly and on a cluster."""

import base64
import contextlib
import glob
import json
import os
import pathlib
import shlex
import signal
import subprocess
import time

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

GUEST = BIN.parent / "tests" / "guest"


class ShellTest(ClusterTest):
    def shell(self, script: str) -> "subprocess.CompletedProcess[bytes]":
        """In the script, troth and guest are commands, and run is troth run with one worker."""
        paths = f"{BIN}:{GUEST.parent}:{os.environ['PATH']}"
        return subprocess.run(
            ["bash", "-c", 'run() { troth run --workers 1 --nodes 1 "$@"; }; ' + script],
            env={**self.environment, "PATH": paths, "TROTH_WORKERS": "2", "C": str(self.dir)},
            cwd=self.scratch,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=PATIENCE_SECONDS,
            check=False,
        )

    def assert_prints(self, script: str, output: bytes) -> None:
        done = self.shell(script)
        self.assertEqual((done.returncode, done.stdout), (0, output), (script, done.stderr))

    def assert_fails(self, script: str, pattern: str) -> str:
        done = self.shell(script)
        errors = done.stderr.decode(errors="replace")
        self.assertNotEqual(done.returncode, 0, script)
        self.assertRegex(errors, pattern, script)
        return errors


class ResultTest(ShellTest):
    def test_the_bytes_arrive_or_the_command_fails(self) -> None:
        self.up()
        self.troth("submit", "--id", "j", "--", GUEST, "latin1")
        for command in (
            "guest latin1",
            "run -- guest latin1",
            "troth wait --dir $C j",
            "troth result --dir $C j",
        ):
            self.assert_prints(command, b"5 \xb5s\n")
            for redirection in (">/dev/full", ">&-"):
                self.assert_fails(f"{command} {redirection}", "cannot write")
        self.assert_fails("troth wait --dir $C j --json >/dev/full", "cannot write")
        self.assertEqual(base64.b64decode(self.wait("j")["result_base64"]), b"5 \xb5s")

    def test_files_keep_their_names(self) -> None:
        for folder, command in (("direct", "guest"), ("cluster", "run -- guest")):
            self.assert_prints(f"mkdir {folder}; cd {folder}; {command} files %8 %9", b"files\n")
            files = {os.fsencode(path.name): path.read_text() for path in (self.scratch / folder).iterdir()}
            self.assertEqual(files, {b"\xf8": "%8", b"\xf9": "%9"})
            self.assert_fails(f"{command} files a b a", "two files named 'a'")
            self.assert_fails(f"{command} files {'x' * 256}", "limit of 255")

    def test_a_result_that_was_not_delivered_can_be_read_later(self) -> None:
        errors = self.assert_fails("mkdir -p a/b; run -- guest files a", "to get the result")
        command = errors.strip().rpartition(": ")[2]
        self.assert_prints(f"{command} --out again; cat again/a", b"files\na")
        job = shlex.split(command)[-1]
        copies = sorted((self.scratch / "tmp").rglob(f"{job}.*"))
        for copy, sound in zip(copies, (True, False), strict=True):
            copy.write_bytes(copy.read_bytes()[:-1] + b"?")
            script = f"troth result --dir tmp {job} --out more; cat more/a"
            self.assert_prints(script, b"files\na") if sound else self.assert_fails(script + "; false", "damaged")

    def test_results_that_were_delivered_long_ago_do_not_pile_up(self) -> None:
        def leave(script: str, minutes_ago: int, size: int) -> pathlib.Path:
            before = set(self.scratch.glob("tmp/*"))
            self.shell(script)
            (folder,) = set(self.scratch.glob("tmp/*")) - before
            for copy in folder.glob("machines/*/kept/*/*"):
                os.truncate(copy, size)
            for entry in (*folder.iterdir(), folder):
                os.utime(entry, (time.time() - 60 * minutes_ago,) * 2)
            return folder

        large = 400 << 20
        folders = {
            "undelivered": leave("mkdir -p a/b; run -- guest files a", 90, large),
            "on a named disk": leave("run --disk tmp -- guest sum", 80, large),
            "oldest": leave("run -- guest sum", 70, large),
            "newest": leave("run -- guest sum", 60, large),
        }
        self.assert_prints("run -- guest sum", b"0\n")
        self.assertEqual([name for name, folder in folders.items() if not folder.exists()], ["oldest"])
        recent = leave("run -- guest sum", 0, 2 * large)
        self.assert_prints("run -- guest sum", b"0\n")
        self.assertEqual((recent.exists(), folders["newest"].exists()), (True, False))

    def test_an_unwritable_folder_is_refused_first(self) -> None:
        self.assert_fails("touch file; run --out file/below -- guest latin1", "^troth: cannot write to")

    def test_copies_on_one_file_system_are_called_so(self) -> None:
        report = json.loads(self.shell("run --machines 2 --json -- guest sum").stdout)
        self.assertTrue(report["copies_share_file_system"])

    def assert_outlives_a_killed_keeper(self, folder: str, *options: str) -> None:
        held = self.scripted("--until", self.release_file)
        run = self.start("run", "--machines", 2, "--workers", 1, "--nodes", 1, *options, *held)
        parts = f"{folder}/machines/*/checkpoints/*/parts/*"
        eventually("the job saves", lambda: glob.glob(parts, root_dir=self.scratch))
        self.dir = next(self.scratch.glob(folder))
        self.kill_machines("m1")
        self.release()
        output, errors = run.communicate(timeout=90)
        self.assertEqual((run.returncode, output), (0, "hello\n"), errors)

    def test_run_starts_a_killed_keeper_again(self) -> None:
        self.assert_outlives_a_killed_keeper("tmp/troth-run-*")

    def test_run_starts_a_killed_keeper_again_in_a_relative_folder(self) -> None:
        self.assert_outlives_a_killed_keeper("cluster", "--dir", "cluster")

    def test_an_interrupted_run_prints_the_output(self) -> None:
        run = self.start("run", "--workers", 1, "--nodes", 1, "--", GUEST, "hold", self.release_file)
        eventually("it prints", lambda: any(log.read_text() for log in self.scratch.rglob("logs/*/*.log")))
        run.send_signal(signal.SIGTERM)
        self.assertIn("holding on", run.communicate(timeout=PATIENCE_SECONDS)[1])

    def test_the_next_run_clears_what_a_power_cut_left(self) -> None:
        run = self.start("run", "--workers", 1, "--nodes", 1, "--", GUEST, "hold", self.release_file)
        eventually("it runs", lambda: any(self.scratch.rglob("logs/*/*.log")))
        (folder,) = (self.scratch / "tmp").glob("troth-run-*")
        self.assert_prints("run -- guest sum", b"0\n")
        self.assertTrue(any(folder.rglob("keeper.json")))
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in self.processes():
                with contextlib.suppress(ProcessLookupError):  # it may have died with its parent
                    os.kill(pid, number)
        run.communicate()
        eventually("all are gone", lambda: not self.processes())
        self.assert_prints("run -- guest sum", b"0\n")
        self.assertFalse(folder.exists())


class InputTest(ShellTest):
    def test_the_standard_input_reaches_the_program(self) -> None:
        (self.scratch / "numbers").write_text("1\n2 3 4\n")
        self.assert_prints("run -- guest sum <numbers", b"10\n")
        self.assert_prints("(sleep 0.5; cat numbers) | run -- guest sum", b"10\n")
        self.assert_prints("(read -r; run -- guest sum; cat) <numbers", b"9\n2 3 4\n")
        self.assert_prints("cat numbers | (run -- guest variable NONE; cat)", b"unset\n1\n2 3 4\n")
        self.up(2)
        wait = "xargs troth wait --dir $C"
        self.assert_prints(f"troth submit --dir $C -- guest sum <numbers | {wait}", b"10\n")
        self.assert_prints(f"cat numbers | troth submit --dir $C --stdin -- guest sum | {wait}", b"10\n")
        self.assert_fails(f"cat numbers | troth submit --dir $C -- guest sum | {wait}", "standard input")

    def test_variables_are_passed_on_request(self) -> None:
        self.up()
        for options, value in (("", b"unset"), ("--env X", b"here"), ("--env 'X=a=b c'", b"a=b c")):
            script = f"X=here troth submit --dir $C {options} -- guest variable X | xargs troth wait --dir $C"
            self.assert_prints(script, value + b"\n")
        self.assert_fails("troth submit --dir $C --env MISSING -- guest sum", "MISSING is not set")
        for command in ("guest", "run -- guest"):
            self.assert_prints(f"{command} variable OMP_NUM_THREADS", b"1\n")

    def test_a_programs_own_complaint_is_its_error(self) -> None:
        errors = self.assert_fails("run -- guest --mistyped", "failed: .*unknown option --mistyped")
        self.assertNotIn("did not start as a Troth program", errors)


class ProcessTest(ShellTest):
    def test_the_stack_has_its_stated_size(self) -> None:
        for limit in ("1024", "$(ulimit -Hs)"):
            self.assert_prints(f"ulimit -Ss {limit}; guest stack", b"7\n")

    def test_a_task_that_ends_its_process_is_named(self) -> None:
        for how in ("exit", "quick_exit", "_exit", "thread", "thread-abort"):
            self.assert_fails(f"guest leave {how}", "in the task of .*leaves")
        self.assert_fails("run -- guest leave exit", r"after 3 crashes.*leaves.*called exit\(0\)")
        self.assert_fails("run --machines 3 -- guest leave exit", r"after 3 crashes.*leaves.*called exit\(0\)")
        self.assert_fails("run -- guest leave thread-abort", "after 3 crashes.*leaves.*SIGABRT.*in a thread")

    def test_a_kill_of_any_node_is_reported_as_one(self) -> None:
        """Such deaths are not held against a job as others are."""
        self.troth("up", "--machines", 1, "--nodes", 2, "--workers", 1)
        job = self.troth("submit", "--", GUEST.parent / "seeded_guest", self.scratch, "word", "1").strip()
        eventually("both nodes run", lambda: len(self.machine("m0")["node_pids"]) == 2)
        os.kill(self.node_pid("m0", 1), signal.SIGKILL)
        eventually("it starts again", lambda: self.job(job)["attempts"] > 1)
        self.release()
        self.assertIn("was killed", self.wait(job)["history"][0]["ended_because"])

    def test_a_tasks_children_are_its_own_affair(self) -> None:
        report = json.loads(self.shell("run --json -- guest children").stdout)
        self.assertEqual((report["result"], report["attempts"]), ("2", 1))

    def test_every_node_has_mains_threads(self) -> None:
        self.assert_prints("TROTH_NODES=2 guest pool", b"42\n")
        self.assert_prints("troth run --nodes 2 --workers 1 -- guest pool", b"42\n")

    def test_limits_are_met_or_named(self) -> None:
        self.assert_prints("ulimit -v 3000000; guest sum", b"0\n")
        self.assert_prints("ulimit -v 8000000; run --machines 3 -- guest sum", b"0\n")
        self.assert_fails("ulimit -v 3000000; TROTH_WORKERS=64 guest sum", "ulimit -v")
        self.assert_fails("ulimit -v 3000000; run --machines 3 -- guest sum", "ulimit -v .* etcd")
        self.assert_fails("ulimit -v 3000000; troth doctor --machines 3 >&2", "PROBLEM +address space")
        self.assert_fails("ulimit -n 192; troth run --nodes 100 --transport tcp -- guest sum", "open files")

    def test_credentials_may_be_a_containers_read_only_secret(self) -> None:
        if self.shell("unshare -m true").returncode != 0:
            self.skipTest("needs a mount namespace")
        self.assertEqual(self.shell("troth credentials made; mkdir secret").returncode, 0)
        (self.scratch / "pod").write_text(
            "set -e; mount -t tmpfs -o mode=1777 none secret; mkdir -m 755 secret/..1; ln -s ..1 secret/..data\n"
            "install -m $1 made/* secret/..1; (cd secret; ln -s ..data/* .); mount -o remount,$2 secret\n"
            "troth keeper --dir $C --credentials secret --machines 1 --workers 1 --detach >&2\n"
        )
        self.assert_fails("unshare -m bash pod 400 rw", "chmod 700")
        self.assert_fails("unshare -m bash pod 644 ro", "can read .*defaultMode")
        self.assert_prints("unshare -m bash pod 400 ro", b"")
        self.assertEqual(self.wait(self.submit())["result"], "hello")

    def test_limits_that_stop_a_cluster_are_named(self) -> None:
        self.assert_fails("ulimit -f 20000; run --machines 3 -- guest sum", "ulimit -f .* etcd")
        self.assert_fails("ulimit -n 90; run --machines 12 -- guest sum", "open files.* to 227 or more")
        self.assert_prints("ulimit -n 227; run --machines 12 --memory 1G -- guest sum", b"0\n")

    def test_a_program_that_may_not_run_fails_its_job(self) -> None:
        if self.shell("unshare -m true").returncode != 0:
            self.skipTest("needs root, to mount a folder")
        self.dir.mkdir(mode=0o700)
        script = (
            "mount --bind $C $C; troth up --dir $C --workers 1 --nodes 1; mount -o remount,bind,noexec $C;"
            "troth submit --dir $C -- guest sum | xargs troth wait --dir $C"
        )
        self.assert_fails(f"unshare -m bash -c '{script}'", "failed: .*noexec")

    def test_down_works_from_another_host_that_shares_the_folder(self) -> None:
        elsewhere = "unshare --pid --fork --net --mount-proc sh -c 'ip link set lo up; troth {} --dir $C'"
        if self.shell("unshare --pid --fork --net true").returncode != 0:
            self.skipTest("needs root, for namespaces")
        self.up(2)
        for command in ("status", "up"):
            self.assert_fails(elsewhere.format(command), "runs on another host")
        self.assert_prints(elsewhere.format("down"), b"")
        eventually("the keepers are gone", lambda: not self.processes())
        self.up(2)
        self.wait(self.submit())
