"""A reload of the owner's table does not disable its `reject` rule for a template hash."""

from contextlib import suppress

import pytest

from tests.support.alliances import TIMEOUT_SECONDS, create_contract, create_policy


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )


@pytest.mark.parametrize("amount", ["4.75", "4.755"])
def test_rejected_hash_is_not_approved_after_a_reload(
    alliance, analyst, apply_policy, tmp_path, amount
):
    def load_amount(value):
        (path := tmp_path / "payments.csv").write_text(f"id,amount\n1,10.25\n2,{value}\n")
        alliance.connect("bank_02", "admin").load_table("payments", path, mode="replace")

    load_amount("3.75")
    sql = "SELECT id, amount FROM bank_02.payments"
    contract = create_contract(sql=sql, owners=["bank_02"], escrows=["bank_03"], parameters={})
    when = f'contract.template_hash == "{analyst.explain(contract).template_hash}"'
    rules = [
        {"name": "no_export", "when": when, "action": "reject"},
        {"name": "others", "when": "true", "action": "approve"},
    ]
    apply_policy("bank_02", rules=rules)
    load_amount(amount)
    run = analyst.submit(contract)
    with suppress(TimeoutError):  # A review is acceptable too.
        run.wait(TIMEOUT_SECONDS)
    assert run.get_status().state != "ready"
