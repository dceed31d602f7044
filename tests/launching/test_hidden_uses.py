"""`troth run --resume` compares files that the job has used by way of links, caches, listings and earlier runs."""

import os
import pathlib
import py_compile
import shutil
import signal
import subprocess
import sys

from test_resume import GUEST, AllocationTest


class ToolCase(AllocationTest):
    def setUp(self) -> None:
        super().setUp()
        self.data = self.scratch / "data"
        self.data.mkdir()
        self.seed = self.data / "seed"
        self.variables |= {"DATA": str(self.data), "PYTHON": sys.executable}

    def use(self, commands: str) -> None:
        """They run in the job's own folder at each start, and their first output is the result."""
        self.command = (self.script(f'exec {GUEST} {self.scratch} word "$({commands})"'),)

    def compile(self, name: str, source: str, *options: object) -> pathlib.Path:
        subprocess.run(["gcc", "-w", "-xc", "-", "-xnone", *map(str, options), "-o", self.data / name], input=source,
                       text=True, check=True)
        return self.data / name

    def assert_resumes(self, how: signal.Signals = signal.SIGTERM) -> None:
        self.preempt(how)
        self.assertEqual(self.finish(), ("1", True))

    def assert_seed_counts(self, *commands: str) -> None:
        for each in commands:
            with self.subTest(each):
                shutil.rmtree(self.scratch / "saved", ignore_errors=True)
                self.use(each)
                self.assert_told_apart(self.seed.write_text, f"{self.seed} has changed")


class LinksTest(ToolCase):
    def test_a_file_that_the_job_has_linked_to(self) -> None:
        self.assert_seed_counts("ln -s $DATA/seed . && cat seed", "ln -s $DATA all && cat all/seed",
                                "ln $DATA/seed . && cat seed", "cd $DATA; ln -sf seed link && cat link")

    def test_a_link_that_was_followed_before_the_file_was_opened(self) -> None:
        def give(seed: str) -> None:
            (self.data / "current").unlink(missing_ok=True)
            (self.data / "current").symlink_to(seed)

        for seed in "12":
            (self.data / seed).mkdir()
            (self.data / seed / "seed").write_text(seed)
        for commands in ("cd $DATA/current && cat seed", "cat $(realpath $DATA/current/seed)"):
            self.use(commands)
            self.assert_told_apart(give, "current/seed has changed")
        self.preempt()
        shutil.copytree(self.data / "1", self.data / "copy")
        give("copy")
        self.assertEqual(self.finish(), ("1", True))

    def test_the_job_may_write_through_its_links_and_move_them(self) -> None:
        for name in ("seed", "log", "other"):
            (self.data / name).write_text(name)
        self.use("test -e $DATA/done || { ln -s $DATA/log .; cat log; echo more >log; cd $DATA; "
                 "for f in seed other; do ln -sf $f done; cat done; done; } >/dev/null; echo 1")
        self.assert_resumes(signal.SIGKILL)

    def test_the_job_may_swap_folders(self) -> None:
        for folder, name, text in (("now", "state", "1"), ("now", "gone", "1"), ("now", "mesh", "1"),
                                   ("next", "state", "22"), ("next", "mesh", "22")):
            (self.data / folder).mkdir(exist_ok=True)
            (self.data / folder / name).write_text(text)
        self.use("cd $DATA; cat now/state; test -e old || { cat now/* >/dev/null; mv now old; mv next now; }")
        self.preempt()
        (self.data / "now/state").write_text("333")
        self.assert_refused("Here " + str(self.data / "now/state") + " has changed.")


class WritesTest(ToolCase):
    def test_a_call_that_changed_nothing_excuses_no_edit(self) -> None:
        self.assert_seed_counts(*(f"{call} 2>/dev/null; cat $DATA/seed" for call in (
            "dd if=/dev/null of=$DATA/seed conv=excl", "touch -a $DATA/seed", "flock 9 9>>$DATA/seed",
            "touch own; mv -n own $DATA/seed")))

    def test_a_move_into_a_folder_excuses_no_other_file_there(self) -> None:
        self.use("touch own; mv own $DATA; cat $DATA/seed || echo 1")
        self.preempt()
        self.seed.write_text("2")
        self.assert_refused("seed is new")

    def test_a_kill_just_after_the_jobs_own_write(self) -> None:
        os.mkfifo(self.data / "go")
        os.mkfifo(self.data / "done")
        for name in ("log", "table", "state", "ticket"):
            (self.data / name).write_text("1")
        self.use("cd $DATA; cat log table state ticket >/dev/null && { (: <go; echo 2 >>log; echo 2 >table; "
                 "echo 2 >draft; mv draft state; rm ticket; : >done) >/dev/null 2>&1 & }; echo 1")
        job = self.start()
        (self.data / "go").write_text("")
        (self.data / "done").read_text()
        job.kill()
        job.communicate()
        self.release()
        self.assertEqual(self.finish(), ("1", True))


