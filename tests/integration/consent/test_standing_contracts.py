"""Standing contracts: one approval, and one ordinary child contract for each run."""

import itertools
import json
import time
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import consentry
from consentry.cli.main import main
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_policy,
    create_purpose,
    list_releases,
    wait_for_review,
    wait_until,
)

OWNERS = ["bank_01", "bank_02"]
START = datetime(2026, 1, 1)
HOUR = timedelta(hours=1)
RULE = {"name": "monitors", "when": 'contract.purpose.startsWith("fraud")', "action": "approve"}
STANDING_RULE = RULE | {"allow_standing": True}
HOURLY = {"every": "1h", "start": START}
_table_numbers = itertools.count()


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = create_policy(rules=[STANDING_RULE])
    alliance = create_module_alliance(
        bank_count=4, nodes_per_bank=1, synthetic_row_count=0, policy=policy
    )
    for owner in OWNERS:
        alliance.connect(owner, "admin").load_table("payments", create_rows(range(12)))
    return alliance


@pytest.fixture
def apply_rules(alliance):
    def apply(*rules, **fields):
        alliance.connect("bank_02", "officer").apply_policy(create_policy(rules=rules, **fields))

    yield apply
    apply(STANDING_RULE)


@pytest.fixture
def officer(alliance):
    return alliance.connect("bank_02", "officer")


def create_rows(hours):
    """Hour n has one payment, of 100 n."""
    times = [START + hour * HOUR + HOUR / 2 for hour in hours]
    return pa.table({"booked_at": times, "amount": [100 * hour for hour in hours]})


def create_contract(table="payments", **fields):
    window = "AND booked_at >= $window_start AND booked_at < $window_end" * ("schedule" in fields)
    return {
        "title": "Large payments",
        "purpose": "fraud_investigation",
        "owners": OWNERS,
        "escrows": ["bank_03"],
        "parameters": {"min_amount": 0},
        "sql": "SELECT coalesce(sum(amount), 0)::BIGINT AS total "
        f"FROM alliance.{table} WHERE amount >= $min_amount {window}",
        **fields,
    }


def create_on_demand(**fields):
    limits = {"run_parameters": {"min_amount": {"min": 900}}, "parameters": {"min_amount": 1000}}
    return create_contract(**limits | fields)


def fetch_total(run):
    return run.fetch_result(TIMEOUT_SECONDS)["total"][0].as_py()


def get_schedule(client, contract_id):
    return next(item for item in client.list_schedules() if item.contract_id == contract_id)


def wait_for_reason(run, member, reason):
    wait_until(lambda: run.get_status().wait_reasons.get(member) == reason)


def test_each_window_has_one_run_in_order(analyst):
    first = analyst.submit(
        create_contract(schedule=HOURLY | {"window": "2h"}, max_runs=9, valid_for="365d")
    )
    runs = list(analyst.iter_runs(first.contract_id, timeout_seconds=TIMEOUT_SECONDS))
    assert runs[0].run_id == first.run_id
    assert {run.contract_id for run in runs} == {first.contract_id}
    assert [run.parameters for run in runs] == [
        {"min_amount": 0, "window_start": end - 2 * HOUR, "window_end": end}
        for end in (START + hour * HOUR for hour in range(1, 10))
    ]
    assert list(map(fetch_total, runs)) == [0, *(200 * (2 * hour - 1) for hour in range(1, 9))]
    later = analyst.iter_runs(first.contract_id, after=runs[6].run_id)
    assert [run.run_id for run in later] == [run.run_id for run in runs[7:]]
    schedule = get_schedule(analyst, first.contract_id)
    assert (schedule.state, schedule.run_count) == ("finished", 9)
    assert len(analyst.list_runs(search=first.contract_id)) == 9


def test_live_schedule_runs_after_each_window_until_it_is_stopped(analyst):
    submitted_at = time.time()
    first = analyst.submit(create_contract(schedule={"every": "1s"}))
    runs = list(itertools.islice(analyst.iter_runs(first.contract_id), 3))
    assert analyst.stop_schedule(first.contract_id).state == "stopped"
    runs += analyst.iter_runs(first.contract_id, after=runs[-1].run_id)
    ends = [run.parameters["window_end"].replace(tzinfo=UTC).timestamp() for run in runs]
    assert ends[0] > submitted_at
    assert ends == [ends[0] + index for index in range(len(ends))]
    for run, end in zip(runs, ends, strict=True):
        events = run.wait(TIMEOUT_SECONDS).events
        assert next(item.time for item in events if item.name == "executing") >= end
    time.sleep(1.5)
    assert analyst.stop_schedule(first.contract_id).run_count == len(runs)


