"""The private inputs of a contract, which its SQL reads as `attached.<name>`."""

from msgspec import Struct

from consentry.ir.plan import ATTACHED_SCHEMA, Column
from consentry.wire.origins import get_origin_id
from consentry.wire.storage import Blob

FRAME_ROW_COUNT_MAX = 1_000_000
FRAME_BYTES_MAX = 256 << 20  # Of an upload, and of its rows as Arrow
FRAME_LIMIT_MESSAGE = (
    f"a frame has at most {FRAME_ROW_COUNT_MAX:,} rows and {FRAME_BYTES_MAX >> 20} MiB of values; "
    "load more as a table"
)
FRAME_SALT_BYTES = 64  # Random. They precede the Arrow IPC stream in a frame's file


class AttachmentDraft(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Has exactly one of the two."""

    frame_id: str | None = None
    run_id: str | None = None


class _Attachment(Struct, frozen=True, tag_field="kind"):
    name: str

    @property
    def table_name(self) -> str:
        return f"{ATTACHED_SCHEMA}.{self.name}"


class AttachedFrame(_Attachment, frozen=True, tag="frame"):
    """Rows that the requester's member stores, and releases whole to the escrow."""

    frame_id: str
    row_count: int
    checksum: str  # Of the frame's file. Its salt keeps the approvers from testing a guess


class AttachedRun(_Attachment, frozen=True, tag="run"):
    """A stored result, which stays at its escrow."""

    run_id: str
    contract_id: str  # The one that the run executed
    slot: int
    result_id: str
    earlier_origin_ids: tuple[str, ...]  # Those of the result itself

    @property
    def origin_ids(self) -> tuple[str, ...]:
        return (get_origin_id(self.contract_id), *self.earlier_origin_ids)


Attachment = AttachedFrame | AttachedRun


class FrameInfo(Struct, frozen=True):
    frame_id: str
    columns: tuple[Column, ...]
    row_count: int
    expires_at: float


class StoredFrame(Struct, frozen=True):
    info: FrameInfo
    user: str  # Nobody else may attach it
    blob: Blob


def get_frame_key(frame_id: str) -> str:
    return f"frame/{frame_id}"
