"""The package passes on exactly what it was given, and every failure."""

import io
import os
import pathlib

import numpy as np
from harness import BIN
from test_client import ECHO, ClientTest

import troth

COURIER = BIN.parent / "tests/courier"


class ExactnessTest(ClientTest):
    def test_a_path_means_what_open_makes_of_it(self) -> None:
        pathlib.Path("far/inner").mkdir(parents=True)
        pathlib.Path("link").symlink_to("far/inner")
        pathlib.Path("far/troth").symlink_to(BIN / "troth")
        pathlib.Path("far/load").write_text("far")
        pathlib.Path("load").write_text("near")
        with troth.Cluster("link/../cluster", workers=1, command="link/../troth") as cluster:
            job = cluster.submit(COURIER, "script", "m")
            job.send("m", "link/../load")
            self.assertEqual(job.result().text, "far")

    def test_masked_entries_are_refused(self) -> None:
        cluster = self.cluster()
        job = cluster.submit(COURIER, "script", "m")
        for array in (np.ma.masked_equal([1, -9999], -9999), np.ma.array([(1, 2)], "i4,i4", mask=[(0, 1)])):
            self.assertRaisesRegex(troth.UsageError, "masked", job.send, "m", array)
            self.assertRaisesRegex(troth.UsageError, "masked", cluster.submit, ECHO, "files", array)
            self.assertRaisesRegex(troth.UsageError, "masked", cluster.submit, ECHO, "stdin", stdin=array)
        whole = np.ma.masked_equal([1, 2], -9999)
        job.send("m", whole)
        for each in (job, cluster.submit(ECHO, "stdin", stdin=whole)):
            self.assertEqual(np.load(io.BytesIO(each.result().data)).tolist(), [1, 2])

    def test_bytes_in_a_variable_stay_as_they_are(self) -> None:
        self.assertEqual(self.saying(self.cluster(), b"word").result().text, "word")

    def test_only_the_file_that_an_input_came_from_is_spared(self) -> None:
        cluster = self.cluster()
        pathlib.Path("source").write_text("old")
        for content in (b"old", "source"):
            for folder in (pathlib.Path("."), pathlib.Path("out")):
                folder.mkdir(exist_ok=True)
                (folder / "x").write_text("old")
                cluster.submit(COURIER, "script", "x:new", inputs={"x": content}).result().save(folder)
                self.assertEqual((folder / "x").read_text(), "new")
        result = cluster.submit(COURIER, "script", "source:new", inputs={"x": "source", "source": b""}).result()
        self.assertRaisesRegex(troth.Refused, "is an input", result.save, ".")

    def test_a_job_whose_files_are_not_in_place_raises(self) -> None:
        pathlib.Path("x").write_text("input")
        job = self.cluster().submit(COURIER, "script", "e=1", "x:new", inputs=["x"], options=["--out", "."])
        with self.assertRaisesRegex(troth.Undelivered, "is an input") as raised:
            job.result()
        self.assertEqual(raised.exception.result.read("x"), b"new")
        self.assertEqual([file.name for file in job.emitted()], ["e"])

    def test_an_emitted_file_and_the_results_do_not_replace_each_other(self) -> None:
        job = self.cluster().submit(COURIER, "script", "x=emitted", "x:result")
        (emitted,) = job.emitted()
        for folder, first, second in (("a", emitted, job.result()), ("b", job.result(), emitted)):
            first.save(folder)
            self.assertRaisesRegex(troth.Refused, "has the name of an emitted file", second.save, folder)
            texts = {file.name: file.read_text() for file in pathlib.Path(folder).iterdir()}
            self.assertEqual(texts, {"x": "result", "x.result": "emitted"})

    def test_files_obey_the_umask_as_it_is_when_they_are_saved(self) -> None:
        self.addCleanup(os.umask, os.umask(0o022))
        job = self.cluster().submit(COURIER, "script", "e=1", "x:2")
        (emitted,) = job.emitted()
        for mask, save in ((0o077, emitted.save), (0o027, lambda folder: job.result().save(folder)["x"])):
            os.umask(mask)
            self.assertEqual(save("out").stat().st_mode & 0o777, 0o666 & ~mask)
