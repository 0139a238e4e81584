"""Decides whether and when a driver repeats a failed attempt.

An attempt that has requested its inputs has made the owners release their rows, so such attempts
are spaced out and limited. Any other is repeated until the contract expires.
"""

import asyncio
from collections import Counter
from collections.abc import Sequence

from consentry.escrow.messages import RELEASING_ERRORS, ExecutionReply
from consentry.escrow.waits import get_wait_reason
from consentry.model.errors import (
    ConsentryError,
    CorruptFileError,
    DiskWriteError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.wire.views import WaitReason

FAILURE_COUNT_MAX = 50
_IMMEDIATE_RETRY_COUNT = 5
_DELAY_FACTOR = 1.25
_DELAY_SECONDS_MAX = 600.0
_CORRUPTION_COUNT_MAX = 5
_ESCROW_DISK_DELAY_SECONDS = 60.0
# After each failure for lack of disk space. One more failure refuses the run.
_OWNER_DISK_DELAYS_SECONDS = (5.0, 15.0, 45.0, 135.0)


class RetryPolicy:
    def __init__(self) -> None:
        self._failure_count = 0
        self._corruption_count = 0
        self._disk_failure_counts: Counter[str] = Counter()  # By owner
        # Each with the time before which no attempt may follow
        self._node_errors: dict[NodeId, tuple[UnavailableError, float]] = {}
        self._stall = ExecutionReply(), 0.0

    def get_pending_stall(self) -> ExecutionReply | None:
        """Return the last stalled attempt's reply while its delay lasts."""
        reply, retry_time = self._stall
        return reply if _get_time() < retry_time else None

    def start_attempt(self, node: NodeId) -> None:
        """Raise the last error of `node` while its delay lasts."""
        if node in self._node_errors:
            error, retry_time = self._node_errors[node]
            if _get_time() < retry_time:
                raise error.with_traceback(None)
            del self._node_errors[node]

    def check_disk_space(self, nodes: Sequence[NodeId]) -> None:
        """Refuse the run if the last attempt on each of `nodes` has filled its disk."""
        if all(map(self._is_full, nodes)):
            message = "no escrow node has enough free disk space for the job; read fewer rows"
            raise _create_refusal(nodes[0].member, message)

    def get_escrow_reason(self, escrow: str, last_error: UnavailableError) -> WaitReason:
        """A node that answers explains the wait better than one that is down."""
        errors = (error for node, (error, _) in self._node_errors.items() if node.member == escrow)
        return get_wait_reason(next(errors, last_error))

    def record_reply(self, node: NodeId, reply: ExecutionReply) -> None:
        """Raises `RefusedError` if the attempt has stalled, and was the last one allowed."""
        if reply.result is not None or not reply.has_requested_inputs:
            return
        member = reply.waiting_for[0] if reply.waiting_for else node.member
        delay_seconds = self._count_failure(member, f"it stalled at {member}")
        if reply.wait_reason == "disk":
            delay_seconds += self._count_disk_failure(member)
        self._stall = reply, _get_time() + delay_seconds

    def record_error(self, node: NodeId, error: ConsentryError) -> None:
        """Raises `RefusedError` unless `error`, which is no refusal itself, may be retried."""
        escrow = node.member
        if not isinstance(error, UnavailableError):
            raise _create_refusal(escrow, f"escrow {escrow} could not run the contract: {error}")
        if not isinstance(error, RELEASING_ERRORS):
            return
        delay_seconds = self._count_failure(escrow, str(error))
        if isinstance(error, DiskWriteError):
            delay_seconds += _ESCROW_DISK_DELAY_SECONDS
        elif isinstance(error, CorruptFileError):
            self._corruption_count += 1
            if self._corruption_count >= _CORRUPTION_COUNT_MAX:
                message = f"the disks of {escrow} have corrupted the job repeatedly: {error}"
                raise _create_refusal(escrow, message)
        self._node_errors[node] = error, _get_time() + delay_seconds

    def _count_failure(self, member: str, cause: str) -> float:
        """Return the delay before the next attempt."""
        self._failure_count += 1
        if self._failure_count >= FAILURE_COUNT_MAX:
            raise _create_refusal(
                member,
                f"{FAILURE_COUNT_MAX} attempts failed after they had requested the owners' rows. "
                f"Submit the contract again once {member} is healthy. The last attempt: {cause}",
            )
        exponent = self._failure_count - _IMMEDIATE_RETRY_COUNT
        return min(_DELAY_FACTOR**exponent, _DELAY_SECONDS_MAX) if exponent > 0 else 0.0

    def _count_disk_failure(self, owner: str) -> float:
        index = self._disk_failure_counts[owner]
        if index == len(_OWNER_DISK_DELAYS_SECONDS):
            raise _create_refusal(
                owner,
                f"{owner} had too little free disk space in {index + 1} attempts. "
                "Read fewer rows, or ask its operator to free some space.",
            )
        self._disk_failure_counts[owner] += 1
        return _OWNER_DISK_DELAYS_SECONDS[index]

    def _is_full(self, node: NodeId) -> bool:
        return node in self._node_errors and isinstance(self._node_errors[node][0], DiskWriteError)


def _create_refusal(member: str, message: str) -> RefusedError:
    return RefusedError(RefusalReason.EXECUTION_FAILED, member, message)


def _get_time() -> float:
    return asyncio.get_running_loop().time()
