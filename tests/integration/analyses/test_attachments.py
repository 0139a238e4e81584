"""A contract reads private frames and earlier results, and widens no term of either."""

import asyncio
import itertools
import json
import subprocess
import sys
import uuid
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pandas
import pyarrow as pa
import pytest

from consentry import InvalidContractError, RefusedError, connect_async
from consentry.devtools.demo import approve_when_pending
from tests.support.alliances import apply_as_both_officers, create_policy
from tests.support.api.http_client import send_request

OWNERS = ["bank_02", "bank_03"]
TERMS = {"purpose": "fraud_investigation", "owners": OWNERS, "escrows": ["bank_04"]}
JOIN_SQL = (
    "SELECT s.label, sum(p.amount)::BIGINT AS total FROM alliance.payments p "
    "JOIN attached.suspects s USING (account_id) WHERE s.label <> 'cleared' GROUP BY ALL ORDER BY 1"
)
COUNT_SQL = "SELECT count(DISTINCT x) AS value_count FROM attached.origin, alliance.payments"
SUSPECTS = pa.table({"account_id": [1, 2, 3], "label": ["secret_a", "secret_b", "cleared"]})
TOTALS = [{"label": "secret_a", "total": 20}, {"label": "secret_b", "total": 40}]
_table_numbers = itertools.count()


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=5, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for owner in OWNERS:
        load_payments(alliance, owner, "payments")
    return alliance


def load_payments(alliance, owner, name):
    rows = pa.table({"account_id": range(50), "amount": range(0, 500, 10)})
    alliance.connect(owner, "admin").load_table(name, rows)


def submit(alliance, sql, attachments=None, bank="bank_01", **fields):
    return alliance.connect(bank).submit({**TERMS, "sql": sql, **fields}, attachments=attachments)


def fetch_rows(*arguments, **fields):
    return submit(*arguments, **fields).fetch_result().to_pylist()


def list_records(alliance, bank, run, kind):
    auditor = alliance.connect(bank, "auditor")
    return list(auditor.iter_audit_records(kind=kind, contract_id=run.contract_id))


def test_frame_is_logged_by_its_member_and_hidden_from_the_owners(alliance):
    run = submit(alliance, JOIN_SQL, {"Suspects": SUSPECTS.to_pandas()})
    assert run.fetch_result().to_pylist() == TOTALS
    [release] = list_records(alliance, "bank_01", run, "release")
    assert (release.table, release.destination) == ("attached.suspects", "bank_04")
    info = alliance.connect("bank_02", "officer").get_contract(run.contract_id)
    assert "(account_id BIGINT, label VARCHAR) is a frame of 3 rows" in " ".join(info.summary)
    assert "secret" not in repr(info)
    assert not any(c.tables for c in alliance.connect("bank_02").list_catalogs(["bank_01"]))
    other = submit(alliance, JOIN_SQL, {"suspects": SUSPECTS})
    other.wait()
    other_info = alliance.connect("bank_02", "officer").get_contract(other.contract_id)
    assert other_info.contract.attachments[0].checksum != info.contract.attachments[0].checksum
    assert other_info.template_hash == info.template_hash
    assert alliance.connect("bank_01").rerun(run.run_id).fetch_result().to_pylist() == TOTALS
    draft = alliance.connect("bank_01").get_draft(run.contract_id)
    with pytest.raises(InvalidContractError, match="has uploaded no frame"):
        alliance.connect("bank_02").submit(draft)
    records = alliance.connect("bank_01", "auditor").iter_audit_records(table="attached.suspects")
    assert release.key in [record.key for record in records]


def test_template_hash_covers_the_schema_of_a_frame(alliance):
    analyst, contract = alliance.connect("bank_01"), {**TERMS, "sql": JOIN_SQL}
    frames = SUSPECTS, SUSPECTS.append_column("note", pa.array("abc"))
    first, second = (analyst.explain(contract, attachments={"suspects": f}) for f in frames)
    assert first.template_hash != second.template_hash
    assert (first.flows[-1].owner, first.flows[-1].table) == ("bank_01", "attached.suspects")


