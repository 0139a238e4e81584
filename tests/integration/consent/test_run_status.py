"""A status names what a run waits for and where its time went, and metrics show the same."""

import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from consentry.client.profile import load_profile
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    create_contract,
    create_policy,
    wait_until,
)
from tests.support.api.http_client import send_request

ENDLESS_SQL = """
    WITH RECURSIVE r(n, a) AS (
        SELECT 1::BIGINT, account_id FROM alliance.transactions UNION ALL SELECT n + 1, a FROM r
    ) SELECT max(n) FROM r
"""


def wait_for_reasons(run, expected):
    wait_until(lambda: run.get_status().wait_reasons == expected)


def test_timings_list_every_phase_and_fit_in_the_elapsed_time(analyst):
    started_at = time.monotonic()
    status = analyst.submit(create_contract()).wait(TIMEOUT_SECONDS)
    elapsed_seconds = time.monotonic() - started_at
    assert list(status.timings) == [
        *("planning", "approval", "placement", "dispatch", "admission_queue", "permits"),
        *("disk_queue", "transfer", "memory_queue", "worker_queue", "compute", "store"),
    ]
    assert all(status.timings[phase] > 0 for phase in ("permits", "transfer", "compute"))
    assert sum(status.timings.values()) <= elapsed_seconds + 0.01
    assert status.wait_reasons == {}


def test_metrics_count_outcomes_phases_and_deliveries(create_alliance):
    alliance = create_alliance(bank_count=4, nodes_per_bank=1, policy=create_policy())
    analyst = alliance.connect("bank_01")
    analyst.submit(create_contract()).fetch_result(TIMEOUT_SECONDS)
    analyst.submit(create_contract(purpose="review")).cancel()
    profile = load_profile(alliance.get_profile_path("bank_01", "admin"))
    text = send_request(profile, "GET", "/v1/metrics").data.decode()
    values = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert values["consentry_runs_total", "ready"] == 1
    assert values["consentry_runs_total", "cancelled"] == 1
    assert values["consentry_run_phase_seconds_total", "transfer"] > 0
    assert values["consentry_delivery_seconds_count",] == 1


def test_status_names_a_review(analyst, apply_policy):
    apply_policy("bank_03", rules=[])
    run = analyst.submit(create_contract())
    wait_for_reasons(run, {"bank_03": "review"})
    with pytest.raises(TimeoutError, match=r"bank_03 \(an officer's review\)"):
        run.wait(0.01)
    run.cancel()


def test_status_names_a_computation(analyst):
    run = analyst.submit(create_contract(sql=ENDLESS_SQL, parameters={}))
    wait_for_reasons(run, {"bank_04": "computation"})
    run.cancel()


@pytest.mark.parametrize("removed", ["bank_01", "bank_04"], ids=["requester", "escrow"])
def test_status_names_a_missing_roster_entry(alliance, analyst, removed):
    admin = alliance.connect("bank_03", "admin")
    entries = [entry for entry in admin.get_roster().entries if entry.member.name == removed]
    admin.remove_member(removed)
    try:
        run = analyst.submit(create_contract())
        wait_for_reasons(run, {"bank_03": "roster"})
    finally:
        admin.add_members(entries)
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows > 0
