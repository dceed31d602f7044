"""Every scenario, by name."""

import custody_scenarios
import majority_scenarios
import mixed_scenarios
import recovery_scenarios
from stage import Scenario

SCENARIOS = {
    name.removeprefix("play_"): scenario
    for module in (mixed_scenarios, recovery_scenarios, custody_scenarios, majority_scenarios)
    for name, scenario in vars(module).items()
    if isinstance(scenario, Scenario)
}
