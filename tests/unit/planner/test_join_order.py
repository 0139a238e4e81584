import re
from random import Random

import pyarrow
import pytest

from consentry.escrow.compute.relations import create_table_source
from tests.support.planner.execution import Alliance
from tests.unit.planner.test_stages import LARGE, assert_stages_match_pooled, executor

TABLE_COUNT = 12


@pytest.mark.parametrize("payment_bytes", [LARGE * 10, LARGE, LARGE // 4])
@pytest.mark.parametrize("operator", ["=", "IS NOT DISTINCT FROM"])
@pytest.mark.parametrize("step", [1, -1], ids=["fact_table_first", "fact_table_last"])
def test_stages_do_not_join_on_one_key_of_a_cycle(payment_bytes, operator, step):
    setup_sql = """
        CREATE TABLE bank_01.accounts AS
            SELECT range AS id, (range % 2)::VARCHAR AS country FROM range(300);
        CREATE TABLE bank_01.payments AS
            SELECT range % 300 AS payer, range * 7 % 299 AS payee FROM range(600)"""
    tables = ["bank_01.payments", "bank_01.accounts a", "bank_01.accounts b"][::step]
    sql = (
        f"SELECT a.country, count(*) FROM {', '.join(tables)} "
        f"WHERE a.id = payer AND b.id = payee AND a.country {operator} b.country GROUP BY 1"
    )
    sizes = {"payments": payment_bytes}
    assert assert_stages_match_pooled(
        Alliance(("bank_01",), setup_sql), sql, sizes=sizes, seed=None
    )
    assert max(map(sum, executor.task_row_counts.values())) <= 1200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stages have no distinct counts")
def test_stages_find_the_fact_table_among_three_tables_of_one_size():
    rows = "SELECT range AS id, (range % 2)::VARCHAR AS country FROM range(300)"
    setup_sql = f"""
        CREATE TABLE bank_01.accounts AS {rows};
        CREATE TABLE bank_01.merchants AS SELECT country, id FROM ({rows});
        CREATE TABLE bank_01.payments AS
            SELECT range % 300 AS payer, range * 7 % 299 AS payee FROM range(600)"""
    sql = (
        "SELECT a.country, count(*) FROM bank_01.accounts a, bank_01.merchants b, bank_01.payments "
        "WHERE a.id = payer AND b.id = payee AND a.country = b.country GROUP BY 1"
    )
    assert assert_stages_match_pooled(Alliance(("bank_01",), setup_sql), sql, seed=None)
    assert max(map(sum, executor.task_row_counts.values())) <= 1200


@pytest.fixture(scope="module")
def chain():
    setup_sql = "".join(
        f"CREATE TABLE bank_01.t{n} AS SELECT i AS id, (i * 7 + {n}) % 2000 AS next_id "
        "FROM range(2000) r(i);"
        for n in range(TABLE_COUNT)
    )
    return Alliance(("bank_01",), setup_sql)


@pytest.mark.parametrize("seed", range(12))
def test_comma_join_of_a_long_chain_runs_without_a_cross_product(chain, seed):
    random = Random(seed)
    order = list(range(TABLE_COUNT))
    random.shuffle(order)
    conditions = [f"t{n}.next_id = t{n + 1}.id" for n in range(TABLE_COUNT - 1)]
    random.shuffle(conditions)
    sql = (
        f"SELECT {', '.join(f't{n}.id AS id_{n}' for n in order)} "
        f"FROM {', '.join(f'alliance.t{n}' for n in order)} WHERE {' AND '.join(conditions)}"
    )
    plan = chain.plan(sql)
    for fragment in plan.fragments:  # As in a job, the inputs have no column statistics
        table = chain.release(fragment, "bank_01", {})
        table = table.append_column("_owner", pyarrow.repeat("bank_01", table.num_rows))
        chain.escrow.register(fragment.name, create_table_source(table))
    ((_, text),) = chain.escrow.execute(f"EXPLAIN (FORMAT json) {plan.queries[0].sql}").fetchall()
    assert re.search("hash.join", text, re.IGNORECASE)
    assert not re.search("cross.product", text, re.IGNORECASE)
    rows = chain.escrow.sql(plan.queries[0].sql).to_arrow_table().to_pylist()
    assert sorted(row["id_0"] for row in rows) == list(range(2000))
    for n in range(TABLE_COUNT - 1):
        assert all(row[f"id_{n + 1}"] == (row[f"id_{n}"] * 7 + n) % 2000 for row in rows)
