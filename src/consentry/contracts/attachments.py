"""Limits on attachments, and their description for officers."""

from collections.abc import Collection, Iterator, Mapping

from consentry.contracts import validation
from consentry.ir.plan import ATTACHED_SCHEMA
from consentry.model.errors import InvalidContractError
from consentry.wire.attachments import FRAME_ROW_COUNT_MAX, AttachedFrame, AttachmentDraft
from consentry.wire.contract import Contract
from consentry.wire.views import Flow

ATTACHMENT_COUNT_MAX = 16


def validate_attachment_drafts(attachments: Mapping[str, AttachmentDraft]) -> None:
    _validate_names(attachments)
    for name, item in attachments.items():
        if (item.frame_id is None) == (item.run_id is None):
            raise InvalidContractError(f"attachments.{name}: expected either frame_id or run_id")
        validation.check_length(f"attachments.{name}", item.frame_id or item.run_id)


def validate_attachments(contract: Contract) -> None:
    computation, names = contract.computation, [item.name for item in contract.attachments]
    read_names = {table.table for table in computation.tables if table.owner == ATTACHED_SCHEMA}
    if not names and not read_names:
        return
    _validate_names(names)
    for name in read_names.symmetric_difference(names):
        raise InvalidContractError(f"attachments: the contract never reads attached.{name[:80]}")
    if contract.reuse is not None:
        raise InvalidContractError("attachments: cannot be combined with reuse; attach this run")
    if contract.attached_runs and computation.shared_join_keys:
        raise InvalidContractError(
            "share_join_keys: cannot be combined with an attached run, whose values would reach "
            "owners that are not its recipients"
        )
    if not all(0 <= item.row_count <= FRAME_ROW_COUNT_MAX for item in contract.attached_frames):
        raise InvalidContractError(f"attachments: a frame has at most {FRAME_ROW_COUNT_MAX:,} rows")


def _validate_names(names: Collection[str]) -> None:
    validation.check_count("attachments", names, ATTACHMENT_COUNT_MAX)
    validation.IDENTIFIER.check_names("attachments", names)


def describe_frame_flows(contract: Contract) -> Iterator[Flow]:
    for frame in contract.attached_frames:
        names = tuple(column.name for column in contract.get_attached_columns(frame.name))
        description = (
            f"{contract.requester} sends to the escrow {' or '.join(contract.escrows)} all columns "
            f"of the {frame.row_count:,} rows of its frame {frame.table_name}."
        )
        yield Flow(
            contract.requester, frame.table_name, names, None, (), (), contract.escrows, description
        )


def describe_attachments(contract: Contract) -> Iterator[str]:
    for item in contract.attachments:
        columns = contract.get_attached_columns(item.name)
        schema = f"{item.table_name} ({', '.join(f'{c.name} {c.type}' for c in columns)})"
        if isinstance(item, AttachedFrame):
            yield (
                f"{schema} is a frame of {item.row_count:,} rows that the requester chose, with "
                f"the salted hash {item.checksum!r}. No other approver can read its values."
            )
        else:
            yield (
                f"{schema} is the result of run {item.run_id!r} under contract "
                f"{item.contract_id!r}, and stays at its escrow. The conditions of the contracts "
                "behind it apply to this result too, and a revocation of one ends this contract."
            )
