"""Open bugs of `retire` and `delete`, and of commands after an upgrade."""

import json
import pathlib
import time

from harness import ClusterTest, eventually


class UpkeepTest(ClusterTest):
    def test_a_machine_that_crashes_before_a_killed_retire_is_repeated_is_not_called_retired(self) -> None:
        self.up(4)
        addresses = [self.machine(name)["address"] for name in ("m3", "m0", "m1", "m2")]
        # As a command leaves it that is killed just before it stops the keeper.
        (self.dir / "retiring-m3").write_text("\n".join(addresses) + "\n")
        self.kill_machines("m3")
        succeeded = self.attempt("retire", "--dir", self.dir, "m3")[0] == 0
        self.assertEqual(succeeded, (self.folder("m3") / "retired").exists(), "it is called retired, and would rejoin")

    def test_the_folder_of_a_keeper_that_has_not_started_since_an_upgrade_serves_commands(self) -> None:
        self.up(2)
        own = self.folder("m1")
        eventually("it knows the other", lambda: (own / "peers").exists() and ":" in (own / "peers").read_text())
        self.troth("down")
        # As e7665cb left it.
        (own / "keeper.lock").write_text("")
        (own / "keeper.spare").unlink()
        settings = json.loads((own / "keeper.json").read_text())
        del settings["last_dir"]
        (own / "keeper.json").write_text(json.dumps(settings))
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.succeed("status", "--dir", own)

    def test_a_deleted_result_whose_life_has_decayed_is_released(self) -> None:
        self.up(3)
        report = self.wait(self.submit())
        copy = report["result_copies"][0]
        self.kill_machines(copy["machine"])
        eventually("it is down", lambda: self.machine(copy["machine"])["state"] == "down")
        file, life = pathlib.Path(copy["path"]), report["life"].encode()
        file.write_bytes(file.read_bytes().replace(life, b"f" + life[1:]))
        self.troth("delete", report["id"])
        self.troth("up")
        deadline = time.monotonic() + 10
        while file.exists():
            self.assertLess(time.monotonic(), deadline, "the deleted result stays")
            time.sleep(0.2)

    def test_a_job_that_was_done_as_its_cluster_stopped_is_readable_once_it_has_been_shown(self) -> None:
        self.up(2)
        report = self.wait(self.submit())
        for _ in range(10):
            self.troth("down")
            # As a stop leaves them that comes just after the catalog's last write.
            for copy in report["result_copies"]:
                (self.folder(copy["machine"]) / "provisional-results" / pathlib.Path(copy["path"]).name).touch()
            self.troth("up")
            self.wait(report["id"])
            self.troth("down")
            self.troth("result", report["id"])
