"""A slice of `python -m tests.differential --pairs`."""

from contextlib import closing
from random import Random

from tests.differential.checker import SEEDS_PER_DATASET
from tests.differential.functions import list_calls
from tests.differential.mechanism_checker import MechanismChecker
from tests.differential.mechanisms import ALLOWED_PAIRS, format_pairs, get_combination
from tests.differential.running import AllianceTarget, run_alliance


def test_every_allowed_pair_of_mechanisms_matches_the_pooled_database(tmp_path):
    """Runs the cases that request a pair which no run has used or requested yet."""
    unused_pairs, requested_pairs = set(format_pairs(ALLOWED_PAIRS)), set()
    with run_alliance(tmp_path / "alliance", is_scaled=True) as alliance:
        target = AllianceTarget(alliance, tmp_path, is_scaled=True)
        with closing(MechanismChecker(target, list_calls(), tmp_path)) as checker:
            for seed in Random(0).sample(range(SEEDS_PER_DATASET), SEEDS_PER_DATASET):
                pairs = set(format_pairs(get_combination(seed).list_pairs()))
                if pairs & unused_pairs or pairs - requested_pairs:
                    outcome = checker.check_case(checker.create_case(seed))
                    assert outcome.verdict != "differing", outcome
                    requested_pairs |= pairs
                    unused_pairs -= set(outcome.modes)

    assert unused_pairs == set()
