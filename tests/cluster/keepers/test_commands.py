"""forget, down, rekey and retire, when they are refused, cut short, or given a cluster that is not well."""

import concurrent.futures
import contextlib
import os
import pathlib
import shutil
import signal
import socket
import ssl
import subprocess
import unittest
from typing import Iterator

from harness import PROTOCOL, ClusterTest, eventually
from isolation import isolate


class ForgetTest(ClusterTest):
    def finish(self) -> tuple[str, set[str]]:
        job = self.submit()
        return job, {copy["machine"] for copy in self.wait(job)["result_copies"]}

    def test_a_forget_that_is_refused_changes_nothing(self) -> None:
        self.up(3)
        eventually("a result is on m0 and m1", lambda: self.finish()[1] == {"m0", "m1"})
        self.finish()
        self.troth("down")
        backup = shutil.copytree(self.folder("m2"), self.scratch / "backup")
        self.troth("up")
        job, _ = self.finish()
        self.troth("down")
        shutil.rmtree(self.folder("m2"))
        backup.rename(self.folder("m2"))
        self.succeed("keeper", "--dir", self.folder("m2"), "--restored", "--detach")
        self.assert_refused("last copies", "forget", "--dir", self.dir, "--unheard", "m0", "m1")
        self.assertIsNone(self.status()["coordinator"])
        self.troth("up")
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_a_name_that_no_machine_has_had_is_refused_and_a_forgotten_one_is_not(self) -> None:
        self.up(3)
        self.kill_machines("m2")
        eventually("m2 is down", lambda: [each["state"] for each in self.status()["machines"]] == ["up", "up", "down"])
        for _ in range(2):
            self.wait(self.submit())  # so the catalog works
            self.assert_refused("there is no machine m22", "forget", "--dir", self.dir, "m2", "m22")
        self.assertEqual(len(self.status()["machines"]), 3)
        self.troth("forget", "m2")
        self.troth("down")
        for name in ("m0", "m1"):
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
        self.troth("ready", "--machines", 2)
        self.troth("forget", "m2")

    def test_forgetting_every_holder_is_refused(self) -> None:
        no_etcd = self.scratch / "not-a-program"
        no_etcd.touch()
        self.up(3, "--etcd", no_etcd)
        holders = self.status()["catalog"]["holders"]
        (other,) = {"m0", "m1", "m2"} - set(holders)
        eventually("it knows them", lambda: holders[1].encode() in (self.folder(other) / "catalog/peers").read_bytes())
        self.troth("down")
        self.succeed("keeper", "--dir", self.folder(other), "--detach")
        self.assertNotIn("forget", self.status()["problem"])
        self.assert_refused("no other machine has the catalog", "forget", "--dir", self.dir, *holders)


class StalledUpTest(ClusterTest):
    """It needs a network of its own: a keeper stops if another cluster takes its only peer's port."""

    def test_a_cluster_that_waits_for_the_operator_stays_up(self) -> None:
        self.up(2)
        eventually("it has noted its peer", (self.folder("m0") / "peers").exists)
        self.troth("down")
        (self.folder("m1") / "retired").touch()  # as a retirement leaves it, if the power then fails
        self.assert_refused("troth forget m1", "up", "--dir", self.dir)
        self.troth("forget", "--unheard", "m1")
        self.wait(self.submit())

    def test_a_keeper_stays_when_another_cluster_takes_its_only_peers_port(self) -> None:
        self.up(2)
        eventually("it has noted its peer", (self.folder("m0") / "peers").exists)
        address = self.machine("m1")["address"]
        self.kill_machines("m1")
        stranger = self.scratch / "stranger"
        self.succeed("up", "--dir", stranger, "--listen", address)
        with self.assertRaises(subprocess.TimeoutExpired):  # it greets its peers again every 5 s
            subprocess.run(["tail", "--pid", str(self.machine("m0")["keeper_pid"]), "-f", os.devnull], timeout=12)
        self.succeed("down", "--dir", stranger)
        self.troth("up")
        self.wait(self.submit())

    def test_up_outwaits_a_keeper_that_is_silent_for_a_while(self) -> None:
        self.up(1)
        keeper = self.machine("m0")["keeper_pid"]
        os.kill(keeper, signal.SIGSTOP)
        with self.start("up", "--dir", self.dir) as again:
            self.assertRaises(subprocess.TimeoutExpired, again.wait, 6)
            os.kill(keeper, signal.SIGCONT)
            _, errors = again.communicate()
        self.assertEqual(again.returncode, 0, errors)


