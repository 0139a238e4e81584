"""A stream ends although its first task has to wait for a scanner."""

import asyncio
import io
import math
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from consentry.model.errors import OverloadedError
from consentry.owner.scan import transfer
from consentry.owner.scan.offloading import Offloader
from consentry.owner.scan.tasks import ScanTask
from consentry.runtime.preemption import PreemptedError
from consentry.runtime.priority import Priority
from consentry.workers.interface import BucketHash

SCAN = SimpleNamespace(
    requester="bank_01/analyst",
    part_range_count=1,
    bucket_hash=BucketHash("0", 160, ""),
    created_at=0,
)


@pytest.fixture
def send_rows(monkeypatch):
    """Return a function that runs three bulk tasks, and returns the order of their outputs."""
    tasks = [ScanTask(index, SCAN, 1 << 28, 1) for index in range(3)]
    monkeypatch.setattr(transfer, "list_scan_tasks", lambda _: tasks)
    monkeypatch.setattr(transfer, "_STALL_CHECK_SECONDS", 0.01, raising=False)

    def run_transfer(read_segments, bulk_progress_time=0):
        indexes = []

        async def write_file(input_index, _):
            indexes.append(input_index)

        scanners = SimpleNamespace(
            pool=SimpleNamespace(slots=SimpleNamespace(capacity=3)),
            refuse_failed_scan=nullcontext,
            read_segments=read_segments,
            offloader=Offloader(2),
            bulk_progress_time=bulk_progress_time,
        )
        writer = SimpleNamespace(priority=Priority(SCAN.requester), write_file=write_file)
        sending = transfer.Transfer(scanners, [SCAN], writer, False).send_rows()
        asyncio.run(asyncio.wait_for(sending, 20))
        return indexes

    return run_transfer


def create_output():
    return SimpleNamespace(file=io.BytesIO(), segments=())


def test_later_tasks_return_the_scanners_that_the_first_one_needs(send_rows):
    scanners = asyncio.Semaphore(2)

    async def read_segments(task, _, consume, **options):
        if task.input_index == 0:
            await asyncio.sleep(0)  # It waits for the equal scan of another run.
        async with scanners:
            await consume(create_output(), True)

    assert send_rows(read_segments) == [0, 1, 2]


def test_preempted_task_restarts_without_the_later_tasks(send_rows):
    started_indexes = []

    async def read_segments(task, _, consume, **options):
        started_indexes.append(task.input_index)
        if len(started_indexes) == 1:
            await asyncio.sleep(0)
            raise PreemptedError("other jobs and scans occupy the node's memory")
        await consume(create_output(), False)

    assert send_rows(read_segments) == [0, 1, 2]
    assert started_indexes == [0, 1, 2, 0]


def create_overloaded_scanner(rejected_indexes):
    async def read_segments(task, _, consume, **options):
        if task.input_index in rejected_indexes:
            rejected_indexes.remove(task.input_index)
            raise OverloadedError("the node is at capacity")
        await consume(create_output(), False)

    return read_segments


def test_stream_that_has_sent_rows_waits_at_a_full_scanner_queue(send_rows):
    assert send_rows(create_overloaded_scanner([1, 1, 2])) == [0, 1, 2]


def test_new_stream_is_rejected_at_a_full_scanner_queue(send_rows):
    with pytest.raises(OverloadedError):
        send_rows(create_overloaded_scanner([0]))


def test_bulk_stream_without_output_moves_to_the_other_scanners(send_rows, monkeypatch):
    monkeypatch.setattr(transfer, "_STARVATION_SECONDS", 0.02)

    async def read_segments(task, _, consume, *, is_bulk, **options):
        if is_bulk:
            await asyncio.Event().wait()
        await consume(create_output(), False)

    assert send_rows(read_segments) == [0, 1, 2]


def test_bulk_stream_that_waits_behind_others_stays_with_the_bulk_scanners(send_rows, monkeypatch):
    monkeypatch.setattr(transfer, "_STARVATION_SECONDS", 0.02)

    async def read_segments(task, _, consume, *, is_bulk, **options):
        assert is_bulk
        await asyncio.sleep(0.1)
        await consume(create_output(), False)

    assert send_rows(read_segments, bulk_progress_time=math.inf) == [0, 1, 2]


@pytest.mark.parametrize(("bucket_count", "expected"), [(40, False), (80, True)])
def test_small_input_of_stages_is_bulk_only_in_a_large_run(
    send_rows, monkeypatch, bucket_count, expected
):
    monkeypatch.setattr(SCAN, "bucket_hash", BucketHash("0", bucket_count, ""))

    async def read_segments(task, _, consume, *, is_bulk, **options):
        assert is_bulk == expected
        await consume(create_output(), False)

    assert send_rows(read_segments) == [0, 1, 2]
