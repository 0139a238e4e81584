"""How an owner's streams share its scanners, and what a bad scan costs the others."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.ir.plan import Fragment, Plan, Query
from consentry.model.encoding import decode, encode
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.workers.interface import InputEstimate, Job, ScanEstimate, StagedInput
from tests.support.engine import (
    create_scan,
    is_in_background,
    open_workspace,
    plan_scan,
    read_result,
    select_value,
    wait_until,
)
from tests.support.task_graphs import describe_job

SMALL_SCAN = create_scan("SELECT range AS n FROM range(1000)")
SILENT_SQL = "SELECT count(*) AS n FROM range(1000000000000) WHERE hash(range) = 0"
SILENT_SCAN = create_scan(SILENT_SQL)


def serve_scans(owner):
    """Answer a request with the list of scans that it encodes."""

    async def send(stream, request):
        await stream.send(decode(request, list[type(SMALL_SCAN)]))

    owner.engine.serve_streams(send)


def create_bulk_scan(owner, part_count, sql="n"):
    """Return a scan of consecutive numbers, whose estimate gives each part a task of its own."""
    paths = [
        owner.write_part(f"SELECT range AS n FROM range({i}000, {i + 1}000)", f"part{i}")
        for i in range(part_count)
    ]
    return replace(
        select_value(plan_scan("FROM alliance.t", *paths), sql),
        estimate=ScanEstimate((1000,) * part_count, 8, 100_000),
    )


async def read_values(escrow, workspace, scan, part):
    fragment = Fragment("_fragment_0", "bank_01", scan.spec)
    job = Job(
        **describe_job(
            Plan(
                (fragment,), (Query("sql", f"SELECT n FROM {fragment.name}", fragment.columns),), ()
            )
        ),
        inputs=(StagedInput(fragment.name, "bank_01", part),),
        saved_steps={},
        memory_bytes=1 << 30,
    )
    return (await read_result(escrow, (await workspace.compute(job)).result))["n"].to_pylist()


def list_busy_scanners(list_workers):
    return [worker for worker in list_workers("scanner") if worker.cpu_times().user > 0.3]


def test_parallel_tasks_keep_the_order_of_the_parts_and_the_inputs_apart(run_scenario):
    @run_scenario(thread_count=4)
    async def _(escrow, owner):
        serve_scans(owner)
        scans = [create_bulk_scan(owner, 12), SMALL_SCAN]
        async with open_workspace(escrow) as workspace:
            stream = await workspace.pull(owner.node, encode(scans), len(scans))
            for scan, part, count in zip(scans, stream.parts, (12_000, 1000), strict=True):
                assert await read_values(escrow, workspace, scan, part) == list(range(count))


def test_estimates_replace_the_rows_of_a_stream(run_scenario):
    estimates = (InputEstimate(1 << 30, (3, 6)), InputEstimate(1, ()))

    @run_scenario()
    async def _(escrow, owner):
        owner.engine.serve_streams(lambda stream, request: stream.send_estimates(estimates))
        async with open_workspace(escrow) as workspace:
            stream = await workspace.pull(owner.node, b"", len(estimates))
        assert (stream.parts, stream.estimates) == ((), estimates)


def test_small_scan_finishes_while_endless_bulk_scans_wait(run_scenario, list_workers):
    @run_scenario(thread_count=4)
    async def _(escrow, owner):
        serve_scans(owner)
        request = encode([create_bulk_scan(owner, 4, f"({SILENT_SQL})")])
        async with open_workspace(escrow) as workspace:
            pulls = [asyncio.create_task(workspace.pull(owner.node, request)) for _ in range(8)]
            await wait_until(lambda: len(list_busy_scanners(list_workers)) == 4)
            assert all(map(is_in_background, list_busy_scanners(list_workers)))
            assert (await workspace.pull(owner.node, encode([SMALL_SCAN]))).parts
            assert not any(pull.done() for pull in pulls)
        await asyncio.gather(*pulls, return_exceptions=True)


@pytest.mark.parametrize("end", ["owner", "escrow"])
def test_reset_at_either_end_kills_a_scan_that_has_sent_nothing(run_scenario, list_workers, end):
    @run_scenario()
    async def _(escrow, owner):
        streams = []

        async def send(stream, request):
            streams.append(stream)
            await stream.send([SILENT_SCAN])

        owner.engine.serve_streams(send)
        async with open_workspace(escrow) as workspace:
            pull = asyncio.create_task(workspace.pull(owner.node, b""))
            await wait_until(lambda: list_busy_scanners(list_workers))
            await (streams[0].abort() if end == "owner" else workspace.stop())
            await wait_until(lambda: not list_busy_scanners(list_workers))
            await asyncio.gather(pull, return_exceptions=True)


def test_stop_resets_every_stream_before_it_yields(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        streams = []

        async def hold_stream(stream, request):
            streams.append(stream)
            await stream.finished

        owner.engine.serve_streams(hold_stream)
        async with open_workspace(escrow) as workspace:
            pulls = [asyncio.create_task(workspace.pull(owner.node, b"")) for _ in range(3)]
            await wait_until(lambda: len(streams) == 3)
            sockets = [item.tcp_socket for item in escrow.engine._client._connections]
            with pytest.raises(StopIteration):
                workspace.stop().send(None)
            assert [item.fileno() for item in sockets] == [-1] * 3
            errors = await asyncio.gather(*pulls, return_exceptions=True)
            assert all(isinstance(error, UnavailableError) for error in errors)
            await wait_until(lambda: all(stream.finished.done() for stream in streams))


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        ("SELECT length(repeat(range::VARCHAR, 100000000)) AS n FROM range(2000)", "memory limit"),
        ("SELECT repeat('x', 270000000) AS n", "row size limit|memory limit"),
    ],
    ids=["memory", "row_size"],
)
def test_scan_past_a_limit_is_refused_and_fails_no_other_stream(
    run_scenario, list_workers, sql, expected_message
):
    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            other = asyncio.create_task(workspace.pull(owner.node, encode(SILENT_SCAN)))
            await wait_until(lambda: list_busy_scanners(list_workers))
            with pytest.raises(RefusedError, match=expected_message) as caught:
                await workspace.pull(owner.node, encode(create_scan(sql)))
            assert caught.value.reason is RefusalReason.EXECUTION_FAILED
            assert not other.done()
        await asyncio.gather(other, return_exceptions=True)


def test_scan_whose_worker_keeps_dying_is_refused(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        killed_ids = set()
        async with open_workspace(escrow) as workspace:
            pull = asyncio.create_task(workspace.pull(owner.node, encode(SILENT_SCAN)))
            while not pull.done():
                for worker in list_busy_scanners(list_workers):
                    killed_ids.add(worker.pid)
                    worker.kill()
                await asyncio.sleep(0.05)
            with pytest.raises(RefusedError, match="ended its worker 3 times"):
                await pull
        assert len(killed_ids) == 3


def test_killed_scanner_costs_only_its_task(run_scenario, list_workers):
    @run_scenario(thread_count=4)
    async def _(escrow, owner):
        serve_scans(owner)
        delay = "(SELECT count(*) FROM range(600000000) WHERE hash(range) = 1)"
        scan = create_bulk_scan(owner, 4, f"n + {delay}")
        async with open_workspace(escrow) as workspace:
            pull = asyncio.create_task(workspace.pull(owner.node, encode([scan])))
            await wait_until(lambda: list_busy_scanners(list_workers))
            assert not pull.done()
            list_busy_scanners(list_workers)[0].kill()
            (part,) = (await pull).parts
            assert await read_values(escrow, workspace, scan, part) == list(range(4000))
