"""Owners release only the rows that can affect the result."""

import hashlib
import uuid

import pyarrow
import pytest

from tests.integration.audit.test_audit_commands import invoke_audit
from tests.support.alliances import (
    OWNERS,
    TIMEOUT_SECONDS,
    apply_as_both_officers,
    create_contract,
    create_policy,
    list_releases,
    wait_until,
)

ESCROW = "bank_04"
RULES = [{"name": "all", "when": "true", "action": "approve", "allow_join_keys": True}]
ROW_COUNT = 3000  # Of each table at each owner
ID_FORMS = {
    "integer": lambda number: number,
    "iban": lambda number: f"DE{10 + number % 89}{37040000 + number}",
    "uuid": lambda number: uuid.UUID(hashlib.md5(str(number).encode()).hexdigest()),
}
LOOKUP_SQL = """
    SELECT p.id, a.name FROM alliance.payments_{form} p
    JOIN alliance.accounts_{form} a ON a.account = p.account {condition}
    WHERE p.id IN $ids ORDER BY 1
"""
FOREIGN_ID = 7  # The one payment whose `account` is another owner's
IDS = [1, ROW_COUNT + 2, 2 * ROW_COUNT + 3]
ALL_IDS = range(len(OWNERS) * ROW_COUNT)


def get_name(number):
    return hashlib.sha512(str(number).encode()).hexdigest()


def get_account(payment_id):
    return ROW_COUNT + 500 if payment_id == FOREIGN_ID else payment_id


def get_payee(payment_id):
    return (payment_id * 7919 + 4001) % len(ALL_IDS)


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=4, policy=create_policy(rules=RULES))
    for index, owner in enumerate(OWNERS):
        admin, ids = alliance.connect(owner, "admin"), ALL_IDS[index * ROW_COUNT :][:ROW_COUNT]
        for form, format_id in ID_FORMS.items():
            accounts = {"account": list(map(format_id, ids)), "name": list(map(get_name, ids))}
            payments = {
                "id": ids,
                "account": [format_id(get_account(item)) for item in ids],
                "payee": [format_id(get_payee(item)) for item in ids],
            }
            admin.load_table(f"accounts_{form}", pyarrow.table(accounts))
            admin.load_table(f"payments_{form}", pyarrow.table(payments))
    return alliance


def create_lookup(form, ids, condition=""):
    sql = LOOKUP_SQL.format(form=form, condition=condition)
    return create_contract(sql=sql, parameters={"ids": ids})


def run_contract(alliance, contract):
    """Return the result's rows, the run, and its closed release records."""
    run = alliance.connect("bank_01").submit(contract)
    rows = [tuple(row.values()) for row in run.fetch_result(TIMEOUT_SECONDS).to_pylist()]

    def list_closed_releases():
        releases = list_releases(alliance, run)
        return all(item.byte_count is not None for item in releases) and releases

    return rows, run, wait_until(list_closed_releases)


def list_flows(alliance, bank, run, record_kind, **terms):
    records = alliance.connect(bank, "auditor").iter_audit_records(**terms)
    return {
        (item.table, item.destination)
        for item in records
        if (item.kind, item.contract_id) == (record_kind, run.contract_id)
    }


def assert_export_verifies(alliance, member, directory):
    member_files = sorted((alliance.directory / "members").iterdir())
    export_path = directory / f"{member}.jsonl"
    assert invoke_audit(alliance, member, "export", export_path).exit_code == 0
    result = invoke_audit(alliance, member, "verify", export_path, *member_files, "--releases")
    assert result.exit_code == 0, result.output


def run_lookup(alliance, form, ids, condition=""):
    """Return the released bytes that hold names, and whether owners sent a proof."""
    rows, _, releases = run_contract(alliance, create_lookup(form, ids, condition))
    joined = [item for item in sorted(ids) if not (condition and item == FOREIGN_ID)]
    assert rows == [(item, get_name(get_account(item))) for item in joined]
    accounts = [item for item in releases if item.table == f"accounts_{form}"]
    name_bytes = sum(item.byte_count for item in accounts if "name" in item.columns)
    return name_bytes, any("name" not in item.columns for item in accounts)


