"""A model of a job of many equal systems, as groups. It prints its error on the runs in curves.json, and then
its projection to 2,000 machines of 64 cores.

A free machine takes its share of the systems that are left, or one for each core if that is less. A lost
machine's systems begin again elsewhere. The dispatcher deals with one system at a time. There are no
checkpoints, and no group moves off a slow machine.
"""

import heapq
import json
import math
import pathlib
import random
import statistics

START_SECONDS = 3
RUNTIME_FACTOR = 1.05  # on a machine of one core, for the runtime and the keeper
DISPATCH_SECONDS = 0.004  # for each system, on one core that a group shares
SPREAD = 0.08  # the standard deviation of the measured machines' speeds, over their mean
SLOWEST = 0.6  # one in a hundred has this speed
GIVE_UP_SECONDS = 3
SEEDS = 9
TIDEWELL_CORE_SECONDS = 7555
WIDE_RUNTIME_FACTOR = 1.1  # what one system takes over its bound, on one host of 32 cores


def simulate(machines: int, cores: int, systems: int, each: float, unequal: bool, loss_gap: float, seed: int) -> float:
    """The job's seconds, if a usual machine takes `each` for a system. With a `loss_gap`, one is lost that often."""
    dice = random.Random(seed)
    speeds = [1.0] * machines
    if unequal:
        speeds = [SLOWEST if dice.random() < 0.01 else dice.gauss(1, SPREAD) for _ in speeds]
    victims = dice.sample(range(machines), machines) if loss_gap else []
    lost_at = {machine: loss_gap * (1 + turn) for turn, machine in enumerate(victims)}
    events = [(float(START_SECONDS), machine, 0) for machine in range(machines)]  # with the systems that it gives back
    idle: list[int] = []
    left, end = systems, 0.0
    while events:
        now, machine, given_back = heapq.heappop(events)
        left += given_back
        idle.append(machine)
        while left and idle:
            machine = idle.pop()
            loss = lost_at.get(machine, math.inf)
            if loss <= now:
                continue
            batch = min(cores, math.ceil(left / machines))
            left -= batch
            done = now + batch * each / speeds[machine]
            heapq.heappush(events, (done, machine, 0) if done < loss else (loss + GIVE_UP_SECONDS, machine, batch))
            end = max(end, min(done, loss))
    return max(end, START_SECONDS + systems * DISPATCH_SECONDS)


def predict(machines: int, cores: int, systems: int, each: float, unequal: bool = True, loss_gap: float = 0) -> float:
    return statistics.median(simulate(machines, cores, systems, each, unequal, loss_gap, seed) for seed in range(SEEDS))


def compare() -> None:
    here = pathlib.Path(__file__).parent
    references = json.loads((here / "references.json").read_text())
    print("| Machines | Job | Seconds between losses | Measured, s | Model, s | Error |\n|---|---|---|---|---|---|")
    for run in json.loads((here / "curves.json").read_text())["runs"]:
        systems, gap = int(run["job"].rpartition(":")[2]), run.get("loss_gap", 0)
        each = RUNTIME_FACTOR * references[run["job"]]["steps"] / systems / run["mean_steps_a_second"]
        model = predict(run["machines"], 1, systems, each, loss_gap=gap)
        error = model / run["seconds"] - 1
        print(f"| {run['machines']} | {run['job']} | {gap or ''} | {run['seconds']} | {model:.0f} | {error:+.0%} |")


def project(machines: int, cores: int) -> None:
    ideal = TIDEWELL_CORE_SECONDS / cores
    print("\n| Systems | Equal machines | With one lost every minute | Unequal machines |\n|---|---|---|---|")
    for systems in (machines, 4 * machines):
        cases = ((False, 0), (False, 60), (True, 0))
        times = [predict(machines, cores, systems, WIDE_RUNTIME_FACTOR * ideal, *case) for case in cases]
        cells = [f"{seconds:,.0f} s, {systems * ideal / machines / seconds:.0%}" for seconds in times]
        print(f"| {systems:,} |", " | ".join(cells), "|")


if __name__ == "__main__":
    compare()
    project(2000, 64)
