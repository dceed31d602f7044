"""`troth forget` gives up only what its own command line accepts the loss of."""

import json
import shutil
import unittest

from by_hand import ByHand
from harness import eventually
from isolation import isolate


class ConsentTest(ByHand):
    def problem_at(self, machine: str) -> str:
        return json.dumps(json.loads(self.succeed("status", "--dir", self.folder(machine), "--json"))["catalog"])

    def stop_five_holders(self) -> None:
        self.start_keepers(5)
        self.await_holders("m0", "m1", "m2", "m3", "m4")
        self.stop_all()

    def test_force_is_not_for_the_names_of_an_interrupted_command(self) -> None:
        self.stop_five_holders()
        for index in range(3):
            self.keeper(index, 5)
        eventually("both are awaited", lambda: "waiting for m3, m4;" in self.problem_at("m0"))
        for words, awaited in ((["m3"], "m4"), (["--force", "m4"], "m3")):
            with self.start("forget", "--dir", self.folder("m0"), *words) as forget:
                try:
                    eventually(f"{awaited} is awaited", lambda: f"waiting for {awaited};" in self.problem_at("m0"))
                finally:
                    forget.kill()
        self.troth("forget", "--unheard", "m3", "m4")
        self.wait(self.submit())

    def test_forgetting_one_machine_does_not_excuse_the_empty_disks_of_others(self) -> None:
        self.stop_five_holders()
        for index in range(4):
            if index > 0:
                shutil.rmtree(self.folder(f"m{index}") / "catalog")
            self.keeper(index, 5)
        self.assert_refused("m1, m2, m3 came back old, empty or damaged", "forget", "--dir", self.dir, "m4")
        self.troth("forget", "--force", "m4")
        self.wait(self.submit())


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
