"""The checker accepts a valid history, and reports each violation that is added to it."""

import pytest

from tests.promises.checker import History, find_violations
from tests.promises.model import QUERIES, PooledModel

OWNER, ESCROW = "bank_01", "bank_02"


def create_call(call, start, **fields):
    return {"call": call, "start": start, "end": start + 0.5, "bank": OWNER, **fields}


def create_events():
    """Return the calls and audit records of two loads and one delivered run, by name."""
    load = {"table": "payments", "mode": "append", "day": 0, "row_count": 3}
    sql = QUERIES["rows"].format(table="payments")
    contract = {"purpose": "review", "owners": [OWNER], "escrows": [ESCROW], "sql": sql}
    ids = {"key": "k", "contract_id": "c", "run_id": "r", "attempt_id": "a"}
    analysis = ids | {"query": "rows", "table": "payments", "values": {"day": 0}}
    release = {"table": "payments", "destination": ESCROW, "byte_count": 9, "details": {}}
    events = {
        "load": create_call("change", 0, version=0, first_id=0, **load),
        "append": create_call("change", 1, version=1, first_id=10, **load),
        "submit": create_call("submit", 2, contract=contract, **analysis),
        "approve": create_call("approve", 3, **ids),
        "approval": {"kind": "approval", "time": 3.2, "details": {"escrows": [ESCROW]}, **ids},
        "permit": {"kind": "permit", "time": 4, "details": {}, **ids},
        "release": {"kind": "release", "time": 5, **release, **ids},
        "delivery": {"kind": "permit", "time": 7, "details": {"recipient": OWNER}, **ids},
        "fetch": create_call("fetch", 7, key="k", is_final=True),
        "fault": create_call("fault", 6, end=8, nodes=[[OWNER, 0]]),
        "resubmit": create_call("submit", 8, contract=contract, **analysis),
        "revoke": create_call("revoke", 9, kind="table", name="payments"),
        "revocation": {"kind": "revocation", "details": {"scope": "table payments"}},
        "refusal": create_call("fetch", 10, key="k", is_final=False, reason="revoked", message=""),
    }
    pooled = PooledModel([events["load"], events["append"]])
    events["fetch"]["digest"] = pooled.compute_outcome(events["submit"], [1])
    return events


def check_events(events):
    calls = [event for event in events.values() if "call" in event]
    records = [event for event in events.values() if "call" not in event]
    return find_violations(History([*calls, create_call("audit", 20, records=records)]))


def test_accepts_valid_history():
    assert check_events(create_events()) == []


@pytest.mark.parametrize(
    ("name", "fields", "expected_text"),
    [
        ("approval", {"time": 6}, "without an earlier approval"),
        ("approval", {"details": {"escrows": ["bank_03"]}}, "bank_01 has not approved"),
        ("revoke", {"kind": "escrow", "name": ESCROW, "start": 6, "end": 6.5}, "delivered after"),
        ("permit", {"attempt_id": "other"}, "without an earlier permit"),
        ("approve", {"start": 6}, "before an officer"),
        ("approve", {"call": "reject"}, "although bank_01 rejected"),
        ("release", {"destination": "bank_03"}, "not an escrow"),
        ("release", {"columns": ["tax_id"]}, "the query does not read"),
        ("release", {"details": {"retention": {"until": 9}}}, "its policy lacks"),
        ("release", {"kind": "join_keys"}, "without share_join_keys"),
        ("release", {"kind": "comparison", "time": 3.5}, "without an earlier permit"),
        ("release", {"kind": "other"}, "without a release record"),
        ("revoke", {"start": 6, "end": 6.5}, "delivered after bank_01 revoked"),
        ("revoke", {"start": 4, "end": 4.5}, "released after bank_01 revoked"),
        ("revocation", {"kind": "other"}, "lost its revocation"),
        ("approval", {"kind": "other"}, "the approval of bank_01 is lost"),
        ("append", {"row_count": 4}, "differs from DuckDB's"),
        ("append", {"start": 6, "end": 6.5}, "differs from DuckDB's"),
        ("resubmit", {"run_id": "other"}, "several runs"),
        ("refusal", {"digest": "other"}, "different results"),
        ("refusal", {"start": 6, "end": 6.5}, "delivered after a refusal"),
        ("refusal", {"reason": "execution_failed"}, "without a cause"),
        ("fetch", {"is_final": False}, "no outcome"),
        ("delivery", {"details": {}}, "fewer delivery permits"),
        ("fault", {"nodes": [[OWNER, 0], [OWNER, 2]]}, "had no majority"),
    ],
)
def test_reports_violation(name, fields, expected_text):
    events = create_events()
    events[name] |= fields
    assert expected_text in "\n".join(check_events(events))


def test_reports_result_without_acknowledged_load():
    events = create_events()
    events["missed"] = events["append"] | {"version": 2, "first_id": 20, "start": 1.6, "end": 1.9}
    assert "differs from DuckDB's" in "\n".join(check_events(events))


@pytest.mark.parametrize(
    ("mode", "max_staleness", "is_valid"),
    [("append", "1s", True), ("append", "0.05s", False), ("replace", "1s", False)],
)
def test_max_staleness_exempts_only_recent_appends_and_upserts(mode, max_staleness, is_valid):
    events = create_events()
    events["submit"]["contract"]["max_staleness"] = max_staleness
    missed = {"mode": mode, "version": 2, "first_id": 20, "start": 1.6, "end": 1.9}
    events["missed"] = events["append"] | missed
    assert (check_events(events) == []) == is_valid


def test_reports_reuse_of_revoked_step_outside_its_terms():
    events = create_events()
    contract = events["submit"]["contract"] | {"reuse": {"purposes": ["other"]}}
    events["origin"] = events["submit"] | {"key": "o", "contract_id": "o", "contract": contract}
    events["status"] = create_call("status", 11, key="k", origins=["o"])
    events["revoke"] = create_call("revoke", 6, kind="contract_id", name="o")
    text = "\n".join(check_events(events))
    assert "delivered after bank_01 revoked contract_id=o" in text
    assert "reused o for a purpose outside its terms" in text


def test_reports_result_of_a_revoked_attached_run():
    events = create_events()
    events["origin"] = events["submit"] | {"key": "o", "contract_id": "o"}
    events["submit"]["origin_key"] = "o"
    events["revoke"] = create_call("revoke", 6, kind="contract_id", name="o")
    text = "\n".join(check_events(events))
    assert "P2 k (rows): a result was delivered after bank_01 revoked contract_id=o" in text
    assert "P4 k (rows): the outcome" in text  # It lacks the filter by the frame.
