"""A status or error that cannot know says so, and names the member that did not answer."""

import datetime
import threading
from contextlib import contextmanager

import pyarrow
import pytest

import consentry
import consentry.dbapi
from consentry.model.errors import NotFoundError
from tests.support.alliances import TIMEOUT_SECONDS, create_policy

RULE = {**create_policy()["rules"][0], "allow_standing": True}
IBANS = ["DE89370400440532013000", "NL91ABNA0417164300"]


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy(rules=[RULE])
    )
    rows = {
        "account_id": [1_000_000_001, 3_000_000_001],
        "iban": IBANS,
        "booked_at": [datetime.datetime(2026, 1, 1), datetime.datetime(2026, 12, 1)],
    }
    alliance.connect("bank_02", "admin").load_table("payments", pyarrow.table(rows))
    return alliance


@pytest.fixture
def analyst(alliance):
    return alliance.connect("bank_01")


@pytest.fixture
def set_conditions(alliance):
    """Return a function that adds conditions to the owner's rule for the duration of a test."""

    def apply_conditions(**conditions):
        policy = create_policy(rules=[{**RULE, "conditions": conditions}])
        alliance.connect("bank_02", "officer").apply_policy(policy)

    yield apply_conditions
    apply_conditions()


def create_contract(sql="SELECT iban FROM bank_02.payments", **fields):
    return {"purpose": "fraud", "owners": ["bank_02"], "escrows": ["bank_03"], "sql": sql, **fields}


def finish_run(analyst, contract):
    run = analyst.submit(contract)
    run.fetch_result(TIMEOUT_SECONDS)
    return run


@contextmanager
def pause_member(alliance, member, seconds_max):
    """Yield an event that is set when `member` resumes, after at most `seconds_max`."""
    has_resumed = threading.Event()

    def resume_member():
        has_resumed.set()
        alliance.resume_node(member, 0)

    timer = threading.Timer(seconds_max, resume_member)
    alliance.pause_node(member, 0)
    timer.start()
    try:
        yield has_resumed
    finally:
        timer.cancel()
        resume_member()


def test_result_over_a_lowered_row_limit_does_not_read_ready(analyst, set_conditions):
    run = finish_run(analyst, create_contract())
    set_conditions(max_result_rows=1)
    current_state = run.get_status().current_state
    with pytest.raises(consentry.RefusedError):
        run.fetch_result(TIMEOUT_SECONDS)
    assert current_state == "policy_violation"


def test_revoked_result_does_not_read_ready_while_its_owner_is_silent(alliance, analyst):
    run = finish_run(analyst, create_contract())
    alliance.connect("bank_02", "officer").revoke(contract_id=run.contract_id)
    with pause_member(alliance, "bank_02", TIMEOUT_SECONDS):
        status = run.get_status()
        [listed] = analyst.list_runs(search=run.run_id)
    assert status.wait_reasons == listed.status.wait_reasons == {"bank_02": "outage"}
    status = run.get_status()
    assert (status.current_state, status.waiting_for) == ("revoked", ())


def test_recipient_iterates_runs_while_the_requester_is_silent(alliance, analyst):
    contract = create_contract(
        "SELECT $value AS value, count(*) FROM bank_01.events",
        owners=["bank_01"],
        recipients=["bank_01", "bank_02"],
        parameters={"value": 1},
        run_parameters={"value": {"min": 0}},
    )
    alliance.connect("bank_01", "admin").load_table("events", pyarrow.table({"id": [1]}))
    run = finish_run(analyst, contract)
    with pause_member(alliance, "bank_01", 5):
        runs = alliance.connect("bank_02").iter_runs(run.contract_id, None, TIMEOUT_SECONDS)
        assert next(runs).run_id == run.run_id


def test_result_within_a_lowered_row_limit_reads_ready(analyst, set_conditions):
    run = finish_run(analyst, create_contract())
    set_conditions(max_result_rows=2)
    status = run.get_status()
    assert (status.current_state, status.waiting_for) == ("ready", ())
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 2


@pytest.mark.parametrize("row_count_max", [1, 2])
def test_only_a_recipient_learns_whether_a_result_exceeds_a_row_limit(
    alliance, analyst, set_conditions, row_count_max
):
    run = finish_run(analyst, create_contract())
    set_conditions(max_result_rows=row_count_max)
    status = alliance.connect("bank_01", "officer").get_run(run.run_id).get_status()
    assert (status.fetch_refusal, status.wait_reasons) == (None, {"bank_02": "approval"})


def test_ready_run_names_its_silent_escrow(alliance, analyst):
    run = finish_run(analyst, create_contract())
    with pause_member(alliance, "bank_03", TIMEOUT_SECONDS):
        assert run.get_status().wait_reasons == {"bank_03": "outage"}


def test_schedule_names_its_silent_approver(alliance, analyst):
    start = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=1)
    sql = "SELECT count(*) FROM bank_02.payments WHERE booked_at < $window_end"
    schedule = {"every": "1d", "start": start}
    run = finish_run(analyst, create_contract(sql, valid_for="30d", schedule=schedule))
    with pause_member(alliance, "bank_02", TIMEOUT_SECONDS):
        assert analyst.list_schedules()[0].message.startswith("bank_02 did not confirm")
    assert analyst.list_schedules()[0].message == ""
    analyst.stop_schedule(run.contract_id)


def test_contract_is_missing_only_if_every_member_has_answered(alliance, analyst):
    with (
        pause_member(alliance, "bank_02", TIMEOUT_SECONDS),
        pytest.raises(TimeoutError, match="bank_02 did not answer"),
    ):
        next(analyst.iter_runs("0" * 64, None, 5))
    with pytest.raises(NotFoundError):
        next(analyst.iter_runs("0" * 64, None, TIMEOUT_SECONDS))


def test_explanation_names_the_escrow_that_was_not_asked_for_saved_steps(alliance, analyst):
    assert "did not answer" not in " ".join(analyst.explain(create_contract()).summary)
    with pause_member(alliance, "bank_03", TIMEOUT_SECONDS):
        assert "bank_03 did not answer" in analyst.explain(create_contract()).summary[-1]
