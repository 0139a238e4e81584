"""The Arrow encodings of inputs, steps and results change no value and disclose none."""

import pytest

from consentry.wire.contract import Function
from tests.support.engine import (
    open_workspace,
    read_result,
    run_analysis,
    run_pooled,
    stage_job,
)

RETURN_INPUT_SOURCE = """
import consentry

@consentry.contract_function
def run(context):
    return context.read()
"""


@pytest.mark.parametrize("function", [None, Function("run", RETURN_INPUT_SOURCE)])
def test_result_bytes_hold_no_value_of_an_excluded_row(run_scenario, function):
    marker = b"MARKER"
    number = int.from_bytes(b"\0\0" + marker, "little")
    # Adding NULL leaves the slot with the value of an earlier row, which the outer filter drops.
    sql = """
        FROM (
            SELECT id, n, n::HUGEINT AS wide, n::DECIMAL(38, 0) AS exact, [n] AS items,
                array_value(n, n) AS pair, {'n': n, 'text': text} AS fields, text,
                union_value(n := n)::UNION(n BIGINT, text VARCHAR) AS choice, encode(text) AS data,
                map([1], [n]) AS entries, CASE WHEN n IS NOT NULL THEN {'n': n} END AS optional
            FROM (SELECT id, value + zero AS n, text || zero AS text FROM alliance.t) OFFSET 0)
        WHERE id >= 2048"""

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(
            f"SELECT range AS id, if(id < 2048, {number}, 1) AS value, "
            f"repeat(if(id < 2048, '{marker.decode()}', 'shown'), 3) AS text, "
            "if(id < 2048 OR id % 3 = 0, 0, NULL) AS zero FROM range(6001)"
        )
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, sql, function=function)
            result = (await workspace.compute(job)).result
        assert (await read_result(escrow, result)).equals(run_pooled([owner], sql))
        data, is_last = await escrow.engine.read_result(result, 0)
        assert is_last
        assert marker not in data


def test_step_filed_step_with_packed_columns_equals_pooled_duckdb(run_scenario):
    sql = "WITH saved AS (FROM alliance.t) FROM saved WHERE id % 97 = 0 OR kind IS NULL ORDER BY id"

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(
            "SELECT range AS id, nullif(range % 300, 7) - 150 AS small, md5(range::TEXT) AS text, "
            "CASE WHEN range % 5003 > 0 THEN 'kind ' || range % 100 END AS kind, "
            "NULL::VARCHAR AS absent, DATE '2026-01-01' + (range % 90)::INTEGER AS day "
            "FROM range(400000)"
        )
        actual = await run_analysis(escrow, [owner], sql, saved_steps=("saved",))
        assert actual.equals(run_pooled([owner], sql))
        assert len(list(escrow.config.saved_step_directory.glob("*/*"))) == 2


@pytest.mark.parametrize(
    "sql",
    [
        "FROM alliance.t",
        "SELECT kind, count(DISTINCT id), count(kind) FROM alliance.t GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM alliance.t a JOIN alliance.t b USING (id, kind)",
    ],
)
def test_dictionary_and_plain_segments_of_one_column_equal_pooled_duckdb(run_scenario, sql):
    @run_scenario(owner_count=3)
    async def _(escrow, *owners):
        shapes = ((140_000, 5), (3000, 5), (20_000, 1000))
        for owner, (row_count, kind_count) in zip(owners, shapes, strict=True):
            owner.write_part(
                "SELECT range AS id, CASE WHEN range % 2999 > 0 THEN "
                f"'kind ' || range % {kind_count} END AS kind FROM range({row_count})"
            )
        assert (await run_analysis(escrow, owners, sql)).equals(run_pooled(owners, sql))
