"""Damage to one holder's note of a group's checkpoint costs no work."""

import json

from account.test_checkpoints import ChainCase


class NoteTest(ChainCase):
    def test_a_note_that_is_damaged_but_well_formed_is_not_believed(self) -> None:
        self.up(2)
        for machine in ("m0", "m1"):
            self.chains(machine, 2, "groups")
            self.troth("hold", machine)
        self.troth("down")
        for machine in ("m0", "m1"):
            for note in self.on_disks(f"checkpoints/{machine}%*/group")[machine]:
                text = note.read_text()
                digest = json.loads(text)["order"]["bundles"][0]["tasks"]["hash"]
                note.write_text(text.replace(digest, digest[::-1]))
        self.troth("up")
        self.release()
        for job in ("m0", "m1"):
            self.troth("resume", job)
            self.assert_none_began_again(job)
