"""A standard input that does not end, and tasks that read one although they may not."""

import itertools
import os
import pty
import subprocess
from typing import BinaryIO

from courier_case import COURIER, SMALL, TROTH, CourierCase
from harness import eventually


class EndlessTest(CourierCase):
    def pipe(self) -> tuple[BinaryIO, BinaryIO]:
        reader, writer = os.pipe()
        return self.enterContext(open(writer, "wb", buffering=0)), self.enterContext(open(reader, "rb"))

    def add_up(self, source: BinaryIO, *words: str) -> "subprocess.Popen[str]":
        command = (TROTH, "run", *SMALL, "--machines", 2, "--dir", self.dir, COURIER, "marker", self.out / "seen")
        run = subprocess.Popen([*map(str, command), *words], env=self.environment, cwd=self.scratch, text=True,
                               stdin=source, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.addCleanup(run.kill)
        return run

    def lines_seen(self) -> set[str]:
        return {line for file in self.out.iterdir() for line in file.read_text().splitlines()}

    def type_in_turn(self, keyboard: BinaryIO) -> None:
        """The second number comes in two parts."""
        for text, line in ((b"1\n2", "1"), (b"0\n", "20"), (b"END\n", "END")):
            keyboard.write(text)
            eventually(f"main() has read {line}", lambda: line in self.lines_seen())
        self.assertEqual(self.lines_seen(), {"1", "20", "END"})

    def test_main_gets_lines_as_they_come_and_needs_no_end(self) -> None:
        terminal = [self.enterContext(open(end, "r+b", buffering=0)) for end in pty.openpty()]
        for keyboard, source in (self.pipe(), terminal):
            run = self.add_up(source)
            self.type_in_turn(keyboard)
            self.assert_gives("21", self.end_of(run))
            (self.out / "seen.txt").unlink()

    def test_a_pipe_may_flow_for_ever(self) -> None:
        with subprocess.Popen(["yes", "END"], stdout=subprocess.PIPE) as flood:
            self.assert_gives("0", self.end_of(self.add_up(flood.stdout)))

    def test_a_task_gets_no_part_for_the_whole_and_no_message_is_dropped(self) -> None:
        keyboard, source = self.pipe()
        run = self.add_up(source, "word", "rest")
        self.type_in_turn(keyboard)
        self.tell(min(job["id"] for job in self.status()["jobs"]), "word", " and ")
        keyboard.write(b"the rest")
        eventually("a task has asked", lambda: any(job["messages"] and job["error"] for job in self.status()["jobs"]))
        keyboard.write(b" of it")
        keyboard.close()
        self.assert_gives("21 and the rest of it", self.end_of(run))


class DecoyTest(CourierCase):
    """A task either fails its job by name, or learns just what the real input would have shown."""

    FILES = ("{} <numbers", "{} <large")
    PIPES = ("cat numbers | {}", ": | {}")
    NULL = "{} </dev/null"

    def setUp(self) -> None:
        super().setUp()
        (self.scratch / "numbers").write_text("12")
        (self.scratch / "large").write_text("1" * 100_000)

    def peek(self, form: str, way: str) -> "subprocess.CompletedProcess[str]":
        return self.execute("sh", "-c", form.format(f"{COURIER} peek '{way}'"))

    def assert_refused(self, ended: "subprocess.CompletedProcess[str]") -> None:
        self.assertEqual((ended.returncode, ended.stdout), (1, ""))
        self.assertIn("was read after troth::run had begun", ended.stderr)

    def assert_sees(self, text: str, form: str, way: str) -> None:
        self.assert_gives("", self.peek(form, way))
        self.assertEqual((self.scratch / "seen").read_text(), text)

    def test_a_task_that_reads_fails_its_job(self) -> None:
        # These make no read that the real input would have served.
        idle = {("size", self.NULL), ("map", self.NULL), *itertools.product(("size", "map", "pread"), self.PIPES)}
        for way in ("stream", "name", "size", "cat", "cat /dev/stdin", "rewind", "seek", "measure", "pread", "map"):
            for form in (*self.FILES, *self.PIPES, self.NULL):
                with self.subTest(way=way, form=form):
                    if (way, form) in idle:
                        self.assert_sees("", form, way)
                    else:
                        self.assert_refused(self.peek(form, way))
                        self.assertEqual((self.scratch / "seen").read_text().strip("\0\n"), "")

    def test_a_task_may_ask_for_its_place_and_gets_no_wrong_one(self) -> None:
        for form, place in {"{} <numbers": "0", self.NULL: "0", "{} <large": "0", "echo 1 | {}": "-1"}.items():
            with self.subTest(form):
                self.assert_sees(" ".join([place] * 4), form, "tell")

    def test_main_reads_on_from_its_own_place_and_a_seek_fails_the_job(self) -> None:
        for lines in (3000, 30_000):
            (self.scratch / "lines").write_text("".join(f"{number % 10_000:04}\n" for number in range(lines)))
            with self.subTest(lines):
                ended = self.execute("sh", "-c", f"{COURIER} peek tell 1500 <lines")
                self.assertEqual((ended.returncode, (self.scratch / "seen").read_text().split()), (0, ["7500"] * 4))
                self.assertEqual(ended.stdout.split()[-2:], ["7500", "1500"])
                self.assert_refused(self.execute("sh", "-c", f"{COURIER} peek roam 1500 <lines"))

    def test_a_tasks_child_that_measures_the_input_gets_no_wrong_number(self) -> None:
        (self.scratch / "place.py").write_text("import sys; print(sys.stdin.seekable() and sys.stdin.tell())")
        tools = ("wc -c", "stat -L -c %s /dev/stdin", "/usr/bin/python3 place.py",
                 "cmp -s - numbers; echo $?", "cmp -s - large; echo $?",
                 "cp /dev/stdin copy; cksum <copy")
        for tool, form in itertools.product(tools, (*self.FILES, *self.PIPES, self.NULL)):
            with self.subTest(tool=tool, form=form):
                self.execute("sh", "-c", form.format(f"sh -c '{tool} >seen'"))
                truth = (self.scratch / "seen").read_text()
                if (ended := self.peek(form, tool)).returncode != 0:
                    self.assert_refused(ended)
                else:
                    self.assertEqual((self.scratch / "seen").read_text(), truth)

    def test_a_seek_that_other_tasks_would_meet_fails_the_job(self) -> None:
        (self.scratch / "end.py").write_text("import os; print(os.lseek(0, 0, os.SEEK_END))")
        for form in self.FILES:
            with self.subTest(form):
                self.assert_refused(self.peek(form, "/usr/bin/python3 end.py"))

    def test_a_file_over_the_limit_on_files_is_refused_by_name(self) -> None:
        ended = self.peek("ulimit -f 150; {} <large", "tell")
        self.assertEqual(ended.returncode, 1)
        self.assertIn("larger than ulimit -f", ended.stderr)

    def test_a_stream_in_memory_is_not_taken_for_the_input(self) -> None:
        for form in ("{} </dev/null", "echo 1 | {}"):
            self.assert_gives("", self.execute("sh", "-c", form.format(f"{COURIER} peek memory")))
            self.assertEqual((self.scratch / "seen").read_text(), "ac")

    def test_a_tasks_child_may_look_at_what_it_inherits(self) -> None:
        for tool in ("/usr/bin/python3 -c pass", "bash -c '(true)'", "perl -e 'system q(true)'", "awk 'BEGIN {}'"):
            self.assert_gives("", self.execute(COURIER, "peek", tool, input="1"))

    def test_a_task_may_start_another_troth_program(self) -> None:
        self.assert_gives("", self.execute(COURIER, "peek", f"{COURIER} script", input="1"))
