"""The Python package as a user has it; see run_installed.py."""

import concurrent.futures as futures
import contextlib
import gc
import importlib.metadata
import io
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
from unittest import mock

import numpy as np
from harness import BIN, PATIENCE_SECONDS, SCRIPTED_NODE, ClusterTest, eventually

import troth

ECHO = BIN.parent / "tests/echo_job"
PEN_PAL = BIN.parent / "tests/pen_pal"
EXAMPLES = pathlib.Path(__file__).resolve().parents[2] / "examples"


class ClientTest(ClusterTest):
    def setUp(self):
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, self.environment))
        self.enterContext(mock.patch.object(tempfile, "tempdir", self.environment["TMPDIR"]))
        self.enterContext(contextlib.chdir(self.scratch))

    def cluster(self, machines=1):
        cluster = troth.Cluster(self.dir, machines=machines, nodes=1, workers=1)
        self.addCleanup(cluster.shutdown, wait=False)
        return cluster

    def endless(self, cluster, **keywords):
        """A job that goes on until release()."""
        return cluster.submit(SCRIPTED_NODE, "--meet", self.scratch, "--until", self.release_file,
                              options=["--keeper-env", "PATH"], **keywords)

    def saying(self, cluster, text, **keywords):
        return cluster.submit(ECHO, "variable", "WORD", env={"WORD": text}, **keywords)


class JobsTest(ClientTest):
    def test_arrays_bytes_and_files_come_back_unchanged(self):
        matrix = np.asfortranarray(np.random.default_rng(1).random((300, 700)) * (1 + 2j))
        strided = np.arange(100, dtype=">i2")[::3]
        pathlib.Path("plain").write_bytes(b"by argument")
        pathlib.Path("raw").write_bytes(b"the mapping goes first")
        inputs = {"m.npy": matrix, "raw": b"\0\xff", "renamed": pathlib.Path("plain")}
        result = self.cluster().submit(ECHO, "files", strided, "plain", *inputs, inputs=inputs).result()
        np.testing.assert_array_equal(result.array("echo-m.npy"), matrix, strict=True)
        np.testing.assert_array_equal(result.array("echo-argument-2.npy"), strided, strict=True)
        self.assertEqual((result.read("echo-raw"), result.read("echo-renamed")), (b"\0\xff", b"by argument"))
        self.assertEqual(result.save("out")["echo-plain"].read_bytes(), b"by argument")
        self.assertCountEqual(result.names(), os.listdir("out"))
        with self.assertRaisesRegex(KeyError, "no file absent; it has echo-"):
            result.read("absent")

    def test_text_stays_text(self):
        cluster = self.cluster()
        for text in ["[a,b]", "", "--id=x $(y) 'é'\n\"z\"", "long " * 2000]:
            self.assertEqual(self.saying(cluster, text).result().text, text)
        self.assertEqual(cluster.submit(ECHO, "stdin", stdin=b"\xff\0\n").result().data, b"\xff\0\n")

    def test_a_job_has_the_present_folder_and_settings(self):
        cluster = self.cluster()
        for name in ["first", "second"]:
            (self.scratch / name).mkdir()
            os.chdir(self.scratch / name)
            pathlib.Path("data").write_text(name)
            self.assertEqual(cluster.submit(ECHO, "files", "data").result().read("echo-data"), name.encode())
            os.environ["TROTH_WORD"] = name
            self.assertEqual(cluster.submit(ECHO, "variable", "TROTH_WORD").result().text, name)

    def test_a_result_does_not_replace_an_input_of_another_name(self):
        pathlib.Path("echo-a").write_text("precious")
        result = self.cluster().submit(ECHO, "files", "a", inputs={"a": b"new", "b": "echo-a"}).result()
        with self.assertRaisesRegex(troth.Refused, "echo-a"):
            result.save(".")
        self.assertEqual(pathlib.Path("echo-a").read_text(), "precious")

    def test_a_shared_input_takes_no_other_name(self):
        pathlib.Path("data").mkdir()
        pathlib.Path("data/x").write_text("contents")
        with self.assertRaisesRegex(troth.Refused, "only by its own path"):
            self.cluster().submit(ECHO, "files", "a", inputs={"a": "data/x"}, options=["--shared-input", "data"])

    def test_an_id_gives_one_job_and_a_future_keeps_to_its_own(self):
        cluster = self.cluster()
        first, again = (cluster.submit(ECHO, "files", np.ones(3), id="same") for _ in range(2))
        self.assertEqual(first.result().report["life"], again.result().report["life"])
        with self.assertRaises(troth.Refused):
            cluster.submit(ECHO, "files", np.zeros(3), id="same")
        first.delete()
        cluster.submit(ECHO, "files", np.zeros(3), id="same").result()
        with self.assertRaisesRegex(troth.Refused, "deleted|neither the catalog"):
            first.result().names()

    def test_errors_name_their_cause(self):
        cluster = self.cluster()
        for kind, words, call in [
            (troth.JobFailed, "the mesh is torn", lambda: cluster.submit(ECHO, "fail", "the mesh is torn").result()),
            (troth.JobFailed, "standard input", lambda: cluster.submit(ECHO, "stdin").result()),
            (troth.Refused, "no program 'absent'", lambda: cluster.submit("absent")),
            (troth.Refused, "'absent' is not a file", lambda: cluster.submit(ECHO, inputs=["absent"])),
            (troth.Refused, "no job absent", lambda: cluster.job("absent")),
            (troth.Refused, "256 KiB", lambda: cluster.submit(ECHO, inputs={"n" * 300000: b""})),
            (troth.Refused, "running cluster", lambda: troth.Cluster(self.dir)),
            (troth.Refused, "credentials", lambda: troth.Cluster.join("absent")),
            (troth.UsageError, "--machines", lambda: cluster.submit(ECHO, machines=(3, 2))),
            (troth.UsageError, "--workers", lambda: troth.Cluster(workers=0)),
            (troth.UsageError, "UTF-8", lambda: cluster.submit(ECHO, "\udcff")),
            (troth.UsageError, "null", lambda: cluster.submit(ECHO, "a\0b")),
            (troth.Error, "PATH", lambda: troth.Cluster(command="absent")),
            (TypeError, "not list", lambda: cluster.submit(ECHO, [1, 2])),
            (TypeError, "not a Python function", lambda: cluster.submit(print)),
        ]:
            with self.subTest(words), self.assertRaisesRegex(kind, words):
                call()
        self.assertEqual(self.saying(cluster, "well").result().text, "well")


