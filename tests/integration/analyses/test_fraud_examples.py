from pathlib import Path

import pytest
import yaml

from consentry.devtools.pooled import PooledDatabase, find_difference
from consentry.devtools.synthetic.patterns import plant_patterns

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "fraud"


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=4, nodes_per_bank=1, synthetic_row_count=50_000)


@pytest.mark.parametrize("path", sorted(EXAMPLE_DIRECTORY.glob("*.yaml")), ids=lambda p: p.stem)
def test_example_matches_pooled_duckdb(alliance, path):
    result = alliance.connect("bank_01").submit(path).fetch_result(timeout_seconds=120)
    with PooledDatabase(alliance.data_directory) as pooled:
        expected = pooled.run_contract(yaml.safe_load(path.read_text()))
    assert expected.num_rows > 0
    assert find_difference(result, expected) is None


def test_fan_in_over_all_banks_finds_every_planted_mule(alliance):
    contract = yaml.safe_load((EXAMPLE_DIRECTORY / "mule_fan_in.yaml").read_text())
    run = alliance.connect("bank_02").submit({**contract, "owners": alliance.banks})
    account_ids = run.fetch_result(timeout_seconds=120)["account_id"].to_pylist()
    assert set(account_ids) >= set(plant_patterns(alliance.dataset).mule_account_ids)
