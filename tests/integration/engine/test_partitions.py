"""A member's partition has its rows, and its bytes depend on no other row."""

import random

import pyarrow
import pytest
from msgspec.structs import replace

from consentry.ir.graph import ResultPartitioning
from consentry.model.errors import RefusalReason, RefusedError
from consentry.wire.contract import Conditions, Function
from consentry.wire.storage import RESULT_CHUNK_BYTES
from tests.support.engine import open_workspace, stage_job

MEMBERS = ("bank_01", "bank-01", "bank_02", "bank_09")
SQL = (
    "SELECT id, bank AS Payee, text, nullif(id, id // 3 * 3) AS n, [text, NULL] AS texts, "
    "{'text': text, 'flag': id % 2 = 0} AS pair, make_timestamp_ns(id) AS time "
    "FROM alliance.t ORDER BY id"
)
FUNCTION_BODIES = {
    "plain": "return table",
    "dictionary": "return table.set_column(2, 'text', table['text'].dictionary_encode())",
    "view": "return table.set_column(2, 'text', table['text'].cast('string_view'))",
    "nested_view": "import polars; return polars.from_arrow(table)",
    "categorical": "return table.select([0, 1, 2]).to_pandas().astype({'Payee': 'category'})",
}


def create_function(body):
    header = "import consentry\n@consentry.contract_function\ndef run(context):\n"
    return Function("run", f"{header}    table = context.read()\n    {body}")


async def read_partitions(escrow, owner, rows_sql, sql=SQL, **options):
    """Return the chunks of each member."""
    owner.write_part(rows_sql)
    async with open_workspace(escrow) as workspace:
        job = await stage_job(escrow, [owner], workspace, sql, **options)
        check = replace(job.result_check, partitioning=ResultPartitioning("payee", MEMBERS))
        output = await workspace.compute(replace(job, result_check=check))
    chunks = {member: [] for member in MEMBERS}
    for member, items in chunks.items():
        is_last = False
        while not is_last:
            chunk, is_last = await escrow.engine.read_result(
                output.result, len(items), output.partitions[member]
            )
            items.append(chunk)
    return chunks


def create_rows_sql(row_count, seed=0):
    return (
        f"SELECT range AS id, {list(MEMBERS[:3])}[1 + (hash(range, {seed}) % 3)::INT] AS bank, "
        f"repeat(bank || '/' || range, 3) AS text FROM range({row_count})"
    )


def decode_chunks(chunks):
    return pyarrow.ipc.open_stream(b"".join(chunks)).read_all()


@pytest.mark.parametrize("kind", ["sql", *FUNCTION_BODIES])
def test_partition_is_the_same_without_the_other_rows(run_scenario, kind):
    options = {"function": create_function(FUNCTION_BODIES[kind])} if kind != "sql" else {}
    generator = random.Random(kind)

    @run_scenario()
    async def _(escrow, owner):
        for row_count in (generator.randrange(20, 3000), generator.randrange(200_000, 250_000)):
            rows_sql = create_rows_sql(row_count, generator.randrange(1000))
            partitions = await read_partitions(escrow, owner, rows_sql, **options)
            ids = []
            for member, chunks in partitions.items():
                table = decode_chunks(chunks)
                assert set(table["Payee"].to_pylist()) <= {member}
                assert table["id"].to_pylist() == sorted(table["id"].to_pylist())
                assert {len(chunk) for chunk in chunks[:-1]} <= {RESULT_CHUNK_BYTES}
                ids += table["id"].to_pylist()
            assert sorted(ids) == list(range(row_count))
            member = generator.choice(MEMBERS[:3])
            own_sql = f"FROM ({rows_sql}) WHERE bank = '{member}'"
            alone = await read_partitions(escrow, owner, own_sql, **options)
            assert [partitions[name] == alone[name] for name in (member, "bank_09")] == [True] * 2


@pytest.mark.parametrize("function", [None, create_function("return table")])
@pytest.mark.parametrize(
    ("payee_sql", "statement", "expected_message"),
    [
        ("if(id = 7, NULL, bank)", None, "names no recipient"),
        ("if(id = 7, 'bank_03', bank)", None, "names no recipient"),
        ("if(id = 7, 'BANK_02', bank) COLLATE NOCASE", None, "names no recipient"),
        ("bank", "SELECT count(*) > 0 FROM result", "does not hold"),  # bank_09 has no row
        ("bank", "SELECT count(*) < 25 FROM result", "does not hold"),  # Only the whole has more
        ("bank", "SELECT count(*) = 0 OR min(id) = 0 FROM result", "does not hold"),
    ],
)
def test_run_is_refused(run_scenario, function, payee_sql, statement, expected_message):
    sql = f"SELECT id, {payee_sql} AS payee FROM alliance.t"
    conditions = Conditions(post=(statement,) if statement else ())

    @run_scenario()
    async def _(escrow, owner):
        with pytest.raises(RefusedError, match=expected_message) as info:
            await read_partitions(
                escrow, owner, create_rows_sql(30), sql, function=function, conditions=conditions
            )
        assert info.value.reason is RefusalReason.POSTCONDITION_FAILED
        assert "bank_0" not in str(info.value)