class FuturesTest(ClientTest):
    def test_wait_and_as_completed_see_every_kind_of_end(self):
        cluster = self.cluster()
        slow = self.endless(cluster)
        eventually("it runs", slow.running)
        urgent = self.saying(cluster, "now", priority=1, machines=(1, 1))
        self.assertEqual(futures.wait([slow, urgent], PATIENCE_SECONDS, futures.FIRST_COMPLETED).done, {urgent})
        failing = cluster.submit(ECHO, "fail", "no", priority=1)
        self.assertEqual(futures.wait([slow, failing], PATIENCE_SECONDS, futures.FIRST_EXCEPTION).done, {failing})
        called = []
        slow.add_done_callback(called.append)
        self.assertEqual([slow.cancel(), slow.cancel(), urgent.cancel()], [True, True, False])
        self.assertEqual(self.job(slow.id)["state"], "cancelled")
        self.assertCountEqual(futures.as_completed([slow, urgent, failing], PATIENCE_SECONDS), [slow, urgent, failing])
        self.assertEqual(called, [slow])
        self.assertRaises(futures.CancelledError, slow.result)
        other = self.endless(cluster)
        self.troth("cancel", other.id)
        self.assertRaises(futures.CancelledError, other.result, PATIENCE_SECONDS)

    def test_hold_resume_and_progress(self):
        job = self.endless(self.cluster())
        self.await_checkpoint(job.id)
        job.hold()
        self.assertEqual((job.state, job.running(), job.done()), ("held", False, False))
        with contextlib.redirect_stderr(io.StringIO()) as shown, self.assertRaises(futures.TimeoutError):
            job.result(0.01, progress=True)
        self.assertRegex(shown.getvalue(), "^held")
        self.assertIn("held", job.why())
        job.resume()
        self.release()
        seen = []
        job.result(PATIENCE_SECONDS, progress=lambda each: seen.append(each.progress))
        self.assertEqual(seen[-1], 1)
        self.assertIn("began", job.logs())

    def test_threads_get_their_own_answers(self):
        cluster = self.cluster()
        words = [str(number) for number in range(12)]
        with futures.ThreadPoolExecutor(4) as pool:
            self.assertEqual(list(pool.map(lambda word: self.saying(cluster, word).result().text, words)), words)

    def test_a_block_waits_and_its_results_outlive_it(self):
        with troth.Cluster(workers=1) as cluster:
            results = cluster.map([ECHO, "files"], np.eye(3))
        eventually("nothing runs", lambda: not self.processes())
        np.testing.assert_array_equal([each.array("echo-argument-2.npy") for each in results], np.eye(3))
        self.assertRaises(troth.Closed, cluster.submit, ECHO)
        del cluster, results
        gc.collect()
        eventually("its folder has gone", lambda: os.listdir(self.scratch / "tmp") == [])

    def test_a_folder_whose_results_are_saved_goes_at_once(self):
        with troth.Cluster(workers=1) as cluster:
            cluster.submit(ECHO, "files", np.eye(3)).result().save(self.scratch / "saved")
        eventually("nothing runs", lambda: not self.processes())
        del cluster
        gc.collect()
        self.assertEqual(os.listdir(self.scratch / "tmp"), [])

    def test_a_joined_cluster_and_its_jobs_go_on(self):
        self.up()
        with self.assertRaises(ZeroDivisionError), troth.Cluster.join(self.dir) as cluster:
            job = self.endless(cluster)
            raise ZeroDivisionError
        self.assertIsInstance(job.exception(0), troth.Closed)
        self.release()
        with troth.Cluster.join(self.dir, connect=self.machine("m0")["address"]) as cluster:
            self.assertEqual(cluster.job(job.id).result().text, self.wait(job.id)["result"])
        self.troth("down")
        with self.assertRaisesRegex(troth.Unreachable, "not running"):
            troth.Cluster.join(self.dir)


