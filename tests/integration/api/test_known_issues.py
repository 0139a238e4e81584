"""Expected failures: false statuses, ignored timeouts and refusals of valid requests."""

import datetime
import json
import threading
from contextlib import contextmanager

import pyarrow
import pytest
from click.testing import CliRunner

import consentry
import consentry.dbapi
from consentry.cli.main import main
from consentry.cli.runs import REQUEST_TIMEOUT_SECONDS_MIN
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


def test_fetch_of_a_pending_run_through_one_url_raises_run_pending_error(analyst):
    run = analyst.submit(create_contract(purpose="research"))
    with pytest.raises(consentry.RunPendingError):
        run.fetch_result(timeout_seconds=2)


def test_driver_timeout_covers_the_submission(alliance):
    profile_path = alliance.get_profile_path("bank_01")
    options = {"purpose": "research", "owners": ["bank_02"], "timeout_seconds": 0.5}
    with (
        consentry.dbapi.connect(profile_path, **options) as connection,
        pause_member(alliance, "bank_01", 5) as has_resumed,
    ):
        with pytest.raises(consentry.dbapi.OperationalError):
            connection.cursor().execute("SELECT count(*) FROM bank_02.payments")
        assert not has_resumed.is_set()


@pytest.mark.parametrize("command", ["run", "sql", "rerun", "fetch", "status"])
def test_timeout_option_covers_the_first_request(alliance, analyst, tmp_path, monkeypatch, command):
    monkeypatch.setattr("consentry.cli.runs.REQUEST_TIMEOUT_SECONDS_MIN", 0.1, raising=False)
    contract = create_contract(purpose="research")
    (path := tmp_path / "contract.json").write_text(json.dumps(contract))
    arguments = {
        "run": [str(path)],
        "sql": [contract["sql"], "--purpose", "research", "--owners", "bank_02"],
    }.get(command) or [analyst.submit(contract).run_id]
    options = ["--timeout", "0.3", "--profile", str(alliance.get_profile_path("bank_01"))]
    with pause_member(alliance, "bank_01", 10) as has_resumed:
        result = CliRunner().invoke(main, [command, *arguments, *options], catch_exceptions=False)
        assert (result.exit_code, has_resumed.is_set()) == (1, False), result.output


def test_timeout_option_excludes_the_wait_for_an_attached_run(alliance, analyst, tmp_path):
    attached_run = analyst.submit(create_contract(purpose="research"))
    alliance.connect("bank_01", "officer").approve(attached_run.contract_id)
    sql = "SELECT iban FROM bank_02.payments SEMI JOIN attached.earlier USING (iban)"
    contract = create_contract(sql, purpose="research", title="follow-up")
    (path := tmp_path / "contract.json").write_text(json.dumps(contract))
    officer = alliance.connect("bank_02", "officer")
    timer = threading.Timer(
        REQUEST_TIMEOUT_SECONDS_MIN + 1, officer.approve, [attached_run.contract_id]
    )
    timer.start()
    options = ["--timeout", "0", "--profile", str(alliance.get_profile_path("bank_01"))]
    arguments = ["run", str(path), "--attach-run", f"earlier={attached_run.run_id}", *options]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    timer.join()
    assert (result.exit_code, len(analyst.list_runs(search="follow-up"))) == (4, 1), result.output


@pytest.mark.parametrize(
    ("filter_sql", "default", "limits", "value"),
    [
        ("account_id IN $value", [1_000_000_001], {"max_items": 9}, [3_000_000_001]),
        (
            "booked_at >= $value",
            datetime.date(2026, 1, 1),
            {"min": "2026-01-01"},
            datetime.datetime(2026, 11, 1, 10),
        ),
    ],
    ids=["wider_integer", "timestamp_for_date"],
)
def test_standing_contract_accepts_a_value_within_its_limits(
    analyst, filter_sql, default, limits, value
):
    contract = create_contract(
        f"SELECT iban FROM bank_02.payments WHERE {filter_sql}",
        parameters={"value": default},
        run_parameters={"value": limits},
    )
    contract_id = finish_run(analyst, contract).contract_id
    run = analyst.start_run(contract_id, parameters={"value": value})
    assert run.fetch_result(TIMEOUT_SECONDS)["iban"].to_pylist() == IBANS[1:]


