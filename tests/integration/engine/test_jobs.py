import asyncio
from functools import partial

import duckdb
import pytest
from blake3 import blake3
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.ir.graph import (
    CheckResult,
)
from consentry.ir.plan import (
    STAGED_ROW_ID,
    Column,
    Fragment,
    GroupGuard,
    Plan,
    PlanRequest,
    Query,
    ReusedStep,
    Step,
    TableSchema,
)
from consentry.model.encoding import encode
from consentry.model.errors import (
    InvalidContractError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.wire.contract import Conditions
from consentry.wire.saved_steps import DamagedStepError
from consentry.wire.storage import RESULT_CHUNK_BYTES
from consentry.workers.encryption import HEADER, TAG_BYTES
from consentry.workers.interface import Scan, StagedInput, StepInput
from tests.support.engine import (
    create_part_files,
    create_scan,
    describe_part,
    open_workspace,
    read_result,
    run_analysis,
    run_pooled,
    stage_job,
    wait_until,
)
from tests.support.task_graphs import describe_job

GROUP_GUARD = GroupGuard(((None, "t"),))
ROWS_SQL = "SELECT range AS id, range % 10 AS key, 'secret' || range AS text FROM range({})"
ALL_TYPES_SQL = "SELECT * EXCLUDE (empty_struct, medium_enum, large_enum) FROM test_all_types()"


def replace_query(job, sql, **fields):
    """Return `job` with a query that the planner has not seen."""
    query = Query("sql", sql, (Column("value", "BIGINT"),), **fields)
    return replace(job, task=replace(job.task, queries=(query,)))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM alliance.t",
        "SELECT id, id, text AS ID FROM alliance.t WHERE id < $limit ORDER BY 1 DESC, 3",
        "SELECT _owner, sum(id), avg(key) FROM alliance.t WHERE id < $limit GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM alliance.t a JOIN alliance.t b USING (id) WHERE id > $limit",
        "SELECT * FROM alliance.t WHERE id < -$limit",
    ],
)
@pytest.mark.parametrize("post", [(), ("SELECT count(*) >= 0 FROM result",)])
def test_result_equals_pooled_duckdb(run_scenario, sql, post):
    parameters = {"limit": 500} if "$limit" in sql else {}

    @run_scenario(owner_count=3)
    async def _(escrow, *owners):
        for owner, row_count in zip(owners, (130_000, 0, 1000), strict=True):
            owner.write_part(ROWS_SQL.format(row_count))
        options = {"parameters": parameters, "conditions": Conditions(post=post)}
        actual = await run_analysis(escrow, owners, sql, **options)
        assert actual.equals(run_pooled(owners, sql, parameters))


def test_every_type_survives_a_fragment_and_a_step(run_scenario):

    relation = duckdb.sql(ALL_TYPES_SQL)
    scan = create_scan(ALL_TYPES_SQL, zip(relation.columns, map(str, relation.types), strict=True))
    columns = scan.spec.columns
    # As text, because NaN is not equal to itself.
    sql = "SELECT COLUMNS(* EXCLUDE (_owner))::VARCHAR, typeof(COLUMNS(* EXCLUDE (_owner))) FROM {}"
    expected = duckdb.sql(sql.format(f"(SELECT *, '' AS _owner FROM ({ALL_TYPES_SQL}))"))

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(1))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            (part,) = (await workspace.pull(owner.node, encode(scan))).parts
            step = Step(
                "_step_0",
                "step",
                f"SELECT * EXCLUDE ({STAGED_ROW_ID}) FROM _fragment_0",
                columns,
                (),
                b"",
            )
            query = Query(
                "sql", sql.format("_step_0"), (Column("c", "VARCHAR"),) * 2 * len(columns)
            )
            plan = Plan((Fragment("_fragment_0", None, scan.spec),), (query,), (), (step,))
            inputs = (StagedInput("_fragment_0", owner.name, part),)
            output = await workspace.compute(replace(job, **describe_job(plan, inputs=inputs)))
        actual = await read_result(escrow, output.result)
        assert (
            list(zip(*(c.to_pylist() for c in actual.columns), strict=True)) == expected.fetchall()
        )


