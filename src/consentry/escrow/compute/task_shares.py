"""The ways to compute a stage's task as several queries: in less memory, or in parallel."""

from collections import Counter

from consentry.ir.graph import Compute
from consentry.workers.interface import Job
from consentry.workers.messages import TaskShare

SHARE_COUNT_MAX = 64

_DIVIDED_BYTES_FACTOR_MIN = 4  # Times the other inputs, which every share reads


def list_parallel_shares(stage: Compute, job: Job) -> list[TaskShare]:
    """Return a share for each of the job's threads if most rows can be divided, as a hot key's."""
    count = min(job.thread_count_max or 1, SHARE_COUNT_MAX)
    split_names = [item.name for item in stage.inputs if item.distribution == "split"]
    if split_names and any(item.distribution == "hash" for item in stage.inputs):
        return [TaskShare()]
    byte_counts: Counter[bool] = Counter()
    names = split_names or [item.name for item in stage.inputs if item.is_divisible]
    for staged in job.inputs:
        byte_counts[staged.fragment_name in names] += staged.part.byte_count
    if byte_counts[True] <= _DIVIDED_BYTES_FACTOR_MIN * byte_counts[False]:
        return [TaskShare()]
    return [TaskShare(i, count) if split_names else TaskShare(0, 1, i, count) for i in range(count)]


def list_divisions(stage: Compute) -> list[list[TaskShare]]:
    """Return the divisions to try, in order. The first is the whole task."""
    distributions = {item.distribution for item in stage.inputs}
    if stage.is_single:
        counts = [(1, 1)]
    elif "split" not in distributions and any(item.is_divisible for item in stage.inputs):
        counts = [(1, 1), (4, 1), (4, 4), (4, 16)]  # No hash separates the rows of a hot key
    else:
        counts = [(1, 1), (4, 1), (16, 1), (SHARE_COUNT_MAX, 1)]
    return [
        [
            TaskShare(split_index, split_count, division_index, division_count)
            for split_index in range(split_count)
            for division_index in range(division_count)
        ]
        for split_count, division_count in counts
    ]
