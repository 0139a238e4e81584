"""One contract tells each bank about its own rows."""

import pyarrow as pa
import pytest

from consentry import InvalidContractError, RefusedError
from tests.support.alliances import wait_for_review

BANKS = ["bank_01", "bank_02", "bank_03"]
CONTRACT = {
    "purpose": "fraud_investigation",
    "owners": BANKS[:2],
    "escrows": ["bank_04"],
    "recipients": BANKS,
    "deliver": {"partition_by": "payee_bank"},
    "sql": "SELECT payee_bank, amount FROM alliance.payments ORDER BY amount",
}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=4, nodes_per_bank=1, synthetic_row_count=0)
    for index, bank in enumerate(BANKS[:2]):
        rows = pa.table({"payee_bank": BANKS[:2], "amount": [index, 10 + index]})
        alliance.connect(bank, "admin").load_table("payments", rows)
    return alliance


def fetch_amounts(alliance, bank, run):
    return alliance.connect(bank).get_run(run.run_id).fetch_result()["amount"].to_pylist()


def test_each_member_gets_its_rows_until_a_revocation(alliance):
    conditions = {"post": ["SELECT count(*) < 9 FROM result"]}
    run = alliance.connect("bank_01").submit({**CONTRACT, "conditions": conditions})
    for bank in BANKS[:2]:
        wait_for_review(officer := alliance.connect(bank, "officer"), run)
        officer.approve(run.contract_id)
    run.wait()
    assert [fetch_amounts(alliance, bank, run) for bank in BANKS] == [[0, 1], [10, 11], []]
    records = list(alliance.connect("bank_04", "auditor").iter_audit_records(kind="delivery"))
    assert {item.destination: item.details["row_filter"] for item in records} == {
        bank: f"payee_bank = '{bank}'" for bank in BANKS
    }
    assert records[0].contract.partition_by == "payee_bank"
    alliance.connect("bank_02", "officer").revoke(contract_id=run.contract_id)
    for bank in BANKS:
        with pytest.raises(RefusedError, match="revoked"):
            fetch_amounts(alliance, bank, run)


def test_row_for_another_member_refuses_the_run(alliance):
    run = alliance.connect("bank_01").submit({**CONTRACT, "recipients": ["bank_01"]})
    with pytest.raises(RefusedError, match="names no recipient"):
        run.fetch_result()


def test_summary_template_hash_and_rerun_cover_deliver(alliance):
    analyst = alliance.connect("bank_01")
    whole, partitioned = map(analyst.explain, ({**CONTRACT, "deliver": None}, CONTRACT))
    assert whole.template_hash[:32] != partitioned.template_hash[:32]
    assert "only the rows whose column 'payee_bank'" in " ".join(partitioned.summary)
    run = analyst.rerun(analyst.submit(CONTRACT).run_id)
    assert run.fetch_result()["amount"].to_pylist() == [0, 1]


@pytest.mark.parametrize(
    ("column", "expected_message"), [("payee", "payee_bank"), ("amount", "has the type BIGINT")]
)
def test_unsuitable_column_is_invalid(alliance, column, expected_message):
    with pytest.raises(InvalidContractError, match=expected_message):
        alliance.connect("bank_01").submit({**CONTRACT, "deliver": {"partition_by": column}})
