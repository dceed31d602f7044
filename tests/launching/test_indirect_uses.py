"""`troth run --resume` compares what the job has listed, missed or started, by whatever way."""

import pathlib
import shutil
import signal
import subprocess
from typing import Callable

import test_hidden_uses


class IndirectCase(test_hidden_uses.ToolCase):
    def fill(self, *names: str) -> None:
        for name in names:
            (self.data / name).parent.mkdir(parents=True, exist_ok=True)
            (self.data / name).write_text("1")

    def point(self, link: str, target: str) -> None:
        (self.data / link).unlink(missing_ok=True)
        (self.data / link).symlink_to(target)

    def assert_counts(self, commands: str, give: Callable[[str], object], reason: str) -> None:
        with self.subTest(commands):
            shutil.rmtree(self.scratch / "saved", ignore_errors=True)
            self.use(f"{{ {commands}; }} >/dev/null 2>&1; echo 1")
            self.assert_told_apart(give, reason)

    def assert_new_counts(self, commands: str, name: str) -> None:
        self.assert_counts(commands, lambda seed: self.fill(name) if seed == "2" else (self.data / name).unlink(True),
                           f"{name} is new")

    def moving(self, one: str, two: str) -> Callable[[str], object]:
        paths = {"1": self.data / one, "2": self.data / two}
        return lambda seed: next(filter(pathlib.Path.exists, paths.values())).rename(paths[seed])


class NamesTest(IndirectCase):
    def test_a_new_file_whose_name_begins_as_troths_folders_do(self) -> None:
        self.assert_new_counts("ls $DATA", "troth-2.csv")

    def test_a_listed_name_that_has_gone(self) -> None:
        self.fill("cases/a/x", "cases/b/x", "cases/c")
        self.assert_counts("cat $DATA/cases/*/x", self.moving("cases/b", "b"), "cases/b is missing")
        self.assert_counts("ls $DATA/cases", self.moving("cases/c", "c"), "cases/c is missing")

    def test_the_job_may_remove_what_it_has_listed(self) -> None:
        self.fill("file", "tree/file", "old", "__pycache__/file")
        (self.data / "empty").mkdir()
        self.use("cd $DATA; test -e new || { echo 1 >own; ls . tree; rm -r file tree; rmdir empty; mv old new; } "
                 ">/dev/null; echo 1")
        self.preempt(signal.SIGKILL)
        (self.data / "own").unlink()
        shutil.rmtree(self.data / "__pycache__")
        self.assertEqual(self.finish(), ("1", True))

    def test_processes_may_come_and_go(self) -> None:
        self.use("ls /proc >/dev/null; echo 1")
        self.preempt()
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=self.scratch):
            self.assertEqual(self.finish(), ("1", True))

    def test_a_file_below_a_folder_that_the_job_has_removed(self) -> None:
        (self.data / "own").mkdir()
        self.use("rmdir $DATA/own; cat $DATA/own/more; echo 1")
        self.preempt()
        self.fill("own/more")
        self.assert_refused("own/more is new")

    def test_a_listed_library_that_has_gone(self) -> None:
        self.fill("plugins/b.so")
        self.assert_counts("ls $DATA/plugins", self.moving("plugins/b.so", "b.so"), "plugins/b.so is missing")

    def test_the_jobs_checkpoints_and_pipes_may_come_and_go(self) -> None:
        self.use(f"mkfifo $DATA/pipe; find $DATA {self.scratch}/saved >/dev/null; echo 1")
        self.preempt()
        (self.data / "pipe").unlink()
        self.assertEqual(self.finish(), ("1", True))

    def test_a_name_may_go_during_a_run(self) -> None:
        self.fill("scratch")
        self.use("ls $DATA >/dev/null; env -i rm -f $DATA/scratch; echo 1")
        self.assert_resumes()

    def test_a_folder_that_was_filled_during_the_run_and_then_moved_in(self) -> None:
        self.fill("cases/a/x")
        self.use("ls $DATA/cases >/dev/null; echo 1")
        job = self.start()
        self.fill("b/x")
        self.await_new_checkpoint(*self.commits())
        job.terminate()
        job.communicate()
        self.release()
        self.point("cases/linked", "../b")
        self.assert_refused("cases/linked is new")
        (self.data / "cases/linked").unlink()
        (self.data / "b").rename(self.data / "cases/b")
        self.assert_refused("cases/b is new")

    def test_an_unwatched_tools_folder_may_get_a_sign(self) -> None:
        self.use("ls $DATA >/dev/null; cd $DATA; env -i sh -c 'mkdir -p out; echo 1 >>out/log'; echo 1")
        self.preempt()
        (self.data / "out/sign").touch()
        self.assertEqual(self.finish(), ("1", True))


