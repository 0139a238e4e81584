"""Hash buckets at an owner, and the tasks of stages at an escrow."""

import os

import duckdb
import pytest
from msgspec.structs import replace

from consentry.ir.graph import (
    TaskInput,
)
from consentry.ir.plan import Column, Plan, Query
from consentry.ir.stages import TASK_INDEX_PARAMETER, find_block_indexes
from consentry.model.encoding import decode, encode
from consentry.model.errors import ConflictError, RefusedError
from consentry.owner.scan.scanners import Scanners
from consentry.streams.receiver import _Staging
from consentry.workers.interface import BucketHash, Job, Partition, Relation, StagedInput
from tests.support.engine import create_scan, open_workspace, read_result
from tests.support.task_graphs import create_stage, describe_job

VALUES = {
    "n": ("BIGINT", "range"),
    "text": ("VARCHAR", "nullif(range % 7, 0)::VARCHAR"),
    "bytes": ("BLOB", "repeat(range::VARCHAR, 9)::BLOB"),
    "nested": (
        "STRUCT(a BLOB[], b MAP(BIT, BLOB))",
        "{'a': ['x'::BLOB], 'b': MAP {'1'::BIT: bytes}}",
    ),
    "huge": ("HUGEINT", "range::HUGEINT << 70"),
}
COLUMNS = tuple(Column(name, type_name) for name, (type_name, _) in VALUES.items())
ROWS_SQL = (
    f"SELECT {', '.join(f'{sql} AS {name}' for name, (_, sql) in VALUES.items())} FROM range(9000)"
)
CHECKSUM_SQL = "SELECT sum(hash(t::VARCHAR) % 1000)::BIGINT FROM {} AS t"
NUMBERS = (Column("n", "BIGINT"),)


def create_job(inputs, relations, sql="", memory_bytes=1 << 28):
    return Job(
        **describe_job(Plan((), (Query("sql", sql, NUMBERS),), ()), relations=relations),
        inputs=tuple(inputs),
        saved_steps={},
        memory_bytes=memory_bytes,
        run_bytes=1 << 30,
    )


async def query_parts(escrow, workspace, parts, columns, sql):
    inputs = [StagedInput("r", "bank_01", part) for part in parts]
    output = await workspace.compute(create_job(inputs, (Relation("r", columns),), sql))
    return (await read_result(escrow, output.result))[0][0].as_py()


def serve_buckets(owner, sql, columns, engine_version=duckdb.__version__):
    scan = create_scan(sql, [(column.name, column.type) for column in columns])
    scan = replace(scan, bucket_hash=BucketHash("hash(n)", 4, engine_version))
    owner.engine.serve_streams(
        lambda stream, request: stream.send_buckets(scan, decode(request, list[int]), "run")
    )


async def pull_buckets(workspace, owner, buckets):
    return (await workspace.pull(owner.node, encode(buckets), len(buckets))).parts


def test_owner_scans_once_for_all_buckets(run_scenario, monkeypatch):
    scans, read_segments = [], Scanners.read_segments
    monkeypatch.setattr(
        Scanners, "read_segments", lambda *a, **k: scans.append(a) or read_segments(*a, **k)
    )

    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            serve_buckets(owner, ROWS_SQL, COLUMNS)
            parts = [*await pull_buckets(workspace, owner, [2, 0])]
            parts += await pull_buckets(workspace, owner, [3, 1])
            assert len(scans) == 1
            for bucket, part in zip([2, 0, 3, 1], parts, strict=True):
                [(expected,)] = duckdb.sql(
                    CHECKSUM_SQL.format(f"(FROM ({ROWS_SQL}) WHERE hash(n) % 4 = {bucket})")
                ).fetchall()
                sql = CHECKSUM_SQL.format("r")
                assert await query_parts(escrow, workspace, [part], COLUMNS, sql) == expected
            await pull_buckets(workspace, owner, [0])  # The spool ended with its last bucket.
            assert len(scans) == 2


@pytest.mark.parametrize("row_count", [9000, 900_000])  # In memory, and on the disk
@pytest.mark.parametrize("file_count", [1, 3])
def test_buckets_of_a_stream_share_files(run_scenario, row_count, file_count):
    rows_sql, buckets = f"SELECT range AS n FROM range({row_count})", [2, 0, 3, 1]

    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            serve_buckets(owner, rows_sql, NUMBERS)
            stream = await workspace.pull(owner.node, encode(buckets), 4, file_count=file_count)
            assert len({workspace._get_part(part).file for part in stream.parts}) == file_count
            for bucket, part in zip(buckets, stream.parts, strict=True):
                [(expected,)] = duckdb.sql(
                    CHECKSUM_SQL.format(f"(FROM ({rows_sql}) WHERE hash(n) % 4 = {bucket})")
                ).fetchall()
                sql = CHECKSUM_SQL.format("r")
                assert await query_parts(escrow, workspace, [part], NUMBERS, sql) == expected
                workspace.delete_parts([part])


def test_stream_of_many_buckets_holds_few_descriptors(tmp_path):
    initial_count = len(os.listdir("/proc/self/fd"))
    staging = _Staging(str(tmp_path), input_count=128)
    descriptor_count = len(os.listdir("/proc/self/fd")) - initial_count
    staging.close()
    assert descriptor_count <= 16


