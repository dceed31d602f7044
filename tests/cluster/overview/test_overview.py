"""What is shown of a cluster stays true while it has faults."""

import os
import signal
import ssl
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import BIN, ClusterTest, eventually


class OverviewTest(ClusterTest):
    def test_several_scrapes_are_served_while_the_coordinator_of_two_is_silent(self) -> None:
        self.up(2)
        self.environment["XDG_STATE_HOME"] = str(self.scratch)
        dashboard = self.start("dashboard", "--dir", self.dir)
        self.addCleanup(dashboard.communicate)
        self.addCleanup(dashboard.kill)
        assert dashboard.stdout
        site, token = dashboard.stdout.readline().strip().split("#")
        tls = ssl.create_default_context(cafile=self.scratch / "troth/dashboard/certificate.pem")
        handlers = (urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        os.kill(self.machine(self.status()["coordinator"])["keeper_pid"], signal.SIGSTOP)

        def scrape(_: object = None) -> str:
            request = urllib.request.Request(site + "metrics", headers={"Authorization": "Bearer " + token})
            try:
                with urllib.request.build_opener(*handlers).open(request) as answer:
                    return str(answer.read().decode())
            except OSError as error:
                return str(error)

        def all_are_served() -> bool:
            with ThreadPoolExecutor(6) as pool:
                return all("troth_can_decide 0" in text for text in pool.map(scrape, range(6)))

        eventually("six at once are served", all_are_served)

    def test_a_jobs_network_bytes_outlast_the_coordinator(self) -> None:
        self.up(3)
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        job = self.troth("submit", "--", BIN.parent / "tests/hoarder", 30, self.release_file).strip()
        before = eventually("it has sent some", lambda: self.job(job)["network_bytes"])
        for _ in range(3):  # by which time every keeper has heard
            self.await_checkpoint(job)
        self.kill_machines(self.status()["coordinator"])
        after = eventually("there is a coordinator", lambda: self.job(job).get("life") and self.job(job))
        self.assertGreaterEqual(after["network_bytes"], before)

    def test_down_records_what_a_job_has_spent_since_its_last_checkpoint(self) -> None:
        self.up(2)
        program = (BIN.parent / "tests/hoarder", 30, self.release_file)
        job = self.troth("submit", "--no-checkpoints", "--", *program).strip()
        eventually("it has spent some", lambda: self.job(job)["network_bytes"] and self.job(job)["cpu_seconds"])
        before = self.job(job)
        self.troth("down")
        self.troth("up")
        after = self.job(job)
        for key in ("network_bytes", "cpu_seconds"):
            self.assertGreaterEqual(after[key], before[key], key)

    def test_what_a_job_has_spent_outlasts_a_stop_of_the_whole_cluster(self) -> None:
        self.up(2)
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        job = self.troth("submit", "--", BIN.parent / "tests/hoarder", 30, self.release_file).strip()
        eventually("it has spent some", lambda: self.job(job)["network_bytes"] and self.job(job)["cpu_seconds"])
        before = self.job(job)
        for _ in range(2):  # the first may have been written already
            self.await_checkpoint(job)
        self.troth("down")
        self.troth("up")
        after = self.job(job)
        for key in ("network_bytes", "cpu_seconds"):
            self.assertGreaterEqual(after[key], before[key], key)
