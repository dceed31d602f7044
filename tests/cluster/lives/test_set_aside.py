"""Catalogs that have gone back or been split. Only `troth delete` may remove a done result."""

import json
import pathlib
import shutil
from typing import Any

from harness import ClusterTest, eventually


class SetAsideCase(ClusterTest):
    def finish(self, job: str, word: str) -> str:
        """Returns ID@LIFE."""
        self.submit("--say", word, options=("--id", job))
        return f"{job}@{self.wait(job)['life']}"

    def start_keepers(self, *names: str) -> None:
        for name in names:
            self.succeed("keeper", "--dir", self.folder(name), "--detach")

    def back_up(self, *paths: str) -> None:
        self.troth("down")
        for path in paths:
            shutil.copytree(self.folder(path), self.scratch / "backup" / path)

    def restore(self, *paths: str) -> None:
        """In place, as a disk's snapshot is rolled back."""
        self.troth("down")
        for path in paths:
            backup, target = self.scratch / "backup" / path, self.folder(path)
            for later in sorted(target.rglob("*"), reverse=True):
                if not (backup / later.relative_to(target)).exists():
                    later.rmdir() if later.is_dir() else later.unlink()
            shutil.copytree(backup, target, dirs_exist_ok=True)

    def await_set_aside(self, *names: str) -> Any:
        eventually("they are listed", lambda: {each["name"] for each in self.status()["set_aside"]} == set(names))
        return self.status()["set_aside"]

    def kept(self, job: str) -> list[pathlib.Path]:
        return list(self.dir.glob(f"machines/*/kept/*/{job}.*"))

    def finish_monday(self) -> str:
        """Leaves only its result. A cluster that stopped sooner would set its program aside too."""
        name = self.finish("a", "monday")
        eventually("its program is released", lambda: len(self.kept("a")) == 2)
        return name

    def await_a_release(self) -> None:
        """Two, since a machine's answer to one may lead to a deletion in the next."""
        for _ in range(2):
            self.finish("passing", "by")
            self.troth("delete", "passing")
            eventually("files have been released", lambda: not self.kept("passing"))