class CodeTest(ToolCase):
    def give_library(self, seed: str) -> None:
        self.compile("libseed.so", f"int library_seed = {seed};", "-shared", "-fPIC")

    def test_a_python_module_that_has_a_cache(self) -> None:
        module = self.data / "model.py"
        module.write_text("print(1)")
        py_compile.compile(str(module))
        self.use("PYTHONPATH=$DATA $PYTHON -c 'import model'")
        self.preempt()
        module.write_text("print(22)")
        self.assert_refused("model.py has changed")
        module.write_text("print(1)")
        self.assertEqual(self.finish(), ("1", True))

    def test_a_library_that_a_scripts_tool_links(self) -> None:
        self.give_library("1")
        self.use(str(self.compile("tool", '#include <stdio.h>\nextern int library_seed;\n'
                                  'int main() { printf("%d", library_seed); }', f"-L{self.data}", "-lseed",
                                  "-Wl,-rpath,$ORIGIN")))
        self.assert_told_apart(self.give_library, "libseed.so has changed")

    def test_a_library_that_a_tool_opens(self) -> None:
        self.use(str(self.compile("tool", """#include <dlfcn.h>
            #include <stdio.h>
            #include <unistd.h>
            int main() { _exit(!dprintf(1, "%d", *(int*)dlsym(dlopen("libseed.so", RTLD_NOW), "library_seed"))); }""",
                                  "-Wl,-rpath,$ORIGIN")))
        self.assert_told_apart(self.give_library, "libseed.so has changed")

    def test_a_file_that_is_opened_for_a_child(self) -> None:
        (self.data / "spawn.py").write_text("""import os, sys
os.waitpid(os.posix_spawn("/bin/cat", ["cat"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, sys.argv[1], 0, 0)]), 0)""")
        self.assert_seed_counts("$PYTHON $DATA/spawn.py $DATA/seed")


class FoldersTest(ToolCase):
    def assert_told_of(self, path: str) -> None:
        def give(seed: str) -> None:
            shutil.rmtree(self.data)
            (self.data / (path if seed == "2" else "seed")).parent.mkdir(parents=True)
            for name in [f"unread-{number}" for number in range(100)] + [path] * (seed == "2"):
                (self.data / name).write_text("1")

        self.assert_told_apart(give, f"Here {self.data / path.split('/')[0]} is new.")

    def test_a_new_file_in_a_folder_that_was_listed(self) -> None:
        for commands, path in (("ls $DATA", "more"), ("echo $DATA/*", "case/more"), ("find $DATA", "more")):
            self.use(f"{commands} >/dev/null; echo 1")
            self.assert_told_of(path)

    def test_a_folder_that_has_come_with_files(self) -> None:
        self.use("test -d $DATA/extra || echo 1")
        self.assert_told_of("extra/more")

    def test_logs_and_the_jobs_own_files_may_come(self) -> None:
        self.use(f"ls $DATA {self.scratch} >/dev/null; cd $DATA; echo 1 >$(mktemp -p .); "
                 "env -i sh -c 'echo 1 >unseen'; echo 1")
        self.preempt()
        (self.scratch / "slurm-2.out").write_text("started")
        self.assertEqual(self.finish(), ("1", True))


class ChainTest(ToolCase):
    def use_in_turn(self, *commands: str) -> None:
        turns = "".join(f"mkdir $DATA/{turn} 2>/dev/null && {{ {each}; exit; }}; "
                        for turn, each in enumerate(commands))
        self.use(f"echo 1; exec >/dev/null; {turns}")

    def preempt(self, how: signal.Signals = signal.SIGTERM) -> None:
        before = self.commits()
        job = self.start()
        self.await_new_checkpoint(*self.commits() - before)
        job.send_signal(how)
        job.communicate()
        self.release()

    def test_a_later_run_may_write_what_an_earlier_one_has_used(self) -> None:
        self.seed.write_text("1")
        self.use_in_turn("cat $DATA/seed $DATA/mesh", "echo 2 >>$DATA/seed; echo 2 >$DATA/mesh")
        self.preempt()
        self.assert_resumes()

    def test_each_run_has_the_notes_of_all_before_it(self) -> None:
        self.seed.write_text("1")
        self.use_in_turn("true", "cat $DATA/seed")
        self.preempt()
        self.preempt()
        earlier = list(self.scratch.glob("saved/*/*"))
        self.preempt()
        for run in earlier:  # as a fourth run does, which may then fail
            shutil.rmtree(run, ignore_errors=True)
        self.seed.write_text("2")
        self.assert_refused("seed has changed")