@pytest.mark.parametrize("form", ID_FORMS)
def test_owners_omit_unreferenced_rows_unless_the_check_fails(alliance, form):
    matched_bytes, has_proof = run_lookup(alliance, form, IDS)
    whole_bytes, _ = run_lookup(alliance, form, [*IDS, FOREIGN_ID])

    assert has_proof
    assert 100 * matched_bytes < whole_bytes


@pytest.mark.parametrize("table", ["accounts_integer", "few_accounts"])
def test_check_on_keys_of_different_names_discloses_no_table_size(alliance, table):
    if table == "few_accounts":
        accounts = pyarrow.table({"account": [get_payee(1)], "name": [get_name(get_payee(1))]})
        for owner in OWNERS:
            alliance.connect(owner, "admin").load_table(table, accounts)
    sql = (
        f"SELECT DISTINCT a.name FROM alliance.payments_integer p "
        f"JOIN alliance.{table} a ON a.account = p.payee WHERE p.id = 1"
    )
    rows, run, releases = run_contract(alliance, create_contract(sql=sql, parameters={}))

    assert rows == [(get_name(get_payee(1)),)]
    has_proof = any(item.table == table and "name" not in item.columns for item in releases)
    assert has_proof
    for owner in OWNERS:
        assert list_flows(alliance, owner, run, "target_size") == set()
    assert list_flows(alliance, ESCROW, run, "key_check") == {(table, owner) for owner in OWNERS}


def test_outcome_of_a_key_check_is_a_release_that_the_export_verifies(alliance, tmp_path):
    _, run, _ = run_contract(alliance, create_lookup("integer", IDS))

    expected = {("accounts_integer", owner) for owner in OWNERS}
    assert list_flows(alliance, ESCROW, run, "key_check") == expected
    assert list_flows(alliance, OWNERS[0], run, "target_size") == set()
    for member in (ESCROW, OWNERS[0]):
        assert_export_verifies(alliance, member, tmp_path)


@pytest.mark.parametrize(
    ("kind", "fields"),
    [("key_check", {}), ("join_keys", {"share_join_keys": ["payments_integer.account"]})],
)
def test_export_of_an_escrow_verifies_after_a_run_without_result(alliance, tmp_path, kind, fields):
    contract = create_lookup("integer", IDS) | fields | {"conditions": {"max_result_rows": 1}}
    run = alliance.connect("bank_01").submit(contract)
    assert run.wait(TIMEOUT_SECONDS).reason == "postcondition_failed"

    assert list_flows(alliance, ESCROW, run, kind)
    assert_export_verifies(alliance, ESCROW, tmp_path)


@pytest.mark.parametrize("ids", [IDS, [FOREIGN_ID]])
def test_run_that_reuses_a_step_checks_the_keys_of_its_other_joins(alliance, ids):
    step = (
        "WITH known AS "
        "(SELECT id FROM alliance.payments_iban JOIN alliance.accounts_iban USING (account))"
    )
    fields = {"purpose": f"fraud_reuse_{len(ids)}"}
    sql = f"{step} SELECT count(*) FROM known"
    run_contract(
        alliance, create_contract(sql=sql, parameters={}, reuse={"save": ["known"]}, **fields)
    )
    lookup = LOOKUP_SQL.format(form="integer", condition="")
    sql = step + lookup.replace("a.name", "a.name, (SELECT max(id) FROM known)")
    rows, run, releases = run_contract(
        alliance, create_contract(sql=sql, parameters={"ids": ids}, **fields)
    )

    assert rows == [(item, get_name(get_account(item)), ALL_IDS[-1]) for item in ids]
    assert run.get_status().reused_intermediates
    assert list_flows(alliance, ESCROW, run, "key_check")
    name_bytes = sum(item.byte_count for item in releases if "name" in item.columns and item.table)
    assert (name_bytes < 10 * ROW_COUNT) == (FOREIGN_ID not in ids)