def test_guard_counts_attached_rows_as_the_requesters(alliance, apply_rule):
    apply_rule("bank_02", {"tables": {"payments": {"min_group_size": 2}}})
    sql = "SELECT sum(weight) FROM bank_02.payments JOIN attached.guesses USING (amount)"
    frame = pa.table({"amount": [10, 20], "weight": [1, 1000]})
    contract = {**TERMS, "sql": sql}
    explanation = alliance.connect("bank_01").explain(contract, attachments={"guesses": frame})
    decision = next(item for item in explanation.expected_decisions if item.member == "bank_02")
    assert decision.action == "review"
    assert "guesses.weight of the requester" in decision.message


def test_standing_contract_has_attachments_and_is_an_origin(alliance):
    fields = {"parameters": {"low": 0}, "run_parameters": {"low": {"min": 0}}}
    sql = "SELECT account_id FROM bank_03.payments JOIN attached.s USING (account_id) "
    analyst = alliance.connect("bank_01")
    first = analyst.submit(
        {**TERMS, "sql": f"{sql} WHERE amount > $low", **fields}, attachments={"s": SUSPECTS}
    )
    for bank in ("bank_01", *OWNERS):
        approve_when_pending(alliance.connect(bank, "officer"), first.contract_id)
    child = analyst.start_run(first.contract_id, parameters={"low": 20})
    derived = submit(alliance, "FROM attached.a", {"a": child}, owners=["bank_02"])
    assert derived.fetch_result().to_pylist() == [{"account_id": 3}]
    alliance.connect("bank_03", "officer").revoke(contract_id=first.contract_id)
    with pytest.raises(RefusedError, match="revoked"):
        derived.fetch_result()


def test_idempotency_key_covers_the_frame(alliance):
    async def submit_twice():
        async with connect_async(alliance.connect("bank_01").profile) as client:
            contract, attachments = {**TERMS, "sql": JOIN_SQL}, {"suspects": SUSPECTS}
            return [await client.submit(contract, "key", attachments=attachments) for _ in "12"]

    first, second = asyncio.run(submit_twice())
    assert first.run_id == second.run_id


def test_frame_and_result_keep_their_values_and_order(alliance):
    frame = pa.table(
        {
            "id": [3, 1, None],
            "amount": pa.array([Decimal("1.50"), None, Decimal("-2.25")]),
            "day": [date(2027, 1, 1), None, date(1, 1, 1)],
            "time": [datetime(2027, 1, 1, 1, tzinfo=UTC), None, None],
            "tags": [["a", None], [], None],
            "key": pa.array([uuid.UUID(int=1).bytes] * 3, pa.uuid()),
        }
    )
    first = submit(alliance, "FROM attached.a", {"a": frame})
    expected = [row | {"key": str(row["key"])} for row in frame.to_pylist()]
    assert first.fetch_result().to_pylist() == expected
    assert fetch_rows(alliance, "FROM attached.a", {"a": first}) == expected
    sql = "SELECT count(*) AS n FROM attached.a, attached.a AS b, attached.e WHERE b.id > $low"
    attachments = {"a": first, "e": frame.slice(0, 1)}
    assert fetch_rows(alliance, sql, attachments, parameters={"low": 1}) == [{"n": 3}]
    assert fetch_rows(alliance, "FROM attached.a", {"a": frame.slice(0, 0)}) == []


def test_column_named_owner_keeps_its_name(alliance):
    first = submit(alliance, "SELECT DISTINCT _owner, 7 AS owner FROM alliance.payments ORDER BY 1")
    sql = "SELECT owner, owner_1 FROM attached.a LIMIT 1"
    assert fetch_rows(alliance, sql, {"a": first}) == [{"owner": 7, "owner_1": "bank_02"}]