def test_officer_reviews_once_before_the_first_window_ends(alliance, analyst, officer, apply_rules):
    apply_rules(RULE)
    first = analyst.submit(create_on_demand(schedule={"every": "52w"}, valid_for="365d"))
    wait_for_review(officer, first)
    info = officer.get_contract(first.contract_id)
    assert "does not set allow_standing" in info.message
    assert "$min_amount" in info.flows[0].row_filter
    assert "$window_end" in info.flows[0].row_filter
    for text in ("every 364 days", "$min_amount: at least 900", "most that can leave", "10,001"):
        assert text in " ".join(info.summary)
    officer.approve(first.contract_id)
    wait_for_reason(first, "bank_01", "window")
    run = analyst.start_run(first.contract_id, parameters={"min_amount": 950})
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    assert run.parameters["window_end"] == first.parameters["window_start"]
    assert not officer.list_pending()
    listed = [item.contract_id for item in officer.list_contracts()]
    assert first.contract_id in listed
    assert run.status.child_contract_id not in listed
    with pytest.raises(consentry.PermissionDeniedError, match="decide that one"):
        officer.approve(run.status.child_contract_id)
    with pytest.raises(consentry.PermissionDeniedError):
        alliance.connect("bank_01", "auditor").stop_schedule(first.contract_id)
    alliance.connect("bank_01", "officer").stop_schedule(first.contract_id)
    assert_refused(first, "cancelled")


def test_run_chooses_values_within_the_limits(analyst):
    first = analyst.submit(create_on_demand(max_runs=4))
    assert fetch_total(first) == 2 * 2100
    run = analyst.start_run(first.contract_id, "key", parameters={"min_amount": 900})
    assert (run.parameters, fetch_total(run)) == ({"min_amount": 900}, 2 * 3000)
    repeated = analyst.start_run(first.contract_id, "key", parameters={"min_amount": 900})
    assert repeated.run_id == run.run_id
    with pytest.raises(consentry.ConflictError):
        analyst.start_run(first.contract_id, "key", parameters={"min_amount": 901})
    for values in ({"min_amount": 899}, {"min_amount": "0"}, {"min_amount": None}, {"other": 1}):
        with pytest.raises(consentry.InvalidContractError, match=next(iter(values))):
            analyst.start_run(first.contract_id, parameters=values)
    with pytest.raises(TimeoutError):
        next(analyst.iter_runs(first.contract_id, after=run.run_id, timeout_seconds=0.1))
    assert (
        fetch_total(analyst.start_run(first.contract_id, parameters={"MIN_amount": 1000.5})) == 2200
    )
    assert fetch_total(analyst.start_run(first.contract_id)) == 2 * 2100
    assert_refused(analyst.start_run(first.contract_id), "run_limit_reached")
    assert len(list(analyst.iter_runs(first.contract_id))) == 5


@pytest.mark.parametrize("fields", [{}, {"schedule": HOURLY, "max_runs": 1}])
def test_only_run_parameters_can_be_chosen(analyst, fields):
    first = analyst.submit(create_contract(**fields))
    with pytest.raises(consentry.InvalidContractError, match="run_parameters"):
        analyst.start_run(first.contract_id, parameters={"min_amount": 5})


def test_rule_approval_needs_the_policy_to_approve_each_value(analyst, apply_rules):
    apply_rules(STANDING_RULE | {"when": "contract.parameters.min_amount >= 1000"})
    first = analyst.submit(create_on_demand())
    assert fetch_total(first) == 4200
    run = analyst.start_run(first.contract_id, parameters={"min_amount": 950})
    assert "parameter values" in str(assert_refused(run, "policy_violation", "bank_02"))
    assert fetch_total(analyst.start_run(first.contract_id)) == 4200