class DownTest(ClusterTest):
    def test_keepers_without_a_coordinator_are_all_stopped(self) -> None:
        self.up(5)
        peers = [self.folder(f"m{index}") / "peers" for index in range(5)]
        for each in peers:
            eventually("it knows the others", lambda: each.exists() and each.read_text().count(":") == 4)
        self.troth("down")
        addresses = [self.succeed("keeper", "--dir", each.parent, "--detach").strip() for each in peers[:4]]
        shutil.copytree(self.dir / "credentials", self.scratch / "client/credentials")
        self.succeed("down", "--dir", self.scratch / "client", "--connect", addresses[0])
        eventually("all have gone", lambda: not self.processes())


class RekeyCase(ClusterTest):
    def authorities(self) -> set[bytes]:
        folders = (self.dir, *self.dir.glob("late"), *self.dir.glob("machines/*"))
        return {(folder / "credentials/authority.pem").read_bytes() for folder in folders}

    def addresses(self) -> str:
        return ",".join(machine["address"] for machine in self.status()["machines"])

    @contextlib.contextmanager
    def hindering(self, name: str) -> Iterator[None]:
        """Meanwhile that machine has room for new credentials, and yet refuses them."""
        (self.folder(name) / "credentials").chmod(0o750)
        yield
        (self.folder(name) / "credentials").chmod(0o700)

    def cut_rekey_short(self) -> None:
        """Leaves the new credentials on every disk but m1's, and the old in use."""
        with self.hindering("m1"):
            self.assert_refused("unfinished on m1", "rekey", "--dir", self.dir)


class RivalTest(RekeyCase):
    def give_credentials(self, source: pathlib.Path, client: pathlib.Path) -> None:
        shutil.rmtree(client / "credentials", ignore_errors=True)
        shutil.copytree(source / "credentials", client / "credentials")

    def prepare_rival(self) -> tuple[object, ...]:
        """Leaves a change unfinished, and returns the command for one from another folder."""
        self.up(3)
        other = self.scratch / "other"
        self.give_credentials(self.dir, other)
        self.cut_rekey_short()
        return ("rekey", "--dir", other, "--to", self.addresses())

    def assert_whole(self, count: int) -> None:
        self.give_credentials(self.folder("m0"), self.dir)
        self.assertEqual(len(self.authorities()), 1)
        self.troth("ready", "--machines", count, "--timeout", 40)

    def test_a_change_outranks_an_earlier_one_of_which_no_keeper_knows(self) -> None:
        def rekey() -> int:
            self.troth("up", "--restored")
            self.troth("rekey")
            self.troth("down")
            return int((self.dir / "credentials/lineage").read_text().split()[1])

        self.up()
        self.troth("down")
        backup = shutil.copytree(self.dir, self.scratch / "backup", symlinks=True)
        earlier = rekey()
        shutil.rmtree(self.dir)
        backup.rename(self.dir)
        self.assertGreater(rekey(), earlier)

    def test_commands_on_every_machine_at_once_leave_one_set_and_can_all_be_repeated(self) -> None:
        self.up(3)
        folders = [self.folder(name) for name in ("m0", "m1", "m2")]
        everyone = ("--to", self.addresses())
        for rivals in (folders, [self.dir] * 3, folders):
            before = self.authorities()
            for command in [self.start("rekey", "--dir", folder, *everyone) for folder in rivals]:
                command.communicate()
            self.assert_whole(3)
            self.assertFalse(self.authorities() & before)
        for folder in folders:
            self.succeed("rekey", "--dir", folder, *everyone)
        self.assert_whole(3)

    def test_a_change_from_another_folder_overtakes_one_that_was_cut_short(self) -> None:
        rekey = self.prepare_rival()
        before = self.authorities()
        eventually("the claim lapses", lambda: "another troth rekey" not in self.attempt(*rekey)[2])
        self.assert_whole(3)
        self.assertFalse(self.authorities() & before)
        self.troth("rekey")
        self.assert_whole(3)

    def test_a_change_that_was_overtaken_is_not_finished_on_some_of_the_keepers(self) -> None:
        rekey = self.prepare_rival()
        unfinished = "unfinished on " + self.machine("m0")["address"]
        with self.hindering("m0"):
            eventually("it is cut short too", lambda: unfinished in self.attempt(*rekey)[2])
        again = ("rekey", "--dir", self.dir)
        eventually("the claim lapses", lambda: "is changing the credentials" not in self.attempt(*again)[2])
        self.assert_whole(3)