def test_command_line_attaches_a_file_and_a_run(alliance, tmp_path):
    first = submit(alliance, "SELECT 2 AS factor")
    (tmp_path / "list.csv").write_text("id,code\n1,007\n")
    sql = "SELECT id * factor AS n, code FROM attached.list, attached.earlier"
    (tmp_path / "contract.json").write_text(json.dumps({**TERMS, "sql": sql}))
    arguments = f"run contract.json --attach list=list.csv --attach-run earlier={first.run_id}"
    command = [sys.executable, "-c", "from consentry.cli.main import main; main()"]
    options = ["-o", "out.csv", "--profile", alliance.get_profile_path("bank_01", "analyst")]
    subprocess.run([*command, *arguments.split(), *options], cwd=tmp_path, check=True)
    assert (tmp_path / "out.csv").read_text().replace('"', "").split() == ["n,code", "2,007"]


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"PAR1 damaged",
        b"a,b\n1,2\n1,2,3\n",
        b"a,b\n1.23457E+22,2\n",
        b"_owner\n1\n",
        b"a\n\xff\xfe\n",
    ],
)
def test_malformed_upload_is_refused_and_leaves_no_file(alliance, body):
    directory = Path(alliance.get_node("bank_05", 0).data_directory)
    response = send_request(alliance.connect("bank_05").profile, "POST", "/v1/frames", body)
    assert response.status == 400, response.data
    assert not list(directory.glob("blobs/*"))


def test_frame_of_a_million_rows_is_the_limit(alliance):
    frame = pandas.DataFrame({"account_id": range(1_000_001), "label": "secret_a"})
    assert fetch_rows(alliance, JOIN_SQL, {"suspects": frame[:-1]})[0]["total"] == 24500
    with pytest.raises(InvalidContractError, match="at most 1,000,000 rows"):
        submit(alliance, JOIN_SQL, {"suspects": frame})


def test_shared_keys_of_a_frame_narrow_the_owners_rows(alliance, apply_rule):
    for bank in ("bank_01", *OWNERS):
        apply_rule(bank, allow_join_keys=True)
    keys = ["attached.suspects.account_id"]
    run = submit(alliance, JOIN_SQL, {"suspects": SUSPECTS}, share_join_keys=keys)
    assert run.fetch_result().to_pylist() == TOTALS
    [release] = list_records(alliance, "bank_01", run, "release")
    assert release.details["key_receivers"] == OWNERS
    assert len(list_records(alliance, "bank_04", run, "join_keys")) == 2


@pytest.fixture
def apply_rule(alliance):
    banks = []

    def apply(bank, policy_fields=(), **fields):
        banks.append(bank)
        rules = [{"name": "all", "when": "true", "action": "approve", **fields}]
        apply_as_both_officers(alliance, bank, create_policy(rules=rules, **dict(policy_fields)))

    yield apply
    for bank in banks:
        apply_as_both_officers(alliance, bank, create_policy())


def test_requester_must_trust_the_escrow_of_its_frame(alliance, apply_rule):
    apply_rule("bank_01", {"trusted_escrows": ["bank_05"]})
    with pytest.raises(RefusedError, match="bank_01 trusts none"):
        fetch_rows(alliance, JOIN_SQL, {"suspects": SUSPECTS})
    assert fetch_rows(alliance, JOIN_SQL, {"suspects": SUSPECTS}, escrows=[]) == TOTALS


def create_chain(alliance, table="payments", **fields):
    """Only the first run reads a table of bank_03, and the last lists another owner."""
    first = submit(alliance, f"SELECT _owner, account_id FROM alliance.{table}", **fields)
    sql = "SELECT account_id FROM attached.rows WHERE owner = 'bank_03' AND account_id < 3"
    second = submit(alliance, sql, {"rows": first}, owners=["bank_02"])
    sql = "SELECT sum(amount) AS total FROM bank_02.payments JOIN attached.ids USING (account_id)"
    return first, second, lambda: submit(alliance, sql, {"ids": second}, owners=["bank_02"])