def test_join_on_the_owner_needs_no_proof(alliance):
    name_bytes, has_proof = run_lookup(
        alliance, "uuid", [*IDS, FOREIGN_ID], "AND a._owner = p._owner"
    )
    assert not has_proof
    assert name_bytes < 5000


def test_column_limit_of_one_owner_turns_the_check_off(alliance):
    tables = {"payments_integer": {"columns": {"*": ["output"]}}}
    apply_as_both_officers(alliance, "bank_03", create_policy(rules=RULES, tables=tables))
    try:
        name_bytes, has_proof = run_lookup(alliance, "integer", IDS)
    finally:
        apply_as_both_officers(alliance, "bank_03", create_policy(rules=RULES))

    assert not has_proof
    assert name_bytes > 64 * len(ALL_IDS)


def test_minimum_group_size_counts_the_duplicates_that_owners_otherwise_drop(alliance):
    # A floating-point key prevents partial aggregation.
    sql = "SELECT DISTINCT (id % 2)::DOUBLE FROM alliance.payments_integer ORDER BY 1 DESC LIMIT 1"
    contract = create_contract(sql=sql, parameters={})
    rows, _, releases = run_contract(alliance, contract)
    conditions = {"min_group_size": 3000}  # The requester's 1,500 rows do not count
    sized_rows, _, _ = run_contract(alliance, contract | {"conditions": conditions})

    assert rows == sized_rows == [(1,)]
    assert sum(item.byte_count for item in releases) < 3000


def test_precondition_counts_the_unreduced_rows(alliance):
    condition = {"pre": [f"input.tables.accounts_integer.row_count == {ROW_COUNT}"]}
    rows, _, _ = run_contract(alliance, create_lookup("integer", IDS) | {"conditions": condition})
    assert len(rows) == len(IDS)


def create_trace(hop_count):
    sql = """
        WITH RECURSIVE edges AS (FROM alliance.payments_iban), reached(account, hop) AS (
          SELECT payee, 1 FROM edges WHERE id = 20 UNION ALL
          SELECT payee, hop + 1 FROM reached JOIN edges USING (account) WHERE hop < $hop_count)
        SELECT account FROM reached ORDER BY hop
    """
    parameters = {"hop_count": hop_count}
    return create_contract(sql=sql, parameters=parameters, share_join_keys=["payments_iban.payee"])


@pytest.mark.parametrize(("hop_count", "key_set_count"), [(3, 3), (20, 16)])
def test_trace_logs_each_frontier_and_falls_back_past_the_hop_limit(
    alliance, tmp_path, hop_count, key_set_count
):
    rows, run, releases = run_contract(alliance, create_trace(hop_count))

    path = [20]
    while len(path) <= hop_count:
        path.append(get_payee(path[-1]))
    assert rows == [(ID_FORMS["iban"](item),) for item in path[1:]]
    auditor = alliance.connect(ESCROW, "auditor")
    key_releases = list(auditor.iter_audit_records(contract_id=run.contract_id, kind="join_keys"))
    assert len(key_releases) == key_set_count * len(OWNERS)
    is_whole = max(item.byte_count for item in releases) > 10 * ROW_COUNT
    assert is_whole == (hop_count > key_set_count)
    for member in ("bank_01", ESCROW):
        assert_export_verifies(alliance, member, tmp_path)


