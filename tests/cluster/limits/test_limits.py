"""What is within the stated limits of a job is accepted and listed, and what is not is refused by name."""

import json
import os
import pathlib
import shutil
import subprocess

from harness import BIN, ClusterTest, decay


class LimitTest(ClusterTest):
    def test_a_job_may_name_thousands_of_files_and_outlasts_a_restart(self) -> None:
        self.up()
        names = [f"a-line-of-a-large-survey-{number:04}.csv" for number in range(6000)]
        for name in names:
            (self.scratch / name).write_text("1\n")
        self.submit_held()
        job = self.submit(*names)
        self.troth("down")
        self.troth("up")
        self.release()
        report = self.wait(job)
        self.assertEqual((report["command"][3:], report["result_files"]), (names, len(names)))
        self.troth("delete", "--all")
        self.troth("down")
        self.assertLess(sum(path.stat().st_size for path in self.folder("m0").glob("catalog/*")), 50_000)

    def test_arguments_count_as_they_are_given(self) -> None:
        self.up()
        quotes = '"' * 100_000
        self.assertEqual(self.wait(self.submit("--say", quotes, quotes))["result"], quotes)
        self.assert_refused("256 KiB", "submit", "--dir", self.dir, *self.scripted(quotes, quotes, quotes))

    def test_a_pipe_of_the_shell_is_refused_as_an_argument(self) -> None:
        self.up()
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        command = [BIN / "troth", "submit", "--dir", self.dir, *map(str, self.scripted(f"/dev/fd/{reader}"))]
        refused = subprocess.run(command, pass_fds=[reader], capture_output=True, text=True, check=False)
        self.assertIn("is a pipe of this shell", refused.stderr)

    def test_lists_of_jobs_have_a_long_result(self) -> None:
        self.up(2)
        job = self.submit("--repeat", 1000)
        self.wait(job)
        for listed in (self.job(job), json.loads(self.troth("jobs", "--json"))[0]):
            self.assertEqual(listed["result"], "hello" * 1000)

    def test_a_list_has_the_long_text_of_a_result_over_a_mebibyte(self) -> None:
        self.up()
        (self.scratch / "mesh").write_bytes(bytes(2 << 20))  # the result has a copy of it
        text = self.wait(self.submit("--repeat", 1000, "mesh"))["result"]
        self.assertEqual(len(text), 5000)
        self.assertEqual([job["result"] for job in json.loads(self.troth("jobs", "--json"))], [text])

    def test_a_listed_text_is_checked(self) -> None:
        self.up(2)
        text = "hello" * 1000
        guest = BIN.parent / "tests/guest"
        job = self.troth("submit", "--env", f"LONG={text}", "--", guest, "variable", "LONG").strip()
        decay(pathlib.Path(self.wait(job)["result_copies"][0]["path"]))
        self.assertEqual(self.job(job)["result"], text)

    def test_copies_on_one_machine_share_a_file_system_that_the_client_cannot_see(self) -> None:
        self.up()
        job = self.submit()
        self.wait(job)
        kept = self.folder("m0") / "kept"
        hide = f'mount -t tmpfs none {kept} && exec "$0" "$@"'
        enter = [str(shutil.which("unshare")), "--map-root-user", "--mount"]
        if subprocess.run([*enter, "true"], check=False).returncode != 0:
            self.skipTest("needs a mount namespace")
        wait = [str(BIN / "troth"), "wait", "--dir", str(self.dir), job, "--json"]
        report = subprocess.check_output([*enter, "sh", "-c", hide, *wait])
        self.assertTrue(json.loads(report)["copies_share_file_system"])
