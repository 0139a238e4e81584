"""Quotas delay or refuse runs, and end no approval."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pyarrow as pa
import pytest

import consentry
from tests.support.alliances import TIMEOUT_SECONDS, assert_refused, create_policy, wait_until

RULE = {"name": "all", "when": "true", "action": "approve", "allow_standing": True}
OWNERS, ESCROWS = ["bank_02", "bank_03"], ["bank_04", "bank_05"]
HOURLY = {"every": "1h", "start": "2026-01-01"}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = create_policy(rules=[RULE])
    alliance = create_module_alliance(
        bank_count=5, nodes_per_bank=1, synthetic_row_count=0, policy=policy
    )
    rows = pa.table({"id": [number * 2654435761 % 2**40 for number in range(20_000)]})
    for owner in OWNERS:
        alliance.connect(owner, "admin").load_table("payments", rows)
    return alliance


@pytest.fixture
def set_quotas(alliance):
    banks = []

    def apply(bank, *quotas):
        banks.append(bank)
        alliance.connect(bank, "officer").apply_policy(create_policy(rules=[RULE], quotas=quotas))

    yield apply
    for bank in set(banks):
        apply(bank)


def submit(alliance, requester, sql="SELECT count(*) FROM alliance.payments", **fields):
    terms = {"purpose": "fraud", "owners": OWNERS, "escrows": ESCROWS[:1], "sql": sql}
    return alliance.connect(requester).submit(terms | fields)


def assert_ready(run):
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows
    return run


def wait_for_quota(run, member):
    wait_until(lambda: run.get_status().wait_reasons.get(member) == "quota")


def test_each_requester_has_its_own_count_of_proposals(alliance, set_quotas):
    quotas = {"requester": "bank_05"}, {"requester": "*", "max_proposals_per_hour": 2}
    set_quotas("bank_02", *quotas)
    first, _ = (assert_ready(submit(alliance, "bank_01", max_runs=2)) for _ in range(2))
    error = assert_refused(submit(alliance, "bank_01"), "quota_exceeded", "bank_02")
    assert "max_proposals_per_hour of 2" in str(error)
    assert_refused(alliance.connect("bank_01").start_run(first.contract_id), "quota_exceeded")
    window = submit(alliance, "bank_01", schedule=HOURLY, max_runs=1)
    wait_for_quota(window, "bank_02")
    for requester in ("bank_04", "bank_05", "bank_05", "bank_05"):
        assert_ready(submit(alliance, requester))
    alliance.kill_node("bank_02", 0)
    alliance.restart_node("bank_02", 0)
    assert_refused(submit(alliance, "bank_01"), "quota_exceeded", "bank_02")
    assert_ready(first)
    alliance.connect("bank_02", "officer").revoke(contract_id=first.contract_id)
    set_quotas("bank_02")
    assert_ready(window)


def test_released_bytes_count_from_before_the_quota(alliance, set_quotas):
    sql = "SELECT id FROM bank_03.payments"
    first = assert_ready(submit(alliance, "bank_02", sql))
    set_quotas("bank_03", {"max_released_bytes_per_day": "10kB"})
    error = assert_refused(submit(alliance, "bank_02"), "quota_exceeded", "bank_03")
    assert "max_released_bytes_per_day" in str(error)
    assert_ready(submit(alliance, "bank_03", sql))
    assert_refused(submit(alliance, "bank_03"), "quota_exceeded", "bank_03")
    assert_ready(first)


def test_max_running_delays_runs_until_each_has_its_turn(alliance, set_quotas):
    for owner in OWNERS:
        set_quotas(owner, {"requester": "bank_05", "max_running": 1})
    endless = "SELECT count(*) FROM alliance.payments, range(1000000000) r(n) WHERE hash(n, id) = 1"
    blocker = submit(alliance, "bank_05", endless)
    wait_until(lambda: "computation" in blocker.get_status().wait_reasons.values())
    runs = [submit(alliance, "bank_05") for _ in range(6)]
    for run in runs:
        wait_until(lambda run=run: "quota" in run.get_status().wait_reasons.values())
    assert_ready(submit(alliance, "bank_01", escrows=ESCROWS[1:]))
    blocker.cancel()
    run_ids = {assert_ready(run).run_id for run in runs}
    releases = [
        (item.time, item.details["closed_at"])
        for item in alliance.connect("bank_02", "auditor").iter_audit_records(kind="release")
        if item.run_id in run_ids
    ]
    assert len(releases) == len(runs)
    assert all(a[1] <= b[0] for a, b in itertools.pairwise(sorted(releases)))


def test_escrow_declines_a_requester_at_its_stored_bytes(alliance, set_quotas):
    set_quotas("bank_05", {"requester": "bank_04", "max_stored_bytes": "10kB"})
    first = assert_ready(submit(alliance, "bank_04", "FROM alliance.payments", escrows=["bank_05"]))
    assert_refused(submit(alliance, "bank_04", escrows=["bank_05"]), "quota_exceeded", "bank_05")
    other = assert_ready(submit(alliance, "bank_04", escrows=["bank_05", "bank_01"]))
    assert other.get_status().escrow == "bank_01"
    window = submit(alliance, "bank_04", escrows=["bank_05"], schedule=HOURLY, max_runs=1)
    wait_for_quota(window, "bank_05")
    assert_ready(first)
    alliance.connect("bank_05", "admin").evict_hosted_objects(requester="bank_04")
    assert_ready(window)


@pytest.mark.parametrize(
    ("quotas", "expected_text"),
    [
        ([{"max_running": 0}], "max_running"),
        ([{"max_stored_bytes": "lots"}], "such as 500MB"),
        ([{"max_runing": 1}], "did you mean 'max_running'"),
        ([{"requester": "bank_09"}], "bank_09"),
        ([{"requester": "*"}, {"requester": "bank_01"}], "earlier entry"),
    ],
)
def test_invalid_quota_is_refused(set_quotas, quotas, expected_text):
    with pytest.raises(consentry.InvalidPolicyError, match=expected_text):
        set_quotas("bank_02", *quotas)


def test_concurrent_runs_with_long_texts_exceed_the_released_bytes_by_one_run(alliance, set_quotas):
    notes = [Random(index).randbytes(500).hex() for index in range(1000)]
    alliance.connect("bank_02", "admin").load_table("notes", pa.table({"note": notes}))
    set_quotas("bank_02", {"requester": "bank_03", "max_released_bytes_per_day": "1200kB"})

    def run_analysis(index):
        sql = f"FROM bank_02.notes WHERE note <> '{index}'"
        return submit(alliance, "bank_03", sql, owners=["bank_02"]).wait(TIMEOUT_SECONDS)

    with ThreadPoolExecutor(20) as executor:
        statuses = list(executor.map(run_analysis, range(20)))
    run_ids = {item.run_id for item in statuses}
    releases = alliance.connect("bank_02", "auditor").iter_audit_records(kind="release")
    sizes = [item.byte_count for item in releases if item.run_id in run_ids]
    assert 0 < sum(sizes) < 1_200_000 + max(sizes)
    assert {item.reason for item in statuses} == {None, "quota_exceeded"}
