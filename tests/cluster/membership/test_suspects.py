"""A machine that is in doubt holds up only the jobs that need it."""

import re
import unittest

from harness import ClusterTest, eventually

MACHINES = 8


class SuspectTest(ClusterTest):
    def log_of(self, name: str) -> list[str]:
        return (self.folder(name) / "keeper.log").read_text().splitlines(keepends=True)

    def restart_without(self, absent: str, job: str) -> list[str]:
        """A cluster that starts has every machine in doubt. Returns the order of the verdict and the attempt."""
        self.troth("down")
        for log in self.dir.glob("machines/*/keeper.log"):
            log.unlink()
        others = [f"m{index}" for index in range(MACHINES) if f"m{index}" != absent]
        for keeper in [self.start("keeper", "--dir", self.folder(name), "--detach") for name in others]:
            keeper.communicate()

        def events() -> list[str]:
            lines = sorted((line for name in others for line in self.log_of(name)), key=lambda line: line.split()[0])
            found = re.findall(rf"{absent} is (down)|job {job}: (attempt) \d+ on", "".join(lines))
            kinds = list(dict.fromkeys(verdict or attempt for verdict, attempt in found))
            return kinds if len(kinds) == 2 else []

        return eventually("the job runs, and the machine is given up", events)

    def bystander(self, job: str) -> str:
        status = self.status()
        return next(
            each["name"]
            for each in status["machines"]
            if each["name"] not in status["catalog"]["holders"]
            and not (self.folder(each["name"]) / "checkpoints" / job).exists()
        )

    def test_a_job_restarts_while_a_machine_that_it_never_used_is_in_doubt(self) -> None:
        self.up(MACHINES)
        job = self.submit_held(options=("--machines", 1))
        self.await_checkpoint(job)
        absent = self.bystander(job)
        # On a starved host the doubt may be over before the others have all reported.
        eventually("it starts first", lambda: self.restart_without(absent, job) == ["attempt", "down"])
        self.release()
        self.wait(job)

    def test_a_job_waits_for_the_verdict_on_a_machine_of_its_own(self) -> None:
        self.up(MACHINES)
        absent = self.bystander("none")
        job = self.submit_held()
        self.await_checkpoint(job)
        self.assertEqual(self.restart_without(absent, job), ["down", "attempt"])
        self.release()
        self.assertGreater(self.wait(job)["history"][-1]["checkpoint"], 0)


if __name__ == "__main__":
    unittest.main()
