"""The ledger's checked properties hold, and each fails when its safety rule is removed."""

import pytest

from tests.support.simulator.ledger.mutations import MUTATIONS, SCENARIOS
from tests.support.simulator.runner import find_violation, run_seed, run_seeds, run_simulation


@pytest.mark.parametrize("first_seed", range(0, 80, 20))
def test_random_schedules_have_no_violation(first_seed):
    summary = run_seeds("ledger", range(first_seed, first_seed + 20))
    assert summary.failures == {}
    assert summary.counts["completed operations"] > 1000


def test_seed_replays_identically():
    assert run_seed("ledger", 5) == run_seed("ledger", 5)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("scenario", dict.fromkeys(SCENARIOS.values()))
def test_scenario_has_no_violation(scenario, seed):
    run_simulation(scenario(seed))


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_removed_rule_is_detected(mutation):
    assert find_violation("ledger", mutation, range(400)) is not None
