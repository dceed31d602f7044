"""An id may be used again, so requests, logs and files must each belong to one job that had it."""

import contextlib
import json
import os
import pathlib
import re
import resource
import shutil
import signal
import socket
import socketserver
import ssl
import struct
import subprocess
import threading
import time
from typing import Any, Callable, Iterator

from harness import ClusterTest, decay, eventually
from test_bad_input import read_frame


def frame(message: Any) -> bytes:
    body = json.dumps(message).encode()
    return struct.pack(">I", len(body)) + body


class NightlyCase(ClusterTest):
    def nightly(self, *arguments: object, state: str = "done") -> Any:
        return self.wait(self.submit(*arguments, options=("--id", "nightly")), state)

    def coordinator(self) -> str:
        return str(self.machine(self.status()["coordinator"])["address"])

    def lose(self, *names: str) -> None:
        self.kill_machines(*names)
        eventually("they are down", lambda: all(self.machine(name)["state"] == "down" for name in names))


class CallerCase(NightlyCase):
    def context(self, side: Any) -> ssl.SSLContext:
        context = ssl.SSLContext(side)
        context.check_hostname = False
        context.load_verify_locations(self.dir / "credentials/authority.pem")
        context.load_cert_chain(self.dir / "credentials/member.pem", self.dir / "credentials/member.key")
        return context

    def call(self, address: str, request: Any, pass_on: Callable[[bytes], object] = lambda _: None) -> Any:
        host, port = address.split(":")
        link = self.context(ssl.PROTOCOL_TLS_CLIENT).wrap_socket(socket.create_connection((host, int(port))))
        with link, link.makefile("rb") as stream:
            upload = [bytes.fromhex(request["content"])] if "content" in request else []
            for message in (frame(request), *upload):
                link.sendall(message)
                while "working" in (reply := read_frame(stream)):
                    pass_on(frame(reply))
            return reply


