"""main() and standard_input() get the real standard input, or fail by name."""

import os
import pty

from courier_case import COURIER, SMALL, TROTH, CourierCase, texts_in

RUN = (TROTH, "run", *SMALL)


class UnsentTest(CourierCase):
    def test_no_read_by_main_returns_until_it_has_the_real_input(self) -> None:
        deck = "1\n2\n3\nEND\n"
        self.assert_gives("6", self.execute(*RUN, "--", COURIER, "marker", self.out / "seen", input=deck))
        self.assertEqual(texts_in(self.out), {"seen.txt": deck})

    def test_that_holds_in_every_process_of_a_job_that_will_never_have_it(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 3, "--workers", 1, "--transport", "tcp")
        job = self.execute(TROTH, "submit", "--dir", self.dir, COURIER, "marker", self.out / "seen", input="END\n")
        self.assertIn("which was not sent", self.wait(job.stdout.strip(), "failed")["error"])
        self.assertEqual(texts_in(self.out), {})

    def test_tasks_on_other_machines_see_only_the_real_input(self) -> None:
        self.assert_gives("12", self.execute(*RUN, "--machines", 3, "--out", self.out, COURIER, "spread", input="12"))
        self.assertEqual(texts_in(self.out), {"1-of-2": "12", "2-of-2": "12"})

    def test_the_input_that_nohup_leaves_is_empty(self) -> None:
        nohup = self.enterContext(open(os.devnull, "w"))
        for options in (("--stdin",), ("--checkpoint-dir", "saved", "--resume", "study")):
            self.assert_gives("", self.execute(*RUN, *options, "--", COURIER, "plain", stdin=nohup))


class OtherReadersTest(CourierCase):
    def test_nothing_is_emitted_from_what_a_task_has_read_for_itself(self) -> None:
        ended = self.execute(*RUN, "--machines", 3, "--out", self.out, "--stdin", COURIER, "steal", input="12")
        self.assertIn("was read after troth::run had begun", ended.stderr)
        self.assertEqual(texts_in(self.out), {})

    def test_a_detached_process_takes_nothing_in_silence(self) -> None:
        ended = self.execute(COURIER, "daemon", self.release_file, input="1 2 3")
        self.assertEqual((ended.returncode, ended.stdout), (1, ""))
        self.assertIn("a process that main() has started", ended.stderr)
        (self.scratch / "numbers").write_text("1 2 3")
        with open(self.scratch / "numbers") as numbers:
            self.assert_gives("1 2 3", self.execute(COURIER, "daemon", self.release_file, stdin=numbers))

    def test_the_shell_that_gave_the_pipe_is_no_such_process(self) -> None:
        self.assert_gives("1", self.execute("sh", "-c", f"echo 1 | (sh -c '/bin/true; exec {COURIER} plain'; :) | cat"))

    def test_a_copy_of_a_terminals_descriptor_prints_and_takes_nothing(self) -> None:
        keyboard, terminal = (self.enterContext(open(end, "r+b", buffering=0)) for end in pty.openpty())
        keyboard.write(b"100\n23\n\x04")
        self.assert_gives("100\n23", self.execute(COURIER, "copy", stdin=terminal, stderr=terminal))
        terminal.write(b".")
        shown = b""
        while not shown.endswith(b"."):
            shown += keyboard.read(4096)
        self.assertIn(b"printed", shown)