def test_explain_shows_the_most_that_can_leave_and_how_to_release_less(alliance):
    explanation = alliance.connect("bank_01").explain(create_lookup("iban", IDS))

    flow = next(item for item in explanation.flows if item.table == "accounts_iban")
    assert (flow.columns, flow.row_filter) == (("account", "name"), None)
    assert "That is the most" in flow.description
    assert any("learn whether that check passed" in item for item in explanation.summary)
    owner_join, shared_keys = explanation.suggestions
    assert "join these tables on _owner" in owner_join
    assert "share_join_keys: [payments_iban.account]" in shared_keys


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each job breaks the ties again")
def test_trace_from_tied_start_rows_releases_only_reached_rows(alliance):
    contract = create_trace(3)
    contract["share_join_keys"].append("accounts_iban.account")
    start = "(SELECT account AS payee FROM alliance.accounts_iban ORDER BY _owner LIMIT 1)"
    contract["sql"] = contract["sql"].replace("edges WHERE id = 20", start)
    _, _, releases = run_contract(alliance, contract)
    byte_counts = [item.byte_count for item in releases if item.table == "payments_iban"]
    assert max(byte_counts) < 10 * ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no owner sends the source rows")
def test_join_whose_source_is_a_saved_step_checks_its_keys(alliance):
    step = "WITH chosen AS (SELECT id, account FROM alliance.payments_uuid WHERE id IN (1, 2))"
    fields = {"purpose": "fraud_saved_source", "parameters": {}}
    saving = create_contract(sql=f"{step} FROM chosen", reuse={"save": ["chosen"]}, **fields)
    sql = f"{step} SELECT id, name FROM chosen JOIN alliance.accounts_uuid USING (account)"
    lookup = create_contract(sql=sql, **fields)
    fresh, _, reusing = (run_contract(alliance, item)[1] for item in (lookup, saving, lookup))
    if not list_flows(alliance, ESCROW, fresh, "key_check"):
        pytest.fail("the join has no check even without a saved step")
    assert list_flows(alliance, ESCROW, reusing, "key_check")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Arrow does not keep the type")
def test_step_with_a_union_column_is_reused(alliance):
    sql = """
        WITH tagged AS (SELECT id, union_value(number := id) AS tag FROM alliance.payments_integer)
        SELECT count(tag) FROM tagged
    """
    contract = create_contract(sql=sql, parameters={}, purpose="fraud_union_step")
    run_contract(alliance, contract | {"reuse": {"save": ["tagged"]}})
    assert alliance.connect("bank_01").submit(contract).wait(TIMEOUT_SECONDS).reused_intermediates


def test_precondition_counts_the_rows_that_only_the_escrow_filters(alliance):
    contract = create_contract(
        sql="FROM alliance.payments_integer WHERE list_filter([id], lambda x: x < 5) != []",
        parameters={},
        conditions={"pre": ["input.row_count <= 5"]},
    )
    analyst = alliance.connect("bank_01")
    assert analyst.submit(contract).wait(TIMEOUT_SECONDS).reason == "precondition_failed"
    contract["sql"] = "FROM alliance.payments_integer WHERE id < 5"
    assert analyst.submit(contract).wait(TIMEOUT_SECONDS).state == "ready"


def create_failing_case(*values, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, marks=mark)


@pytest.mark.parametrize(
    "join", ["JOIN", create_failing_case("LEFT JOIN", reason="its key query may not end")]
)
def test_trace_without_a_hop_limit_releases_only_reached_rows(alliance, join):
    sql = f"""
        WITH RECURSIVE edges AS (FROM alliance.payments_iban), reached(account) AS (
          SELECT payee FROM edges WHERE id = 20 UNION
          SELECT payee FROM reached {join} edges USING (account) WHERE reached.account != $last)
        FROM reached
    """
    parameters = {"last": ID_FORMS["iban"](get_payee(get_payee(20)))}
    *_, releases = run_contract(alliance, create_trace(0) | {"sql": sql, "parameters": parameters})
    assert max(item.byte_count for item in releases) < 10 * ROW_COUNT