class RequestTest(CallerCase):
    @contextlib.contextmanager
    def recording(self, requests: list[Any], edit: Callable[[Any], Any] = lambda reply: reply) -> Iterator[str]:
        """An address that passes a command's requests on to the coordinator, and notes them."""
        coordinator = self.coordinator()

        def relay(caller: socket.socket, *_: object) -> None:
            with (
                contextlib.suppress(OSError),
                self.context(ssl.PROTOCOL_TLS_SERVER).wrap_socket(caller, server_side=True) as link,
                link.makefile("rb") as stream,
            ):
                while stream.peek(1):
                    if (request := read_frame(stream))["type"] == "put":
                        link.sendall(frame({}))
                        request["content"] = stream.read(request["blob"]["bytes"]).hex()
                    requests.append(request)
                    # A command waits for a slow answer only while it hears that the keeper is working.
                    link.sendall(frame(edit(self.call(coordinator, request, link.sendall))))

        with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay) as server:  # type: ignore[arg-type]
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
            try:
                yield f"127.0.0.1:{server.server_address[1]}"
            finally:
                server.shutdown()

    def record(self, command: str, *arguments: object) -> list[Any]:
        # From the cluster's own folder, a command whose answer is late would go round to another address.
        client = self.scratch / "client"
        shutil.copytree(self.dir / "credentials", client / "credentials", dirs_exist_ok=True)
        requests: list[Any] = []
        with self.recording(requests) as address:
            self.succeed(command, "--dir", client, "--connect", address, *arguments)
        self.assertIn(command, [request["type"] for request in requests])
        return requests

    def repeat(self, requests: list[Any]) -> list[Any]:
        return [self.call(self.coordinator(), request) for request in requests]

    def test_a_late_delete_spares_the_next_job_of_that_id(self) -> None:
        self.up(2)
        self.nightly("--say", "monday")
        requests = self.record("delete", "nightly")
        self.nightly("--say", "tuesday")
        replies = self.repeat(requests)
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")
        self.assertIn("began at round", self.troth("logs", "nightly"))
        self.assertFalse([reply for reply in replies if "refused" in reply])

    def test_a_late_cancel_spares_the_next_job_of_that_id(self) -> None:
        self.up()
        self.submit_held(options=("--id", "nightly"))
        requests = self.record("cancel", "nightly")
        self.troth("delete", "nightly")
        self.submit_held(options=("--id", "nightly"))
        self.repeat(requests)
        self.release()
        self.wait("nightly")

    def test_a_late_submit_does_not_bring_back_a_deleted_job(self) -> None:
        self.up(2)
        self.wait(self.submit())  # so that the coordinator has the program
        requests = self.record("submit", "--id", "nightly", *self.scripted())
        self.wait("nightly")
        self.troth("delete", "nightly")
        self.repeat(requests)
        self.assertEqual(self.job("nightly"), {})
        self.troth("down")
        self.troth("up")
        self.repeat(requests)
        self.assertEqual(self.job("nightly"), {})
        self.nightly()

    def submit_while_many_are_deleted(self, trigger: Callable[[Any], bool], instead: Any) -> tuple[int, str, str]:
        """The first reply that is a `trigger` comes only after every job's deletion, or else `instead` of it."""
        self.up()
        for _ in range(129):
            self.submit()
        triggers = [trigger]

        def edit(reply: Any) -> Any:
            if not triggers or not trigger(reply):
                return reply
            triggers.clear()
            command.send_signal(signal.SIGSTOP)  # or it would ask another keeper
            jobs = [job["id"] for job in self.status()["jobs"]]
            for job in reversed(jobs):
                self.attempt("cancel", "--dir", self.dir, job)
            self.troth("delete", jobs[-1])
            self.troth("delete", "--all")
            command.send_signal(signal.SIGCONT)
            return instead or reply

        with self.recording([], edit) as address:
            options = ("--dir", self.dir, "--connect", address, "--id", "nightly", "--timeout", 600)
            command = self.start("submit", *options, *self.scripted())
            output, errors = command.communicate()
        return command.returncode, output, errors

    def test_a_submission_whose_answer_is_lost_does_not_run_twice_after_many_deletions(self) -> None:
        status, _, errors = self.submit_while_many_are_deleted(
            lambda reply: reply.get("state", "submitting") != "submitting", {"again": "the coordinator is changing"}
        )
        self.assertEqual((status, self.job("nightly")), (1, {}))
        self.assertIn("may have run", errors)

    def test_many_deletions_do_not_hinder_a_submission_that_was_not_yet_taken(self) -> None:
        status, output, errors = self.submit_while_many_are_deleted(lambda reply: "ticket" in reply, None)
        self.assertEqual((status, output), (0, "nightly\n"), errors)

    def test_a_forced_rekey_does_not_lock_out_a_machine_that_is_suspect_for_a_moment(self) -> None:
        self.up(3)
        requests: list[Any] = []

        def edit(reply: Any) -> Any:
            if len(requests) == 1:
                reply["machines"][-1]["state"] = "suspect"
            return reply

        with self.recording(requests, edit) as address:
            self.troth("rekey", "--connect", address, "--force")
        self.assertEqual(len({file.read_bytes() for file in self.dir.rglob("authority.pem")}), 1)

    def test_wait_does_not_give_the_result_of_the_next_job_of_that_id(self) -> None:
        self.up()
        self.submit_held("--say", "monday", options=("--id", "nightly"))
        with self.start("wait", "--dir", self.dir, "nightly") as waiting:
            assert waiting.stderr
            waiting.stderr.readline()
            waiting.send_signal(signal.SIGSTOP)
            self.troth("down")  # so that it is not told of the cancellation
            self.troth("up")
            self.troth("cancel", "nightly")
            self.troth("delete", "nightly")
            self.nightly("--say", "tuesday")
            waiting.send_signal(signal.SIGCONT)
            self.assertEqual((waiting.communicate()[0], waiting.returncode), ("", 1))

    def test_a_delete_that_is_refused_deletes_nothing(self) -> None:
        self.up()
        self.nightly()
        for other, words in ((self.submit_held(), "has not ended"), ("misspelt", "no job")):
            self.assert_refused(words, "delete", "--dir", self.dir, "nightly", other)
        self.assertEqual(self.troth("result", "nightly"), "hello\n")


