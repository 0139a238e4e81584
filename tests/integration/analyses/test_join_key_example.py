from pathlib import Path

import pytest
import yaml

from consentry.client.presentation import draw_flows
from consentry.devtools.pooled import PooledDatabase, find_difference

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "join_keys"
CONTRACT = yaml.safe_load((EXAMPLE_DIRECTORY / "watchlist_payments.yaml").read_text())


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = (EXAMPLE_DIRECTORY / "policy.yaml").read_text()
    return create_module_alliance(bank_count=4, nodes_per_bank=1, policy=policy)


def test_example_returns_the_pooled_result(alliance):
    result = alliance.connect("bank_01").submit(CONTRACT).fetch_result(timeout_seconds=120)
    with PooledDatabase(alliance.data_directory) as pooled:
        assert find_difference(result, pooled.run_contract(CONTRACT)) is None
    assert result.num_rows > 0


def test_explanation_draws_the_keys(alliance):
    plan = alliance.connect("bank_01").explain(CONTRACT)
    diagram = draw_flows(plan.flows, plan.escrows, plan.recipients)
    assert diagram.count("join keys watchlist.account_id: bank_01, bank_02, bank_03") == 1


def test_policy_leaves_other_keys_to_an_officer(alliance):
    contract = CONTRACT | {"share_join_keys": "transactions.counterparty_account_id"}
    decision = alliance.connect("bank_01").explain(contract).expected_decisions[0]
    assert decision.action == "review"
