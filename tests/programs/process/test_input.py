"""main() may read the standard input, and tasks get the rest from standard_input(). Any other read fails the job."""

import os
import pty
import subprocess
from typing import Any

from harness import BIN, ClusterTest, eventually

GUEST = BIN.parent / "tests/input_guest"
ADVICE = "await troth::standard_input()"
STREAMS = ("", "untied", "scanf", "read")
# Each "header" leaves the other numbers in a buffer, or behind a descriptor that main() has used.
READS = (
    *STREAMS,
    *(f"{stream} header" for stream in (*STREAMS, "dup", "wide", "wide untied", "rdbuf untied", "scanf rewind")),
    *("dup", "opened", "by-name", "pread", "mmap", "child", "helpers", "all", "all untied", "own-stream header"),
    *("throws", "aborts", "exits", "insists"),
    *(f"busy-thread {habits}" for habits in ("scanf", "scanf helpers", "scanf header", "untied header")),
    *(f"loading-thread busy-thread {habits}" for habits in ("", "scanf header", "untied header")),
)


class InputTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.numbers = self.scratch / "numbers"
        self.numbers.write_text("1 2 3\n")

    def shell(self, script: str, **how: Any) -> tuple[int, str, str]:
        names = {"TROTH_NODES": "2", "TROTH_WORKERS": "1", "GUEST": str(GUEST), "TROTH": str(BIN / "troth")}
        done = subprocess.run(
            ["sh", "-c", script],
            env=self.environment | names,
            cwd=self.scratch,
            capture_output=True,
            text=True,
            timeout=90,
            **{"stdin": subprocess.DEVNULL} | how,
        )
        return done.returncode, done.stdout, done.stderr

    def assert_prints(self, script: str, expected: str, **how: Any) -> None:
        status, output, errors = self.shell(script, **how)
        self.assertEqual((status, output), (0, expected), errors)

    def assert_fails(self, script: str, words: str = ADVICE, **how: Any) -> None:
        status, output, errors = self.shell(script, **how)
        self.assertEqual((status != 0, output), (True, ""), errors)
        self.assertIn(words, errors)

    def open_pipe(self) -> int:
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        return reader

    def submit_reader(self, case: str, gate: object, habits: str = "") -> str:
        with self.numbers.open() as source:
            command = [BIN / "troth", "submit", "--dir", self.dir, "--", GUEST, case, str(gate), *habits.split()]
            environment = self.environment | {"TROTH_CHECKPOINT_MS": "200"}
            return subprocess.check_output(command, stdin=source, env=environment, text=True).strip()


class DirectTest(InputTest):
    FORMS = ("cat numbers | $GUEST {}", "$GUEST {} <numbers")

    def test_any_other_read_fails_the_job(self) -> None:
        as_any_pipe = {"pread": "-1\n", "mmap": "0\n"}  # the call itself fails
        for form in self.FORMS:
            for habits in READS:
                with self.subTest(form=form, habits=habits):
                    if "|" in form and habits in as_any_pipe:
                        self.assert_prints(form.format(f"one-node - {habits}"), as_any_pipe[habits])
                    else:
                        self.assert_fails(form.format(f"one-node - {habits}"))
        for form in ("TROTH_NODES=1 $GUEST root . insists <numbers", "$GUEST root .", "$GUEST root . <&-"):
            with self.subTest(form):
                self.assert_fails(form)

    def test_a_thread_that_is_waiting_in_a_read_fails_the_job(self) -> None:
        for stream in STREAMS:
            with self.subTest(stream):
                self.assert_fails(f"$GUEST nothing . waiting-thread {stream}", stdin=self.open_pipe())

    def test_every_node_gets_what_main_has_left(self) -> None:
        tail = " 2" + " " * 200_000 + "3\n"  # more than a buffer or a pipe holds
        self.numbers.write_text("1" + tail)
        cases = {"": "1" + tail, "all": "", "untied header dead-buffer": tail, "busy-thread header": tail}
        cases |= {f"{stream} bulk": tail[99_999:] for stream in ("", "untied")}
        cases |= {f"{stream} header": tail for stream in (*STREAMS, "dup")}
        cases |= {f"{stream} header put-back": "x" + tail for stream in ("", "untied", "scanf")}
        for form in self.FORMS:
            for habits, rest in cases.items():
                with self.subTest(form=form, habits=habits):
                    self.assert_prints(form.format(f"rest - {habits}"), f"<{rest}>" * 2 + "\n")

    def test_a_rest_that_has_no_one_order_is_refused(self) -> None:
        self.numbers.write_text("1 " * 20_000)
        self.assert_fails("$GUEST rest - untied header both <numbers", "use one of them")
        self.assert_fails("$GUEST rest - wide header <numbers", "wide characters")

    def test_a_reader_that_may_have_read_ahead_leaves_no_rest(self) -> None:
        for form in self.FORMS:
            for habits in ("block", "block untied", "by-name", "by-name untied", "closed-file", "closed-copy",
                           "fortified", "own-buffer untied"):
                with self.subTest(form=form, habits=habits):
                    self.assert_fails(form.format(f"rest - header {habits}"), "has taken a block of it")
                    self.assert_prints(form.format(f"nothing . header {habits}"), "0\n")

    def test_a_process_that_main_started_takes_nothing_in_silence(self) -> None:
        self.assert_fails("$GUEST nothing gate reading-process <numbers")
        self.assert_fails("cat numbers | $GUEST rest - idle-process", "a process that main() has started")

    def test_a_process_that_cannot_have_taken_anything_is_no_bar(self) -> None:
        self.assert_prints("$GUEST rest - idle-process <numbers", "<1 2 3\n>" * 2 + "\n")
        self.assert_prints("$GUEST rest - idle-process", "<><>\n")
        self.assert_prints("cat numbers | $GUEST nothing . idle-process", "0\n")
        self.assert_prints("bash -c 'exec $GUEST rest - < <(cat numbers)'", "<1 2 3\n>" * 2 + "\n")

    def test_a_closed_input_is_empty(self) -> None:
        self.assert_prints("$GUEST rest - own-file <&-", "<><>\n")

    def test_a_terminal_is_read_to_its_first_end(self) -> None:
        for habits, rest in (("header", " 2\n3\n"), ("all", ""), ("all untied", "")):
            keyboard, terminal = pty.openpty()
            self.addCleanup(os.close, keyboard)
            self.addCleanup(os.close, terminal)
            os.write(keyboard, b"1 2\n3\n\x04")
            with self.subTest(habits):
                self.assert_prints(f"$GUEST rest - {habits}", f"<{rest}>" * 2 + "\n", stdin=terminal)

    def test_a_job_that_never_asks_leaves_the_input_alone(self) -> None:
        self.assert_prints("$GUEST nothing .", "0\n", stdin=self.open_pipe())
        self.assert_prints("cat numbers | ($GUEST nothing .; cat)", "0\n1 2 3\n")
        self.assert_prints("($GUEST nothing . header; cat) <numbers", "0\n 2 3\n")

    def test_main_reads_on_after_the_job(self) -> None:
        for form in self.FORMS:
            for stream in (*STREAMS, "dup"):
                with self.subTest(form=form, stream=stream):
                    self.assert_prints(form.format(f"nothing . header trailer {stream}"), "0\n2\n")

    def test_an_input_over_the_limit_is_refused(self) -> None:
        os.truncate(self.numbers, 1 << 40)
        self.assert_fails("$GUEST size - <numbers", "over the limit of 2 GiB")