class LeftoverTest(NightlyCase):
    def delete_while_a_holder_is_away(self) -> str:
        self.up(3)
        holder: str = self.nightly("--say", "monday")["result_copies"][0]["machine"]
        self.lose(holder)
        self.troth("delete", "nightly")
        return holder

    def test_a_deleted_result_is_not_read_from_the_folder_of_a_machine_that_was_away(self) -> None:
        self.delete_while_a_holder_is_away()
        self.assert_refused("no job", "result", "--dir", self.dir, "--connect", self.coordinator(), "nightly")
        self.nightly("--fail", "no", state="failed")
        self.troth("down")
        self.assert_refused("was deleted", "result", "--dir", self.dir, "nightly")

    def test_a_deletion_that_no_folder_has_noted_is_not_confirmed(self) -> None:
        self.up()
        self.nightly()
        note = self.folder("m0") / "deleted"
        note.unlink(missing_ok=True)
        note.mkdir()
        self.assert_refused("no machine has noted", "delete", "--dir", self.dir, "nightly")

    def test_a_stopped_cluster_gives_the_result_of_the_job_that_was_not_deleted(self) -> None:
        self.delete_while_a_holder_is_away()
        self.nightly("--say", "tuesday")
        self.troth("down")
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")

    def test_a_folder_is_not_read_while_its_cluster_may_be_running(self) -> None:
        folder = self.folder(self.delete_while_a_holder_is_away())
        for machine in self.status()["machines"]:
            if machine["state"] == "up":
                os.kill(machine["keeper_pid"], signal.SIGSTOP)
        self.assert_refused(f"give --dir {folder}/kept", "result", "--dir", folder, "nightly")

    def test_a_backup_that_is_copied_over_the_folders_undoes_a_deletion(self) -> None:
        self.up(2)
        self.nightly("--say", "monday")
        other = self.submit()
        self.wait(other)
        self.troth("down")
        shutil.copytree(self.dir, self.scratch / "backup", symlinks=True, ignore=shutil.ignore_patterns("deleted"))
        self.troth("up")
        self.troth("delete", "nightly", other)
        self.troth("down")
        subprocess.run(["cp", "-a", "--remove-destination", f"{self.scratch}/backup/.", self.dir], check=True)
        self.troth("up")
        self.troth("delete", other)
        for kept in (self.folder(name) / "kept" for name in ("m0", "m1")):
            eventually("each folder gives it", lambda: self.attempt("result", "--dir", kept, "nightly")[0] == 0)
        self.troth("down")
        self.assertEqual(self.troth("result", "nightly"), "monday\n")
        self.assertNotEqual(self.attempt("result", "--dir", self.dir, other)[0], 0)

    def test_a_machine_that_was_away_drops_the_logs_and_the_result_when_it_returns(self) -> None:
        folder = self.folder(self.delete_while_a_holder_is_away())
        self.assertTrue(list(folder.glob("logs/nightly/*.log")))
        self.troth("up")
        eventually("they are gone", lambda: not [*folder.glob("logs/*"), *folder.glob("kept/*/*")])

    def test_a_deleted_jobs_logs_are_not_shown_when_there_is_no_coordinator(self) -> None:
        self.up(3)
        self.nightly()
        self.assertTrue(list(self.folder("m0").glob("logs/nightly/*.log")))
        shutil.copytree(self.folder("m0") / "logs/nightly", self.scratch / "logs")
        self.troth("delete", "nightly")
        self.kill_machines("m1", "m2")
        eventually("nothing can be decided", lambda: self.status()["problem"])
        shutil.copytree(self.scratch / "logs", self.folder("m0") / "logs/nightly")
        self.assertEqual(self.attempt("logs", "--dir", self.dir, "nightly")[1], "")

    def test_logs_after_a_restart_with_no_coordinator_come_from_all_that_run_and_name_the_rest(self) -> None:
        self.up(3)
        self.submit_held(options=("--id", "nightly"))  # its end would stop a node that has yet to print
        eventually("all have printed", lambda: len(set(re.findall(r"\[m\d", self.troth("logs", "nightly")))) == 3)
        self.release()
        self.wait("nightly")
        absent = self.machine("m0")["address"]
        self.troth("down")
        for name in ("m1", "m2"):
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
        status, output, errors = self.attempt("logs", "--dir", self.folder("m2"), "nightly")
        self.assertEqual((status, {line.split()[0] for line in output.splitlines()}), (0, {"[m1", "[m2"}))
        self.assertIn(f"nothing from {absent}", errors)
        self.assertIn("2 of 3 machines answer", self.attempt("doctor", "--dir", self.folder("m2"))[1])

    def test_a_job_that_overtakes_a_release_is_not_taken_for_a_lost_one(self) -> None:
        self.up(6)
        slow = next(self.machine(name) for name in ("m2", "m3") if name != self.status()["coordinator"])
        pauses = 'for _ in 1 2 3 4 5 6 7 8; do sleep 1; kill -STOP $0; sleep 1.2; kill -CONT $0; done'
        jobs = []
        with subprocess.Popen(["sh", "-c", pauses, str(slow["keeper_pid"])], env=self.environment) as pausing:
            while pausing.poll() is None:
                jobs.append(self.submit(options=("--machines", 1, "--no-checkpoints")))
                self.wait(jobs[-1])
        self.troth("down")
        self.assertEqual([job for job in jobs if self.attempt("result", "--dir", self.dir, job)[0] != 0], [])

    def test_a_list_from_a_coordinator_without_its_catalog_says_that_it_may_be_old(self) -> None:
        self.up(2)
        self.nightly()
        self.assertEqual(self.attempt("jobs", "--dir", self.dir)[2], "")
        self.kill_machines(*{"m0", "m1"} - {self.status()["coordinator"]})
        eventually("nothing can be decided", lambda: self.status()["problem"])
        self.assertIn("may be out of date", self.attempt("jobs", "--dir", self.dir, "--json")[2])

    def test_logs_that_a_power_loss_emptied_go_with_their_job(self) -> None:
        self.up()
        self.nightly()
        self.troth("down")
        for file in self.folder("m0").glob("logs/nightly/*"):
            file.write_bytes(b"")
        self.troth("up")
        self.troth("delete", "nightly")
        self.assertEqual(list(self.folder("m0").glob("logs/*")), [])

    def test_a_catalog_that_never_heard_of_a_job_does_not_delete_its_result(self) -> None:
        self.up()
        first = self.submit()
        first_copy = pathlib.Path(self.wait(first)["result_copies"][0]["path"])
        self.troth("down")
        shutil.copytree(self.folder("m0") / "catalog", self.scratch / "old")
        self.troth("up")
        life = self.nightly("--say", "monday")["life"]
        self.troth("down")
        shutil.rmtree(self.folder("m0") / "catalog")
        os.rename(self.scratch / "old", self.folder("m0") / "catalog")
        self.troth("up")
        self.troth("delete", first)
        eventually("files have been released", lambda: not first_copy.exists())
        self.troth("down")
        self.assertEqual(self.troth("result", "nightly"), "monday\n")

        self.troth("up")
        noted = (self.folder("m0") / "deleted").read_text()
        self.nightly("--fail", "no", state="failed")
        eventually("it is noted", lambda: (self.folder("m0") / "deleted").read_text() != noted)
        self.troth("down")
        for folder in (self.dir, self.folder("m0")):  # with a receipt and without
            self.assert_refused(f"set aside: nightly@{life}", "result", "--dir", folder, "nightly")
        self.assertEqual(self.troth("result", f"nightly@{life}"), "monday\n")