def test_officers_approval_has_its_conditions_and_yields_to_a_reject_rule(
    analyst, officer, apply_rules
):
    apply_rules({"name": "low", "when": "contract.parameters.min_amount < 910", "action": "reject"})
    sql = "SELECT amount FROM bank_02.payments WHERE amount >= $min_amount"
    limits = {"run_parameters": {"min_amount": {"min": 900}}, "parameters": {"min_amount": 1100}}
    first = analyst.submit(create_contract(sql=sql, **limits))
    wait_for_review(officer, first)
    officer.approve(first.contract_id, conditions={"max_result_rows": 1})
    assert first.fetch_result(TIMEOUT_SECONDS).num_rows == 1

    def start_run(amount):
        return analyst.start_run(first.contract_id, parameters={"min_amount": amount})

    assert start_run(1050).fetch_result(TIMEOUT_SECONDS).num_rows == 1
    assert_refused(start_run(950), "postcondition_failed")
    assert_refused(start_run(905), "policy_violation", "bank_02")


def test_policy_that_refuses_the_parent_stops_each_child(analyst, apply_rules):
    first = analyst.submit(create_on_demand())
    run = analyst.start_run(first.contract_id, parameters={"min_amount": 1100})
    assert fetch_total(run) == 2200
    apply_rules(STANDING_RULE | {"when": "contract.parameters.min_amount > 1000"})
    assert_refused(run, "policy_violation", "bank_02")
    apply_rules(STANDING_RULE)
    assert_refused(run, "policy_violation", "bank_02")
    assert_refused(analyst.start_run(first.contract_id), "policy_violation", "bank_02")


def test_refused_fetch_ends_a_parent_that_the_policy_refuses_too(analyst, apply_rules):
    first = analyst.submit(create_on_demand())
    fetch_total(first)
    apply_rules()
    assert_refused(first, "policy_violation", "bank_02")
    apply_rules(STANDING_RULE)
    assert_refused(analyst.start_run(first.contract_id), "policy_violation", "bank_02")


def test_further_run_of_an_ordinary_contract_names_its_user(alliance, analyst, officer):
    first = analyst.submit(create_contract(recipients=["bank_01"], max_runs=2))
    fetch_total(first)
    with connect_new_analyst(alliance, "deputy") as (deputy, _):
        fetch_total(run := deputy.start_run(first.contract_id))
    releases = officer.iter_audit_records(kind="release", contract_id=first.contract_id)
    assert {r.contract.requester for r in releases if r.run_id == run.run_id} == {"bank_01/deputy"}
    escrow = alliance.connect("bank_03", "auditor")
    deliveries = escrow.iter_audit_records(kind="delivery", contract_id=first.contract_id)
    assert {r.contract.requester for r in deliveries} == {"bank_01/analyst", "bank_01/deputy"}
    usage = officer.iter_audit_records(kind="release", contract_id=first.contract_id)
    assert {r.contract.requester for r in usage if r.run_id == first.run_id} == {"bank_01/analyst"}


@pytest.mark.parametrize(
    "fields",
    [{"action": "reject"}, {"action": "review"}, {"conditions": {"max_result_rows": 5}}],
    ids=["reject", "review", "conditions"],
)
def test_rules_see_the_user_of_a_further_run(alliance, analyst, apply_rules, fields):
    name = f"intern_{next(_table_numbers)}"
    rule = RULE | {"name": "interns", "when": f'contract.requester_user == "{name}"'} | fields
    first = analyst.submit(create_contract(recipients=["bank_01"], max_runs=4))
    fetch_total(first)
    with connect_new_analyst(alliance, name) as (intern, _):
        fetch_total(earlier := intern.start_run(first.contract_id))
        apply_rules(rule, STANDING_RULE)
        assert_refused(run := intern.start_run(first.contract_id), "policy_violation", "bank_02")
        assert run.run_id not in {item.run_id for item in list_releases(alliance, run, ["bank_02"])}
        assert_refused(earlier, "policy_violation", "bank_02")
        assert fetch_total(first) == fetch_total(analyst.start_run(first.contract_id))
        apply_rules(STANDING_RULE)
        assert_refused(earlier, "policy_violation", "bank_02")