class LossesTest(ClientTest):
    def test_the_coordinators_machine_is_killed(self):
        cluster = self.cluster(machines=3)
        running = self.endless(cluster)
        shape = ["--profile", "tiny", "--seed", "1"]
        hlu = cluster.submit("troth-hlu", *shape)
        echo = cluster.submit(ECHO, "files", np.arange(1e5))
        self.await_checkpoint(running.id)
        eventually("the catalog is whole", lambda: not cluster.status()["catalog"]["healing"])
        self.kill_machines(cluster.status()["coordinator"])
        eventually("the job runs again", lambda: running.report["attempts"] > 1)
        later = self.saying(cluster, "later")
        self.release()
        self.assertEqual(later.result().text, "later")
        self.assertEqual(running.result().text, self.wait(running.id)["result"])
        checked = json.loads(subprocess.check_output(["troth-hlu-check", *shape, "--json"]))
        self.assertEqual(hlu.result().text, checked["digest"])
        np.testing.assert_array_equal(echo.result().array("echo-argument-2.npy"), np.arange(1e5))

    def test_a_future_outlives_a_restart_of_every_keeper(self):
        self.up()
        with troth.Cluster.join(self.dir) as cluster:
            job = self.endless(cluster)
            self.troth("down")
            self.up()
            self.release()
        self.assertEqual(job.result().text, self.wait(job.id)["result"])

    def test_a_cluster_outlives_ctrl_c_and_a_forked_child_but_not_its_owner(self):
        script = """if True:
            import os, signal, sys, time, troth
            signal.signal(signal.SIGINT, signal.default_int_handler)
            cluster = troth.Cluster(workers=1)
            if os.fork() == 0:
                sys.exit()
            os.wait()
            try:
                os.killpg(os.getpid(), signal.SIGINT)
                time.sleep(90)
            except KeyboardInterrupt:
                print(cluster.submit(sys.argv[1], "stdin", stdin=b"alive").result(), flush=True)
            os.kill(os.getpid(), signal.SIGKILL)"""
        ended = subprocess.run([sys.executable, "-c", script, ECHO], stdout=subprocess.PIPE, start_new_session=True)
        self.assertEqual((ended.returncode, ended.stdout), (-signal.SIGKILL, b"alive\n"))
        eventually("nothing runs", lambda: not self.processes())