class RepeatedTest(RekeyCase):
    def test_a_wait_outlasts_a_rekey_of_its_folder(self) -> None:
        self.up(3)
        job = self.submit_held()
        with self.start("wait", "--dir", self.dir, job) as waiting:
            assert waiting.stderr
            waiting.stderr.readline()
            self.troth("rekey")
            self.release()
            output, errors = waiting.communicate()
        self.assertEqual((waiting.returncode, output), (0, "hello\n"), errors)

    def test_a_keeper_that_is_starting_again_refuses_no_request(self) -> None:
        self.up()
        body = b'{"type": "deletions", "format": %d}' % PROTOCOL
        answers: list[bytes] = []

        def keep_asking(link: ssl.SSLSocket) -> None:
            with contextlib.suppress(OSError), link, link.makefile("rb") as stream:
                while link.send(len(body).to_bytes(4, "big") + body) and (size := stream.read(4)):
                    answers.append(stream.read(int.from_bytes(size, "big")))

        for _ in range(12):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.verify_flags &= ~ssl.VERIFY_X509_STRICT
            context.load_verify_locations(self.dir / "credentials/authority.pem")
            context.load_cert_chain(self.dir / "credentials/member.pem", self.dir / "credentials/member.key")
            host, port = self.machine("m0")["address"].split(":")
            sockets = [socket.create_connection((host, int(port))) for _ in range(6)]
            links = [context.wrap_socket(each, server_hostname=host) for each in sockets]
            with concurrent.futures.ThreadPoolExecutor(len(links)) as askers:
                askers.map(keep_asking, links)
                status, _, errors = self.attempt("rekey", "--dir", self.dir)
                if status != 0:
                    self.clean_up()  # or they would ask for ever
                    self.fail(errors)
        self.assertTrue(answers)
        self.assertEqual([answer for answer in answers if b"refused" in answer], [])

    def test_up_finishes_a_change_of_credentials(self) -> None:
        self.up(3)
        job = self.submit()
        self.wait(job)
        for stop in (lambda: self.troth("down"), lambda: self.kill_machines("m0")):
            before = self.authorities()
            self.cut_rekey_short()
            stop()
            self.troth("up")
            self.assertEqual((len(self.authorities()), self.authorities() & before), (1, set()))
            self.assertEqual(self.troth("result", job), "hello\n")
            before = self.authorities()
            self.troth("rekey")
            self.assertEqual((len(self.authorities()), self.authorities() & before), (1, set()))

    def test_a_repeated_rekey_includes_a_machine_that_joined_meanwhile(self) -> None:
        self.up(3)
        self.cut_rekey_short()
        joining = ("--join", self.machine("m0")["address"], "--credentials", self.dir / "credentials")
        self.succeed("keeper", "--dir", self.dir / "late", "--name", "late", "--workers", 1, *joining, "--detach")
        self.troth("ready", "--machines", 4)
        self.assert_refused("say who gets", "rekey", "--dir", self.dir)
        self.troth("rekey", "--to", self.addresses())
        self.assertEqual(len(self.authorities()), 1)

    def test_a_forced_rekey_is_new_although_an_earlier_one_was_never_closed(self) -> None:
        self.up(3)
        self.cut_rekey_short()
        self.troth("down")
        self.troth("up")
        self.kill_machines("m2")
        stolen = (self.folder("m2") / "credentials/authority.pem").read_bytes()
        eventually("m2 is left behind", lambda: self.status()["catalog"]["holders"] == ["m0", "m1"])
        self.troth("rekey", "--force")
        self.assertNotEqual((self.folder("m0") / "credentials/authority.pem").read_bytes(), stolen)

    def test_the_note_of_an_old_retirement_does_not_hinder_a_new_one(self) -> None:
        self.up(2)
        (self.dir / "retiring-m1").write_text("127.0.0.1:1\n")
        self.troth("retire", "m1")
        self.assertEqual(len(self.status()["machines"]), 1)

    def kill_once(self, command: "subprocess.Popen[str]", file: pathlib.Path) -> None:
        with command:
            while not file.exists() and command.poll() is None:
                pass
            command.kill()
            command.communicate()

    def test_a_retirement_that_is_killed_is_finished_by_repeating_it(self) -> None:
        self.up(2)
        job = self.submit()
        self.wait(job)
        self.kill_once(self.start("retire", "--dir", self.dir, "m1"), self.folder("m1") / "retired")
        self.troth("retire", "m1")
        self.assertEqual([machine["name"] for machine in self.status()["machines"]], ["m0"])
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_a_repeated_retirement_goes_on_once_the_keeper_that_was_stopping_has_gone(self) -> None:
        self.up(2)
        job = self.submit_held(options=("--no-checkpoints",))  # which keeps the command from stopping it
        eventually("it runs", lambda: self.job(job)["state"] == "running")
        (self.dir / "retiring-m1").write_text("".join(f"{self.machine(name)['address']}\n" for name in ("m1", "m0")))
        (self.folder("m1") / "retired").touch()  # the first thing that a keeper does when it is told to stop
        with self.start("retire", "--dir", self.dir, "--timeout", 30, "m1") as command:
            assert command.stderr
            self.assertIn("retiring m1", command.stderr.readline())
            self.kill_machines("m1")
            output, errors = command.communicate()
        self.assertEqual(output, "m1 is retired\n", errors)
        self.release()
        self.assertEqual(self.wait(job)["result"], "hello")

    def test_a_machine_that_crashes_while_a_repeated_retire_waits_is_not_called_retired(self) -> None:
        self.up(4)
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        addresses = [self.machine(name)["address"] for name in ("m3", "m0", "m1", "m2")]
        # As a command leaves it that is killed just before it stops the keeper.
        (self.dir / "retiring-m3").write_text("\n".join(addresses) + "\n")
        with self.start("retire", "--dir", self.dir, "m3") as retiring:
            assert retiring.stderr
            retiring.stderr.readline()
            self.kill_machines("m3")
            retiring.communicate()
        self.assertEqual(retiring.returncode, 1, "it is called retired, and would rejoin")
        self.assert_refused("m3 is down", "retire", "--dir", self.dir, "m3")

    def test_a_machine_can_be_retired_through_its_own_address(self) -> None:
        self.up(3)
        leaving = self.machine(self.status()["coordinator"])
        shutil.copytree(self.dir / "credentials", self.scratch / "client/credentials")
        self.succeed("retire", "--dir", self.scratch / "client", "--connect", leaving["address"], leaving["name"])
        self.assertEqual(len(self.status()["machines"]), 2)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
