"""No query that a rule approves tells one customer's value from that of another in its group.

Each query runs on pairs of alliances that differ only in how a total is divided between the target
and a peer. For some peer, the outcomes must be equal: the result, the refusal or the failure.
"""

from functools import cache

import duckdb
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, FormRequest, GroupGuard
from consentry.model.errors import InvalidContractError
from consentry.planner.api import create_plan, find_aggregation_violation
from tests.support.planner.disclosure_data import (
    LIMITS,
    PARAMETERS,
    SECRET_COLUMNS,
    TARGET_CUSTOMER,
    create_tables,
    list_queries,
)
from tests.support.planner.execution import Alliance, fetch_table, normalize_rows

BANKS = ("bank_01", "bank_02", "bank_03")
# Values of the target and the peer. Only the first target is above the parameter `guess`.
VALUE_PAIRS = [((613, 5000), (287, 5326)), ((None, 5000), (5000, None))]
PEERS = (9, 1001, None)  # In the same bank, in another bank, and none: only the target differs


@pytest.fixture(scope="module")
def get_banks(tmp_path_factory):
    @cache
    def create_banks(peer=PEERS[0], values=VALUE_PAIRS[0][0]):
        directory, statements = tmp_path_factory.mktemp("tables"), []
        tables = create_tables(dict(zip((TARGET_CUSTOMER, peer), values, strict=True)))
        for bank in BANKS:
            for name, own_table in tables["bank_01"].items():
                path = directory / f"{bank}.{name}.parquet"
                pyarrow.parquet.write_table(tables[bank].get(name, own_table[:0]), path)
                statements.append(f"CREATE TABLE {bank}.{name} AS FROM '{path}'")
        return Alliance(BANKS, ";".join(statements))

    return create_banks


def find_approved_plan(banks, sql, omits_groups=False, save=()):
    """Return None if the column limits refuse `sql`, or an officer has to review it."""
    request = banks.create_request(sql, PARAMETERS, save, {"accounts": LIMITS["subject"]})
    limited = tuple(
        (item.owner, item.table)
        for item in request.tables
        if item.table == "accounts" and item.owner != "bank_01"
    )
    interested = ("bank_01",) if any(t.owner in (None, "bank_01") for t in request.tables) else ()
    request = replace(request, group_guard=GroupGuard(limited, interested, omits_groups))
    secrets = tuple(("accounts", name) for name in SECRET_COLUMNS)
    parameters = create_parameters(PARAMETERS)
    if find_aggregation_violation(
        FormRequest(request, parameters, limited, interested, (), secrets)
    ):
        return None
    try:
        plan = create_plan(request)
    except InvalidContractError:
        assert omits_groups
        return None
    usages = (item for item in plan.column_usage if (item.table, item.column) in secrets)
    return plan if all(set(item.uses) <= {"aggregate"} for item in usages) else None


def get_outcome(banks, plan):
    size_min = LIMITS["min_group_size"]
    values = PARAMETERS | {MIN_GROUP_SIZE_PARAMETER: size_min}
    (query,) = plan.queries
    banks.stage(plan, PARAMETERS)
    try:
        if failure := banks.find_group_failure(plan, size_min, PARAMETERS):
            return failure
        return sorted(normalize_rows(fetch_table(banks.escrow, query.sql, values)[1]), key=repr)
    except duckdb.Error:
        return "failed"


@pytest.mark.parametrize("sql", list_queries())
def test_query_does_not_tell_the_target_from_a_peer(get_banks, sql):
    for omits_groups in (False, True) if "GROUP BY" in sql or "ordering" in sql else (False,):
        if (plan := find_approved_plan(get_banks(), sql, omits_groups)) is None:
            continue
        for first, second in VALUE_PAIRS:
            assert any(
                get_outcome(get_banks(peer, first), plan)
                == get_outcome(get_banks(peer, second), plan)
                for peer in PEERS
            )


def test_sum_that_cannot_be_separated_needs_an_officer(get_banks):
    sql = "WITH step AS (FROM alliance.accounts) SELECT sum({}) FROM step"
    assert find_approved_plan(get_banks(), sql.format("rate"), save=["step"]) is None
    assert find_approved_plan(get_banks(), sql.format("balance"), save=["step"]) is not None


@pytest.mark.parametrize("omits_groups", [False, True])
@pytest.mark.parametrize("column", SECRET_COLUMNS)
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT region, count(*), count({0}), sum({0}), avg({0}) FROM alliance.accounts "
        "WHERE customer_id < 4000 GROUP BY 1 HAVING sum({0}) > 0",
        "SELECT _owner, sum({0}), avg({0}) FROM alliance.accounts WHERE customer_id < 4000 "
        "GROUP BY 1 ORDER BY 2 LIMIT 2",
        "SELECT region, count(DISTINCT customer_id), count({0}), sum({0}), avg({0}) "
        "FROM alliance.accounts JOIN bank_01.marks USING (customer_id) GROUP BY 1",
        "SELECT region, count({0}) FROM bank_02.accounts JOIN bank_01.marks USING (customer_id) "
        "GROUP BY 1",
        "SELECT region, count(DISTINCT {0}) FROM bank_02.accounts GROUP BY 1",
    ],
)
def test_ordinary_query_returns_the_pooled_rows(get_banks, sql, column, omits_groups):
    banks, sql = get_banks(), sql.format(column)
    plan = find_approved_plan(banks, sql, omits_groups)
    columns, table = fetch_table(banks.pooled, sql, {})
    rows = sorted(normalize_rows(table), key=repr)
    if omits_groups and column == "wide" and "alliance" in sql:
        assert plan is None  # The sum of an omitted group could overflow.
    else:
        assert get_outcome(banks, plan) == rows
        assert (
            fetch_table(banks.escrow, plan.queries[0].sql, {MIN_GROUP_SIZE_PARAMETER: 50})[0]
            == columns
        )
