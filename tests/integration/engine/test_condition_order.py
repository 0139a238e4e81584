"""A refused result discloses nothing to the SQL of the party that it is refused to."""

import pytest

from consentry.ir.plan import GroupGuard
from consentry.model.errors import RefusalReason, RefusedError
from consentry.wire.contract import Conditions
from tests.integration.engine.test_functions import create_function
from tests.support.engine import run_analysis

ROWS_SQL = "SELECT range AS id, 100 + range AS balance FROM range(20)"
FUNCTIONS = [None, create_function("return context.read()")]


async def get_refusal(escrow, owner, sql, **options):
    with pytest.raises(RefusedError) as caught:
        await run_analysis(escrow, [owner], sql, **options)
    assert caught.value.reason is RefusalReason.POSTCONDITION_FAILED
    return str(caught.value)


def test_groups_are_checked_before_a_step_is_saved(run_scenario):
    sql = """
        WITH step AS (
            SELECT CAST(CASE WHEN sum(balance) > 0 THEN 'x' END AS INTEGER) AS value
            FROM alliance.t WHERE id = 7)
        FROM step"""

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        options = {"saved_steps": ("step",), "group_guard": GroupGuard(((None, "t"),))}
        await get_refusal(escrow, owner, sql, conditions=Conditions(min_group_size=5), **options)


@pytest.mark.parametrize("function", FUNCTIONS, ids=["sql", "function"])
def test_refusal_does_not_depend_on_another_postcondition(run_scenario, function):
    probe = Conditions(post=("SELECT CAST(balance AS TINYINT) > 0 FROM result WHERE id = 7",))

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        for limit in (Conditions(max_result_rows=10), Conditions(post=("SELECT false",))):
            options = {"conditions": probe.merge(limit), "function": function}
            statements = (
                f"SELECT id, balance * {factor} AS balance FROM alliance.t" for factor in (-1, 1, 2)
            )
            assert (
                len({await get_refusal(escrow, owner, sql, **options) for sql in statements}) == 1
            )


@pytest.mark.parametrize("function", FUNCTIONS, ids=["sql", "function"])
def test_postcondition_reads_the_column_of_its_name(run_scenario, function):
    sql = "SELECT count(*) AS n, count(id) AS N, 1 AS n_1 FROM alliance.t"

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        conditions = Conditions(post=("SELECT n_1 > 1 FROM result",))
        await get_refusal(escrow, owner, sql, conditions=conditions, function=function)
        conditions = Conditions(post=("SELECT n_1 = 1 AND n = 20 FROM result",))
        table = await run_analysis(escrow, [owner], sql, conditions=conditions, function=function)
        assert table.column_names == ["n", "N", "n_1"]


def test_function_result_has_no_nested_metadata(run_scenario):
    body = """
        import pyarrow as pa
        field = pa.field("n", pa.int64(), metadata={"rows": "secret"})
        struct = pa.array([{"n": 1}], pa.struct([field]))
        return pa.table({
            "struct": struct,
            "list": pa.array([[[1]]], pa.list_(pa.large_list(field))),
            "array": pa.array([[1]], pa.list_(field, 1)),
            "view": pa.array([[1]], pa.list_view(field)),
            "map": pa.array([[("key", 1)]], pa.map_(pa.string(), field)),
            "union": pa.UnionArray.from_sparse(pa.array([0], pa.int8()), [struct]),
            "dictionary": pa.DictionaryArray.from_arrays([0], struct),
            "runs": pa.RunEndEncodedArray.from_arrays([1], struct),
            "opaque": pa.opaque(struct.type, "type", "vendor").wrap_array(struct),
        })"""

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        function = create_function(body)
        table = await run_analysis(escrow, [owner], "FROM alliance.t", function=function)
        assert b"secret" not in table.schema.serialize().to_pybytes()
        (row,) = table.to_pylist()
        assert list(row.values()) == [{"n": 1}, [[1]], [1], [1], [("key", 1)], *[{"n": 1}] * 4]
