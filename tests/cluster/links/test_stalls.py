"""A connection or a path that stalls ends no attempt, and the job's log says which it was."""

import re
import subprocess
import time
import unittest

from harness import BIN, eventually
from isolation import isolate
from test_isolated import IsolatedCase

LONGER_THAN_A_KEEPER_WAITS = 7  # for a domain that is unreachable


class StallTest(IsolatedCase):
    def begin(self, machines: int = 3) -> list[str]:
        """Returns the machines that do not coordinate."""
        self.up_apart(machines)
        self.log = self.scratch / "rounds"
        self.log.touch()
        program = BIN.parent / "tests/all_pairs"
        self.job_id = self.troth("submit", "--", program, self.log, self.release_file).strip()
        self.await_rounds()
        return self.bystanders()

    def inside(self, name: str, *command: str, text: str = "") -> str:
        enter = ["nsenter", f"--net=/run/netns/{name}"]
        return subprocess.check_output([*enter, *command], input=text, text=True)

    def drop(self, sender: str, receiver: str, packets: str = "") -> None:
        rule = f"ip saddr {self.host(sender)} {packets} drop"
        table = f"table ip cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}"
        self.inside(receiver, "nft", "-f", "-", text=table)

    def mend(self, *names: str) -> None:
        for name in names:
            self.inside(name, "nft", "flush", "ruleset")

    def await_rounds(self) -> None:
        before = self.log.stat().st_size
        eventually("the job advances", lambda: self.log.stat().st_size > before + 10)

    def await_words(self, pattern: str) -> None:
        eventually(f"the log says: {pattern}", lambda: re.search(pattern, self.troth("logs", self.job_id)))

    def assert_unharmed(self) -> None:
        self.await_rounds()
        self.release()
        report = self.wait(self.job_id)
        outcome = [report[key] for key in ("result", "attempts", "machines", "leaked_promises")]
        self.assertEqual(outcome, ["0", 1, len(self.names), 0], report["history"])

    def test_a_connection_that_is_lost_in_silence_is_replaced(self) -> None:
        self.begin(2)  # so that there is no way round
        pid = self.node_pid("m0")
        sockets = self.inside("m0", "ss", "-Htnp", "state", "established")
        pairs = re.findall(rf":(\d+) +{self.host('m1')}:(\d+) .*pid={pid},", sockets)
        self.assertTrue(pairs, sockets)
        for near, far in pairs:
            self.drop("m1", "m0", f"tcp sport {far} tcp dport {near}")
            self.drop("m0", "m1", f"tcp sport {near} tcp dport {far}")
        self.assert_unharmed()
        self.await_words("a connection stalled, and a new one works")

    def test_a_pair_that_is_cut_for_a_while_goes_round_and_comes_back(self) -> None:
        one, other = self.begin()
        self.drop(one, other)
        self.drop(other, one)
        time.sleep(LONGER_THAN_A_KEEPER_WAITS)
        self.await_rounds()
        self.await_words("the path stalled, and the way is now through domain")
        self.mend(one, other)
        self.await_words("directly again")
        self.assert_unharmed()

    def test_a_pair_that_is_cut_one_way_for_good_still_saves_checkpoints(self) -> None:
        one, other = self.begin()
        self.drop(one, other)
        self.await_rounds()
        self.await_checkpoint(self.job_id)
        self.assert_unharmed()

    def test_a_third_machine_that_cannot_help_gives_way_to_a_fourth(self) -> None:
        one, *others = self.begin(4)
        for other in others:
            self.drop(one, other)
            self.drop(other, one)
        self.assert_unharmed()

    def test_a_path_that_passes_only_small_packets_one_way_is_avoided(self) -> None:
        one, other = self.begin()
        self.drop(one, other, "meta length > 1400")
        self.assert_unharmed()

    def test_nodes_with_no_way_round_end_the_attempt(self) -> None:
        self.up_apart(3)
        job = self.submit_hlu("small", systems=1)
        self.await_checkpoint(job)
        victim = self.bystanders()[0]
        for name in self.names:
            pid = self.node_pid(name)
            (port,) = re.findall(rf":(\d+) .*pid={pid},", self.inside(name, "ss", "-Htlnp"))
            for caller in set(self.names) - {name} if name == victim else [victim]:
                self.drop(caller, name, f"tcp dport {port}")
        eventually("the attempt ends", lambda: self.job(job)["attempts"] > 1)
        self.mend(*self.names)
        self.assert_hlu_resumed(job)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