class LinksTest(IndirectCase):
    def test_a_folder_that_has_come_since_a_failed_cd(self) -> None:
        self.fill("spare/seed")
        self.assert_counts("cd $DATA/own", self.moving("spare", "own"), "own is new")
        self.assert_new_counts("realpath -e $DATA/more", "more")

    def test_a_link_behind_the_jobs_own(self) -> None:
        self.fill("1/seed", "2/seed")
        (self.data / "2/seed").write_text("2")
        for commands in ("ln -s $DATA/current/seed .; cat seed", "cd $DATA; ln -sfn current own; cat own/seed"):
            self.assert_counts(commands, lambda seed: self.point("current", seed), "current/seed has changed")

    def test_a_listing_or_a_missing_file_through_the_jobs_own_link(self) -> None:
        for commands in ("ln -s $DATA all; ls all/", "ln -s $DATA all; cat all/more", "ln -s $DATA/more .; cat more"):
            self.assert_new_counts(commands, "more")
        self.fill("spare/seed")
        self.assert_counts("ln -s $DATA/own .; cat own/seed", self.moving("spare", "own"), "own is new")

    def test_a_listing_or_a_missing_file_where_a_link_had_led(self) -> None:
        self.fill("1/seed", "2/seed", "2/more", "3/other")
        for commands in ("cd $DATA/current; ls", "cd $DATA/current; cat more"):
            self.assert_counts(commands, lambda seed: self.point("current", seed), "current/more is new")
        self.assert_counts("cd $DATA/current; ls", lambda seed: self.point("current", "1" if seed == "1" else "3"),
                           "current/seed is missing")

    def test_a_link_that_leads_to_a_folder_that_was_filled_during_the_run(self) -> None:
        self.fill("1/seed")
        self.point("current", "1")
        self.use("ls $DATA/current >/dev/null; cd $DATA; env -i sh -c 'cp -r 1 2; echo 2 >2/more'; echo 1")
        self.preempt()
        self.point("current", "2")
        self.assert_refused("current/more is new")

    def test_a_link_may_lead_to_a_copy_that_has_the_jobs_own_changes(self) -> None:
        self.fill("1/seed", "1/ticket")
        self.point("current", "1")
        self.use("cd $DATA/current; ls >/dev/null; rm -f ticket; test -e out || echo 1 >out; echo 1")
        self.preempt()
        shutil.copytree(self.data / "1", self.data / "2")
        self.point("current", "2")
        self.assertEqual(self.finish(), ("1", True))

    def test_the_job_may_make_and_remove_files_through_its_link(self) -> None:
        self.fill("ticket")
        self.use("exec 3>&1 >/dev/null 2>&1; ln -s $DATA all; ln -s $DATA/out .; ls all/; "
                 "cat out all/moved all/made/x all/linked all/ticket; echo 1 >out; echo 1 >all/draft; "
                 "mv all/draft all/moved; mkdir all/made; echo 1 >all/made/x; ln -s moved all/linked; "
                 "rm all/ticket; echo 1 >&3")
        self.preempt(signal.SIGKILL)
        (self.data / "sign").touch()
        self.assertEqual(self.finish(), ("1", True))

    def test_an_unwatched_tool_may_write_through_the_jobs_link(self) -> None:
        self.use("ln -s $DATA/out fort.10; readlink fort.10 >/dev/null; env -i sh -c 'echo 1 >fort.10'; echo 1")
        self.assert_resumes()

    def test_the_job_may_see_a_file_come_through_its_link(self) -> None:
        self.use("ln -s $DATA all; ln -s $DATA/b .; ls all/a b >/dev/null 2>&1; realpath -eq $DATA/c >/dev/null; "
                 "(cd $DATA; env -i sh -c 'echo 1 | tee a b c' >/dev/null); "
                 "realpath -e $DATA/c >/dev/null && test -e all/a && test -e b && echo 1")
        self.assert_resumes()


