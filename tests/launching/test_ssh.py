"""--hosts, against a real OpenSSH server that each test starts on loopback."""

import glob
import json
import os
import pathlib
import random
import shutil
import signal

from harness import BIN, eventually
from ssh_lab import ADDRESSES, SshLab
from words import awkward_words, echoed


class BusyServerTest(SshLab):
    server_settings = "MaxStartups 4\n"

    def test_hosts_whose_calls_a_jump_host_drops_are_called_again(self) -> None:
        self.config.write_text(
            f"Host h*\n HostName {ADDRESSES['beta']}\n ProxyJump alpha\n{self.config.read_text()}"
        )
        self.hosts.write_text("".join(f"h{number} slots=1\n" for number in range(6)))
        self.troth("up", *self.options, "--memory", "64M")
        self.assertEqual([each["state"] for each in self.status()["machines"]], ["up"] * 6)


class SshTest(SshLab):
    def test_a_cluster_comes_up_heals_and_keeps_its_results(self) -> None:
        self.hosts.write_bytes(
            b"\xef\xbb\xbf# rack 1\r\n\r\n  alpha\tslots=2 # big\r\nbeta\r\nbeta\r\nbeta\r\ngamma slots=1"
        )
        self.troth("up", *self.options)
        machines = {each["name"]: each for each in self.status()["machines"]}
        self.assertEqual(
            {name: each["workers"] for name, each in machines.items()}, {"alpha": 2, "beta": 3, "gamma": 1}
        )
        self.assertEqual(self.status()["catalog"]["backend"], "etcd")
        for name, machine in machines.items():
            self.assertEqual(machine["address"].partition(":")[0], ADDRESSES[name])
        job = self.submit("--say", "over ssh")
        self.assertEqual(self.wait(job)["result"], "over ssh")

        self.kill_machines("alpha")
        shutil.rmtree(machines["alpha"]["dir"])
        self.troth("up")
        self.assertEqual(self.machine("beta")["keeper_pid"], machines["beta"]["keeper_pid"])
        self.assertEqual(self.machine("alpha")["state"], "up")

        self.troth("down")
        self.assert_nothing_runs()
        self.troth("up")
        self.assertEqual(self.wait(job)["result"], "over ssh")

    def test_two_clusters_share_hosts_and_a_disk_without_mixing(self) -> None:
        jobs = {}
        for name in ("one/cluster", "two/cluster"):
            self.dir = self.scratch / name
            self.troth("up", *self.options, "--disk", self.scratch / "disk")
            jobs[name] = self.submit("--say", name)
        for name, job in jobs.items():
            self.dir = self.scratch / name
            self.assertEqual(self.wait(job)["result"], name)
            self.assertEqual([each["id"] for each in self.status()["jobs"]], [job])
            self.assertEqual([each["state"] for each in self.status()["machines"]], ["up"] * 3)
            self.troth("down")
        self.assert_nothing_runs()

    def test_hosts_that_a_split_has_left_are_neither_started_nor_asked(self) -> None:
        self.troth("up", *self.options)
        folders = {each["name"]: each["dir"] for each in self.status()["machines"]}
        self.troth("down")
        self.succeed("keeper", "--dir", folders["gamma"], "--detach")
        self.troth("forget", "--force", "alpha", "beta")

        def listed() -> list[str]:
            return [each["name"] for each in self.status()["machines"]]

        self.succeed("keeper", "--dir", folders["alpha"], "--detach")
        self.succeed("down", "--dir", folders["gamma"])
        self.assert_refused("is not running", "status", "--dir", self.dir)
        self.troth("up")
        self.assertEqual(listed(), ["gamma"])
        self.assertIn("left beta in a cluster apart", self.attempt("up", "--dir", self.dir, *self.options)[2])
        self.assertEqual(listed(), ["gamma"])
        shutil.rmtree(folders["beta"])
        self.troth("up", *self.options)
        self.assertEqual(listed(), ["beta", "gamma"])

    def test_a_host_file_gives_failure_domains(self) -> None:
        self.hosts.write_text("alpha failure-domain=a\nalpha failure-domain=b\n")
        self.assert_refused("two failure domains", "up", "--dir", self.dir, *self.options)
        self.hosts.write_text("alpha slots=1 failure-domain=west/1\nbeta failure-domain=east slots=1\n")
        self.troth("up", *self.options)
        labels = {each["name"]: each["failure_domain"] for each in self.status()["machines"]}
        self.assertEqual(labels, {"alpha": "west/1", "beta": "east"})

    def test_run_leaves_only_the_result(self) -> None:
        self.hosts.write_text("alpha slots=1\nbeta slots=1\n", encoding="utf-16")
        report = json.loads(self.succeed("run", *self.options, "--json", *self.scripted()))
        self.assertEqual({copy["machine"] for copy in report["result_copies"]}, {"alpha", "beta"})
        self.assert_nothing_runs()
        left = {str(path) for path in (self.scratch / "tmp").rglob("*") if path.is_file()}
        self.assertEqual(left, {copy["path"] for copy in report["result_copies"]})
        self.assertEqual(len(list(self.scratch.glob("tmp/*/delivered"))), 2)

    def test_killing_run_stops_every_host(self) -> None:
        command = self.start("run", *self.options, *self.scripted("--until", self.release_file))
        eventually("the job runs", lambda: glob.glob("tmp/*/machines/*/checkpoints/*/*", root_dir=self.scratch))
        command.send_signal(signal.SIGKILL)
        command.communicate()
        self.assert_nothing_runs()
        self.assertEqual(list((self.scratch / "tmp").iterdir()), [])

    def test_a_new_cluster_needs_every_host_and_an_old_one_does_not(self) -> None:
        good = self.hosts.read_text()
        self.hosts.write_text(good + "closed\n")
        self.assert_refused("closed: ssh: connect to host", "up", "--dir", self.dir, *self.options)
        self.hosts.write_text(good)
        (self.dir / "hosts").mkdir(exist_ok=True)
        (self.dir / "hosts" / "gamma").write_text("in the way")
        self.assert_refused("gamma: ", "up", "--dir", self.dir, *self.options)
        self.assert_nothing_runs()

        (self.dir / "hosts" / "gamma").unlink()
        self.troth("up", *self.options)
        self.troth("down")
        self.hosts.write_text(good + "closed\n")
        self.assert_refused("closed: ssh: connect to host", "up", "--dir", self.dir, *self.options)
        self.wait(self.submit())

    def test_arguments_arrive_as_they_were_given(self) -> None:
        words = ["echo", *awkward_words(random.Random(2))]
        report = self.succeed("run", *self.options, "--json", "--", BIN.parent / "tests/errand", *words)
        self.assertEqual(json.loads(report)["result"], echoed(words))

    def test_an_interrupted_up_keeps_what_its_new_hosts_hold(self) -> None:
        self.hosts.write_text("alpha slots=1\n")
        self.troth("up", *self.options)
        self.hosts.write_text("alpha slots=1\nbeta slots=1\ngamma slots=1\n")
        (self.dir / "hosts/gamma").mkdir()
        os.mkfifo(self.dir / "hosts/gamma/keeper.log")  # its keeper starts only when this is read
        command = self.start("up", "--dir", self.dir, *self.options)
        self.troth("ready", "--machines", 2)
        copies = [pathlib.Path(copy["path"]) for copy in self.wait(self.submit())["result_copies"]]
        command.send_signal(signal.SIGINT)
        with open(self.dir / "hosts/gamma/keeper.log"):
            command.communicate()
        self.assertEqual([copy.exists() for copy in copies], [True, True])
        self.assertEqual(self.machine("beta")["state"], "up")

    def test_run_keeps_a_result_that_it_cannot_fetch(self) -> None:
        hosts = self.scratch / "tmp"
        held = self.scripted("--until", self.release_file, "--repeat", 1000)
        command = self.start("run", *self.options, *held)
        eventually("the job saves", lambda: glob.glob("*/machines/*/checkpoints/*/parts/*", root_dir=hosts))
        command.send_signal(signal.SIGSTOP)
        self.release()
        keeper = next(hosts.glob("*/machines/this"))
        (job,) = json.loads(self.succeed("jobs", "--json", "--dir", keeper))
        report = json.loads(self.succeed("wait", "--json", "--dir", keeper, job["id"]))
        # For as long as the command tries, both copies read wrongly.
        copies = {pathlib.Path(copy["path"]) for copy in report["result_copies"]}
        content = min(copies).read_bytes()
        machines = json.loads(self.succeed("status", "--json", "--dir", keeper))["machines"]
        keepers = [machine["keeper_pid"] for machine in machines]
        for pid in keepers:
            os.kill(pid, signal.SIGSTOP)  # or one copy would be mended from the other
        for copy in [*copies, *hosts.glob(f"*/machines/*/cache/{min(copies).suffix[1:]}")]:
            copy.write_bytes(content[:-1] + b"?")
        for pid in keepers:
            os.kill(pid, signal.SIGCONT)
        command.send_signal(signal.SIGCONT)
        errors = command.communicate()[1]
        self.assertEqual(command.returncode, 1, errors)
        self.assert_nothing_runs()
        for copy in copies:
            self.assertTrue(copy.exists())
            copy.write_bytes(content)
        advice = errors.partition(": troth result ")[2].splitlines()[0]
        self.assertEqual(self.succeed("result", *advice.split()), "hello" * 1000 + "\n")

    def test_a_refused_run_leaves_a_running_cluster_as_it_was(self) -> None:
        self.troth("up", *self.options)
        self.kill_machines("gamma")
        peers = (self.dir / "peers").read_text()
        self.assert_refused("has a running cluster", "run", "--dir", self.dir, *self.scripted())
        self.assertEqual((self.dir / "peers").read_text(), peers)
        self.troth("down")
        self.assert_nothing_runs()

    def test_a_host_that_was_retired_through_another_folder_stays_out(self) -> None:
        self.troth("up", *self.options)
        self.succeed("retire", "--dir", self.dir / "hosts/alpha", "gamma")
        self.troth("up")
        self.assertEqual({machine["name"] for machine in self.status()["machines"]}, {"alpha", "beta"})

    def test_up_does_not_give_new_credentials_to_a_host_that_rekey_left_out(self) -> None:
        self.troth("up", *self.options)
        self.troth("rekey")
        self.troth("rekey", "--to", ",".join(self.machine(name)["address"] for name in ("alpha", "beta")))
        self.troth("up")
        keys = [(self.dir / each / "credentials/authority.key").read_bytes() for each in (".", "hosts/gamma")]
        self.assertNotEqual(*keys)
        self.assertEqual(self.wait(self.submit())["machines"], 2)

    def test_hosts_that_share_the_folder_must_be_told_where_to_keep_results(self) -> None:
        options = self.as_separate_hosts()
        self.assert_refused("both copies of a result", "up", "--dir", self.dir, *options)
        self.assert_refused("both copies of a result", "run", "--dir", self.dir, *options, *self.scripted())
        self.assert_nothing_runs()
        self.troth("up", *options, "--disk", self.dir)
        self.wait(self.submit())

        self.dir = self.scratch / "grown"
        three = self.hosts.read_text()
        self.hosts.write_text("alpha slots=1\n")
        self.troth("up", *options)
        self.hosts.write_text(three)
        self.assert_refused("both copies of a result", "up", "--dir", self.dir, *options)
        self.assertEqual(self.wait(self.submit())["machines"], 1)
        for again in (("--disk", self.dir), ("--disk", self.dir), ()):
            self.troth("up", *options, *again)
        self.assertEqual(self.wait(self.submit())["machines"], 3)

    def test_a_disk_that_the_hosts_share_is_refused_too(self) -> None:
        options = (*self.as_separate_hosts(), "--disk", self.scratch / "disk")
        self.assert_refused("both copies of a result", "up", "--dir", self.dir, *options)
        self.assert_refused("both copies of a result", "run", "--dir", self.dir, *options, *self.scripted())
        self.assert_nothing_runs()
        self.succeed("run", "--dir", self.scratch / "new", *options[:-1], self.scratch / "new", *self.scripted())

        three = self.hosts.read_text()
        self.hosts.write_text("alpha slots=1\n")
        self.troth("up", *options)
        self.hosts.write_text(three)
        self.assert_refused("both copies of a result", "up", "--dir", self.dir, *options)
        self.troth("up", *options[:-1], self.dir)
        self.troth("up", *options)
        self.assertEqual(self.wait(self.submit())["machines"], 3)

    def test_a_job_is_not_done_with_both_copies_on_a_shared_disk(self) -> None:
        for disk in (("--disk", self.scratch / "disk"), ()):  # or else TMPDIR
            self.assert_refused("--one-disk", "run", *self.as_separate_hosts(), *disk, *self.scripted())
            self.assert_nothing_runs()
        self.assertEqual(self.succeed("run", *self.as_separate_hosts(), "--one-disk", *self.scripted()), "hello\n")

    def test_hosts_that_have_shared_a_disk_unasked_heal_and_keep_their_results(self) -> None:
        self.troth("up", *self.options, "--disk", self.scratch / "disk")
        job = self.submit()
        lost = self.machine(self.wait(job)["result_copies"][0]["machine"])["dir"]
        self.troth("down")
        shutil.rmtree(lost)
        self.assert_refused("--one-disk", "up", "--dir", self.dir, *self.as_separate_hosts())
        self.assertEqual(self.troth("result", job), "hello\n")
        self.assert_refused("--one-disk", "submit", "--dir", self.dir, *self.scripted())
        self.troth("up", "--one-disk")
        self.assertEqual(self.wait(self.submit())["machines"], 3)
        self.assertEqual(self.troth("result", job), "hello\n")

    def test_copied_hosts_become_another_cluster_beside_their_original(self) -> None:
        self.troth("up", *self.options)
        job = self.submit()
        self.wait(job)
        self.troth("down")
        copy = shutil.copytree(self.dir, self.scratch / "copy")
        self.troth("up")
        self.assert_refused("--restored", "up", "--dir", copy)
        self.succeed("up", "--dir", copy, "--copy")
        self.troth("delete", job)
        self.assertEqual(self.succeed("result", "--dir", copy, job), "hello\n")

    def test_a_copy_of_the_launchers_folder_alone_does_not_take_the_hosts(self) -> None:
        self.troth("up", *self.options, "--disk", self.scratch / "disk")
        self.troth("down")
        self.assert_refused("not a new copy", "up", "--dir", shutil.copytree(self.dir, self.scratch / "copy"), "--copy")
        self.troth("up")

    def test_commands_in_a_copy_of_the_launchers_folder_leave_the_original_alone(self) -> None:
        self.troth("up", *self.options, "--disk", self.scratch / "disk")
        job = self.submit()
        self.wait(job)
        copy = shutil.copytree(self.dir, self.scratch / "copy")
        self.assert_refused("is a copy", "delete", "--dir", copy, "--all")
        self.assert_refused("is a copy", "down", "--dir", copy)
        self.assertEqual(self.troth("result", job), "hello\n")
        self.succeed("up", "--dir", copy, "--restored")
        self.assertEqual(self.succeed("result", "--dir", copy, job), "hello\n")

    def test_hosts_may_each_have_a_disk_of_their_own_at_one_path(self) -> None:
        options = self.as_separate_hosts()
        disk, remote = self.scratch / "disk", self.scratch / "troth"
        disk.mkdir()
        mount = f"unshare -um sh -c 'mount -t tmpfs -o mode=700 own {disk}; "
        remote.write_text(remote.read_text().replace("unshare -u sh -c '", mount))
        self.troth("up", *options, "--disk", disk)
        self.assertFalse(self.wait(self.submit())["copies_share_file_system"])

    def test_paths_stay_text(self) -> None:
        odd = self.scratch / 'it\'s $(touch marker) `touch marker`; "x"'
        odd.mkdir()
        (odd / "troth").symlink_to(BIN / "troth")
        self.hosts.write_text("alpha slots=1\n")
        self.troth(
            "up", *self.options, "--remote-troth", odd / "troth", "--disk", odd, "--subnet", "127.0.0.0/8"
        )
        self.assertTrue(self.machine("alpha")["dir"].startswith(str(odd)))
        self.assertTrue(self.machine("alpha")["address"].startswith("127.0.0.1:"))
        self.assert_refused(
            "--remote-troth",
            "up",
            "--dir",
            self.scratch / "other",
            *self.options,
            "--remote-troth",
            odd / "missing",
        )

    def test_a_bad_host_file_is_refused_with_its_line(self) -> None:
        for line in (
            "beta; true",
            "$(true)",
            "-oPort=1",
            "../beta",
            "beta slots=many",
            "beta slots=0",
            "beta slots=99999",
            "beta gamma",
            "b" * 100_000,
        ):
            with self.subTest(line[:20]):
                self.hosts.write_text(f"alpha\n{line}\n")
                self.assert_refused("hosts:2: ", "up", "--dir", self.dir, *self.options)
        self.hosts.write_text("# none yet\n")
        self.assert_refused("lists no hosts", "up", "--dir", self.dir, *self.options)
        self.assertFalse(self.dir.exists())

    def test_doctor_checks_each_host_and_the_paths_between_them(self) -> None:
        output = self.succeed("doctor", *self.options)
        self.assertEqual(output.count("reaches gamma at 127.0.0.4:"), 2)
        self.assertEqual(output.count("version 3.4") + output.count("version 3.5"), 3)
        self.hosts.write_text("alpha\nclosed\n")
        status, output, _ = self.attempt("doctor", *self.options)
        self.assertEqual(status, 1)
        self.assertRegex(output, r"closed\n +PROBLEM +ssh .*refused")