class RestoreTest(SetAsideCase):
    def test_a_job_is_missed_when_every_disk_goes_back(self) -> None:
        self.up(2)
        self.back_up("m0", "m1")
        self.troth("up")
        name = self.finish("a", "monday")
        self.restore("m0", "m1")
        self.start_keepers("m0", "m1")
        for command in ("wait", "result"):
            self.assert_refused("gone back", command, "--dir", self.dir, "a")
        self.succeed("submit", "--dir", self.folder("m0"), "--id", "a", *self.scripted("--say", "tuesday"))
        self.succeed("wait", "--dir", self.folder("m0"), "a")
        self.assert_refused(name, "result", "--dir", self.dir, "a")
        self.troth("down")
        self.assert_refused("no result of the last job named a", "result", "--dir", self.dir, "a")

    def test_a_job_that_another_client_deleted_is_not_missed(self) -> None:
        self.up()
        self.finish("a", "monday")
        self.succeed("delete", "--dir", self.folder("m0"), "a")
        self.assert_refused("there is no job", "wait", "--dir", self.dir, "a")
        self.succeed("submit", "--dir", self.folder("m0"), "--id", "a", *self.scripted("--say", "tuesday"))
        self.assertEqual(self.troth("wait", "a"), "tuesday\n")
        self.troth("down")
        self.assertEqual(self.troth("result", "a"), "tuesday\n")

    def test_a_disk_from_when_it_was_alone_misses_a_job_that_returns_with_the_others(self) -> None:
        self.up(1)
        self.back_up("m0")
        self.up(2)
        name = self.finish("a", "monday")
        self.restore("m0")
        self.start_keepers("m0")
        self.assert_refused("gone back", "wait", "--dir", self.dir, "a")
        self.start_keepers("m1")
        eventually("it can be read", lambda: self.attempt("result", "--dir", self.dir, name)[1] == "monday\n")

    def test_what_a_catalog_lacks_is_listed_and_read_until_it_is_deleted_by_name(self) -> None:
        self.up(2)
        self.back_up("m0/catalog", "m1/catalog")
        self.troth("up")
        monday = self.finish_monday()
        held = self.submit_held()
        held += "@" + self.job(held)["life"]
        self.restore("m0/catalog", "m1/catalog")
        self.troth("up")
        states = {each["name"]: each["state"] for each in self.await_set_aside(monday, held)}
        self.assertEqual(states, {monday: "done", held: "unfinished"})
        self.assertIn(monday, self.troth("status"))
        self.assert_refused("before it had ended", "result", "--dir", self.dir, held)

        tuesday = self.finish("a", "tuesday")
        _, output, errors = self.attempt("result", "--dir", self.dir, "a")
        self.assertEqual(output, "tuesday\n")
        self.assertIn(monday, errors)
        self.assert_refused("several jobs", "result", "--dir", self.folder("m0"), "a")
        self.assertEqual([self.troth("wait", monday), self.troth("result", tuesday)], ["monday\n", "tuesday\n"])

        self.troth("delete", "--all")
        self.await_a_release()
        self.assertEqual((self.troth("result", monday), len(self.kept("a"))), ("monday\n", 2))
        self.troth("down")
        self.assertEqual(self.troth("result", monday), "monday\n")
        self.troth("up")
        self.troth("delete", monday, held)
        self.await_set_aside()
        eventually("nothing is left", lambda: not self.kept("*"))
        self.assert_refused("has been deleted", "result", "--dir", self.dir, monday)

    def end_twice(self, cancels: bool) -> str:
        """The job is done, and then ends otherwise in a catalog that has gone back, while the result is away."""
        self.up()
        self.submit_held("--say", "monday", options=("--id", "a"))
        self.back_up("m0")
        self.troth("up")
        self.release()
        copy = pathlib.Path(self.wait("a")["result_copies"][0]["path"])
        result = copy.read_bytes()
        self.restore("m0")
        if cancels:
            self.release_file.rmdir()
        self.troth("up")
        if cancels:
            self.troth("cancel", "a")
        self.wait("a", "cancelled" if cancels else "done")
        self.troth("down")
        if not cancels:  # as if the program had read the clock
            copy = copy.with_suffix("." + "0" * 32)
        copy.write_bytes(result)
        self.troth("up")
        self.await_a_release()
        self.assertTrue(copy.exists())
        return f"a@{copy.suffix[1:]}"

    def test_a_done_result_outlives_a_catalog_that_has_its_job_as_cancelled(self) -> None:
        name = self.end_twice(cancels=True)
        self.await_set_aside(name)
        self.assertEqual(self.troth("result", name), "monday\n")
        self.assert_refused(f"delete {name} first", "delete", "--dir", self.dir, "a")
        self.troth("delete", "--all")
        self.assertEqual(self.troth("result", name), "monday\n")
        self.troth("delete", name)
        eventually("it is gone", lambda: not self.kept("a"))
        self.assertEqual(self.job("a")["state"], "cancelled")

    def test_a_done_result_outlives_a_catalog_that_has_another_for_its_job(self) -> None:
        self.end_twice(cancels=False)
        self.await_set_aside("a@" + "0" * 32)
        self.troth("delete", "a@" + "0" * 32)
        eventually("only it is gone", lambda: len(self.kept("a")) == 2)
        self.assertEqual(self.troth("result", "a"), "monday\n")

    def test_restarts_do_not_hide_what_restored_holders_lack(self) -> None:
        self.up(3)
        self.kill_machines("m2")
        eventually("m2 is left behind", lambda: self.status()["catalog"]["holders"] == ["m0", "m1"])
        self.back_up("m0/catalog", "m1/catalog")
        self.troth("up")
        eventually("m2 is a holder", lambda: len(self.status()["catalog"]["holders"]) == 3)
        before = self.finish("before", "monday")
        self.restore("m0/catalog", "m1/catalog")
        for _ in range(10):
            self.troth("down")
            self.start_keepers("m0", "m1")
            self.troth("ready", "--machines", 2)
        self.finish("after", "tuesday")
        self.start_keepers("m2")
        eventually("it asks which side goes on", lambda: "two histories" in self.status()["catalog"]["problem"])
        self.troth("down")
        shutil.rmtree(self.folder("m2/catalog"))
        self.troth("up")
        self.await_set_aside(before)
        self.assertIn("set aside", self.status()["catalog"]["problem"])
        self.assertEqual([self.troth("result", job) for job in (before, "after")], ["monday\n", "tuesday\n"])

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

    def test_a_deleted_result_whose_life_has_decayed_is_set_aside_until_it_is_deleted_again(self) -> None:
        self.up(3)
        report = self.wait(self.submit())
        copy = report["result_copies"][0]
        self.kill_machines(copy["machine"])
        eventually("it is down", lambda: self.machine(copy["machine"])["state"] == "down")
        file, life = pathlib.Path(copy["path"]), report["life"].encode()
        file.write_bytes(file.read_bytes().replace(life, b"z" + life[1:]))
        self.troth("delete", report["id"])
        self.troth("up")
        name = file.name.replace(".", "@")
        self.await_set_aside(name)
        self.assert_refused(f"last copy of {name}", "retire", "--dir", self.dir, copy["machine"])
        self.troth("delete", name)
        eventually("it is gone", lambda: not file.exists())