def test_revocation_of_the_parent_ends_its_results_and_its_schedule(alliance, analyst, officer):
    first = analyst.submit(create_contract(schedule={"every": "1s"}))
    runs = list(itertools.islice(analyst.iter_runs(first.contract_id), 2))
    assert list(map(fetch_total, runs)) == [0, 0]
    assert officer.revoke(contract_id=first.contract_id).covered.contract_count == 1
    release_count = len(list_releases(alliance, first, ["bank_02"]))
    runs = list(analyst.iter_runs(first.contract_id, timeout_seconds=TIMEOUT_SECONDS))
    for run in runs:
        assert_refused(run, "revoked", "bank_02")
    assert get_schedule(analyst, first.contract_id).state == "refused"
    assert len(list_releases(alliance, first, ["bank_02"])) == release_count >= 2
    child_ids = {first.contract_id, *(run.status.child_contract_id for run in runs)}
    wait_until(lambda: child_ids.isdisjoint(item.contract_id for item in officer.list_holdings()))


def test_reinstatement_does_not_revive_the_parent(analyst, officer):
    first = analyst.submit(create_on_demand(purpose=(purpose := create_purpose())))
    assert fetch_total(first) == 4200
    officer.revoke(purpose=purpose)
    officer.reinstate(purpose=purpose)
    assert_refused(analyst.start_run(first.contract_id), "revoked", "bank_02")


def test_rejection_ends_the_schedule(analyst, officer, apply_rules):
    apply_rules()
    first = analyst.submit(create_contract(schedule=HOURLY))
    wait_for_review(officer, first)
    officer.reject(first.contract_id, "too broad")
    for run in analyst.iter_runs(first.contract_id, timeout_seconds=TIMEOUT_SECONDS):
        assert_refused(run, "rejected", "bank_02")
    assert "too broad" in get_schedule(analyst, first.contract_id).message


def test_window_waits_until_each_table_is_complete(alliance, analyst):
    table = f"live_{next(_table_numbers)}"

    def load_hours(owner, hours, **options):
        alliance.connect(owner, "admin").load_table(table, create_rows(hours), **options)

    load_hours("bank_01", range(4))
    load_hours("bank_02", range(2), complete_through=START + 2 * HOUR)
    first = analyst.submit(create_contract(table, schedule=HOURLY, max_runs=4, max_staleness="1h"))
    runs = list(analyst.iter_runs(first.contract_id, timeout_seconds=TIMEOUT_SECONDS))
    assert list(map(fetch_total, runs[:2])) == [0, 200]
    wait_for_reason(runs[2], "bank_02", "complete_through")
    load_hours("bank_02", [2], mode="append", complete_through=START + 3 * HOUR)
    assert fetch_total(runs[2]) == 400
    assert runs[3].get_status().wait_reasons == {"bank_02": "complete_through"}
    load_hours("bank_02", [3], mode="append", complete_through=START + 4 * HOUR)
    assert fetch_total(runs[3]) == 600


def test_stale_pin_never_overrides_complete_through(alliance, analyst):
    table, admin = f"live_{next(_table_numbers)}", alliance.connect("bank_02", "admin")
    admin.load_table(table, create_rows([0]), complete_through=START + HOUR)
    step = f"WITH rows AS (FROM bank_02.{table} JOIN bank_02.payments USING (booked_at, amount)) "
    total = step + "SELECT sum(amount)::BIGINT AS total FROM rows"
    terms = {"owners": ["bank_02"], "parameters": {}}
    assert (
        fetch_total(analyst.submit(create_contract(sql=total, reuse={"save": ["rows"]}, **terms)))
        == 0
    )
    admin.load_table(table, create_rows([1]), mode="append", complete_through=START + 2 * HOUR)
    assert fetch_total(analyst.submit(create_contract(sql=total, max_staleness="1h", **terms))) == 0
    first = analyst.submit(
        create_contract(sql=total, schedule=HOURLY, max_runs=2, max_staleness="1h", **terms)
    )
    assert list(map(fetch_total, analyst.iter_runs(first.contract_id))) == [0, 100]


def test_schema_change_that_alters_the_meaning_refuses_later_runs(alliance, analyst):
    table, admin = f"live_{next(_table_numbers)}", alliance.connect("bank_02", "admin")
    admin.load_table(table, create_rows([10]))
    sql = f"SELECT * FROM bank_02.{table} WHERE amount >= $min_amount"
    first = analyst.submit(create_on_demand(sql=sql))
    assert first.fetch_result(TIMEOUT_SECONDS).num_columns == 2
    admin.add_column(table, "note", "VARCHAR")
    assert_refused(analyst.start_run(first.contract_id), "input_unavailable", "bank_02")