def test_retries_of_a_submission_neither_deliver_nor_keep_the_attached_schema(create_alliance):
    alliance = create_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for owner in OWNERS:
        load_payments(alliance, owner, "payments")
    alliance.kill_node("bank_03", 0)
    analyst, terms = alliance.connect("bank_01"), TERMS | {"escrows": ["bank_02"]}
    first = analyst.submit(terms | {"owners": ["bank_02"], "sql": "FROM bank_02.payments"})
    first.wait()
    sql = "SELECT count(*) FROM attached.rows JOIN bank_03.payments USING (account_id)"
    with pytest.raises(TimeoutError, match="catalog of bank_03"):
        analyst.submit(terms | {"sql": sql}, attachments={"rows": first}, timeout_seconds=5)
    assert not list_records(alliance, "bank_02", first, "delivery")
    revocation = alliance.connect("bank_02", "officer").revoke(contract_id=first.contract_id)
    assert revocation.state == "acknowledged"
    contract = terms | {"owners": ["bank_02"], "sql": "FROM attached.rows, bank_02.payments"}
    for send_draft in (analyst.explain, analyst.submit):
        with pytest.raises(RefusedError, match="revoked"):
            send_draft(contract, attachments={"rows": first})


def test_revoking_an_origin_ends_every_derived_result(alliance):
    first, second, submit_third = create_chain(alliance)
    third = submit_third()
    assert third.fetch_result().to_pylist() == [{"total": 30}]
    [delivery] = list_records(alliance, "bank_04", first, "delivery")
    assert delivery.details["row_filter"] == "false"
    officer = alliance.connect("bank_03", "officer")
    assert officer.get_contract(third.contract_id).state == "approved"
    officer.revoke(contract_id=first.contract_id)
    for fetch in (second.fetch_result, third.fetch_result, submit_third):
        with pytest.raises(RefusedError) as info:
            fetch()
        assert info.value.reason == "revoked"
    assert third.get_status().fetch_refusal.reason == "revoked"


def test_later_run_is_refused_after_a_revocation_of_its_origin(alliance):
    first = submit(alliance, "SELECT count(*) AS n FROM alliance.payments")
    second = submit(alliance, "FROM attached.a", {"a": first}, owners=["bank_02"], max_runs=2)
    assert second.fetch_result().to_pylist() == [{"n": 100}]
    alliance.connect("bank_03", "officer").revoke(contract_id=first.contract_id)
    status = alliance.connect("bank_01").start_run(second.contract_id).wait()
    assert (status.reason, status.member) == ("revoked", "bank_03")


def test_purge_behind_an_attached_run_refuses_the_run(alliance):
    table = f"payments_{next(_table_numbers)}"
    for owner in OWNERS:
        load_payments(alliance, owner, table)
    _, second, submit_third = create_chain(alliance, table)
    second.wait()
    change = alliance.connect("bank_03", "admin").delete_rows(table, "account_id = 1", purge=True)
    assert second.contract_id in [item.contract_id for item in change.stored_results]
    status = submit_third().wait()
    assert (status.reason, status.member) == ("input_unavailable", "bank_03")


@pytest.mark.parametrize("is_from_policy", [False, True])
def test_conditions_of_an_origin_carry_over(alliance, apply_rule, is_from_policy):
    conditions = {"max_result_rows": 5}
    if is_from_policy:
        apply_rule("bank_03", conditions=conditions, when="size(contract.tables) > 0")
    fields = {} if is_from_policy else {"conditions": conditions}
    first = submit(alliance, "SELECT count(*) AS n FROM alliance.payments", **fields)
    first.wait()
    apply_rule("bank_03")
    with pytest.raises(RefusedError, match="max_result_rows=5"):
        fetch_rows(alliance, "FROM attached.a, range(6)", {"a": first}, owners=["bank_02"])


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"purpose": "audit"}, "its purpose is"),
        ({"recipients": ["bank_01"]}, "bank_01 is not among its recipients"),
        ({"escrows": ["bank_05"]}, "stay at bank_04"),
        ({"sql": "FROM alliance.payments"}, "never reads attached.a"),
        ({"sql": "FROM attached.b"}, "nothing is attached as 'b'"),
        ({"sql": "WITH s AS (FROM attached.a) FROM s", "reuse": {"save": ["s"]}}, "with reuse"),
        (
            {
                "sql": "FROM attached.a JOIN alliance.payments USING (account_id)",
                "share_join_keys": ["a.account_id"],
            },
            "not its recipients",
        ),
    ],
)
def test_contract_that_widens_an_attached_run_is_invalid(alliance, fields, expected_message):
    first = submit(alliance, "SELECT account_id FROM bank_02.payments")
    with pytest.raises(InvalidContractError, match=expected_message):
        submit(alliance, **{"sql": "FROM attached.a", **fields}, attachments={"a": first})


