"""A catalog in a site's etcd, which may come back empty or old."""

import base64
import http.server
import json
import os
import pathlib
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time
import unittest
import unittest.mock
from typing import Any, Callable

from harness import ClusterTest, decay, eventually
from isolation import isolate
from site_etcd import SiteEtcd


class SiteCase(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.site = SiteEtcd(self, 7100)

    def finish(self, text: str) -> str:
        job = self.submit("--say", text)
        self.wait(job)
        return job


class GoneBackTest(SiteCase):
    def await_problem(self) -> None:
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])

    def test_an_empty_etcd_is_waited_out(self) -> None:
        self.up(3, *self.site.options)
        job = self.finish("kept")
        self.site.restart("empty")
        self.await_problem()
        self.assert_refused("no catalog of this cluster", "forget", "--dir", self.dir, "--force", self.site.url)
        self.site.restart("data")
        self.finish("later")
        self.assertEqual(self.troth("result", job), "kept\n")

    def test_a_running_cluster_writes_back_what_a_snapshot_lacks(self) -> None:
        self.up(2, *self.site.options)
        deleted = self.finish("deleted")
        self.site.back_up("snapshot")
        self.troth("delete", deleted)
        jobs = [self.finish("kept")]
        for data in ("snapshot", "data"):
            self.site.restart(data)
            jobs.append(self.finish("kept"))
        self.troth("down")
        self.troth("up")
        self.assertEqual([(job["id"], job["result"]) for job in self.status()["jobs"]], [(job, "kept") for job in jobs])

    def test_a_write_whose_answer_came_too_late_is_not_undone_by_a_write_back(self) -> None:
        self.up(2, *self.site.options)
        self.submit_held(options=("--no-checkpoints",))
        job = self.submit("--say", "x" * 20000)
        # The etcd falls silent, for longer than a try at a write, as that job's long record next reaches it.
        rules = "tcp dport 7100 meta length > 15000 limit rate 1/hour burst 1 packets add @s { ip daddr }; "
        rules += "tcp sport 7100 ip saddr @s drop;"
        table = "set s { type ipv4_addr; timeout 3s; }; chain c { type filter hook input priority 0; %s };" % rules
        subprocess.run(["nft", "table ip late { %s }" % table], check=True)
        self.troth("cancel", job)
        subprocess.run(["nft", "delete table ip late"], check=True)
        self.site.back_up("snapshot")
        later = self.submit()
        self.site.restart("snapshot")
        self.release()
        self.wait(later)
        self.troth("down")
        self.troth("up")
        self.wait(job, "cancelled")

    def test_otherwise_a_snapshot_is_used_only_at_the_operators_word(self) -> None:
        self.up(3, *self.site.options)
        old = self.finish("old")
        self.site.back_up("snapshot")
        self.finish("lost")
        away = next(name for name in ("m1", "m2") if name != self.status()["coordinator"])
        self.kill_machines(away)
        eventually("it is missed", lambda: self.machine(away)["state"] == "down")
        self.site.restart("snapshot")
        self.await_problem()
        self.assert_refused("--force", "forget", "--dir", self.dir, self.site.url)
        self.troth("forget", "--force", self.site.url)
        new = self.finish("new")
        self.assertEqual([job["id"] for job in self.status()["jobs"]], [old, new])

    def test_a_snapshot_is_noticed_by_keepers_that_were_stopped(self) -> None:
        self.up(1, *self.site.options)
        self.site.back_up("snapshot")
        job = self.finish("kept")
        self.troth("down")
        self.site.restart("snapshot")
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.await_problem()
        self.site.restart("data")
        self.assertEqual(self.wait(job)["result"], "kept")