class NamesakeTest(SetAsideCase):
    def lose_monday(self, machines: int) -> str:
        self.up(machines)
        catalogs = [f"m{index}/catalog" for index in range(machines)]
        self.back_up(*catalogs)
        self.troth("up")
        monday = self.finish_monday()
        self.restore(*catalogs)
        self.troth("up")
        return monday

    def test_a_job_that_is_done_just_before_a_stop_is_set_aside_whole(self) -> None:
        self.up(2)
        self.back_up("m0/catalog", "m1/catalog")
        self.troth("up")
        monday = self.finish("a", "monday")
        self.restore("m0/catalog", "m1/catalog")
        self.troth("up")
        self.await_set_aside(monday)
        self.assertEqual(self.troth("result", monday), "monday\n")
        self.troth("delete", monday)
        eventually("none of its files is left", lambda: not self.kept("a"))

    def take_id_through(self, folder: pathlib.Path) -> str:
        self.succeed("submit", "--dir", folder, "--id", "a", *self.scripted("--say", "tuesday"))
        return "a@" + str(json.loads(self.succeed("wait", "--dir", folder, "a", "--json"))["life"])

    def test_an_id_does_not_delete_or_show_another_clients_job(self) -> None:
        monday = self.lose_monday(2)
        self.assert_refused("is set aside", "trace", "--dir", self.dir, monday)
        tuesday = self.take_id_through(self.folder("m0"))
        for command in ("delete", "logs", "why"):
            self.assert_refused("gone back", command, "--dir", self.dir, "a")
            self.assert_refused("several jobs", command, "--dir", self.folder("m1"), "a")
        logs = self.succeed("logs", "--dir", self.folder("m0"), "a")
        self.assertIn("began", logs)
        self.assertEqual((self.troth("logs", tuesday), self.troth("result", tuesday)), (logs, "tuesday\n"))
        self.succeed("delete", "--dir", self.folder("m0"), "a")

    def test_a_client_with_no_receipt_is_told_of_a_namesake_just_after_a_start(self) -> None:
        self.lose_monday(1)
        self.take_id_through(self.dir)
        for command in ("result", "delete"):
            self.troth("down")
            self.troth("up")
            self.assert_refused("several jobs", command, "--dir", self.folder("m0"), "a")

    def test_what_is_set_aside_outlives_its_holders_one_after_another(self) -> None:
        monday = self.lose_monday(4)

        def holders() -> set[str]:
            status = self.status()
            up = {each["name"] for each in status["machines"] if each["state"] == "up"}
            if status["catalog"]["healing"] or not up.issuperset(status["catalog"]["holders"]):
                return set()
            return {copy["machine"] for each in status["set_aside"] for copy in each["copies"]} & up

        eventually("both copies are listed", lambda: len(holders()) == 2)
        for name in holders():
            self.kill_machines(name)
            shutil.rmtree(self.folder(name) / "kept")
            eventually("it has two copies again", lambda: len(holders() - {name}) == 2)
        self.assertEqual(self.troth("result", monday), "monday\n")
        self.kept("a")[0].unlink()
        eventually("a lost file is made again", lambda: len(self.kept("a")) == 2)
        self.troth("delete", monday)
        eventually("the new copies go too", lambda: not self.kept("a"))