def test_only_a_recipient_attaches_a_run_and_only_its_partition(alliance):
    fields = {"recipients": OWNERS, "deliver": {"partition_by": "bank"}, "valid_for": "1h"}
    sql = "SELECT _owner AS bank, count(*) AS n FROM alliance.payments GROUP BY ALL"
    first = submit(alliance, sql, **fields)
    with pytest.raises(RefusedError, match="recipient"):
        submit(alliance, "FROM attached.a", {"a": first}, recipients=["bank_02"])
    second = submit(alliance, "FROM attached.a", {"a": first}, "bank_03")
    assert second.fetch_result().to_pylist() == [{"bank": "bank_03", "n": 50}]
    officer = alliance.connect("bank_02", "officer")
    expiries = {officer.get_contract(r.contract_id).contract.expires_at for r in (first, second)}
    assert len(expiries) == 1
    with pytest.raises(InvalidContractError, match="it is partitioned"):
        submit(alliance, "FROM attached.a", {"a": first}, "bank_03", recipients=OWNERS)


def test_function_reads_a_frame_and_the_result_of_a_function(alliance, apply_rule):
    header = "import consentry\n@consentry.contract_function\ndef run(context):\n    return "
    sources = [
        header + "{'model': [b'weights'], 'n': [context.read('attached.suspects').num_rows]}",
        header + "context.read('attached.model')",
    ]
    analyst, attachments, run = alliance.connect("bank_01"), {"suspects": SUSPECTS}, None
    for source in sources:
        contract = {**TERMS, "function": {"name": "run", "source": source}}
        run = analyst.submit(contract, attachments=attachments)
        for bank in ("bank_01", *OWNERS):
            approve_when_pending(alliance.connect(bank, "officer"), run.contract_id)
        attachments = {"model": run}
    assert run.fetch_result().to_pylist() == [{"model": b"weights", "n": 3}]
    assert "inputs" not in analyst.get_draft(run.contract_id)


def run_function(alliance, column_source, **fields):
    """Return the run of a function whose column `x` is `column_source`, beside a column `n`."""
    source = (
        "import consentry, pyarrow as pa\n@consentry.contract_function\ndef run(context):\n"
        f"    return pa.table({{'n': [1, 2], 'x': {column_source}}})"
    )
    function = {"name": "run", "source": source}
    run = submit(alliance, "FROM alliance.payments", function=function, **fields)
    for bank in ("bank_01", *OWNERS):
        approve_when_pending(alliance.connect(bank, "officer"), run.contract_id)
    return run


@pytest.mark.parametrize(
    "column_source",
    [
        "pa.array([0, 400], pa.duration('ns'))",
        "pa.array([[0], [400]], pa.list_(pa.duration('ns')))",
        "pa.array([None, (1, 2, 400)], pa.month_day_nano_interval())",
        "pa.FixedSizeListArray.from_arrays(pa.array(['a', 'b']).dictionary_encode(), 1)",
    ],
)
def test_sql_never_reads_other_values_than_a_function_returned(alliance, column_source):
    origin = run_function(alliance, column_source)
    assert origin.fetch_result().num_rows == 2
    with pytest.raises(RefusedError, match="cannot read a function's"):
        fetch_rows(alliance, COUNT_SQL, {"origin": origin})
    conditions = {"post": ["SELECT count(x) > 0 FROM result"]}
    with pytest.raises(RefusedError, match="postcondition"):
        run_function(alliance, column_source, conditions=conditions).fetch_result()
    conditions = {"post": ["SELECT sum(n) = 3 FROM result"]}
    assert run_function(alliance, column_source, conditions=conditions).fetch_result().num_rows == 2


def test_sql_reads_nanosecond_durations_of_whole_microseconds(alliance):
    origin = run_function(alliance, "pa.array([0, 1000], pa.duration('ns'))")
    assert fetch_rows(alliance, COUNT_SQL, {"origin": origin}) == [{"value_count": 2}]
