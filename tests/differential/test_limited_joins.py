"""A slice of `python -m tests.differential.limited_joins`."""

from tests.differential.limited_joins import check_dataset
from tests.differential.running import AllianceTarget, run_alliance


def test_joins_under_a_limit_match_the_pooled_database(tmp_path):
    with run_alliance(tmp_path / "alliance", is_scaled=True) as alliance:
        target = AllianceTarget(alliance, tmp_path, is_scaled=True)
        counts, differing = check_dataset(alliance, target, seed=3)
    assert differing == []
    assert 2 * counts["key checks"] > counts["runs"]
