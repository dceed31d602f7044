"""Every scenario, by name."""

import calm_scenarios
import client_scenarios
import custody_scenarios
import damage_scenarios
import giving_way_scenarios
import group_scenarios
import hermit_scenarios
import leaving_scenarios
import lingering_scenarios
import mail_scenarios
import majority_scenarios
import medley_scenarios
import mixed_scenarios
import passing_scenarios
import recovery_scenarios
import restore_scenarios
import spread_scenarios
import watched_scenarios
import young_scenarios
from stage import Scenario

MODULES = (
    mixed_scenarios,
    recovery_scenarios,
    custody_scenarios,
    majority_scenarios,
    spread_scenarios,
    watched_scenarios,
    hermit_scenarios,
    group_scenarios,
    damage_scenarios,
    passing_scenarios,
    giving_way_scenarios,
    leaving_scenarios,
    calm_scenarios,
    mail_scenarios,
    medley_scenarios,
    restore_scenarios,
    client_scenarios,
    young_scenarios,
    lingering_scenarios,
)
SCENARIOS = {
    name.removeprefix("play_"): scenario
    for module in MODULES
    for name, scenario in vars(module).items()
    if isinstance(scenario, Scenario)
}