def test_children_expire_with_the_parent(analyst):
    first = analyst.submit(create_on_demand(valid_for="3s"))
    wait_until(lambda: first.get_status().current_state == "expired")
    assert_refused(analyst.start_run(first.contract_id), "expired")


def test_window_waits_for_an_absent_bank_and_rerun_leaves_it_out(alliance, analyst):
    first = analyst.submit(create_contract(schedule={"every": "1s"}))
    fetch_total(first)
    alliance.kill_node("bank_02", 0)
    try:
        time.sleep(7)
        count = get_schedule(analyst, first.contract_id).run_count
        runs = list(itertools.islice(analyst.iter_runs(first.contract_id), count))
        assert sum(not run.status.is_finished for run in runs) == 4
        copy = analyst.rerun(runs[-1].run_id, without=["bank_02"])
        assert fetch_total(copy) == 0
        assert copy.parameters == runs[-1].parameters
        assert copy.contract_id != first.contract_id
        assert copy.status.child_contract_id is None
        with pytest.raises(consentry.InvalidContractError, match="bank_09"):
            analyst.rerun(first.run_id, without=["bank_09"])
    finally:
        alliance.restart_node("bank_02", 0)
    runs += itertools.islice(analyst.iter_runs(first.contract_id, after=runs[-1].run_id), 4)
    analyst.stop_schedule(first.contract_id)
    assert {fetch_total(run) for run in runs} == {0}
    ends = [run.parameters["window_end"] for run in runs]
    assert {b - a for a, b in itertools.pairwise(ends)} == {timedelta(seconds=1)}


def test_schedule_stops_when_its_user_loses_the_analyst_role(alliance):
    admin = alliance.connect("bank_01", "admin")
    tokens = [admin.create_token("carol", ["analyst"]) for _ in range(2)]
    profile = alliance.connect("bank_01").profile
    with consentry.connect(replace(profile, token=tokens[0].token)) as carol:
        contract_id = carol.submit(create_contract(schedule={"every": "1s"})).contract_id
    officer = alliance.connect("bank_01", "officer")
    admin.revoke_token(tokens[0].info.token_id)
    count = get_schedule(officer, contract_id).run_count
    wait_until(lambda: get_schedule(officer, contract_id).run_count > count + 1)
    admin.revoke_token(tokens[1].info.token_id)
    wait_until(lambda: get_schedule(officer, contract_id).state == "stopped")
    assert "analyst role" in get_schedule(officer, contract_id).message
    with pytest.raises(consentry.RefusedError, match="not a recipient"):
        next(alliance.connect("bank_01").iter_runs(contract_id))


@contextmanager
def connect_new_analyst(alliance, name):
    """Yield the client of a new user, and a function that revokes that user's only token."""
    admin = alliance.connect("bank_01", "admin")
    issued = admin.create_token(name, ["analyst"])
    with consentry.connect(
        replace(alliance.connect("bank_01").profile, token=issued.token)
    ) as user:
        yield user, lambda: admin.revoke_token(issued.info.token_id)


@pytest.mark.parametrize("wait_reason", ["window", "complete_through"])
def test_waiting_window_releases_nothing_after_its_user_has_left(alliance, analyst, wait_reason):
    table, admin = f"feed_{wait_reason}", alliance.connect("bank_02", "admin")
    admin.load_table(table, create_rows([0]), complete_through=START)
    start = datetime.now(UTC) + timedelta(seconds=8) if wait_reason == "window" else START
    if wait_reason == "window":
        admin.load_table(table, create_rows([1]), complete_through=start + timedelta(seconds=2))
    contract = create_contract(
        table,
        owners=["bank_02"],
        schedule={"every": "1s", "start": start},
        recipients=["bank_01"],
        max_runs=1,
    )
    with connect_new_analyst(alliance, f"leaver_{wait_reason}") as (leaver, revoke_token):
        run = analyst.get_run(leaver.submit(contract).run_id)
        wait_until(lambda: wait_reason in run.get_status().wait_reasons.values())
        revoke_token()
    admin.load_table(table, create_rows([2]), complete_through=datetime.now(UTC) + HOUR / 60)
    with pytest.raises(consentry.RefusedError, match="no longer has the analyst role"):
        run.fetch_result(TIMEOUT_SECONDS)
    assert list_releases(alliance, run, ["bank_02"]) == []


