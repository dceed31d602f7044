"""Tasks that are longer than the time between losses."""

from collections import Counter

from checker import ENDED
from cluster import eventually
from stage import Stage, scenario


@scenario(6, needs_root=True)
def play_long_tasks_and_losses(stage: Stage) -> None:
    """Chains of two tasks of 15 s, while every 10 s a machine that has run none is lost. Each task runs once."""
    cluster, faults, job = stage.cluster, stage.faults, stage.job("vigil", 2, width=2, nap_ms=15000)
    name = stage.client.submit(job)
    eventually(lambda: len(cluster.trail()) >= job.width)

    def has_ended() -> bool:
        return stage.client.look(name).get("state") in ENDED

    losses = 0
    while losses < 8 and not eventually(has_ended, 5):
        hosts = {step["machine"] for step in cluster.trail()}
        others = [machine for machine in stage.machines if machine.name not in hosts]
        victim = cluster.coordinator() if losses == 1 and cluster.coordinator() in others else stage.rng.choice(others)
        stage.inject(stage.rng.choice([faults.power_loss, faults.isolate, faults.pause_machine]), victim)
        losses += 1
        eventually(has_ended, 5)
        cluster.heal()
    stage.expect("G4.lingers", has_ended(), f"{name} has not ended after {losses} losses")
    stage.finish(name)
    runs = Counter((step["lane"], step["step"]) for step in cluster.trail())
    stage.expect("G4.lingers", set(runs.values()) == {1}, f"its tasks began {dict(runs)} times")
