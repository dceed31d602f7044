"""A held job's checkpoint is copied again when a machine that stays up loses its copy."""

import pathlib
import shutil
from typing import Callable

from account.test_checkpoints import ChainCase
from harness import eventually


def overwrite(store: pathlib.Path) -> None:
    file = max(store.glob("files/*"), key=lambda each: each.stat().st_size)
    with file.open("r+b") as stream:
        stream.write(bytes(byte ^ 1 for byte in file.read_bytes()))


def take_away(store: pathlib.Path) -> None:
    shutil.rmtree(store.rename(store.parents[1] / "taken"))


class PatrolTest(ChainCase):
    def saved_on(self, machine: str, stores: str) -> set[tuple[str, bytes]]:
        """What its stores have, if they say whose it is."""
        return {
            (file.name, file.read_bytes())
            for store in self.folder(machine).glob(stores)
            if "%" not in store.name or (store / "group").exists()
            for file in store.glob("*/*")
        }

    def assert_copied_again(self, stores: str, spoil: Callable[[pathlib.Path], object], *words: str) -> None:
        self.up(2)
        self.chains("a", 2, *words, options=("--machines", 2))
        self.troth("hold", "a")
        # A machine that joins has the holders asked too, so the damage must come after the last such question.
        self.troth("up", "--machines", 3)
        (sound,) = {"m0", "m1"} - {damaged := self.settle()["coordinator"]}
        eventually("only the last cut is left", lambda: self.saved_on(sound, stores) == self.saved_on(damaged, stores))
        saved = self.saved_on(sound, stores)
        self.assertTrue(saved)
        for _ in range(2):
            for store in [*self.folder(damaged).glob(stores), *self.folder("m2").glob(stores)]:
                if any(store.glob("parts/*")):
                    spoil(store)
            eventually("it is copied", lambda: saved <= self.saved_on(damaged, stores) | self.saved_on("m2", stores))
        self.kill_machines(sound)
        self.wipe(sound)
        self.troth("resume", "a")
        self.assert_none_began_again("a")

    def test_a_trunks_copy_that_is_deleted(self) -> None:
        self.assert_copied_again("checkpoints/a", take_away)

    def test_a_trunks_copy_that_is_written_over(self) -> None:
        self.assert_copied_again("checkpoints/a", overwrite)

    def test_a_groups_copy_that_is_deleted(self) -> None:
        self.assert_copied_again("checkpoints/a%*", take_away, "groups")

    def test_a_groups_copy_that_is_written_over(self) -> None:
        self.assert_copied_again("checkpoints/a%*", overwrite, "groups")
