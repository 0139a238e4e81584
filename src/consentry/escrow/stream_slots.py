"""Bounds the bucket streams that an escrow node receives. See journal/admission.md.

Far more streams overflow the queue of the node's link, which then loses control messages.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from consentry.runtime.priority import Priority, PrioritySemaphore

_DEDICATED_STREAM_COUNT = 16
_SHARED_STREAM_COUNT = 24


class StreamSlots:
    """The queues of one node. A stream holds its slot also while it waits at the owner."""

    def __init__(self) -> None:
        # By owner, with a share per run: one that the owner serves last does not block the next.
        self.dedicated = defaultdict[str, PrioritySemaphore](
            lambda: PrioritySemaphore(_DEDICATED_STREAM_COUNT, exempt_count=2, is_bounded=False)
        )
        # With a share per owner, so that two slow owners do not block the others.
        self.shared = PrioritySemaphore(_SHARED_STREAM_COUNT, exempt_count=2, is_bounded=False)


class RunStreamSlots:
    """The streams of the owner that limits a run never wait for those of another owner."""

    def __init__(self, slots: StreamSlots, priority: Priority, largest_owner: str) -> None:
        self._slots = slots
        self._priority = priority
        self._largest_owner = largest_owner
        # These keep the order of the buckets, and the node's queues short.
        self._dedicated = asyncio.Semaphore(_DEDICATED_STREAM_COUNT)
        self._shared = asyncio.Semaphore(_SHARED_STREAM_COUNT)

    @asynccontextmanager
    async def hold_slot(self, owner: str) -> AsyncIterator[None]:
        run_slots, queue, share_name = self._shared, self._slots.shared, owner
        if owner == self._largest_owner:
            run_slots, queue = self._dedicated, self._slots.dedicated[owner]
            share_name = f"{self._priority.member}/{self._priority.arrival_index}"
        priority = Priority(share_name, self._priority.size)
        priority.arrival_index = self._priority.arrival_index
        async with run_slots, queue.hold(priority):
            yield
