"""A slice of `python -m tests.differential.shapes`."""

from collections import Counter

from tests.differential.functions import list_calls
from tests.differential.shapes import check_seed


def test_cached_shapes_give_the_plans_of_the_signed_sql():
    counts = sum((check_seed(seed, list_calls()) for seed in range(40)), Counter())
    assert counts["with sentinels"] > 40
    assert counts["cached"] > 5
