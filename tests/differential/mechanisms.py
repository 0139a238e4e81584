"""The mechanisms that a run can combine, and the pairs that the manual excludes."""

from itertools import combinations, product
from typing import NamedTuple


class Combination(NamedTuple):
    layout: str
    reduction: str
    inputs: str
    step: str
    group_size: str

    def list_pairs(self):
        return set(combinations(self, 2))


AXES = Combination(
    ("one job", "stages"),
    ("no keys", "key check", "shared keys", "trace"),
    ("fresh", "retained"),
    ("no step", "save", "reuse"),
    ("no group size", "guard"),
)
# A contract cannot request these: `reuse` and `share_join_keys` exclude each other, and a recursion
# is not a safe form.
_INVALID_PAIRS = {("shared keys", "save"), ("trace", "save"), ("trace", "guard")}
# If a run qualifies for both mechanisms of any other such pair, it must omit one.
EXCLUDED_PAIRS = _INVALID_PAIRS | {
    ("key check", "save"),
    ("key check", "guard"),
    ("shared keys", "reuse"),
    ("shared keys", "guard"),
    ("trace", "reuse"),
    ("reuse", "guard"),
}
COMBINATIONS = [
    combination
    for values in product(*AXES)
    if not (combination := Combination(*values)).list_pairs() & _INVALID_PAIRS
]
ALLOWED_PAIRS = {pair for item in COMBINATIONS for pair in item.list_pairs()} - EXCLUDED_PAIRS


def get_combination(seed):
    """Return the mechanisms for which the case of `seed` qualifies."""
    return COMBINATIONS[seed % len(COMBINATIONS)]


def format_pairs(pairs):
    return sorted(map(" + ".join, pairs))