def test_filter_on_a_tokenized_column_may_have_a_length_literal(analyst):
    contract = create_contract(
        "SELECT iban FROM bank_02.payments WHERE left(iban, 2) = $country",
        parameters={"country": "NL"},
        tokenize=["payments.iban"],
    )
    assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS)["iban"].to_pylist() == IBANS[1:]


def test_rule_with_a_postcondition_approves_no_run_that_the_escrow_must_refuse(
    analyst, set_conditions
):
    set_conditions(post=["SELECT count(*) <= 10 FROM result"])
    finish_run(analyst, create_contract())
    run = analyst.submit(create_contract(tokenize=["payments.iban"]))
    status = run.wait(TIMEOUT_SECONDS)
    assert (status.state, status.member) != ("refused", "bank_03"), status.message


@pytest.mark.parametrize(
    ("suffix", "header", "row", "options"),
    [
        ("jsonl", "", '{"id": 1}\n', {}),
        (
            "csv",
            "date,time\n",
            "2026-01-13,09:05:00\n",
            {"derive": {"booked_at": '"date" + "time"::TIME'}, "columns": ["booked_at"]},
        ),
    ],
    ids=["json_lines", "csv_with_derived_column"],
)
def test_empty_export_declares_completeness(alliance, tmp_path, suffix, header, row, options):
    admin, path = alliance.connect("bank_02", "admin"), tmp_path / f"export.{suffix}"
    for hour, content in enumerate([header + row, header]):
        path.write_text(content)
        complete_through = datetime.datetime(2026, 1, 14, hour, tzinfo=datetime.UTC)
        table = admin.load_table(suffix, path, complete_through=complete_through, **options)
    assert table.complete_through == complete_through


@pytest.mark.parametrize(
    "is_run",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=consentry.InvalidContractError,
                reason="a node cannot tell a typed frame from a CSV file",
            ),
        ),
    ],
)
def test_text_of_a_typed_attached_decimal_is_returned(analyst, is_run):
    source = finish_run(analyst, create_contract("SELECT 1.25 AS total FROM bank_02.payments"))
    sql = "SELECT DISTINCT 'EUR ' || total AS label FROM attached.totals, bank_02.payments"
    attachments = {"totals": source if is_run else source.fetch_result()}
    run = analyst.submit(create_contract(sql), attachments=attachments)
    assert run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"label": "EUR 1.25"}]


def test_text_of_a_csv_decimal_is_refused(analyst, tmp_path):
    (path := tmp_path / "totals.csv").write_text("total\n1.5\n")
    sql = "SELECT 'EUR ' || total FROM attached.TOTALS, bank_02.payments"
    with pytest.raises(consentry.InvalidContractError, match="source's spelling"):
        analyst.submit(create_contract(sql), attachments={"Totals": path})


def test_text_of_a_csv_decimal_is_refused_through_attached_runs(analyst, tmp_path):
    def submit_query(expression, attachment):
        sql = f"SELECT DISTINCT {expression} AS total FROM attached.s, bank_02.payments"
        run = analyst.submit(create_contract(sql), attachments={"s": attachment})
        return run, run.fetch_result(TIMEOUT_SECONDS).to_pylist()

    (path := tmp_path / "totals.csv").write_text("total\n1.5\n")
    run = path
    for _ in range(2):
        run, _ = submit_query("total", run)
        with pytest.raises(consentry.InvalidContractError, match="source's spelling"):
            submit_query("'EUR ' || total", run)
    run, _ = submit_query("total * 2", run)
    assert submit_query("'EUR ' || total", run)[1] == [{"total": "EUR 3.00"}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A JSON column is not traced")
def test_json_of_an_attached_run_keeps_a_csv_decimals_spelling_or_is_refused(analyst, tmp_path):
    (path := tmp_path / "totals.csv").write_text("total\n47.5\n")
    sql = "SELECT DISTINCT to_json(total) AS item FROM attached.s, bank_02.payments"
    run = analyst.submit(create_contract(sql), attachments={"s": path})
    run.fetch_result(TIMEOUT_SECONDS)
    sql = "SELECT DISTINCT item::VARCHAR = '47.5' AS is_equal FROM attached.s, bank_02.payments"
    try:
        run = analyst.submit(create_contract(sql), attachments={"s": run})
    except consentry.InvalidContractError as error:
        if "source's spelling" not in str(error):
            raise
    else:
        assert run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"is_equal": True}]