class StoppedAfterSnapshotTest(SiteCase):
    def nightly(self, text: str) -> None:
        self.wait(self.submit("--say", text, options=("--id", "nightly")))

    def go_on_from_snapshot(self) -> None:
        self.troth("down")
        self.site.restart("snapshot")
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])
        self.troth("forget", "--force", self.site.url)

    def stop_after_releases(self) -> None:
        for _ in range(2):  # the second acts on the answer to the first
            job = self.finish("other")
            self.troth("delete", job)
            eventually("files are released", lambda: not list(self.dir.glob(f"machines/*/kept/*/{job}.*")))
        self.troth("down")

    def test_a_deletion_of_the_ids_earlier_job_does_not_hide_a_result_that_the_snapshot_lacks(self) -> None:
        self.up(1, *self.site.options)
        self.nightly("yesterday")
        self.troth("delete", "nightly")
        self.site.back_up("snapshot")
        self.nightly("today")
        self.go_on_from_snapshot()
        self.stop_after_releases()
        self.assertEqual(self.troth("result", "nightly"), "today\n")

        self.troth("up")
        self.nightly("tomorrow")
        self.troth("delete", "nightly")
        self.stop_after_releases()
        self.assert_refused("set aside: nightly@", "result", "--dir", self.dir, "nightly")

    def test_a_deleted_job_that_is_done_again_can_be_read(self) -> None:
        self.up(1, *self.site.options)
        job = self.submit_held()
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        self.site.back_up("snapshot")
        inputs = {file: file.read_bytes() for file in self.folder("m0").glob(f"kept/*/{job}.*")}
        self.release()
        self.wait(job)
        self.troth("delete", job)
        self.release_file.rmdir()
        self.troth("down")
        for file, content in inputs.items():  # a deleted job's variables are on no disk, except in a backup
            file.write_bytes(content)
        self.go_on_from_snapshot()
        self.await_checkpoint(job, 2)
        time.sleep(2)  # for the first release
        self.release()
        self.wait(job)
        self.stop_after_releases()
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_one_whose_variables_went_with_it_fails_by_name_and_frees_its_id(self) -> None:
        self.up(1, *self.site.options)
        job = self.submit_held()
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        self.site.back_up("snapshot")
        self.release()
        self.wait(job)
        self.troth("delete", job)
        self.troth("down")
        self.go_on_from_snapshot()
        self.assertRegex(self.wait(job, "failed")["error"], "(variables|environ).* every copy")
        self.troth("delete", job)
        self.wait(self.submit("--say", "again", options=("--id", job)))
        self.stop_after_releases()
        self.assertEqual(self.troth("result", job), "again\n")


class LaggardTest(SiteCase):
    def test_a_keeper_that_knows_no_better_does_not_make_the_others_accept_a_snapshot(self) -> None:
        self.up(2, *self.site.options)
        self.troth("down")
        self.site.back_up("snapshot")
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.troth("ready", "--machines", 1)
        self.troth("down")
        self.site.restart("snapshot")
        for _ in range(3):  # each election writes, and takes the etcd past where it had been
            self.troth("down")
            self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
            self.troth("ready", "--machines", 1)
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        log = self.folder("m1") / "keeper.log"
        eventually("both wait", lambda: "has lost writes" in log.read_text())

    def test_a_follower_that_lost_its_power_remembers_the_last_job(self) -> None:
        self.up(2, *self.site.options)
        leader = self.status()["coordinator"]
        (follower,) = {"m0", "m1"} - {leader}
        self.site.back_up("snapshot")

        def mark_of(name: str) -> bytes:
            (file,) = eventually("it has a mark", lambda: list(self.folder(name).glob("catalog/site-" + "?" * 16)))
            return file.read_bytes().split(b"version")[-1]

        for _ in range(3):
            self.finish("kept")
            eventually("its disk has the coordinator's mark", lambda: mark_of(follower) == mark_of(leader))
        self.kill_machines("m0", "m1")
        self.site.restart("snapshot")
        self.succeed("keeper", "--dir", self.folder(follower), "--detach")
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])

    def test_a_paused_machine_does_not_hold_up_those_that_restart(self) -> None:
        self.up(3, *self.site.options)
        os.kill(self.machine("m0")["keeper_pid"], signal.SIGSTOP)
        eventually("it is given up", lambda: self.machine("m0")["state"] == "down")
        self.kill_machines("m1", "m2")
        began = time.monotonic()
        for name in ("m1", "m2"):
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
        self.succeed("ready", "--dir", self.folder("m1"), "--machines", 2)
        self.assertLess(time.monotonic() - began, 40)