class MailTest(ClientTest):
    def test_dependent_arrays_come_back_with_the_coordinator_killed_halfway(self):
        cluster = self.cluster(3)
        job = cluster.submit(PEN_PAL, "echo")
        eventually("the catalog has its holders", lambda: len(cluster.status()["catalog"]["holders"]) == 3)
        array = np.asfortranarray(np.random.default_rng(1).random((300, 7)) * (1 + 2j))
        for turn in range(100):
            job.send(f"in-{turn}", array)
            if turn == 50:
                self.kill_machines(cluster.status()["coordinator"])
            answer = job.get(f"out-{turn}", PATIENCE_SECONDS)
            np.testing.assert_array_equal(answer, array, strict=True)
            answer += 1
            array = answer
        job.send("in-100", b"")
        self.assertEqual([file.name for file in job.emitted()], [f"out-{turn}" for turn in range(100)])
        with self.assertRaisesRegex(KeyError, "has emitted no file absent"):
            job.get("absent")

    def test_files_outlive_a_cancel_and_refusals_name_their_cause(self):
        cluster = self.cluster()
        job = cluster.submit(PEN_PAL, "echo")
        with self.assertRaises(futures.TimeoutError):
            job.read("out-0", timeout=0)
        with self.assertRaisesRegex(troth.Refused, "needs a plain name"):
            job.send("a/b", bytes(8 << 20))
        with self.assertRaisesRegex(troth.Refused, "over the limit of 1 GiB"):
            job.send("large", bytes((1 << 30) + 1))
        with self.assertRaisesRegex(TypeError, "a message is a path, bytes or an array"):
            job.send("in-0", 7)
        right_hand_side = np.arange(1 << 21) * 1j
        job.send("in-0", right_hand_side)
        with self.assertRaisesRegex(troth.Refused, "with other bytes"):
            job.send("in-0", b"other")
        np.testing.assert_array_equal(job.get("out-0"), right_hand_side)
        pathlib.Path("plain").write_bytes(b"by path")
        job.send("in-1", "plain")
        self.assertEqual(job.read("out-1"), b"by path")
        job.cancel()
        files = cluster.job(job.id).emitted()
        self.assertEqual(next(files).array().shape, right_hand_side.shape)
        self.assertEqual(next(files).save("out").read_bytes(), b"by path")
        self.assertRaises(futures.CancelledError, next, files)
        with self.assertRaisesRegex(troth.JobFailed, "needs a plain name"):
            cluster.submit(PEN_PAL, "write", "a/b", "text").get("a")


class PackageTest(ClientTest):
    def test_the_wheel_has_the_package_with_its_types_and_the_commands_version(self):
        files = importlib.metadata.files("troth")
        version = self.succeed("--version").split()[1]
        self.assertEqual({file.parts[0] for file in files}, {"troth", f"troth-{version}.dist-info"})
        self.assertIn("troth/py.typed", map(str, files))

    def test_the_example_inversion_finds_the_sources(self):
        lines = subprocess.check_output([sys.executable, EXAMPLES / "inversion.py"], text=True).splitlines()
        self.assertEqual(lines[-1], "1.000 0.000 2.000 0.500 0.000")