@pytest.mark.parametrize("post", [(), ("SELECT true",)])
def test_nearest_join_fits_in_less_memory_than_its_pairs(run_scenario, post):
    sql = (
        "SELECT max(b.text) FROM alliance.t a JOIN alliance.t b "
        "NEAREST 1 BY DISTANCE abs(a.id - b.id)"
    )

    @run_scenario(memory_bytes=160 << 20, job_disk_bytes=16 << 20)
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(3000))
        options = {"memory_bytes": 160 << 20, "conditions": Conditions(post=post)}
        actual = await run_analysis(escrow, [owner], sql, **options)
        assert actual[0].to_pylist() == ["secret999"]


def test_large_input_is_staged_on_disk_and_spills(run_scenario):
    sql = "SELECT sum(n) FROM (SELECT row_number() OVER (ORDER BY text) AS n FROM alliance.t)"

    @run_scenario(memory_bytes=160 << 20)
    async def _(escrow, owner):
        owner.write_part(
            "SELECT md5(range::VARCHAR) || md5((-range)::VARCHAR) AS text FROM range(2000000)"
        )
        actual = await run_analysis(escrow, [owner], sql, memory_bytes=160 << 20)
        assert actual.equals(run_pooled([owner], sql))
        assert [path for path in escrow.config.spill_directory.rglob("*") if path.is_file()] == []


def test_job_that_cannot_spill_gets_the_whole_budget_before_it_is_refused(run_scenario):
    sql = "SELECT len(list(r.range + id)) FROM alliance.t, range({}) r"

    @run_scenario(memory_bytes=256 << 20)
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(1000))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(
                escrow, [owner], workspace, "FROM alliance.t", memory_bytes=16 << 20
            )
            query = sql.replace("alliance.t", "_fragment_0")
            output = await workspace.compute(replace_query(job, query.format(4000)))
            assert (await read_result(escrow, output.result))[0][0].as_py() == 4_000_000
            with pytest.raises(RefusedError, match="memory limit"):
                await workspace.compute(replace_query(job, query.format(100_000)))


@pytest.mark.parametrize(
    ("conditions", "is_refused"),
    [
        (Conditions(max_result_rows=10), False),
        (Conditions(max_result_rows=9), True),
        (Conditions(min_group_size=10), False),
        (Conditions(min_group_size=11), True),
        (Conditions(post=("SELECT n = 10 FROM result",)), False),
        (Conditions(post=("SELECT true", "SELECT key < 9 FROM result")), True),
        (Conditions(post=("SELECT NULL::BOOLEAN",)), True),
        (Conditions(post=("SELECT true FROM result WHERE false",)), True),
        (Conditions(post=("SELECT 1",)), True),
    ],
)
def test_condition_refuses_or_leaves_the_result_unchanged(run_scenario, conditions, is_refused):
    sql = "SELECT key, count(*) AS n FROM alliance.t GROUP BY key ORDER BY key DESC"

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(100))
        guard = GROUP_GUARD if conditions.min_group_size else None
        run = partial(run_analysis, escrow, [owner], sql, conditions=conditions, group_guard=guard)
        if not is_refused:
            actual = await run()
            assert actual.equals(run_pooled([owner], sql))
            return
        with pytest.raises(RefusedError) as caught:
            await run()
        assert caught.value.reason is RefusalReason.POSTCONDITION_FAILED
        assert list(escrow.config.blob_directory.iterdir()) == []


def test_unaggregated_rows_count_as_groups_of_one(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(100))
        conditions = Conditions(min_group_size=2)
        with pytest.raises(RefusedError, match="min_group_size=2"):
            await run_analysis(escrow, [owner], "FROM alliance.t", conditions=conditions)


