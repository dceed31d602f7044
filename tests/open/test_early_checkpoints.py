"""Checkpoints that 0.3.0 saved, whose indexes have no hashes."""

import json

from account.test_checkpoints import ChainCase
from bugs import TRIGGER, within
from harness import eventually


class EarlyCheckpointTest(ChainCase):
    def test_a_changed_copy_of_a_checkpoint_that_0_3_0_saved_is_replaced(self) -> None:
        self.up(2)
        self.chains("a", 2, options=("--machines", 2))
        self.troth("hold", "a")
        stores = [self.folder(name) / "checkpoints/a" for name in ("m0", "m1")]
        self.troth("down")
        for index in self.dir.glob("machines/*/checkpoints/a/parts/*") if TRIGGER else ():
            part = json.loads(index.read_text())
            del part["hashes"], part["checksum"]
            index.write_text(json.dumps(part))
        self.troth("up")

        def files() -> list[dict[str, bytes]]:
            return [{file.name: file.read_bytes() for file in store.glob("files/*")} for store in stores]

        eventually("each machine has all", lambda: (both := files())[0] and both[0] == both[1])
        for name, contents in (sound := files()[0]).items():
            (stores[0] / "files" / name).write_bytes(bytes(byte ^ 1 for byte in contents))
        self.assertTrue(within(20, lambda: files()[0] == sound), "the changed copy stays")
