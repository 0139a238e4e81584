"""Errors shared by nodes and clients, and their wire representation."""

from enum import StrEnum
from typing import ClassVar

from msgspec import Struct


class RefusalReason(StrEnum):
    REJECTED = "rejected"
    REVOKED = "revoked"
    EXPIRED = "expired"
    CANCELLED = "cancelled"
    POLICY_VIOLATION = "policy_violation"
    NO_TRUSTED_ESCROW = "no_trusted_escrow"
    RUN_LIMIT_REACHED = "run_limit_reached"
    PRECONDITION_FAILED = "precondition_failed"
    POSTCONDITION_FAILED = "postcondition_failed"
    EXECUTION_FAILED = "execution_failed"
    INPUT_UNAVAILABLE = "input_unavailable"
    NOT_RECIPIENT = "not_recipient"
    QUOTA_EXCEEDED = "quota_exceeded"
    RESULT_EVICTED = "result_evicted"


class ErrorInfo(Struct, frozen=True, omit_defaults=True):
    """An error in a peer reply, a worker reply or an HTTP response."""

    code: str
    message: str
    reason: RefusalReason | None = None
    member: str | None = None
    recorded: bool = False
    waiting_for: tuple[str, ...] = ()
    wait_reasons: tuple[str, ...] = ()
    snapshot_id: str = ""  # Of `stale_request`: what a new request must name
    retry_after_seconds: int = 0  # Of `overloaded`, if no other node should be tried sooner


class ConsentryError(Exception):
    """Base class of expected failures. A message never contains row data of another member."""

    code: ClassVar[str] = "error"
    _classes: ClassVar[dict[str, type["ConsentryError"]]] = {}

    def __init_subclass__(cls) -> None:
        cls._classes.setdefault(cls.code, cls)

    def to_info(self) -> ErrorInfo:
        return ErrorInfo(self.code, str(self))

    @staticmethod
    def from_info(info: ErrorInfo) -> "ConsentryError":
        if info.code == RefusedError.code and info.reason is not None:
            return RefusedError(info.reason, info.member, info.message)
        if info.code == RevocationPendingError.code:
            return RevocationPendingError(info.recorded, info.waiting_for, info.wait_reasons)
        if info.code == StaleRequestError.code:
            return StaleRequestError(info.message, info.snapshot_id)
        if info.code == OverloadedError.code:
            return OverloadedError(info.message, info.retry_after_seconds)
        if info.code == RefusedError.code:
            return ConsentryError(info.message)
        return ConsentryError._classes.get(info.code, ConsentryError)(info.message)


class InvalidRequestError(ConsentryError):
    """The request is malformed or exceeds a limit."""

    code = "invalid_request"


class InvalidContractError(InvalidRequestError):
    code = "invalid_contract"


class InvalidPolicyError(InvalidRequestError):
    code = "invalid_policy"


class AuthenticationError(ConsentryError):
    code = "unauthenticated"


class PermissionDeniedError(ConsentryError):
    """The caller lacks the role, signature or permits that the request requires."""

    code = "permission_denied"


class NotFoundError(ConsentryError):
    code = "not_found"


class ConflictError(ConsentryError):
    """The request contradicts a recorded fact."""

    code = "conflict"


class StaleRequestError(ConflictError):
    """The request names a state that has changed since. It did not take effect, and never will."""

    code = "stale_request"

    def __init__(self, message: str, snapshot_id: str = "") -> None:
        super().__init__(message)
        self.snapshot_id = snapshot_id

    def to_info(self) -> ErrorInfo:
        return ErrorInfo(self.code, str(self), snapshot_id=self.snapshot_id)


class UnavailableError(ConsentryError):
    """A retryable failure. The operation may or may not have taken effect."""

    code = "unavailable"


class ConnectionLostError(UnavailableError):
    """A connection was reset or timed out, as on a saturated link. The peer may be healthy.

    It has the code of its base class, so a handler that raises it does not pass it to its caller.
    """


class OverloadedError(UnavailableError):
    """A queue is full. The operation did not take effect."""

    code = "overloaded"

    def __init__(self, message: str, retry_after_seconds: int = 0) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds

    def to_info(self) -> ErrorInfo:
        return ErrorInfo(self.code, str(self), retry_after_seconds=self.retry_after_seconds)


class InsufficientStorageError(ConflictError):
    """A load does not fit on a node of the member. A retry fails too, until space is freed."""

    code = "insufficient_storage"


class DiskWriteError(UnavailableError):
    """A job could not write to its node's disk. Another node may have more free space."""

    code = "disk_write_failed"


class SpoolWriteError(UnavailableError):
    """An owner's node has no disk space for the rows that it is to send."""

    code = "spool_write_failed"


class CorruptFileError(UnavailableError):
    """A node's disk did not return what was written to a new or temporary file."""

    code = "corrupt_file"


class SandboxUnavailableError(UnavailableError):
    """This node cannot confine a worker. Another node may."""

    code = "sandbox_unavailable"


class RefusedError(ConsentryError):
    """A final refusal of a run or a fetch. `member` is the member that refused."""

    code = "refused"

    def __init__(self, reason: RefusalReason, member: str | None, message: str) -> None:
        super().__init__(message)
        self.reason = reason
        self.member = member

    def __reduce__(self) -> tuple[type["RefusedError"], tuple[object, ...]]:
        return type(self), (self.reason, self.member, str(self))

    def to_info(self) -> ErrorInfo:
        return ErrorInfo(self.code, str(self), self.reason, self.member)


class RunPendingError(ConsentryError, TimeoutError):
    """The wait for a run or its result timed out. The run continues."""

    code = "run_pending"


class PolicyPendingError(ConsentryError):
    """The policy is recorded as a proposal, and applies once a second officer applies it too."""

    code = "policy_pending"


class RevocationPendingError(ConsentryError):
    """The revocation is not acknowledged yet. It continues in the background if `recorded`."""

    code = "revocation_pending"

    def __init__(
        self, recorded: bool, waiting_for: tuple[str, ...], wait_reasons: tuple[str, ...] = ()
    ) -> None:
        state = "recorded but not acknowledged" if recorded else "not known to be recorded"
        super().__init__(
            f"the revocation is {state}; waiting for {', '.join(waiting_for) or 'the ledger'}. "
            f"{''.join(f'{reason}. ' for reason in wait_reasons)}"
            "Call revoke again to continue waiting."
        )
        self.recorded = recorded
        self.waiting_for = waiting_for
        self.wait_reasons = wait_reasons

    def __reduce__(self) -> tuple[type["RevocationPendingError"], tuple[object, ...]]:
        return type(self), (self.recorded, self.waiting_for, self.wait_reasons)

    def to_info(self) -> ErrorInfo:
        return ErrorInfo(
            self.code,
            str(self),
            recorded=self.recorded,
            waiting_for=self.waiting_for,
            wait_reasons=self.wait_reasons,
        )