class WriteBackTest(SiteCase):
    def start_keeper(self, name: str) -> None:
        self.succeed("keeper", "--dir", self.folder(name), "--detach")

    def sleep_through_a_successor(self) -> tuple[Any, list[Any], str]:
        """Returns the coordinator, which is frozen and takes no calls, the others, and a job that it missed."""
        self.up(3, *self.site.options)
        self.site.back_up("snapshot")
        self.finish("old")
        first = self.machine(self.status()["coordinator"])
        others = [self.machine(name) for name in ("m0", "m1", "m2") if name != first["name"]]
        # It freezes with a call to the etcd under way, and does not hear its followers leave.
        self.site.process.send_signal(signal.SIGSTOP)
        time.sleep(1.2)
        os.kill(first["keeper_pid"], signal.SIGSTOP)
        port = first["address"].split(":")[1]
        drops = f"tcp dport {port} drop; tcp sport {port} drop;"
        table = "table ip t { chain c { type filter hook input priority 0; %s }; }" % drops
        subprocess.run(["nft", table], check=True)
        self.site.process.send_signal(signal.SIGCONT)
        eventually("another coordinates", lambda: self.status()["coordinator"] not in (None, first["name"]))
        return first, others, self.finish("confirmed")

    def assert_writes_nothing_back(self, first: Any, job: str, frozen: list[Any]) -> None:
        log = self.folder(first["name"]) / "keeper.log"
        eventually("it has judged the etcd", lambda: "lost writes" in log.read_text())
        subprocess.run(["nft", "delete table ip t"], check=True)
        for each in frozen:
            os.kill(each["keeper_pid"], signal.SIGCONT)
        time.sleep(5)  # in which the others would come to follow it
        self.assertNotIn("made again", log.read_text())
        self.site.restart("data")
        self.assertEqual(self.wait(job)["result"], "confirmed")

    def test_a_coordinator_that_slept_through_its_successor_writes_nothing_back(self) -> None:
        first, others, job = self.sleep_through_a_successor()
        self.kill_machines(*(each["name"] for each in others))
        self.site.restart("snapshot")
        os.kill(first["keeper_pid"], signal.SIGCONT)
        for each in others:
            self.start_keeper(each["name"])
        self.assert_writes_nothing_back(first, job, frozen=[])

    def test_nor_does_it_while_its_followers_are_silent(self) -> None:
        first, others, job = self.sleep_through_a_successor()
        self.site.restart("snapshot")
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])
        for each in others:
            os.kill(each["keeper_pid"], signal.SIGSTOP)
        os.kill(first["keeper_pid"], signal.SIGCONT)
        self.assert_writes_nothing_back(first, job, frozen=others)

    def test_a_keeper_that_restarted_meanwhile_does_not_prevent_it(self) -> None:
        self.up(2, *self.site.options)
        self.site.back_up("snapshot")
        job = self.finish("kept")
        other = next(each for each in self.status()["machines"] if each["name"] != self.status()["coordinator"])
        self.site.stop()
        os.kill(other["keeper_pid"], signal.SIGTERM)
        eventually("it has stopped", lambda: other["keeper_pid"] not in self.processes())
        self.start_keeper(other["name"])
        self.site.start("snapshot")
        eventually("the catalog answers", lambda: self.attempt("result", "--dir", self.dir, job)[1] == "kept\n")

    def test_a_snapshot_from_while_a_job_ran_does_not_cost_its_result(self) -> None:
        self.up(1, *self.site.options)
        spent = self.finish("spent")
        job = self.submit_held("--say", "precious")
        self.await_checkpoint(job)
        self.site.back_up("snapshot")
        self.release()
        self.wait(job)
        eventually("its program is released", lambda: len(list(self.folder("m0").glob(f"kept/*/{job}.*"))) == 2)
        self.troth("down")
        shutil.rmtree(self.folder("m0") / "cache")
        self.site.restart("snapshot")
        self.start_keeper("m0")
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])
        self.troth("forget", "--force", self.site.url)
        self.assertEqual(self.wait(job)["result"], "precious")
        self.troth("delete", spent)
        eventually("files are released", lambda: not list(self.folder("m0").glob(f"kept/*/{spent}.*")))
        self.troth("down")
        self.assertEqual(self.troth("result", job), "precious\n")

    def test_a_job_that_was_queued_in_a_snapshot_waits_for_the_machines_that_have_its_result(self) -> None:
        self.up(4, *self.site.options)
        (self.scratch / "input").write_text("figures")
        blocker = self.submit_held()
        job = self.submit("--say", "precious", "input")
        inputs = {copy["machine"] for copy in self.job(job)["input_copies"]}
        self.site.back_up("snapshot")
        self.troth("cancel", blocker)
        holders = {copy["machine"] for copy in self.wait(job)["result_copies"]}
        eventually("its inputs are released", lambda: len(list(self.dir.glob(f"machines/*/kept/*/{job}.*"))) == 2)
        eventually("so are the other's", lambda: not list(self.dir.glob(f"machines/*/kept/*/{blocker}.*")))
        self.troth("down")
        for cache in self.dir.glob("machines/*/cache"):
            shutil.rmtree(cache)
        # The result goes to a machine that never had the inputs, and that is late.
        late = min({"m0", "m1", "m2", "m3"} - inputs)
        (self.folder(late) / "kept/node0").mkdir(exist_ok=True)
        for name in holders - {late}:
            for file in self.folder(name).glob(f"kept/*/{job}.*"):
                file.rename(self.folder(late) / "kept/node0" / file.name)
        self.site.restart("snapshot")
        for name in {"m0", "m1", "m2", "m3"} - {late}:
            self.start_keeper(name)
        eventually("the loss is seen", lambda: "has lost writes" in self.status()["catalog"]["problem"])
        self.troth("forget", "--force", self.site.url)
        eventually("it is judged", lambda: re.search("its result may be on|every copy", json.dumps(self.job(job))))
        # Its second copy is held up, while a release goes round.
        others = {"m0", "m1", "m2", "m3"} - {late}
        result = next(self.folder(late).glob(f"kept/*/{job}.*"))
        obstacles = [self.folder(name) / "cache" / result.suffix[1:] for name in others]
        for obstacle in obstacles:
            obstacle.mkdir()
        self.start_keeper(late)
        eventually("it is found", lambda: "has been found" in self.job(job)["waiting"])
        self.wait(blocker, "failed")
        self.troth("delete", blocker)
        time.sleep(3)
        for obstacle in obstacles:
            obstacle.rmdir()
        self.assertEqual(len(self.wait(job)["result_copies"]), 2)
        self.assertEqual(self.troth("result", job, "--out", "out"), "precious\n")
        self.assertEqual((self.scratch / "out/copy-of-input").read_text(), "figures")


