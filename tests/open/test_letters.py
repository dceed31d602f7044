"""Messages that nobody needs, and emitted files that nobody misses."""

from harness import BIN, ClusterTest, eventually

PROGRAMS = BIN.parent / "tests"


class LetterTest(ClusterTest):
    def waiting_job(self, case: str) -> str:
        self.up()
        job = self.troth("submit", "--", PROGRAMS / "stray_mail", case).strip()
        eventually("it waits", lambda: "has not been sent" in self.job(job).get("note", ""))
        self.await_checkpoint(job)
        return job

    def test_a_job_does_not_wait_for_a_message_that_only_dropped_work_reads(self) -> None:
        job = self.waiting_job("loser")
        self.troth("send", job, "end", "/dev/null")
        self.assertEqual(self.attempt("wait", "--dir", self.dir, job, "--timeout", 3)[1], "0\n", "it still waits")

    def test_the_error_of_a_file_that_was_not_emitted_outlives_its_attempt(self) -> None:
        job = self.waiting_job("error")
        self.troth("hold", job)
        self.troth("send", job, "end", "/dev/null")
        self.troth("resume", job)
        self.assertIn("resonance", self.attempt("wait", "--dir", self.dir, job)[2], "nothing says why it has no file")

    def test_a_folder_that_has_a_result_and_none_of_its_emitted_files_says_so(self) -> None:
        self.up()
        job = self.troth("submit", "--", PROGRAMS / "pen_pal", "write", "answer", "text").strip()
        self.wait(job)
        self.troth("down")
        for file in list(self.dir.glob("machines/*/kept/*/*")):
            if file.read_bytes().startswith(b'{"annex"'):
                file.unlink()
        self.assertIn("emitted files", self.attempt("result", "--dir", self.dir, job)[2], "they are not missed")
