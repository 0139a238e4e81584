"""The order in which an owner's nodes serve streams."""

from types import SimpleNamespace

from consentry.owner.scan.ranks import StreamRanks
from consentry.owner.scan.tasks import ScanTask
from consentry.runtime.priority import Priority
from tests.unit.runtime.test_priority import list_admission_order

GIB = 1 << 30


def create_stream(output_bytes, created_at=0):
    """Return the ranks, the link's priority and the ten tasks of one of five part ranges."""
    scan = SimpleNamespace(requester="a/x", part_range_count=5, created_at=created_at)
    tasks = [ScanTask(0, scan, 4 * output_bytes / 50, output_bytes / 50)] * 10
    link = Priority("a/x")
    return SimpleNamespace(ranks=StreamRanks(scan, tasks, link), link=link, tasks=tasks)


def list_orders(streams):
    scan_order = list_admission_order([stream.ranks.scan_priority for stream in streams])
    return scan_order, list_admission_order([stream.link for stream in streams])


def test_largest_runs_have_one_order_whatever_their_arrival_and_local_size():
    late, early = create_stream(4 * GIB, created_at=2), create_stream(4 * GIB, created_at=1)
    early.ranks.correct_output_bytes(early.tasks[0], GIB / 10)
    assert list_orders([late, early]) == ([1, 0], [1, 0])


def test_larger_run_of_a_burst_goes_first_but_after_smaller_and_much_older_runs():
    sizes_and_times = [(4 * GIB, 100), (8 * GIB, 105), (GIB, 110), (2 * GIB, 0)]
    streams = [create_stream(*item) for item in sizes_and_times]
    assert list_orders(streams[:3]) == ([2, 1, 0], [2, 1, 0])
    assert list_orders(streams[1::2]) == ([1, 0], [1, 0])


def test_large_run_with_one_task_left_scans_before_a_new_medium_run():
    medium, large = create_stream(GIB), create_stream(4 * GIB)
    for task in large.tasks[:-1]:
        large.ranks.finish_task(task)
    assert list_orders([medium, large])[0] == [1, 0]


def test_stream_that_outgrows_its_estimate_is_demoted():
    growing, other = create_stream(1 << 20), create_stream(64 << 20)
    growing.ranks.correct_output_bytes(growing.tasks[0], 64 << 20)
    growing.ranks.finish_task(growing.tasks[0])
    assert list_orders([growing, other]) == ([1, 0], [1, 0])