class EvidenceTest(NightlyCase):
    def kept(self, job: str) -> list[pathlib.Path]:
        return list(self.dir.glob(f"machines/*/kept/*/{job}.*"))

    def test_a_catalog_that_never_heard_of_a_job_does_not_delete_its_inputs(self) -> None:
        self.up()
        (self.scratch / "input").write_text("figures")
        first = self.submit()
        self.wait(first)
        self.nightly("input")  # the same id and files, in a job that has ended
        self.troth("down")
        catalog = self.folder("m0") / "catalog"
        shutil.copytree(catalog, self.scratch / "old")
        self.troth("up")
        self.troth("delete", "nightly")
        jobs = [self.submit_held("input", options=("--id", name)) for name in ("nightly", "other")]
        self.troth("down")
        catalog.rename(self.scratch / "new")
        (self.scratch / "old").rename(catalog)
        self.troth("up")
        self.troth("delete", first)
        eventually("files have been released", lambda: not self.kept(first))
        time.sleep(3)  # for the release that follows the keeper's answer
        self.troth("down")
        for folder in (catalog, self.folder("m0") / "cache"):
            shutil.rmtree(folder)
        (self.scratch / "new").rename(catalog)
        self.troth("up")
        self.release()
        for job in jobs:
            self.wait(job)
        self.troth("delete", "--all")
        eventually("nothing is left", lambda: not [*self.kept("*"), *self.folder("m0").glob("owners/*")])

    def test_inputs_of_an_unrecorded_job_go_by_its_name_and_not_with_a_later_one_of_its_id(self) -> None:
        self.up()
        self.troth("down")
        folder = self.folder("m0")
        shutil.copytree(folder, self.scratch / "before")
        self.troth("up")
        self.submit_held(options=("--id", "nightly"))
        self.troth("down")
        folder.rename(self.scratch / "away")
        (self.scratch / "before").rename(folder)
        for command in (["up", "--restored"], ["down"], ["up"]):  # for a later term
            self.troth(*command)
        self.nightly()
        self.troth("delete", "nightly")
        self.troth("down")
        for name in ("kept", "owners"):
            shutil.copytree(self.scratch / "away" / name, folder / name, dirs_exist_ok=True)
        self.assertTrue(self.kept("nightly"))
        self.troth("up")
        self.troth("delete", eventually("they are set aside", lambda: self.status()["set_aside"][0]["name"]))
        eventually("they are gone", lambda: not self.kept("nightly"))

    def kill_during_a_submission(self) -> pathlib.Path:
        """Returns the folder of the machine that has kept nothing."""
        self.up(2)
        (other,) = {"m0", "m1"} - {self.status()["coordinator"]}
        (self.folder(other) / "kept/node0").touch()  # so that it can keep no copy
        with self.start("submit", "--dir", self.dir, "--id", "nightly", *self.scripted()) as submitting:
            eventually("one machine has them", lambda: self.kept("nightly"))
            self.kill_machines("m0", "m1")
            submitting.kill()
        (self.folder(other) / "kept/node0").unlink()
        return self.folder(other)

    def assert_a_start_leaves_nothing(self) -> None:
        self.troth("up")
        self.assertEqual(self.status()["jobs"], [])
        eventually("nothing is left", lambda: not [*self.kept("*"), *self.dir.glob("machines/*/owners/*")])

    def test_the_inputs_of_a_submission_that_was_never_recorded_go(self) -> None:
        self.kill_during_a_submission()
        self.assert_a_start_leaves_nothing()

    def test_the_note_of_inputs_that_were_about_to_be_kept_goes(self) -> None:
        owners = self.kill_during_a_submission() / "owners"
        note = (self.kept("nightly")[0].parents[2] / "owners/nightly.lives").read_bytes()
        owners.mkdir(exist_ok=True)
        (owners / "nightly.lives").write_bytes(note)
        (owners / "other.lives.new").write_bytes(note[:9])
        self.assert_a_start_leaves_nothing()

    def test_inputs_with_no_note_of_their_job_go_when_it_has_ended_or_is_deleted(self) -> None:
        self.up()
        jobs = [self.submit_held(), self.submit_held()]
        shutil.rmtree(self.folder("m0") / "owners", ignore_errors=True)
        for job in jobs:
            self.troth("cancel", job)
        self.troth("delete", jobs[1])
        eventually("they are gone", lambda: not self.kept("*"))

    def test_a_release_that_ran_out_of_descriptors_is_repeated(self) -> None:
        self.up(3)
        coordinator = self.coordinator()
        job = self.submit_held(options=("--machines", 1, "--no-checkpoints"))
        holders = [self.machine(copy["machine"]) for copy in self.job(job)["input_copies"]]
        pid = next(each["keeper_pid"] for each in holders if each["address"] != coordinator)
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        self.troth("cancel", "--connect", coordinator, job)
        time.sleep(3)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        eventually("they are gone", lambda: not self.kept(job))


