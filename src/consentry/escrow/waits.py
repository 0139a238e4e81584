"""Names what a run waits for, without a size or an estimate of any member's data."""

from consentry.escrow.messages import AttemptFailedError
from consentry.model.errors import (
    CorruptFileError,
    DiskWriteError,
    OverloadedError,
    SpoolWriteError,
)
from consentry.wire.views import Phase, WaitReason

# The queues have one name, since the one in which a job waits would disclose its size class.
PHASE_REASONS: dict[Phase, WaitReason] = {
    "admission_queue": "queue",
    "permits": "permits",
    "disk_queue": "queue",
    "transfer": "inputs",
    "memory_queue": "queue",
    "worker_queue": "queue",
    "compute": "computation",
    "store": "computation",
}
_QUOTA_TEXT = "is at its quota of"
# A failed connection has only a text, which is partly OpenSSL's.
_TEXT_REASONS: dict[str, WaitReason] = {
    _QUOTA_TEXT: "quota",
    "protocol version": "version",
    "not in the roster": "roster",
    "unknown ca": "roster",
    "unrecognized name": "roster",
    "certificate verify failed": "roster",
}


def is_quota_error(error: Exception) -> bool:
    return _QUOTA_TEXT in str(error)


def get_wait_reason(error: Exception) -> WaitReason:
    """Classify the retryable failure of a call to another member."""
    if isinstance(error, OverloadedError):
        return "quota" if "quota of max_running" in str(error) else "overload"
    if isinstance(error, DiskWriteError) or isinstance(error.__cause__, SpoolWriteError):
        return "disk"
    if isinstance(error, AttemptFailedError | CorruptFileError):
        return "retry"
    return next((reason for text, reason in _TEXT_REASONS.items() if text in str(error)), "outage")
