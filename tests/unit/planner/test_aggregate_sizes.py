"""No aggregate in DuckDB's catalog passes the group-size check with the values of many rows."""

import itertools

import duckdb
import pytest

from consentry.model.errors import InvalidContractError
from tests.support.planner.execution import Alliance

ROW_COUNT = 40
COLUMNS = ("n", "n::DOUBLE", "n::VARCHAR", "[n]")
OTHER_ARGUMENTS = ("n", "['']", "30", "0.5", "[0.2, 0.5]", "','")


@pytest.fixture(scope="module")
def bank():
    return Alliance(("bank_01",), f"CREATE TABLE bank_01.t AS FROM range(1, {ROW_COUNT + 1}) r(n)")


def list_signatures():
    sql = """SELECT DISTINCT function_name, len(parameters) FROM duckdb_functions()
             WHERE function_type = 'aggregate' AND len(parameters) > 0 ORDER BY ALL"""
    return duckdb.sql(sql).fetchall()


def count_values(value):
    if isinstance(value, dict):
        value = [*value, *value.values()] if len(value) > 1 else list(value.values())
    if isinstance(value, list | tuple):
        return sum(map(count_values, value))
    return 1 + (isinstance(value, str) and len(value) > ROW_COUNT // 2)


def iter_calls(bank, name, arity):
    """Yield one call for each result type, value count and number of list arguments."""
    seen = set()
    for first, *others in itertools.product(COLUMNS, *[OTHER_ARGUMENTS] * (arity - 1)):
        sql = f"SELECT {name}({', '.join([first, *others])}) FROM bank_01.t"
        try:
            relation = bank.pooled.sql(sql)
            value_count = count_values(relation.fetchall()[0][0])
        except duckdb.Error:
            continue
        if (key := (str(relation.types[0]), value_count > 1, sql.count("["))) not in seen:
            seen.add(key)
            yield sql, value_count


@pytest.mark.parametrize(("name", "arity"), list_signatures())
def test_aggregate_that_returns_several_values_has_no_group_size(bank, name, arity):
    for sql, value_count in iter_calls(bank, name, arity):
        try:
            (query,) = (plan := bank.plan(sql, is_guarded=True)).queries
        except InvalidContractError:
            continue
        if value_count > 1:
            assert query.group_check_sql is None, sql
        elif query.group_check_sql:
            assert bank.measure_group_size(plan) == ROW_COUNT, sql