class SubmittedTest(InputTest):
    def test_any_other_read_fails_the_job(self) -> None:
        self.up(2)
        jobs = {habits: self.submit_reader("one-node", "-", habits) for habits in READS}
        jobs["two nodes"] = self.submit_reader("two-nodes", "-", "busy-thread scanf")
        for habits, job in jobs.items():
            with self.subTest(habits):
                self.assertIn(ADVICE, self.wait(job, "failed")["error"])

    def test_a_job_fails_without_waiting_for_its_end(self) -> None:
        self.up(2)
        for case in ("root", "two-tasks"):
            with self.subTest(case):
                self.assertIn(ADVICE, self.wait(self.submit_reader(case, self.scratch / case), "failed")["error"])

    def test_a_read_by_a_process_that_main_started_fails_the_job(self) -> None:
        self.up()
        job = self.submit_reader("nothing", self.scratch / "gate", "reading-process")
        self.assertIn(ADVICE, self.wait(job, "failed")["error"])

    def test_every_node_gets_what_main_has_left(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 2, "--workers", 1)
        for habits in (*STREAMS, "busy-thread scanf", "busy-thread untied"):
            with self.subTest(habits):
                job = self.submit_reader("rest", "-", f"header {habits}")
                self.assertEqual(self.wait(job)["result"], "< 2 3\n>" * 4)

    def test_machines_whose_mains_have_read_different_amounts_give_no_mixture(self) -> None:
        self.up(2)
        report = self.wait(self.submit_reader("rest", self.scratch / "first", "header-once"))
        self.assertIn("standard-input-read-by-main=1", report["history"][0]["ended_because"])
        self.assertEqual(report["result"].replace("<1 2 3\n>", ""), "")

    def test_run_reads_a_pipe_only_for_a_job_that_asks(self) -> None:
        run = "unset TROTH_NODES TROTH_WORKERS; {} $TROTH run --machines 2 --workers 1 --memory 256M -- $GUEST {}"
        self.assert_prints(run.format("cat numbers |", "two-nodes - asks"), "12\n")
        self.assert_prints(run.format("cat numbers |", "two-nodes - asks header"), "23\n")
        self.assert_prints(run.format("", "nothing ."), "0\n", stdin=self.open_pipe())
        self.assert_fails(run.format("", "one-node -"), stdin=self.open_pipe())

    def test_tasks_get_the_same_input_after_a_machine_is_killed(self) -> None:
        self.up(4)
        self.numbers.write_text("9 1" + " " * 1_000_000 + "2\n")
        for case, habits, machine in (("two-tasks", "untied", "m3"), ("root", "scanf", "m0")):
            with self.subTest(case):
                gate = self.scratch / case
                job = self.submit_reader(case, gate, f"asks header {habits}")
                eventually("the first number is read", gate.with_suffix(".reached").exists)
                for _ in range(2):
                    self.await_checkpoint(job)
                self.kill_machines(machine)
                gate.mkdir()
                report = self.wait(job)
                self.assertEqual((report["result"], report["restored_tasks"] > 0), ("12", True))
                self.troth("up")