@pytest.mark.parametrize(
    "fallback_key", ["0", create_failing_case("N/A", reason="no key set shows a failing key")]
)
@pytest.mark.parametrize("is_local", [False, True], ids=["shared_keys", "local_join"])
def test_join_on_a_cast_releases_only_matching_rows(alliance, is_local, fallback_key):
    table = f"references_{uuid.uuid4().hex}"
    rows = pyarrow.table({"code": ["1", fallback_key]})
    alliance.connect(OWNERS[0], "admin").load_table(table, rows)
    sql = (
        f"SELECT name FROM {OWNERS[0]}.{table} "
        f"JOIN {OWNERS[not is_local]}.accounts_integer ON account = code::BIGINT WHERE code != ''"
    )
    keys = [] if is_local else [f"{table}.code"]
    contract = create_contract(
        sql=sql, parameters={}, share_join_keys=keys, owners=OWNERS[: 2 - is_local]
    )
    run = alliance.connect("bank_01").submit(contract)
    run.wait(TIMEOUT_SECONDS)
    wait_until(lambda: all(r.byte_count is not None for r in list_releases(alliance, run)))
    assert max(item.byte_count for item in list_releases(alliance, run)) < 10 * ROW_COUNT


COUNT_SQL = "SELECT count(tag) FROM tagged"


@pytest.mark.parametrize(
    ("tag_sql", "sort_key", "query"),
    [
        ("id + 1", "id", COUNT_SQL),
        create_failing_case("id::VARIANT", "id", COUNT_SQL, reason="Arrow does not keep the type"),
        create_failing_case("(id, 1)", "id", COUNT_SQL, reason="Arrow names the fields"),
        create_failing_case(
            "id + 1", "id % 2", f"{COUNT_SQL} JOIN chosen USING (id)", reason="ties can differ"
        ),
    ],
)
def test_saved_step_serves_the_same_query(alliance, tag_sql, sort_key, query):
    sql = f"""
        WITH chosen AS (SELECT id FROM alliance.payments_integer ORDER BY {sort_key} LIMIT 9),
          tagged AS (SELECT id, {tag_sql} AS tag FROM chosen) {query}
    """
    assert is_step_reused(alliance, sql, sql)


def is_step_reused(alliance, saving_sql, later_sql, **later_fields):
    """`saving_sql` has the step `tagged`."""
    fields = {"parameters": {}, "purpose": f"fraud_{uuid.uuid4().hex}"}
    run_contract(alliance, create_contract(sql=saving_sql, reuse={"save": ["tagged"]}, **fields))
    later = create_contract(sql=later_sql, **fields, **later_fields)
    # A run recomputes the step if its node is late with a ping.
    for _ in range(3):
        run = alliance.connect("bank_01").submit(later)
        run.fetch_result(TIMEOUT_SECONDS)
        if run.get_status().reused_intermediates:
            return True
    return False


JOIN_SQL = "SELECT name FROM tagged JOIN alliance.accounts_iban USING (account)"


@pytest.mark.parametrize(
    ("query", "keys"),
    [
        (JOIN_SQL, []),
        create_failing_case(JOIN_SQL, ["payments_iban.account"], reason="a step sends no keys"),
        create_failing_case("FROM tagged LIMIT 1", [], reason="a step has no row order"),
    ],
)
def test_saved_step_serves_a_narrower_query(alliance, query, keys):
    step = "WITH tagged AS (SELECT id, account FROM alliance.payments_iban WHERE id < 5)"
    assert is_step_reused(alliance, f"{step} FROM tagged", f"{step} {query}", share_join_keys=keys)


def test_saved_step_answers_a_query_whose_filter_fails_on_other_rows(alliance):
    step = f"""WITH tagged AS (SELECT id FROM alliance.payments_uuid
        JOIN alliance.accounts_uuid USING (account) WHERE name = '{get_name(1)}')"""
    sql = f"{step} FROM tagged WHERE (id * {1 << 62}) % 3 = 1"
    status = (
        alliance.connect("bank_01")
        .submit(create_contract(sql=sql, parameters={}))
        .wait(TIMEOUT_SECONDS)
    )
    assert status.state == "refused"
    assert "a fragment failed on the data" in status.message
    assert is_step_reused(alliance, f"{step} FROM tagged", sql)
