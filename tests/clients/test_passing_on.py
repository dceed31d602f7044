"""The command and a direct run pass on exactly what they were given."""

import os
import socket

from courier_case import COURIER, SMALL, TROTH, CourierCase, texts_in


class SendTest(CourierCase):
    def test_the_standard_input_is_sent_from_where_it_stands(self) -> None:
        self.up()
        job = self.script("file", "socket", "fifo", "nohup")
        (self.scratch / "load").write_text("header\nrest ")
        file = self.enterContext(open(self.scratch / "load", "rb", buffering=0))
        file.readline()
        near, far = map(self.enterContext, socket.socketpair())
        near.sendall(b"socket ")
        near.shutdown(socket.SHUT_WR)
        os.mkfifo(self.scratch / "fifo")
        fifo = self.enterContext(open(os.open(self.scratch / "fifo", os.O_RDONLY | os.O_NONBLOCK)))
        (self.scratch / "fifo").write_text("fifo")
        nohup = self.enterContext(open(os.devnull, "w"))
        for name, source in {"file": file, "socket": far, "fifo": fifo, "nohup": nohup}.items():
            self.assert_gives("", self.execute(TROTH, "send", "--dir", self.dir, job, name, "-", stdin=source))
        self.assertEqual(self.wait(job)["result"], "rest socket fifo")


class PathTest(CourierCase):
    def test_a_folder_is_where_open_finds_it(self) -> None:
        (self.scratch / "far/inner").mkdir(parents=True)
        (self.scratch / "link").symlink_to("far/inner")
        self.dir = self.scratch / "link/../cluster"
        self.up()
        self.wait(self.script())
        founding = ("--machines", 1, "--credentials", self.dir / "credentials", "--listen", "127.0.0.1:0")
        self.succeed("keeper", "--dir", "link/../lone", *founding, *SMALL, "--detach")
        self.succeed("run", "--disk", "link/../disk", *SMALL, "--", COURIER, "script")
        for name in ("cluster", "lone", "disk"):
            self.assertTrue(any((self.scratch / "far" / name).iterdir()), name)
            self.assertFalse((self.scratch / name).exists(), name)


class DirectTest(CourierCase):
    def test_a_file_is_never_both_a_message_and_emitted(self) -> None:
        self.environment["TROTH_MESSAGES"] = "."
        (self.out / "sent").write_text("answer")
        for name in ("sent", "unsent"):
            ended = self.execute(COURIER, "script", f"{name}=question", name, cwd=self.out)
            self.assertEqual((ended.returncode, ended.stdout), (1, ""))
        self.assertIn("name separate folders", ended.stderr)
        self.assertIn("name separate folders", self.execute(COURIER, "script", "sent=x", cwd=self.out).stderr)
        for _ in range(2):
            self.assert_gives("answer", self.execute(COURIER, "script", "other=question", "sent", cwd=self.out))
        self.environment["TROTH_OUT"] = "apart"
        self.assert_gives("answer", self.execute(COURIER, "script", "sent=question", "sent", cwd=self.out))
        self.assertEqual(texts_in(self.out / "apart"), {"sent": "question"})
