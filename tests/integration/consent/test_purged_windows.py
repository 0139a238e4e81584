"""A purge does not refuse a window that has released nothing."""

from itertools import islice

import pyarrow as pa
import pytest

from tests.support.alliances import TIMEOUT_SECONDS, create_policy, wait_until

RULE = {"name": "all", "when": "true", "action": "approve", "allow_standing": True}
OWNERS = ["bank_01", "bank_02"]


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = create_policy(rules=[RULE])
    return create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=policy
    )


@pytest.mark.parametrize("reason", ["complete_through", "quota"])
def test_waiting_window_reads_the_snapshot_after_a_purge(alliance, reason):
    first, second = (alliance.connect(owner, "admin") for owner in OWNERS)
    officer, name = alliance.connect("bank_02", "officer"), f"payments_{reason}"
    first.load_table(name, pa.table({"id": [1, 2]}))
    second.load_table(name, pa.table({"id": [10]}), complete_through="2026-01-01T01:00")
    analyst = alliance.connect("bank_01")
    contract = {"purpose": "fraud", "owners": OWNERS, "escrows": ["bank_03"], "max_runs": 2}
    contract["sql"] = f"SELECT sum(id)::BIGINT AS total FROM alliance.{name}"
    run = analyst.submit(contract | {"schedule": {"every": "1h", "start": "2026-01-01"}})
    assert run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"total": 13}]
    _, run = islice(analyst.iter_runs(run.contract_id, timeout_seconds=TIMEOUT_SECONDS), 2)

    def complete_table():
        second.load_table(name, pa.table({"id": [20]}), complete_through="2026-01-02")

    if reason == "quota":
        quota = {"max_released_bytes_per_day": "1B"}
        officer.apply_policy(create_policy(rules=[RULE], quotas=[quota]))
        complete_table()
    wait_until(lambda: run.get_status().wait_reasons == {"bank_02": reason})
    first.delete_rows(name, "id = 1", purge=True)
    if reason == "quota":
        officer.apply_policy(create_policy(rules=[RULE]))
    else:
        complete_table()
    assert run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"total": 32}]
