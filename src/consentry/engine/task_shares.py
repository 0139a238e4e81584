"""The ways to compute a stage's task as several smaller queries, when it does not fit in memory."""

from consentry.engine.messages import TaskShare
from consentry.model.stages import Stage

SHARE_COUNT_MAX = 64


def list_divisions(stage: Stage) -> list[list[TaskShare]]:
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