class LastCopyTest(NightlyCase):
    def test_forget_does_not_count_a_holder_that_came_back_empty(self) -> None:
        self.up(5)
        last, emptied = (copy["machine"] for copy in self.nightly()["result_copies"])
        self.troth("down")
        shutil.rmtree(self.folder(emptied) / "kept")
        os.rename(self.folder(last) / "kept", self.scratch / "kept")
        self.troth("up")
        self.lose(last)
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", last)
        self.lose(emptied)
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", last)
        shutil.rmtree(self.folder(last) / "kept")
        os.rename(self.scratch / "kept", self.folder(last) / "kept")
        self.troth("up")
        self.assertEqual(self.troth("result", "nightly"), "hello\n")

    def test_forget_spares_a_holder_that_was_last_seen_without_its_files(self) -> None:
        self.up(3)
        holders = [copy["machine"] for copy in self.nightly()["result_copies"]]
        self.troth("down")
        for name in holders:
            shutil.rmtree(self.folder(name) / "kept")
        self.troth("up")
        eventually("both are found wanting", lambda: "has a copy" in str(self.job("nightly")))
        self.lose(holders[0])
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", holders[0])

    def test_the_last_other_machine_keeps_its_copies_while_its_retirement_waits(self) -> None:
        self.up(2)
        self.nightly()
        blocker = self.submit_held(options=("--no-checkpoints", "--machines", 1))
        eventually("it runs", lambda: self.machine("m0")["jobs"] == [blocker])
        with self.start("retire", "--dir", self.dir, "--timeout", 80, "m0") as retiring:
            eventually("it is retiring", lambda: self.machine("m0")["retiring"])
            for report in (self.wait(self.submit("--rounds", 3)), self.job("nightly")):
                self.assertEqual(sorted(copy["machine"] for copy in report["result_copies"]), ["m0", "m1"])
            self.release()
            self.assertEqual(retiring.communicate()[0], "m0 is retired\n")
        self.assertEqual(self.troth("result", "nightly"), "hello\n")

    def test_the_copy_that_a_retirement_leaves_is_read_first(self) -> None:
        self.up(2)
        (self.scratch / "input").write_text("figures")
        blocker = self.submit_held()
        job = self.submit("input")
        decay(next(file for file in self.folder("m0").glob(f"kept/*/{job}.*") if file.read_bytes() == b"figures"))
        self.troth("retire", "m1")
        self.troth("cancel", blocker)
        self.wait(job)

    def test_no_result_counts_until_every_machine_has_checked_its_program(self) -> None:
        self.up(3)
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        silent = next(name for name in ("m1", "m2") if name != self.status()["coordinator"])
        os.kill(self.machine(silent)["keeper_pid"], signal.SIGSTOP)
        self.release()
        self.assertEqual([attempt["machines"] for attempt in self.wait(job)["history"]], [3, 2])

    def test_a_forget_that_would_be_refused_later_does_not_replace_the_catalog(self) -> None:
        self.up(2)
        self.nightly()
        self.troth("down")
        shutil.rmtree(self.folder("m0") / "kept")
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", "m1")
        self.assertIsNone(self.status()["coordinator"])

    def test_forget_does_not_count_a_damaged_copy(self) -> None:
        self.up(2)
        copies = {copy["machine"]: pathlib.Path(copy["path"]) for copy in self.nightly()["result_copies"]}
        self.kill_machines("m1")
        decay(copies["m0"])
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", "m1")
        self.troth("up")
        self.assertEqual(self.troth("result", "nightly"), "hello\n")
