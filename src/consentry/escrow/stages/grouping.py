"""Decides which of a node's buckets share a task."""

from collections import Counter
from collections.abc import Iterator, Sequence


def group_buckets(
    buckets: Sequence[int], byte_counts: Counter[int], bytes_max: int, bucket_count: int
) -> Iterator[Sequence[int]]:
    """Yield groups of at most `bytes_max` or one bucket, which read few blocks twice.

    A block holds the buckets that are equal modulo `bucket_count` divided by a power of two.
    """
    pending = [(buckets, bucket_count // (bucket_count & -bucket_count))]
    while pending:
        group, modulus = pending.pop(0)
        if len(group) == 1 or sum(byte_counts[bucket] for bucket in group) <= bytes_max:
            yield group
            continue
        classes: dict[int, list[int]] = {}
        for bucket in group:
            classes.setdefault(bucket % modulus, []).append(bucket)
        pending += ((items, 2 * modulus) for items in classes.values())
