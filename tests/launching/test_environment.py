"""A job's environment is recorded with it, and is the same on every machine and in every attempt."""

import json
import os
import pathlib
import shutil
import unittest
from typing import Any

from harness import BIN, ClusterTest, eventually

GUEST = BIN.parent / "tests" / "environment_guest"
ZONES = pathlib.Path("/usr/share/zoneinfo")


class EnvironmentTest(ClusterTest):
    def up_with(self, *keepers: dict[str, str]) -> None:
        """Each keeper has its own variables, which the clients lack."""
        clients = self.environment
        for machines, own in enumerate(keepers, 1):
            self.environment = clients | own
            self.up(machines)
        self.environment = clients

    def submit_guest(self, names: str, *options: object, gate: object = "/") -> str:
        return self.troth("submit", *options, "--", GUEST, gate, *names.split()).strip()

    def seen(self, names: str, *options: object) -> Any:
        return json.loads(self.wait(self.submit_guest(names, *options))["result"])

    def seen_by_run(self, names: str, *options: object) -> Any:
        shape = ("--machines", 2, "--workers", 1, "--nodes", 1)
        first, second = json.loads(self.succeed("run", *shape, *options, "--", GUEST, "/", *names.split()))
        self.assertEqual(first, second)
        return first

    def test_a_keepers_variable_passes_only_on_request(self) -> None:
        self.up_with(
            {"TABLE": "/v1", "TZ": "WET0", "LC_ALL": "C"},
            {"TABLE": "/v2", "TZ": "CET-1", "HASTE": "quick", "TROTH_SEED": "2", "OMP_NUM_THREADS": "2"},
        )
        self.environment |= {"TABLE": "/v3", "TZ": "EET-2"}
        names = "TABLE HASTE TROTH_SEED LC_ALL LANG OMP_NUM_THREADS noon"
        self.assertEqual(self.seen(names), [["unset"] * 4 + ["C.UTF-8", "1", "12"]] * 2)
        self.assertEqual(self.seen("TABLE noon", "--env", "TABLE", "--env", "TZ"), [["/v3", "14"]] * 2)
        self.assertEqual(sorted(self.seen("TABLE", "--keeper-env", "TABLE")), [["/v1"], ["/v2"]])
        self.environment["TROTH_KEEPER_ENV"] = "HASTE,TABLE"
        self.assertEqual(sorted(self.seen("TABLE HASTE", "--env", "TABLE=x")), [["x", "quick"], ["x", "unset"]])

    def test_a_later_attempt_has_the_same_variables(self) -> None:
        self.up_with({"TABLE": "/v1"})
        job = self.submit_guest("TABLE SEED", "--env", "SEED=1", gate=self.release_file)
        eventually("the job runs", lambda: self.job(job)["state"] == "running")
        self.troth("down")
        self.up_with({"TABLE": "/v2", "SEED": "2"})
        self.release()
        self.assertEqual(json.loads(self.wait(job)["result"]), [["unset", "1"]] * 2)

    def test_run_records_its_callers_variables(self) -> None:
        self.up_with({"SEED": "1", "TABLE": "/v1"})
        self.troth("down")
        self.environment |= {"SEED": "2", "TZ": "CET-1", "OMP_NUM_THREADS": "8", "BYTES": os.fsdecode(b"5 \xb5s")}
        self.assertEqual(self.seen_by_run("SEED noon OMP_NUM_THREADS BYTES"), ["2", "13", "1", "5 %181s"])
        del self.environment["TZ"]
        self.assertNotEqual(self.seen_by_run("TZ"), ["unset"])

    def test_run_leaves_out_what_names_a_shell_or_allocation_only_if_it_may_resume(self) -> None:
        self.environment |= {"SLURM_JOB_ID": "1001", "SLURMD_NODENAME": "a", "SLURM_ARRAY_TASK_ID": "7"}
        self.environment |= {"HOST": "tables", "TERM": "30"}
        names = "SLURM_JOB_ID SLURMD_NODENAME SLURM_ARRAY_TASK_ID HOST TERM"
        self.assertEqual(self.seen_by_run(names, "--no-slurm"), ["1001", "unset", "7", "tables", "30"])
        named = ("--no-slurm", "--checkpoint-dir", "saved", "--resume", "mine")
        self.assertEqual(self.seen_by_run(names, *named), ["unset", "unset", "7", "unset", "unset"])
        self.assertEqual(self.seen_by_run("SLURM_JOB_ID", *named, "--env", "SLURM_JOB_ID"), ["1001"])

    def test_an_id_is_refused_with_another_environment(self) -> None:
        self.up()
        for _ in range(2):
            self.wait(self.submit_guest("SEED", "--id", "x", "--env", "SEED=1"))
        for options in (("--env", "SEED=2"), (), ("--env", "SEED=1", "--keeper-env", "TABLE")):
            again = ("submit", "--dir", self.dir, "--id", "x", *options, "--", GUEST, "/", "SEED")
            self.assert_refused("job x exists", *again)

    def test_no_command_or_log_shows_a_recorded_value(self) -> None:
        self.up(2)
        job = self.submit_guest("noon", "--env", "PASSWORD=hunter2", "--trace")
        shown = json.dumps(self.wait(job)) + self.troth("status") + self.troth("status", "--json")
        shown += self.troth("logs", job) + self.troth("trace", job, "--out", "trace.json")
        files = [*self.dir.rglob("*.log"), self.scratch / "trace.json"]
        self.assertNotIn("hunter2", shown + "".join(file.read_text() for file in files))

    @unittest.skipUnless((ZONES / "Europe/Berlin").exists(), "needs tzdata")
    def test_a_machine_that_lacks_the_jobs_time_zone_is_refused(self) -> None:
        (self.scratch / "zones/Europe").mkdir(parents=True)
        shutil.copy(ZONES / "Europe/Berlin", self.scratch / "zones/Europe")
        with_zone = {"TZDIR": str(self.scratch / "zones")}
        self.up_with(with_zone, with_zone, {"TZDIR": str(self.scratch)})
        report = self.wait(self.submit_guest("noon", "--env", "TZ=Europe/Berlin", "--keeper-env", "TZDIR"))
        self.assertEqual(json.loads(report["result"]), [["14"]] * 2)
        self.assertRegex(report["history"][0]["ended_because"], "m2 is refused.*time_zone")

    def test_what_earlier_releases_allowed_fails_with_the_new_way(self) -> None:
        self.up_with({"LD_LIBRARY_PATH": os.environ.get("LD_LIBRARY_PATH", "/opt/site")})
        error = self.wait(self.troth("submit", "--", "false").strip(), "failed")["error"]
        self.assertIn("--keeper-env LD_LIBRARY_PATH", error)
        self.assert_refused("--keeper-env", "submit", "--dir", self.dir, "--env", "TROTH_MAY_DIFFER=A", "--", GUEST)
