"""Contracts and assertions that the consent tests share."""

import time
import uuid

import pytest

import consentry
from consentry.devtools.pooled import find_difference

OWNERS = ["bank_01", "bank_02", "bank_03"]
TIMEOUT_SECONDS = 60
TOTALS_SQL = """
    SELECT channel, count(*) AS transfer_count, sum(amount) AS total
    FROM alliance.transactions WHERE amount >= $min_amount GROUP BY channel ORDER BY channel
"""


def create_policy(**fields):
    """Purposes that start with `fraud` are approved by rule; others go to an officer."""
    rules = [{"name": "fraud", "when": 'contract.purpose.startsWith("fraud")', "action": "approve"}]
    return {"trusted_escrows": ["*"], "host_for": ["*"], "rules": rules, **fields}


def apply_as_both_officers(alliance, bank, policy):
    try:
        alliance.connect(bank, "officer").apply_policy(policy)
    except consentry.PolicyPendingError:
        alliance.connect(bank, "officer_2").apply_policy(policy)


def create_purpose(prefix="fraud"):
    return f"{prefix}_{uuid.uuid4().hex[:8]}"


def create_contract(**fields):
    return {
        "title": "Totals by channel",
        "purpose": "fraud_investigation",
        "owners": OWNERS,
        "escrows": ["bank_04"],
        "parameters": {"min_amount": 10},
        "sql": TOTALS_SQL,
        **fields,
    }


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := predicate()):
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)
    return value


def wait_for_review(officer, run):
    wait_until(lambda: run.contract_id in [item.contract_id for item in officer.list_pending()])


def assert_pooled_result(analyst, pooled, contract):
    run = analyst.submit(contract)
    result = run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    assert find_difference(result, pooled.run_contract(contract)) is None
    return run


def assert_refused(run, reason, member=None):
    with pytest.raises(consentry.RefusedError) as exception_info:
        run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    error = exception_info.value
    assert error.reason == reason, error
    assert member in (None, error.member)
    return error


def list_releases(alliance, run, banks=OWNERS):
    return [
        record
        for bank in banks
        for record in alliance.connect(bank, "auditor").iter_audit_records(
            contract_id=run.contract_id, kind="release"
        )
    ]
