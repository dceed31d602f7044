"""Files that are written under a spare name."""

from harness import BIN, ClusterTest


class SpareNameTest(ClusterTest):
    def test_no_other_file_of_the_job_takes_an_emitted_files_spare_name(self) -> None:
        out = self.scratch / "out"
        out.mkdir()
        (out / "mesh").write_text("input")
        self.up()
        program = (BIN.parent / "tests/pen_pal", "write", "mesh", "first", "mesh.result", "second")
        job = self.troth("submit", "--input", out / "mesh", "--", *program).strip()
        self.troth("wait", job)
        self.troth("down")  # so that they are written in the order of their names
        self.assertEqual(self.attempt("result", "--dir", self.dir, job, "--out", out)[0], 1)
        texts = {file.read_text() for file in out.glob("mesh*")}
        self.assertTrue(texts == {"input", "first", "second"}, "one has replaced another")