class CallsTest(IndirectCase):
    def tool(self, body: str, *options: str) -> pathlib.Path:
        names = "dirent fcntl fts ftw glob spawn sys/wait unistd".split()
        headers = "".join(f"#include <{name}.h>\n" for name in names)
        return self.compile("tool", f"{headers}int go_on() {{ return 0; }} int main(int n, char** v) {{ {body} }}",
                            "-D_GNU_SOURCE", *options)

    def rebuilding(self, name: str, *options: str) -> Callable[[str], object]:
        builds = {seed: self.compile(name, f"int main() {{ return {seed}; }}", *options).read_bytes() for seed in "12"}
        return lambda seed: (self.data / name).write_bytes(builds[seed])

    def test_the_interpreter_of_a_script(self) -> None:
        give = self.rebuilding("interpreter", "-static")
        for name, line in (("inner", f"#! {self.data}/interpreter -x\n"), ("outer", f"#!{self.data}/inner")):
            (self.data / name).write_text(line)
            (self.data / name).chmod(0o755)
            self.assert_counts(f"$DATA/{name}", give, "interpreter has changed")

    def test_a_tool_that_the_c_library_finds_or_starts(self) -> None:
        self.fill("early/other", "late/other")
        give = self.rebuilding("late/solver", "-static")
        self.assert_counts("timeout 99 $DATA/late/solver", give, "late/solver has changed")
        self.tool("posix_spawn(&n, v[1], 0, 0, v + 1, environ); wait(0);")
        self.assert_counts("$DATA/tool $DATA/late/solver", give, "late/solver has changed")
        self.tool("posix_spawnp(&n, v[1], 0, 0, v + 1, environ); wait(0);")
        for starter in ("timeout 99", "$DATA/tool"):
            commands = f"PATH=$DATA/early:$DATA/late:$DATA:$PATH; {starter} solver"
            self.assert_counts(commands, give, "late/solver has changed")
            self.assert_new_counts(commands, "early/solver")
        self.preempt()
        self.fill("solver")
        self.assertEqual(self.finish(), ("1", True))

    def test_a_pattern_of_several_levels(self) -> None:
        self.fill("cases/a/in/other", "cases/.hidden/in/other")
        self.tool("glob_t found; glob(v[1], 0, 0, &found);")
        for pattern in ("*/in/*.dat", "?/*/x.dat"):
            self.assert_new_counts(f"$DATA/tool $DATA/cases/'{pattern}'", "cases/a/in/x.dat")
        self.preempt()
        self.fill("cases/.hidden/in/x.dat", "cases/a/in/y.dat")
        self.assertEqual(self.finish(), ("1", True))

    def test_a_tree_that_the_c_library_walks(self) -> None:
        self.fill("cases/a/other")
        for walk, *options in (
            ("ftw(v[1], go_on, 9);",),
            ('struct dirent** found; scandirat(open(v[1], O_RDONLY), "a", &found, 0, 0);',),
            ("nftw(v[1], go_on, 9, FTW_CHDIR);", "-D_FILE_OFFSET_BITS=64"),
            ("nftw(v[1], go_on, 9, FTW_CHDIR | FTW_DEPTH);",),
            ("for (FTS* tree = fts_open(v + 1, FTS_PHYSICAL, 0); fts_read(tree);) {}",),
            ("for (FTS* tree = fts_open(v + 1, FTS_LOGICAL, 0); fts_read(tree);) {}", "-D_FILE_OFFSET_BITS=64"),
        ):
            with self.subTest(walk):
                self.tool(walk, *options)
                self.assert_new_counts("cd $DATA; ./tool cases", "cases/a/more")
                self.assert_new_counts("cd $DATA; ./tool more", "more")