class SplitTest(SetAsideCase):
    def cluster_of(self, machine: str) -> str:
        return str(json.loads((self.folder(machine) / "keeper.json").read_text())["cluster"])

    def await_in_catalog_of(self, machine: str, job: str) -> None:
        """A job is accepted once any two holders have it."""
        life, logs = self.job(job)["life"].encode(), f"machines/{machine}/catalog/etcd-*/member/wal/*.wal"
        eventually("its log has the job", lambda: any(life in log.read_bytes() for log in self.dir.glob(logs)))

    def leave_m2_behind(self) -> None:
        self.kill_machines("m2")
        eventually("m2 is left behind", lambda: self.status()["catalog"]["holders"] == ["m0", "m1"])
        self.troth("down")
        self.start_keepers("m2")

    def result_on(self, machine: str, job: str) -> str:
        return self.succeed("result", "--dir", self.folder(machine), job)

    def test_forgetting_a_majority_that_goes_on_loses_no_job(self) -> None:
        self.up(3)
        self.leave_m2_behind()
        self.assert_refused("with --force", "forget", "--dir", self.dir, "m0", "m1")
        self.assertEqual(self.cluster_of("m0"), self.cluster_of("m2"))
        self.troth("forget", "--force", "m0", "m1")
        self.assertNotEqual(self.cluster_of("m0"), self.cluster_of("m2"))
        self.finish("a", "minority")
        self.troth("down")
        self.start_keepers("m0", "m1")
        self.finish("a", "majority")
        self.troth("up")
        self.assertIn(f"--dir {self.folder('m0')}", self.status()["catalog"]["problem"])
        self.assertIn("without m0, m1", self.succeed("status", "--dir", self.folder("m2")))
        self.assert_refused("another cluster's", "result", "--dir", self.dir, "a")
        for _ in ("running", "stopped"):
            self.assertEqual([self.result_on(name, "a") for name in ("m0", "m2")], ["majority\n", "minority\n"])
            self.troth("down")

    def test_neither_side_deletes_on_the_others_word(self) -> None:
        self.up(3)
        self.submit_held("--say", "majority", options=("--id", "a"))
        self.await_in_catalog_of("m2", "a")
        self.leave_m2_behind()
        self.troth("forget", "--force", "m0", "m1")
        self.attempt("cancel", "--dir", self.dir, "a")
        self.troth("delete", "a")
        self.start_keepers("m0", "m1")
        self.release()
        self.assertEqual(self.succeed("wait", "--dir", self.folder("m0"), "a"), "majority\n")
        self.await_a_release()
        self.assertEqual([each["name"] for each in self.status()["machines"]], ["m2"])
        self.assertEqual(self.result_on("m0", "a"), "majority\n")

    def test_the_other_machines_are_taken_along_even_if_they_are_off(self) -> None:
        self.up(7)
        eventually("there are five holders", lambda: len(self.status()["catalog"]["holders"]) == 5)
        holders = self.status()["catalog"]["holders"]
        present, late = {f"m{index}" for index in range(7)} - set(holders)
        self.troth("down")
        self.start_keepers(*holders[3:], present)
        self.troth("forget", "--force", *holders[:3])
        self.troth("ready", "--machines", 3)
        self.troth("up")
        self.assertEqual({each["name"] for each in self.status()["machines"]}, {*holders[3:], present, late})
        shutil.rmtree(self.folder(holders[0]))
        self.troth("up")
        self.assertEqual(self.machine(holders[0])["state"], "up")

    def test_a_command_that_waits_follows_the_split(self) -> None:
        self.up(3)
        job = self.submit_held()
        spared = self.job(job)["input_copies"][0]["machine"]
        lost = {"m0", "m1", "m2"} - {spared}
        self.await_in_catalog_of(spared, job)
        with self.start("wait", "--dir", self.dir, job) as waiting:
            assert waiting.stderr
            waiting.stderr.readline()
            self.kill_machines(*lost)
            self.troth("forget", "--force", *lost)
            self.release()
            self.assertEqual(waiting.communicate()[0], "hello\n")

    def test_two_machines_that_forget_each_other_keep_both_results(self) -> None:
        self.up(2)
        names = {}
        for own, other in (("m0", "m1"), ("m1", "m0")):
            self.troth("down")
            self.start_keepers(own)
            if names:
                self.assert_refused(names[other], "forget", "--dir", self.dir, other)
                self.assertFalse(self.status()["coordinator"] and not self.status()["problem"])
            self.succeed("forget", "--dir", self.folder(own), "--unheard", other)  # which has no receipts
            names[own] = self.finish("a", own)
        self.troth("down")
        for own, name in names.items():
            self.assertEqual(self.troth("result", name), own + "\n")
        self.start_keepers("m0", "m1")
        eventually("it is told", lambda: self.status()["catalog"]["problem"] or self.status()["problem"])
        self.troth("down")
        for own, name in names.items():
            self.assertEqual(self.troth("result", name), own + "\n")