def test_measured_result_keeps_its_order_and_column_names(run_scenario):
    sql = "SELECT id // 2 AS n, avg(key) AS n FROM alliance.t GROUP BY 1 ORDER BY 1 DESC"

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT range AS id, range % 7 + 1 AS key FROM range(600000)")
        run = partial(run_analysis, escrow, [owner], sql, group_guard=GROUP_GUARD)
        actual = await run(conditions=Conditions(min_group_size=2))
        assert actual.equals(await run(group_guard=None))
        with pytest.raises(RefusedError, match="planned without that limit"):
            await run(conditions=Conditions(min_group_size=2), group_guard=None)
        with pytest.raises(RefusedError, match="min_group_size=3"):
            await run(conditions=Conditions(min_group_size=3))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT text::BIGINT FROM _fragment_0",
        "SELECT error('IO Error: ' || text) FROM _fragment_0",
        "SELECT size FROM read_text('{key_file}')",
        "SELECT 1; SELECT 2",
        "CREATE TABLE kept AS FROM _fragment_0",
    ],
)
def test_failed_or_forbidden_sql_is_refused_without_cell_values(run_scenario, sql):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(10))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            query = sql.format(key_file=escrow.config.key_file)
            with pytest.raises(RefusedError) as caught:
                await workspace.compute(replace_query(job, query))
        assert caught.value.reason is RefusalReason.EXECUTION_FAILED
        assert "secret" not in str(caught.value)


def test_subquery_does_not_fail_on_rows_that_no_outer_row_selects(run_scenario):
    sql = f"""
        SELECT a.id FROM alliance.t a WHERE a.text > a.text AND a.id <= ANY(
            SELECT b.id + {2**63 - 1} FROM alliance.t b WHERE b.id = a.id GROUP BY ALL)"""

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(10))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, sql)
            with pytest.raises(RefusedError):  # This drops `has_eager_rewrite`
                await workspace.compute(replace_query(job, job.task.queries[0].sql))
            assert (await workspace.compute(job)).row_count == 0


@pytest.mark.parametrize(
    "expression", ["count(*)", "count(_owner)", f"count(DISTINCT {STAGED_ROW_ID})"]
)
def test_query_that_reads_no_fragment_column_sees_every_row(run_scenario, expression):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(10))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            job = replace_query(job, f"SELECT {expression} FROM _fragment_0")
            output = await workspace.compute(replace(job, inputs=job.inputs * 2))
        assert (await read_result(escrow, output.result))[0][0].as_py() == 20


def test_part_with_other_column_types_is_refused(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT 1::BIGINT AS n")
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            request = encode(create_scan("SELECT 1.5::DOUBLE AS n"))
            (part,) = (await workspace.pull(owner.node, request)).parts
            with pytest.raises(RefusedError, match=f"{owner.name} sent data that is not valid"):
                await workspace.compute(replace(job, inputs=(replace(job.inputs[0], part=part),)))


def test_warm_worker_keeps_nothing_of_the_previous_job(run_scenario, list_workers):
    catalog_sql = (
        "SELECT (SELECT count(*) FROM duckdb_tables()) "
        "+ (SELECT count(*) FROM duckdb_views() WHERE NOT internal)"
    )

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(10))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            await workspace.compute(replace(job, result_check=CheckResult(None, ("SELECT true",))))
            await workspace.compute(job)
            (worker,) = list_workers("compute")
            empty_job = replace(job, task=replace(job.task, inputs=()), relations=(), inputs=())
            output = await workspace.compute(replace_query(empty_job, catalog_sql))
        assert (await read_result(escrow, output.result))[0][0].as_py() == 0
        assert list_workers("compute") == [worker]
        assert [item for item in worker.memory_maps() if "staged-part" in item.path] == []


@pytest.mark.parametrize("is_stopped_first", [False, True])
def test_close_returns_after_the_compute_worker_has_exited(
    run_scenario, list_workers, is_stopped_first
):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(10))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            await workspace.compute(job)
            endless_job = replace_query(job, "SELECT max(hash(range)) FROM range(10000000000000)")
            computation = asyncio.create_task(workspace.compute(endless_job))
            await wait_until(lambda: len(list(escrow.config.blob_directory.iterdir())) == 2)
            list_workers("compute")[0].suspend()
            if is_stopped_first:
                await workspace.stop()
                assert not computation.done()
        assert list_workers("compute") == []
        assert len(list(escrow.config.blob_directory.iterdir())) == 1
        with pytest.raises(UnavailableError):
            await computation