class IdleClaimTest(SiteCase):
    def test_a_job_that_waits_for_its_checkpoints_holders_lets_later_ones_run_after_a_minute(self) -> None:
        self.up(4, *self.site.options)
        job = self.submit_held()
        time.sleep(85)  # it waits for as long as it has run
        self.await_checkpoint(job)
        self.kill_machines("m1", "m3")
        eventually("it waits", lambda: "machines that are down" in self.job(job).get("waiting", ""))
        self.finish("later")
        self.assertIn("machines that are down", self.job(job)["waiting"])


class LockedOutTest(SiteCase):
    def test_a_keeper_that_missed_a_change_of_credentials_never_coordinates(self) -> None:
        self.up(3, *self.site.options)
        pid = self.machine("m2")["keeper_pid"]
        os.kill(pid, signal.SIGSTOP)
        eventually("it is given up", lambda: self.machine("m2")["state"] == "down")
        self.troth("rekey", "--force")
        term = self.status()["term"]
        log = self.folder("m2") / "keeper.log"
        before = len(log.read_text())
        os.kill(pid, signal.SIGCONT)
        outcome = eventually(
            "it has decided", lambda: re.search("have been changed|coordinating, in term", log.read_text()[before:])
        )
        self.assertEqual(outcome and outcome[0], "have been changed")
        self.finish("later")
        self.assertEqual(self.status()["term"], term)

    def test_folders_from_before_a_change_open_once_the_coordinators_record_is_deleted(self) -> None:
        self.up(1, *self.site.options)
        job = self.finish("kept")
        self.troth("down")
        shutil.copytree(self.dir, self.scratch / "backup")
        self.troth("up")
        self.troth("rekey")
        self.troth("down")
        shutil.rmtree(self.dir)
        (self.scratch / "backup").rename(self.dir)
        self.assert_refused("site's etcd", "up", "--dir", self.dir, "--copy")
        self.succeed("keeper", "--dir", self.folder("m0"), "--restored", "--detach")
        eventually("it says why", lambda: "records/coordinator" in self.status()["problem"])
        cluster = next(self.folder("m0").glob("catalog/site-*")).stem.removeprefix("site-")
        key = base64.b64encode(f"/troth/{cluster}/records/coordinator".encode()).decode()
        self.assertEqual(self.site.post("/v3/kv/deleterange", json.dumps({"key": key}).encode())[0], 200)
        self.assertEqual(self.wait(job)["result"], "kept")