def test_owner_with_another_hash_function_sends_no_bucket(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            serve_buckets(owner, ROWS_SQL, COLUMNS, "0.0.1")
            with pytest.raises(ConflictError, match="engine_version"):
                await pull_buckets(workspace, owner, [0])


@pytest.mark.parametrize("distribution", ["hash", "split", "broadcast"])
def test_task_that_exceeds_memory_is_divided(run_scenario, distribution):
    """`list` cannot spill. The rows of a broadcast cannot be divided, so that task is refused."""
    hash_sql = "hash(n)" if distribution == "hash" else None
    sql = "SELECT len(list(repeat(n::VARCHAR, 20)))::BIGINT AS n FROM r"
    stage = create_stage(
        "s", (TaskInput("r", "f", distribution, hash_sql),), sql, NUMBERS, "hash(n)"
    )

    @run_scenario(memory_bytes=128 << 20)
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            serve_buckets(owner, "SELECT range AS n FROM range(1200000)", NUMBERS)
            parts = await pull_buckets(workspace, owner, [0, 1, 2, 3])
            inputs = [StagedInput("r", owner.name, part) for part in parts]
            job = create_job(inputs, (Relation("r", NUMBERS),), memory_bytes=128 << 20)
            computation = workspace.compute_task(
                replace(job, task=stage), Partition(0, 4, duckdb.__version__)
            )
            if distribution == "broadcast":
                with pytest.raises(RefusedError, match="memory limit"):
                    await computation
                return
            parts = list((await computation).parts.values())
            assert (
                await query_parts(escrow, workspace, parts, NUMBERS, "SELECT count(*) FROM r") > 1
            )
            sql = "SELECT sum(n)::BIGINT FROM r"
            assert await query_parts(escrow, workspace, parts, NUMBERS, sql) == 1_200_000


@pytest.mark.parametrize(("block_bytes", "piece_count"), [(0, 20), (9000, 10), (1 << 20, 5)])
def test_small_output_has_fewer_pieces(run_scenario, block_bytes, piece_count):
    """A consumer of some of a piece's buckets reads only their rows."""
    inputs, relations = (TaskInput("r", "f", "hash", "hash(n)"),), (Relation("r", NUMBERS),)
    stage = create_stage("s", inputs, "FROM r", NUMBERS, "hash(n)")
    task = Partition(0, 20, duckdb.__version__, block_bytes=block_bytes)

    @run_scenario()
    async def _(escrow, owner):
        async def compute_task(task, parts):
            inputs = [StagedInput("r", owner.name, part) for part in parts]
            job = replace(create_job(inputs, relations), task=stage)
            return (await workspace.compute_task(job, task)).parts

        async with open_workspace(escrow) as workspace:
            serve_buckets(owner, "SELECT range AS n FROM range(9000)", NUMBERS)
            pieces = await compute_task(task, await pull_buckets(workspace, owner, [0, 1, 2, 3]))
            assert len(pieces) == piece_count
            parts = [pieces[index] for index in find_block_indexes([3, 17], 20) & pieces.keys()]
            outputs = await compute_task(replace(task, input_buckets={"r": (3, 17)}), parts)
            sql = CHECKSUM_SQL.format(
                "(SELECT range AS n FROM range(9000) WHERE hash(n) % 20 IN (3, 17))"
            )
            checksum = await query_parts(
                escrow, workspace, outputs.values(), NUMBERS, CHECKSUM_SQL.format("r")
            )
            assert [(checksum,)] == duckdb.sql(sql).fetchall()


@pytest.mark.parametrize(
    ("distribution", "is_divisible", "expected_share_count"),
    [("hash", True, 3), ("split", False, 3), ("hash", False, 1)],
)
def test_rows_of_a_hot_key_are_divided_among_workers(
    run_scenario, distribution, is_divisible, expected_share_count
):
    hash_sql = "hash(n)" if distribution == "hash" else None
    inputs = (TaskInput("r", "f", distribution, hash_sql, is_divisible),)
    sql = f"SELECT count(*) * 1000 + ${TASK_INDEX_PARAMETER} AS n FROM r"
    stage = create_stage("s", inputs, sql, NUMBERS, "hash(n)")
    task = Partition(0, 4, duckdb.__version__)

    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            serve_buckets(owner, "SELECT 7::BIGINT AS n FROM range(500000)", NUMBERS)
            parts = await pull_buckets(workspace, owner, [0, 1, 2, 3])
            staged = [StagedInput("r", owner.name, part) for part in parts]
            job = replace(
                create_job(staged, (Relation("r", NUMBERS),)), task=stage, thread_count_max=3
            )
            parts = (await workspace.compute_task(job, task)).parts.values()
            for sql, expected in [
                ("SELECT sum(n // 1000)::BIGINT FROM r", 500_000),
                ("SELECT count(DISTINCT n % 1000) FROM r WHERE n > 1000", expected_share_count),
            ]:
                assert await query_parts(escrow, workspace, parts, NUMBERS, sql) == expected
