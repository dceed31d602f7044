"""One lost message or emitted file costs only itself."""

import shutil

from harness import eventually
from mail.test_mail import MailCase, message


class LetterTest(MailCase):
    def lose_messages(self, *names: str) -> str:
        """Returns a held job that was sent four."""
        self.up(4)
        job = self.pen_pal("echo")
        self.troth("hold", job)
        for _ in range(4):
            self.send_next(job)
        self.troth("down")
        for name in names:
            digest = self.copies()[name][0].suffix[1:]
            for pattern in (f"kept/*/*.{digest}", f"cache/{digest}"):
                for file in self.dir.glob(f"machines/*/{pattern}"):
                    file.unlink()
        self.troth("up")
        return job

    def test_the_neighbours_of_lost_messages_move_and_those_can_be_sent_again(self) -> None:
        job = self.lose_messages("in-0", "in-2")
        for name in [file.parts[-4] for file in self.copies()["in-3"]][:2]:
            self.troth("retire", "--timeout", 60, name)
            shutil.rmtree(self.folder(name) / "kept")
        self.assertEqual({name: len(files) for name, files in self.copies().items()}, {"in-1": 2, "in-3": 2})
        for turn in (0, 2):
            self.send(job, f"in-{turn}", message(turn))
        self.troth("resume", job)
        self.assert_echoed(job)

    def test_the_error_names_the_message_that_is_lost(self) -> None:
        job = self.lose_messages("in-2")
        self.copies()["in-3"][0].unlink()
        eventually("its neighbour is repaired", lambda: len(self.copies()["in-3"]) >= 2)
        self.troth("resume", job)
        report = self.wait(job, "failed")
        self.assertIn("in-2", report["error"])
