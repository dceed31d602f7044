"""/metrics, as Prometheus itself reads it."""

import contextlib
import json
import shutil
import subprocess
import unittest
import urllib.parse
from typing import Any

from harness import eventually
from watching import ERROR, JOB, LABELS, PROGRAM, WatchingTest, get


@unittest.skipUnless(shutil.which("prometheus"), "needs prometheus")
class PrometheusTest(WatchingTest):
    def start_prometheus(self) -> None:
        """Scrapes in both of the ways that docs/cluster/monitoring.md gives."""
        credentials = self.dir / "credentials"
        by_token = {
            "job_name": "token",
            "scheme": "https",
            "tls_config": {"ca_file": str(self.kept / "certificate.pem")},
            "authorization": {"credentials_file": str(self.kept / "token")},
            "static_configs": [{"targets": [urllib.parse.urlsplit(self.url).netloc]}],
        }
        by_certificate = {
            "job_name": "certificate",
            "scheme": "https",
            "tls_config": {
                "ca_file": str(credentials / "authority.pem"),
                "cert_file": str(credentials / "scraper.pem"),
                "key_file": str(credentials / "scraper.key"),
                "server_name": "localhost",
            },
            "static_configs": [{"targets": [self.machine(self.survivor)["address"]]}],
        }
        settings = {"global": {"scrape_interval": "2s"}, "scrape_configs": [by_token, by_certificate]}
        (self.scratch / "prometheus.yml").write_text(json.dumps(settings))
        self.address = f"127.0.0.1:{self.reserve_port()}"
        command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error"]
        server = subprocess.Popen([*command, f"--web.listen-address={self.address}"], cwd=self.scratch)
        self.addCleanup(server.wait)
        self.addCleanup(server.kill)

    def query(self, expression: str) -> list[Any]:
        with contextlib.suppress(OSError):
            status, text = get(f"http://{self.address}/api/v1/query?query={urllib.parse.quote(expression)}")
            if status == 200:
                return json.loads(text)["data"]["result"]
        return []

    def await_series(self, expression: str) -> dict[str, str]:
        """Returns the labels of one series, once both scrapes have it."""
        eventually(expression, lambda: len({each["metric"]["job"] for each in self.query(expression)}) == 2)
        return eventually(expression, lambda: self.query(expression))[0]["metric"]

    def assert_promtool_is_content(self) -> None:
        status, text = self.get("metrics")
        checked = subprocess.run(["promtool", "check", "metrics"], input=text, text=True, capture_output=True)
        self.assertEqual((status, checked.returncode, checked.stdout + checked.stderr), (200, 0, ""), text)

    def test_hostile_text_arrives_as_labels_across_a_change_of_coordinator(self) -> None:
        self.up(3)
        coordinator = self.status()["coordinator"]
        self.survivor = "m1" if coordinator == "m0" else "m0"
        self.submit_audience(ERROR)
        self.open_dashboard("--keep", self.scratch / "kept")
        self.start_prometheus()

        self.assertEqual(self.await_series("troth_job_info")["program"], PROGRAM)
        for label in LABELS:
            self.await_series(f"troth_hot_promise_readers{{label={json.dumps(label, ensure_ascii=False)}}} > 0")
        self.await_series("rate(troth_job_tasks_total[10s]) > 0")
        self.await_series("troth_machine_busy_ratio > 0.5")
        self.assert_promtool_is_content()

        self.kill_machines(coordinator)
        self.assertEqual(self.await_series("troth_machine_up == 0")["machine"], coordinator)
        self.await_series("troth_job_attempts_total > 1")
        self.release()
        failed = self.await_series('troth_job_info{state="failed"}')
        self.assertEqual(failed["job_id"], JOB)
        self.assertIn(ERROR.replace("\r", r"\x0d").replace("\x1b", r"\x1b"), failed["error"])
        self.assertEqual(self.query("troth_owned"), [])
        self.assert_promtool_is_content()
