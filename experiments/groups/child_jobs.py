"""Ten systems as ten jobs of one machine each, under goodput.py's faults. This script stands in for their parent."""
import sys

import goodput

SYSTEMS = 10


class Family(goodput.Cluster):
    def submit(self, *command, **_):
        self.children = [super(Family, self).submit(*command, options=["--machines", 1]) for _ in range(SYSTEMS)]
        return self.children[0]

    def status(self):
        status = super().status()
        jobs = status["jobs"]
        if len(jobs) == SYSTEMS:
            ends = [job["submitted_at"] + job["seconds"] for job in jobs]
            self.whole = {"state": "done" if all(job["state"] == "done" for job in jobs) else "running",
                          "seconds": max(ends) - min(job["submitted_at"] for job in jobs),
                          **{key: sum(job[key] for job in jobs) for key in ("attempts", "checkpoints")}}
            for job in jobs:
                job.update(self.whole)
        return status

    def wait(self, job, seconds=600):
        reports = [super(Family, self).wait(child, seconds) for child in self.children]
        assert len({report["result"] for report in reports}) == 1
        return reports[0] | self.whole


goodput.Cluster = Family
sys.argv[1:] = "--fault kill,silent --period 5 -- troth-hlu --unknowns 8192".split()
goodput.main()
