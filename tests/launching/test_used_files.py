"""`troth run --resume` compares the files that the job has used, although they are no inputs."""

import os
import re
import shutil
import signal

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
        self.preempt()
        self.seed.touch()
        self.assert_refused("seed may have changed")
        give("1")  # as `cp -p` does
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
        self.preempt(signal.SIGKILL)
        self.assertEqual(self.finish(), ("1", True))

    def test_a_library_that_its_own_search_would_now_find(self) -> None:
        def give(seed: str) -> None:
            (self.data / "b.so").unlink(missing_ok=True)
            shutil.copyfile(GUEST.parent / f"seed_{seed}/libseed.so", self.data / ("a.so" if seed == "1" else "b.so"))

        for how in ("tried", "listed"):
            self.use(how, self.data)
            self.assert_told_apart(give, "data/b.so is new")
