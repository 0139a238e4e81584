"""Hung workers and stalled streams, with real processes and sockets."""

import asyncio
from unittest import mock

import psutil
import pytest
import uvloop

from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError
from consentry.workers.handle import Worker
from tests.support.engine import (
    create_scan,
    open_workspace,
    run_analysis,
    run_members,
    send_requested_scan,
    stage_job,
    wait_until,
)

TIMEOUT_SECONDS = 20  # No timeout of a connection, a worker's start or a job is this short
REQUEST = encode(create_scan("SELECT 1::BIGINT AS n"))


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except (psutil.NoSuchProcess, FileNotFoundError):
        return True


async def run_until_delivered(escrow, owner, sql):
    """Like a driver, repeat the analysis after a retryable error. A refusal fails the test."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            try:
                return (await run_analysis(escrow, [owner], sql)).to_pylist()
            except UnavailableError:
                await asyncio.sleep(0.05)


@pytest.mark.parametrize("role", ["planner", "scanner", "receiver", "compute"])
def test_stopped_worker_is_replaced(run_scenario, list_workers, role):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT range AS n FROM range(10)")
        await run_analysis(escrow, [owner], "SELECT max(n) AS n FROM alliance.t")
        workers = list_workers(role)
        assert workers
        for worker in workers:
            worker.suspend()
        rows = await run_until_delivered(escrow, owner, "SELECT min(n) AS n FROM alliance.t")
        assert rows == [{"n": 0}]
        await wait_until(lambda: all(map(has_exited, workers)))


def test_stopped_fork_server_is_replaced(tmp_path):
    async def run_scenario():
        earlier = psutil.Process().children()
        async with run_members(tmp_path, None) as (escrow, (owner,)):
            owner.write_part("SELECT range AS n FROM range(10)")
            escrow.engine.prestart_fork_server()
            (fork_server,) = set(psutil.Process().children()) - set(earlier)
            fork_server.suspend()
            rows = await run_until_delivered(escrow, owner, "SELECT max(n) AS n FROM alliance.t")
            assert rows == [{"n": 9}]
            assert has_exited(fork_server)

    uvloop.run(run_scenario())


def test_repeated_hangs_do_not_refuse_the_job(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT range AS n FROM range(10)")
        sql = "SELECT max(hash(n + range)) FROM alliance.t, range(10000000000000)"

        async def suspend_workers():
            while True:
                for worker in list_workers("compute"):
                    if sum(worker.cpu_times()[:2]) > 0.3:
                        worker.suspend()
                await asyncio.sleep(0.02)

        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, sql)
            suspending = asyncio.create_task(suspend_workers())
            with pytest.raises(UnavailableError, match="compute worker made no progress"):
                await asyncio.wait_for(workspace.compute(job), TIMEOUT_SECONDS)
            suspending.cancel()


def test_stream_that_waits_at_its_owner_does_not_stall(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        async def send_after_delay(stream, request):
            await asyncio.sleep(2.5)
            await send_requested_scan(stream, request)

        async with open_workspace(escrow) as workspace:
            await workspace.pull(owner.node, REQUEST)
            owner.engine.serve_streams(send_after_delay)
            stalled = asyncio.Event()
            stall = asyncio.create_task(stalled.wait())
            stream = await workspace.pull(owner.node, REQUEST, stalled=stalled)
            assert stream.parts[0].byte_count > 0
            assert stall.cancel()


def test_waiting_streams_cause_few_worker_messages(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        may_send, requests = asyncio.Event(), []

        async def send_on_event(stream, request):
            requests.append(request)
            await may_send.wait()
            await send_requested_scan(stream, request)

        owner.engine.serve_streams(send_on_event)
        async with open_workspace(escrow) as workspace:
            pulls = asyncio.gather(*(workspace.pull(owner.node, REQUEST) for _ in range(20)))
            await wait_until(lambda: len(requests) == 20)
            await asyncio.sleep(0.3)
            with mock.patch.object(Worker, "call", autospec=True, side_effect=Worker.call) as call:
                await asyncio.sleep(1.0)
            may_send.set()
            await pulls
            assert call.call_count < 20


def test_stopped_sender_stalls_its_path_until_a_probe_succeeds(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace, asyncio.timeout(TIMEOUT_SECONDS):
            await workspace.pull(owner.node, REQUEST)
            (sender,) = list_workers("sender")
            (worker,) = owner.engine._server.senders.get_workers()
            await wait_until(lambda: not worker.is_busy)  # The watchdog would replace it first.
            sender.suspend()
            stalled = asyncio.Event()
            pull = asyncio.create_task(workspace.pull(owner.node, REQUEST, stalled=stalled))
            await stalled.wait()
            assert escrow.engine.is_path_stalled(owner.node)
            await wait_until(lambda: not escrow.engine.is_path_stalled(owner.node))
            assert has_exited(sender)
            with pytest.raises(UnavailableError):
                await pull
            assert (await workspace.pull(owner.node, REQUEST)).parts
