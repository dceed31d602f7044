"""Under --resume, damage to one machine's note of the last checkpoint costs no work."""

import json

from courier_case import COURIER, RESUME, ResumingCase


class CommitNoteTest(ResumingCase):
    def test_a_note_that_is_damaged_but_well_formed_is_not_believed(self) -> None:
        for which in range(2):
            steps = (f"x{which}=1", "go")
            self.stop_after(f"x{which}", self.start_run("--machines", 2, *RESUME, "--", COURIER, "script", *steps)[0])
            notes = sorted(self.scratch.glob("saved/*/*/*/*/committed"))
            text = max((note.read_text() for note in notes), key=lambda each: json.loads(each)["checkpoint"]["epoch"])
            for index, store in enumerate(sorted(self.scratch.glob("saved/*/*/*/*/parts"))):
                damaged = text.replace('"identity":"', '"identity":"x')
                store.with_name("committed").write_text(damaged if index == which else text)
            self.assertGreater(json.loads(self.finish(*steps).stdout)["restored_tasks"], 0)
