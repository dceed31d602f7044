"""A record's holders are no evidence until they have been asked."""

import os
import pathlib
import shutil

from harness import PATIENCE_SECONDS, eventually
from lives.test_set_aside import SetAsideCase

REPAIRS_AT_ONCE = 8


class OldRecordTest(SetAsideCase):
    def test_a_machine_stays_while_a_result_that_it_may_have_awaits_its_turn(self) -> None:
        self.up(2)
        jobs = [f"job{index}" for index in range(REPAIRS_AT_ONCE + 1)]
        results = [self.wait(self.finish(job, job))["result_copies"] for job in jobs]
        *slow, last = ([pathlib.Path(copy["path"]) for copy in copies] for copies in results)
        self.troth("up", "--machines", 3)
        self.troth("down")
        # As a move would have left it, after the catalog's snapshot.
        (target := self.folder("m2") / "kept/node0").mkdir(exist_ok=True)
        for copy in last:
            copy.rename(target / copy.name)
        # The other jobs' repairs hang.
        pipes = [copy.parents[2] / "cache" / copy.suffix[1:] for copy, _ in slow]
        for (copy, _), pipe in zip(slow, pipes):
            copy.unlink()
            pipe.unlink(missing_ok=True)
            os.mkfifo(pipe)
        self.troth("up")

        def is_told() -> bool:
            status, _, errors = self.attempt("retire", "--dir", self.dir, "--timeout", 3, "m2")
            self.assertEqual(status, 1)
            return "must be copied" in errors

        eventually("retire says why", is_told)
        self.kill_machines("m0", "m1", "m2")
        for pipe in pipes:
            pipe.unlink(missing_ok=True)
        self.troth("up")
        self.troth("retire", "m2")
        self.assertEqual(self.troth("result", jobs[-1]), jobs[-1] + "\n")

    def test_a_holder_that_a_search_has_found_is_a_source_however_many_others_are_hinted_at(self) -> None:
        self.up(12)
        job = self.submit_held(options=("--no-checkpoints",))
        recorded = {copy["machine"] for copy in eventually("it is listed", lambda: self.job(job)["input_copies"])}
        self.troth("down")
        # An attempt that finds no inputs makes hints of all its machines, in their order.
        holder = next(name for name in ("m11", "m10", "m9") if name not in recorded)
        (target := self.folder(holder) / "kept/node0").mkdir(exist_ok=True)
        for file in self.kept(job):
            file.rename(target / file.name)
        for cache in self.dir.glob("machines/*/cache"):
            shutil.rmtree(cache)
        self.release()
        self.troth("up")
        self.troth("wait", "--timeout", PATIENCE_SECONDS, job)