class LastCopyTest(SiteCase):
    def test_forget_has_the_last_copy_read_while_the_catalog_answers(self) -> None:
        self.up(2, *self.site.options)
        job = self.finish("kept")
        stays = self.status()["coordinator"]
        copies = {copy["machine"]: pathlib.Path(copy["path"]) for copy in self.wait(job)["result_copies"]}
        (lost,) = copies.keys() - {stays}
        self.kill_machines(lost)
        eventually("it is missed", lambda: "lacks a copy" in self.job(job)["note"])
        decay(copies[stays])
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", lost)
        decay(copies[stays])  # which mends it
        eventually("a sound copy counts", lambda: self.attempt("forget", "--dir", self.dir, lost)[0] == 0)
        self.assertEqual(self.troth("result", job), "kept\n")


class EndpointTest(SiteCase):
    def test_a_keeper_logs_that_its_clock_is_outside_the_sites_certificate(self) -> None:
        site = self.site
        self.up(1, *site.options)
        self.troth("down")
        site.stop()
        expired = site.keys / "expired.pem"
        signer = ("-CA", site.authority, "-CAkey", site.keys / "authority.key")
        names = ("-config", "/dev/null", "-subj", "/CN=site", "-addext", "subjectAltName=IP:127.0.0.1")
        request = subprocess.check_output(["openssl", "req", "-new", "-key", site.key, *names])
        signing = ["openssl", "x509", "-req", "-copy_extensions", "copy", *signer, "-days", "-1", "-out", expired]
        subprocess.run(signing, input=request, check=True)
        site.certificate = expired
        site.start()
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        log = self.folder("m0") / "keeper.log"
        eventually("it says why", lambda: "certificate has expired, by this machine's clock" in log.read_text())
        eventually("so does status", lambda: "this machine's clock" in self.status()["catalog"]["problem"])
        self.assertEqual(log.read_text().count("expired"), 1)

    def start_gateway(self, version: str, hold: Callable[[bytes], object] = len) -> tuple[object, ...]:
        """Stands before the etcd as the gateway of that version, which gives no answer of over 4 MiB.

        `hold` is given each request first.
        """
        site = self.site

        class Gateway(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                request = self.rfile.read(int(self.headers["Content-Length"]))
                hold(request)
                status, body = site.post(self.path, request)
                if self.path.endswith("/status"):
                    body = json.dumps({"version": version}).encode()
                if len(body) > 4 << 20:
                    status, body = 429, b'{"error": "grpc: received message larger than max", "code": 8}'
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(site.certificate, site.key)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return ("--etcd-endpoints", f"https://127.0.0.1:{server.server_port}", *site.files)

    def test_a_member_that_hides_a_record_is_passed_over(self) -> None:
        self.assert_passes_over_one_that_hides(b"/job/")

    def test_so_is_one_that_hides_the_coordinator_and_the_id(self) -> None:
        self.assert_passes_over_one_that_hides(b"/(coordinator|identity)$")

    def assert_passes_over_one_that_hides(self, keys: bytes) -> None:
        asked = threading.local()
        damaged: dict[str, str] = {}  # the first that is asked for one of those

        def hide(path: str, request: bytes) -> tuple[int, bytes]:
            status, body = SiteEtcd.post(self.site, path, request)
            answer = json.loads(body)
            for pairs in (each.get("response_range", {}).get("kvs", []) for each in answer.get("responses", [])):
                others = [pair for pair in pairs if not re.search(keys, base64.b64decode(pair["key"]))]
                if others != pairs and damaged.setdefault("member", asked.member) == asked.member:
                    pairs[:] = others
            return status, json.dumps(answer).encode()

        def start_member(name: str) -> object:
            return self.start_gateway("3.4.23", lambda _: setattr(asked, "member", name))[1]

        self.enterContext(unittest.mock.patch.object(self.site, "post", hide))
        self.up(1, "--etcd-endpoints", f"{start_member('a')},{start_member('b')}", *self.site.files)
        job = self.finish("kept")
        self.troth("down")
        self.troth("up")
        self.assertEqual(self.troth("result", job), "kept\n")
        self.assertEqual((self.job(job).get("state"), len(damaged)), ("done", 1))

    def test_an_old_record_is_not_believed_though_no_other_member_is_named(self) -> None:
        self.up(1, *self.site.options)
        job = self.submit_held()
        pairs = json.loads(self.site.post("/v3/kv/range", b'{"key": "AA==", "range_end": "AA=="}')[1])["kvs"]
        (old,) = (pair for pair in pairs if b"/job/" in base64.b64decode(pair["key"]))
        self.troth("cancel", job)
        self.wait(job, "cancelled")
        self.finish("first")
        self.site.post("/v3/kv/put", json.dumps({"key": old["key"], "value": old["value"]}).encode())
        later = self.finish("later")  # so that the old record's revision is an old one too
        self.troth("down")
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        eventually("it says why", lambda: "gives old records" in self.status()["catalog"]["problem"])
        self.assertFalse(self.status()["coordinator"])
        self.assert_refused("--force", "forget", "--dir", self.dir, self.site.url)
        self.troth("forget", "--force", self.site.url)
        self.assertEqual(self.troth("result", later), "later\n")

    def test_one_machine_with_several_endpoints_runs_jobs(self) -> None:
        self.up(1, "--etcd-endpoints", f"{self.site.url},https://localhost:{self.site.port}", *self.site.files)
        self.troth("submit", "--id", "job", "--timeout", 30, *self.scripted())
        self.wait("job")

    def test_machines_join_although_each_answer_of_the_catalog_takes_over_half_a_second(self) -> None:
        self.up(2, *self.start_gateway("3.4.23", lambda _: time.sleep(0.6)))
        self.assertEqual([each["state"] for each in self.status()["machines"]], ["up", "up"])

    def test_a_gateway_that_cuts_answers_off_is_read_in_smaller_pages(self) -> None:
        self.up(1, *self.start_gateway("3.4.16"))
        self.submit_held()
        for _ in range(18):
            self.submit(*["x" * 100_000] * 2)
        self.troth("down")
        self.troth("up")
        self.assertEqual(len(self.status()["jobs"]), 19)

    def test_no_loss_is_reported_once_the_data_is_back(self) -> None:
        emptied, holding, back = threading.Event(), threading.Event(), threading.Event()
        self.addCleanup(back.set)

        def hold_the_listing_for_a_write_back(request: bytes) -> None:
            keys = map(base64.b64decode, re.findall(rb'"key":"([^"]*)"', request))
            if emptied.is_set() and any(key.endswith(b"/records/") for key in keys):
                holding.set()
                back.wait()

        self.up(1, *self.start_gateway("3.4.23", hold_the_listing_for_a_write_back))
        job = self.finish("kept")
        emptied.set()
        self.site.restart("empty")
        eventually("it has seen the loss", holding.is_set)
        self.site.restart("data")
        self.wait(job)  # whose read finds all well
        back.set()
        self.finish("later")
        self.assertEqual(self.status()["catalog"]["problem"], "")

    def test_a_version_that_can_lose_writes_is_refused(self) -> None:
        options = self.start_gateway("3.5.2")
        self.succeed("keeper", "--dir", self.dir, "--machines", 1, "--detach", *options)
        eventually("it says why", lambda: "3.5.2 can lose" in self.status()["catalog"]["problem"])
        self.assertIsNone(self.status()["coordinator"])

    def test_the_doctor_asks_the_etcd(self) -> None:
        self.site.stop()
        status, output, _ = self.attempt("doctor", *self.site.options)
        self.assertEqual(status, 1)
        self.assertRegex(output, "PROBLEM +etcd +the site's etcd does not answer")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
