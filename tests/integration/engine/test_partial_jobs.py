"""Jobs whose output is not a result: partitions and join keys."""

import json

import pytest
from msgspec.structs import replace

from consentry.engine.interface import JOIN_KEY_BYTES_MAX
from consentry.model.contract import Conditions
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.model.plan import JOIN_KEY_COUNT_MAX, Column, Fragment, Plan, Query
from tests.integration.engine.harness import open_workspace, read_result, stage_job
from tests.integration.engine.test_jobs import ROWS_SQL, replace_query

PARTIAL_SQL = "SELECT key, sum(id) AS total FROM _fragment_0 WHERE id % 2 = {} GROUP BY key"
MERGE_PLAN = Plan(
    (
        Fragment(
            "partials", None, "", "", (Column("key", "BIGINT"), Column("total", "HUGEINT")), ()
        ),
    ),
    (Query("sql", "SELECT sum(total)::BIGINT FROM partials", (Column("value", "BIGINT"),)),),
    (),
)


def test_only_the_merge_of_partial_outputs_is_checked_and_readable(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(1000))
        async with open_workspace(escrow) as workspace:
            conditions = Conditions(max_result_rows=1)
            job = await stage_job(
                escrow, [owner], workspace, "FROM alliance.t", conditions=conditions
            )
            outputs = [
                await workspace.compute(
                    replace(replace_query(job, PARTIAL_SQL.format(index)), is_partial=True)
                )
                for index in range(3)
            ]
            assert [output.row_count for output in outputs] == [5, 5, 0]
            partials = tuple(output.result for output in outputs)
            merge = replace(job, plan=MERGE_PLAN, inputs=(), partials=partials)
            result = (await workspace.compute(merge)).result
            assert (await read_result(escrow, result))[0][0].as_py() == sum(range(1000))
            with pytest.raises(UnavailableError):
                await read_result(escrow, partials[0])
            with pytest.raises(RefusedError) as caught:
                await workspace.compute(replace_query(merge, "SELECT key FROM partials"))
            assert caught.value.reason is RefusalReason.POSTCONDITION_FAILED


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT DISTINCT -key AS key FROM _fragment_0", list(range(-9, 1))),
        ("SELECT key FROM _fragment_0 WHERE id < 0", []),
        (f"SELECT range::INTEGER AS key FROM range({JOIN_KEY_COUNT_MAX + 1})", None),
        (f"SELECT repeat(text, {JOIN_KEY_BYTES_MAX // 500}) AS key FROM _fragment_0", None),
    ],
)
def test_join_keys_are_sorted_and_bounded(run_scenario, sql, expected):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(100))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            keys = await workspace.collect_keys(replace_query(job, sql))
        assert list(escrow.config.blob_directory.iterdir()) == []
        if expected is None:
            assert keys is None
        else:
            assert keys.count == len(expected)
            assert json.loads(keys.data) == list(map(str, expected))
