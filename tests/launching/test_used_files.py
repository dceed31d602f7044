"""`troth run --resume` compares the files that the job has used, although they are no inputs."""

import os
import re
import shutil
import signal

from harness import PATIENCE_SECONDS, eventually
from test_resume import GUEST, AllocationTest


class UsedFilesTest(AllocationTest):
    def setUp(self) -> None:
        super().setUp()
        self.data = self.scratch / "data"
        self.data.mkdir()
        self.seed = self.data / "seed"
        self.use("file", self.seed)

    def use(self, how: str, path: object) -> None:
        self.command = (self.script(f"cd {self.scratch}; exec {GUEST} {self.scratch} {how} {path}"),)

    def test_a_file_that_a_task_or_main_has_read(self) -> None:
        for how, path in (("file", self.seed), ("writable", self.seed), ("early", "data/seed")):
            self.use(how, path)
            self.assert_told_apart(self.seed.write_text, f"{self.seed} has changed")

    def test_its_size_and_time_may_be_the_same(self) -> None:
        def give(seed: str) -> None:
            self.seed.write_text(seed + " ")
            os.truncate(self.seed, size)
            os.utime(self.seed, (1, 1))

        size = 17 << 20
        self.assert_told_apart(give, "seed has changed")
        size = 65 << 20
        give("1")
        job = self.start()
        eventually("it is hashed",
                   lambda: [each for each in self.scratch.glob("saved/*/*/files/hashes-*") if not each.suffix])
        job.terminate()
        job.communicate(timeout=PATIENCE_SECONDS)
        self.release()
        give("2")
        self.assert_refused("seed has changed")
        give("1")  # as `cp -p` does
        self.assertEqual(self.finish(), ("1", True))
        self.use("early", self.seed)
        self.preempt(signal.SIGKILL)  # most likely before it is hashed
        give("2")
        self.assert_refused(str(self.seed), "changed")
        eventually("nothing runs", lambda: not self.processes())
        for hashes in list(self.scratch.glob("saved/*/*/files/hashes-*")):
            hashes.unlink()
        self.assert_refused("seed may have changed")

    def test_a_file_that_a_tool_or_the_jobs_script_has_read(self) -> None:
        for how, words in (("tool", "'cat data/seed'"), ("tool", "'setsid -w sed 1q <data/seed'"),
                           ("word", "$(cat data/seed)")):
            self.use(how, words)
            self.assert_told_apart(self.seed.write_text, f"{self.seed} has changed")

    def test_the_tool_itself(self) -> None:
        self.use("tool", "'data/seed && echo 1 || echo 2'")
        self.assert_told_apart(lambda seed: shutil.copy("/bin/true" if seed == "1" else "/bin/false", self.seed),
                               "seed has changed")

    def test_a_file_that_a_librarys_constructor_has_read(self) -> None:
        preload = f"LD_PRELOAD=$LD_PRELOAD:{GUEST.parent}/libreading.so"
        self.command = (self.script(f"cd {self.scratch}; {preload} exec {GUEST} {self.scratch} constructed"),)
        self.assert_told_apart(self.seed.write_text, f"{self.seed} has changed")

    def test_a_program_that_is_started_with_nothing_preloaded(self) -> None:
        self.command = (self.script(f"LD_PRELOAD= exec {GUEST} {self.scratch} file {self.seed}"),)
        self.assert_told_apart(self.seed.write_text, f"{self.seed} has changed")

    def test_a_file_that_was_missing(self) -> None:
        for how, words in (("optional", "data/seed"), ("tool", "'cat data/seed || echo 1'")):
            self.use(how, words)
            self.assert_told_apart(
                lambda seed: self.seed.unlink(missing_ok=True) if seed == "1" else self.seed.write_text(seed),
                f"{self.seed} is new")

    def test_a_file_that_looks_like_code(self) -> None:
        self.use("tool", "'tail -c1 data/seed'")
        self.assert_told_apart(lambda seed: self.seed.write_text("\x7fELF" + seed), "seed has changed")

    def test_a_file_that_came_while_the_job_waited_for_it(self) -> None:
        self.use("word", "$(until test -s data/seed; do touch waits; sleep 0.02; done; cat data/seed)")
        job = self.allocate()
        eventually("it waits", (self.scratch / "waits").exists)
        self.seed.write_text("1")
        eventually("it commits", self.commits)
        job.terminate()
        job.communicate(timeout=PATIENCE_SECONDS)
        self.release()
        self.seed.write_text("2")
        self.assert_refused("seed has changed")
        self.seed.write_text("1")
        self.assertEqual(self.finish(), ("1", True))

    def test_an_edit_just_after_a_kill_is_not_the_jobs_own(self) -> None:
        self.use("word", "$(cat <>data/seed)")
        self.seed.write_text("1")
        self.preempt(signal.SIGKILL)
        self.seed.write_text("2")
        self.assert_refused("seed has changed")

    def test_the_jobs_tools_may_make_what_was_missing(self) -> None:
        self.use("word", "$(cd data; test -e made/a || { mkdir draft; echo 1 >draft/a; mv draft made; }; "
                         "test -e b || ln made/a b; test -e c || cp b c; sed -i s/^/1/ c; cat b)")
        self.preempt(signal.SIGKILL)
        self.assertEqual(self.finish(), ("1", True))

    def test_a_link_that_leads_elsewhere(self) -> None:
        def give(seed: str) -> None:
            self.seed.unlink(missing_ok=True)
            self.seed.symlink_to(seed)

        for seed in "12":
            (self.data / seed).write_text(seed)
        self.assert_told_apart(give, "seed has changed")

    def test_a_file_counts_in_every_later_run_until_the_user_says_otherwise(self) -> None:
        self.seed.write_text("1")
        for how in (signal.SIGKILL, signal.SIGTERM, signal.SIGTERM):
            self.preempt(how)
        self.seed.unlink()
        said = self.assert_refused("seed is missing")
        for notes in self.scratch.glob(re.search(r"delete \S*(saved/\S+) if", said)[1]):
            shutil.rmtree(notes)
        self.assertEqual(self.finish(), ("1", True))

    def test_a_file_may_go_with_its_folder(self) -> None:
        self.seed.write_text("1")
        self.preempt()
        shutil.rmtree(self.data)
        self.assertEqual(self.finish(), ("1", True))

    def test_the_job_may_change_what_it_has_read(self) -> None:
        for name in ("log", "table", "tool", "state", "ticket"):
            (self.data / name).write_text("1")
        self.use("own", self.data)
        job = self.start()
        eventually("it has changed them all", lambda: not (self.data / "ticket").exists())
        self.await_new_checkpoint(*self.commits())
        job.kill()
        job.communicate(timeout=PATIENCE_SECONDS)
        self.release()
        self.assertEqual(self.finish(), ("1", True))

    def test_a_library_that_its_own_search_would_now_find(self) -> None:
        def give(seed: str) -> None:
            (self.data / "b.so").unlink(missing_ok=True)
            shutil.copyfile(GUEST.parent / f"seed_{seed}/libseed.so", self.data / ("a.so" if seed == "1" else "b.so"))

        for how in ("tried", "listed"):
            self.use(how, self.data)
            self.assert_told_apart(give, "data/b.so is new")
