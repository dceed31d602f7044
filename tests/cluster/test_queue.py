"""A long queue costs a coordinator no threads or connections, and has a limit."""

import json
import os
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import PROTOCOL, SCRIPTED_NODE, ClusterTest, eventually
from test_bad_input import read_frame

JOBS = 1000


class QueueTest(ClusterTest):
    def queue_copies(self, job: str, names: list[str], extra: tuple[str, ...] = ()) -> list[Any]:
        """Submits what `job` did under each name, without a process for each. Stops at a refusal."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(self.dir / "credentials/authority.pem")
        context.load_cert_chain(self.dir / "credentials/member.pem", self.dir / "credentials/member.key")
        first_address = self.machine(self.status()["coordinator"])["address"]
        summary = self.job(job)
        program = {"hash": summary["input_copies"][0]["path"][-32:], "bytes": SCRIPTED_NODE.stat().st_size}
        command = [*summary["command"][:3], *extra]

        def submit_at(address: str, share: list[str]) -> Any:
            """Takes each accepted name out of `share`, and stops at any other answer."""
            reply = {}
            host, port = address.split(":")
            link = context.wrap_socket(socket.create_connection((host, int(port))))
            with link, link.makefile("rb") as stream:
                while share:
                    submission = {"id": share[0], "command": command, "program": program, "machines": 1}
                    body = json.dumps({"type": "submit", "format": PROTOCOL, "submission": submission}).encode()
                    if "working" not in reply:
                        link.sendall(struct.pack(">I", len(body)) + body)
                    reply = read_frame(stream)
                    if "working" in reply or reply.get("state") == "submitting":
                        continue
                    if "state" not in reply:
                        break
                    del share[0]
            return reply

        def submit(share: list[str]) -> Any:
            """A host that stalls may elect another coordinator meanwhile."""
            reply = submit_at(first_address, share)
            while share and "refused" not in reply:
                self.assertNotIn("missing", reply)
                coordinator = eventually("there is a coordinator", lambda: self.status()["coordinator"])
                reply = submit_at(self.machine(coordinator)["address"], share)
            return reply

        with ThreadPoolExecutor(8) as clients:
            return list(clients.map(submit, [names[start::8] for start in range(8)]))

    def test_a_new_coordinator_takes_over_a_long_queue_with_few_threads(self) -> None:
        self.up(3)
        blocker = self.submit_held()
        self.queue_copies(blocker, [f"j{number}" for number in range(JOBS)])
        before = self.status()
        self.assertEqual(len(before["jobs"]), JOBS + 1)
        self.assertEqual(before["jobs"][-1]["waiting"], "queued behind job " + before["jobs"][1]["id"])
        survivors = [each for each in before["machines"] if each["name"] != before["coordinator"]]
        most_threads = 0

        def all_have_two_live_copies() -> bool:
            nonlocal most_threads
            for each in survivors:
                most_threads = max(most_threads, len(os.listdir(f"/proc/{each['keeper_pid']}/task")))
            # Only the blocker has variables beside its program.
            return all(len(list(self.folder(each["name"]).glob("kept/*/*"))) == JOBS + 2 for each in survivors)

        self.kill_machines(before["coordinator"])
        eventually("every job has two copies again", all_have_two_live_copies)
        self.assertLess(most_threads, 80)
        self.troth("cancel", before["jobs"][-1]["id"])
        self.release()
        self.assertEqual(self.wait(before["jobs"][1]["id"])["result"], "hello")

    def test_a_full_cluster_refuses_a_job_until_one_is_deleted(self) -> None:
        self.up(3)
        blocker = self.submit_held()
        long_arguments = ("--say", "x" * 250_000)
        self.queue_copies(blocker, ["j0"], long_arguments)
        # Each client has enough to fill the cluster, however slow the others are.
        replies = self.queue_copies(blocker, [f"j{number + 1}" for number in range(8 * 300)], long_arguments)
        self.assertLess(len(self.status()["jobs"]), 294)
        self.assertTrue(all("is full" in reply["refused"] for reply in replies), replies[0].keys())
        self.queue_copies(blocker, [f"k{number}" for number in range(1000)], ("--say", "x" * 500))
        listed = [job["id"] for job in self.status()["jobs"]]
        self.assertEqual((len(set(listed)), len(listed) > 260), (len(listed), True))
        self.assertEqual(len(self.troth("jobs").splitlines()), len(listed) + 1)
        for which in ("j0", "--all"):
            self.assertIn("is full", self.queue_copies(blocker, ["extra"], long_arguments)[0]["refused"])
            self.troth("cancel", "j0")
            self.troth("delete", which)
            accepted = self.queue_copies(blocker, ["j0"], long_arguments)[0]
            self.assertEqual(accepted["state"], "queued")