@pytest.mark.parametrize("is_reviewed", [False, True])
def test_rules_and_records_name_the_user_who_starts_a_run(
    alliance, analyst, officer, apply_rules, is_reviewed
):
    rule = {"name": "no_intern", "when": 'contract.requester_user == "intern"', "action": "reject"}
    apply_rules(rule, *[STANDING_RULE] * (not is_reviewed))
    first_run = analyst.submit(create_on_demand(recipients=["bank_01"]))
    if is_reviewed:
        wait_for_review(officer, first_run)
        officer.approve(first_run.contract_id)
    fetch_total(first_run)
    with connect_new_analyst(alliance, "intern") as (intern, _):
        run = intern.start_run(first_run.contract_id, parameters={"min_amount": 950})
        with pytest.raises(consentry.RefusedError):
            fetch_total(run)
    with connect_new_analyst(alliance, "colleague") as (colleague, _):
        run = colleague.start_run(first_run.contract_id, parameters={"min_amount": 900})
        assert fetch_total(run) == fetch_total(analyst.get_run(run.run_id)) == 6000
    releases = officer.iter_audit_records(kind="release", contract_id=first_run.contract_id)
    assert {record.run_id: record.contract.requester for record in releases} == {
        first_run.run_id: "bank_01/analyst",
        run.run_id: "bank_01/colleague",
    }


def test_recipient_at_another_member_follows_the_runs(alliance, analyst):
    first = analyst.submit(create_contract(schedule=HOURLY, max_runs=3, recipients=["bank_04"]))
    runs = list(alliance.connect("bank_04").iter_runs(first.contract_id, timeout_seconds=30))
    assert list(map(fetch_total, runs)) == [0, 200, 400]
    assert runs[1].parameters == {"window_start": START + HOUR, "window_end": START + 2 * HOUR}
    with pytest.raises(consentry.RefusedError, match="not a recipient"):
        next(alliance.connect("bank_02").iter_runs(first.contract_id))


def test_audit_trail_has_each_run_under_the_standing_contract(alliance, analyst, tmp_path):
    first = analyst.submit(create_contract(schedule=HOURLY, max_runs=2))
    runs = list(analyst.iter_runs(first.contract_id, timeout_seconds=TIMEOUT_SECONDS))
    list(map(fetch_total, runs))
    releases = list_releases(alliance, first, ["bank_02"])
    assert {item.contract_id for item in releases} == {first.contract_id}
    assert {
        item.run_id: json.loads(item.contract.parameters["window_end"]) for item in releases
    } == {run.run_id: run.parameters["window_end"].isoformat() for run in runs}
    for bank, kind in (
        ("bank_01", "schedule_ended"),
        ("bank_02", "permit"),
        ("bank_03", "delivery"),
    ):
        records = alliance.connect(bank, "auditor").iter_audit_records(
            contract_id=first.contract_id
        )
        assert kind in {item.kind for item in records}


def test_copy_of_a_standing_contract_has_its_terms(analyst):
    contract = create_on_demand(schedule=HOURLY, max_runs=1, valid_for="90d")
    draft = analyst.get_draft(analyst.submit(contract).contract_id)
    assert draft["schedule"] == {
        "every": "1h",
        "window": "1h",
        "start": "2026-01-01T00:00:00+00:00",
    }
    assert (draft["run_parameters"], draft["parameters"]) == (
        {"min_amount": {"min": 900}},
        {"min_amount": 1000},
    )
    assert "at least 900" in " ".join(analyst.explain(draft).summary)


def test_command_line(alliance, analyst):
    def invoke(*arguments):
        profile = str(alliance.get_profile_path("bank_01", "analyst"))
        return CliRunner().invoke(main, arguments, env={"CONSENTRY_PROFILE": profile})

    first = analyst.submit(create_on_demand(schedule={"every": "1d"}, valid_for="7d"))
    assert "Window" in invoke("start", first.contract_id, "--param", "min_amount=950").output
    assert "at least 900" in invoke("start", first.contract_id, "--param", "min_amount=9").output
    assert "active" in invoke("schedule", "list").output
    run = analyst.start_run(first.contract_id)
    assert invoke("rerun", run.run_id, "--without", "bank_02").exit_code == 0
    assert "analyst stopped it" in invoke("schedule", "stop", first.contract_id[:12]).output