@pytest.mark.parametrize("damage", ["flip", "truncate", "version", "rename"])
def test_result_is_encrypted_and_authenticated(run_scenario, damage):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(100_000))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            blob = (await workspace.compute(job)).result
        data = bytearray((escrow.config.blob_directory / blob.blob_id).read_bytes())
        assert b"secret" not in data
        assert (len(data), blake3(data).hexdigest()) == (blob.byte_count, blob.checksum)
        if damage == "truncate":
            blob = replace(blob, byte_count=len(HEADER) + RESULT_CHUNK_BYTES + TAG_BYTES)
        elif damage == "rename":
            blob = replace(blob, blob_id="0" * 32)
        else:
            data[-100 if damage == "flip" else len(HEADER) - 8] ^= 2
        (escrow.config.blob_directory / blob.blob_id).write_bytes(data[: blob.byte_count])
        with pytest.raises(UnavailableError, match="version" if damage == "version" else "corrupt"):
            await read_result(escrow, blob)


def test_saved_step_is_encrypted_reusable_and_deletable(run_scenario):
    sql = "WITH saved AS (SELECT id, text FROM alliance.t) SELECT count(text), max(id) FROM saved"

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL.format(300_000))
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, sql, saved_steps=("saved",))
            output = await workspace.compute(job)
            assert (await read_result(escrow, output.result)).equals(run_pooled([owner], sql))
            (piece,) = output.steps.values()
            (step_file,) = (escrow.config.saved_step_directory / piece.piece_id).iterdir()
            assert b"secret" not in step_file.read_bytes()
            reused = ReusedStep("_reused_0", 0, "SELECT id FROM saved_step WHERE id < $limit")
            reuse_job = replace(
                replace_query(job, "SELECT sum(id)::BIGINT FROM _reused_0"),
                parameters=create_parameters({"limit": 10}),
                inputs=(),
                saved_steps={reused.name: StepInput(job.step_target.key, (piece,))},
            )
            plan = Plan((), reuse_job.task.queries, (), reused_steps=(reused,))
            reuse_job = replace(reuse_job, **describe_job(plan))
            output = await workspace.compute(reuse_job)
            assert (await read_result(escrow, output.result))[0][0].as_py() == 45
            other_key = {reused.name: StepInput(bytes(32), (piece,))}
            with pytest.raises(DamagedStepError, match="corrupt"):
                await workspace.compute(replace(reuse_job, saved_steps=other_key))
            assert await escrow.engine.steps.list_pieces() == [piece.piece_id]
            await escrow.engine.steps.delete_piece(piece.piece_id)
            assert await escrow.engine.steps.list_pieces() == []
            with pytest.raises(DamagedStepError, match="missing"):
                await workspace.compute(reuse_job)


def test_planner_results_are_shared_and_its_errors_pass_through(run_scenario):
    @run_scenario(owner_count=0)
    async def _(escrow):
        request = PlanRequest((("sql", "SELECT 1"),), ())
        plans = await asyncio.gather(*(escrow.engine.create_plan(request) for _ in range(3)))
        assert all(plan is plans[0] for plan in [*plans, await escrow.engine.create_plan(request)])
        with pytest.raises(InvalidContractError):
            await escrow.engine.find_tables((("sql", "SELECT FROM FROM"),))


def test_count_rows_applies_the_row_filter(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        path = owner.write_part(ROWS_SQL.format(100))
        tables = (TableSchema(None, "t", describe_part(path)),)
        request = PlanRequest((("sql", "FROM alliance.t WHERE key = 3"),), tables)
        plan = await escrow.engine.create_plan(request)
        scan = Scan(plan.fragments[0].spec, (), describe_part(path), create_part_files(path))
        assert await owner.engine.count_rows(scan) == 10
        assert await owner.engine.count_rows(replace(scan, parts=())) == 0
