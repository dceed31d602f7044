"""What thousands of nodes ask of Slurm, the meeting folder and the kernel, with stand-ins for them."""

import shutil
import subprocess
import time
import unittest

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

GUEST = BIN.parent / "tests" / "guest"
NODES = [f"inst-{number * 2654435761:070x}" for number in range(2000)]


class LargeSiteTest(ClusterTest):
    def stand_in_for_scontrol(self) -> None:
        """A job of two parts, whose second has 1 GiB on nodes with names that fold into no ranges."""
        (self.scratch / "7+0").write_text("JobId=7\n   NodeList=head\n   MinMemoryNode=2G\n")
        (self.scratch / "8").write_text(f"JobId=8\n   NodeList={','.join(NODES)}\n   MinMemoryNode=1G\n")
        script = self.scratch / "scontrol"
        script.write_text(f'#!/bin/sh\n[ "$2" = job ] && exec cat "{self.scratch}/$3"\necho "$3" | tr , "\\n"\n')
        script.chmod(0o755)
        self.environment["PATH"] = f"{self.scratch}:{self.environment['PATH']}"

    def test_a_list_of_nodes_may_have_any_length(self) -> None:
        self.stand_in_for_scontrol()
        self.environment |= {"SLURM_JOB_ID": "7", "SLURM_HET_SIZE": "2", "SLURM_JOB_ID_HET_GROUP_0": "7",
                             "SLURM_JOB_ID_HET_GROUP_1": "8"}
        for node, memory in (("head", 2), (NODES[0], 1), (NODES[-1], 1)):
            self.environment["SLURMD_NODENAME"] = node
            self.assertIn(f"for a job, of {memory}.0 GiB", self.attempt("doctor")[1])

    def test_an_endpoint_of_any_length_gets_a_message(self) -> None:
        options = f"--etcd-endpoints https://{'a' * 100_000} --etcd-ca ca --etcd-cert ca --etcd-key key".split()
        subprocess.run("openssl req -x509 -newkey ed25519 -nodes -subj /CN=site -keyout key -out ca".split(),
                       cwd=self.scratch, capture_output=True, check=True)
        self.assertIn("is not of the form https://host:port", "".join(self.attempt("doctor", *options)[1:]))

    def doctor_with(self, hosts: int, neighbours: int, callers: int) -> str:
        """The kernel's settings are plain files, which only this command sees."""
        settings = self.scratch / "net"
        for name, value in (("ipv4/neigh/default/gc_thresh3", neighbours), ("core/somaxconn", callers)):
            (settings / name).parent.mkdir(parents=True, exist_ok=True)
            (settings / name).write_text(f"{value}\n")
        script = f"mount --bind {settings} /proc/sys/net && prlimit --nofile=4096 {BIN}/troth doctor"
        return subprocess.run(["unshare", "-rm", "sh", "-c", script], text=True, capture_output=True, check=False,
                              env=self.environment | {"SLURM_JOB_NUM_NODES": str(hosts)}).stdout

    def test_doctor_gives_the_settings_that_many_hosts_need(self) -> None:
        if subprocess.run(["unshare", "-rm", "true"], capture_output=True, check=False).returncode != 0:
            self.skipTest("needs a namespace for mounts")
        said = self.doctor_with(2000, 1024, 128)
        self.assertRegex(said, r"warning +neighbours .* 1024, for 2000 .*\n.*default.gc_thresh3=8192")
        self.assertRegex(said, r"warning +callers .* 128 .*\n.*somaxconn=4096")
        self.assertRegex(said, r"PROBLEM +open files +at most 4096\n")
        for said in (self.doctor_with(2000, 8192, 4096), self.doctor_with(32, 1024, 128)):
            self.assertRegex(said, r"ok +neighbours .*\n +ok +callers")

    @unittest.skipUnless(shutil.which("strace"), "needs strace")
    def test_a_task_among_thousands_seldom_looks_at_the_meeting_folder(self) -> None:
        """It waits for a first task that never comes."""
        step = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2000", "SLURM_PROCID": "1000",
                "SLURM_STEP_NUM_NODES": "2000", "SLURMD_NODENAME": "n1000", "SLURM_LAUNCH_NODE_IPADDR": "127.0.0.1"}
        calls, meeting = self.scratch / "calls", self.scratch / "troth-slurm-7.0.0"
        tracer = ["strace", "-f", "-y", "--seccomp-bpf", "-e", "trace=openat", "-o", calls]
        task = subprocess.Popen([*tracer, BIN / "troth", "run", "--dir", self.scratch, "--", GUEST, "sum"],
                                env=self.environment | step, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def listings() -> int:
            return calls.read_text().count(f"<{meeting}>\n")  # what each call opened, by whatever path

        eventually("it has come", (meeting / "task-1000").exists)
        time.sleep(30)
        before, began = listings(), time.monotonic()
        time.sleep(15)
        self.assertIn(listings() - before, range(1, 1 + round(0.7 * (time.monotonic() - began))))
        (meeting / "draft").write_text("{}")
        (meeting / "draft").rename(meeting / "finished")
        self.assertEqual(task.wait(PATIENCE_SECONDS), 0)
