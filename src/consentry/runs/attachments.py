"""Resolves the attachments of a draft into the terms that its contract binds."""

from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.consent.resources.data import BlobResources
from consentry.ir.plan import ATTACHED_SCHEMA, Column, TableSchema
from consentry.model.conversion import suggest_name
from consentry.model.documents import reraise_as
from consentry.model.errors import InvalidContractError, NotFoundError
from consentry.model.identity import User
from consentry.protocol.attaching import find_widened_term
from consentry.protocol.issuing import ORIGIN_COUNT_MAX
from consentry.runs.delivery import Deliveries
from consentry.runs.frames import FrameStore
from consentry.runtime.tasks import gather_or_cancel
from consentry.wire.attachments import (
    AttachedFrame,
    AttachedRun,
    Attachment,
    AttachmentDraft,
    StoredFrame,
)
from consentry.wire.contract import Contract, ContractDraft
from consentry.wire.runs import ResultReference

# A standing contract may be submitted this long after an attached run with the same `valid_for`.
_SHORTENING_SECONDS_MAX = 3600.0


@dataclass(frozen=True, slots=True)
class ResolvedAttachment:
    attachment: Attachment
    columns: tuple[Column, ...]
    expires_at: float
    result: ResultReference | None = None
    frame: StoredFrame | None = None


def _create_resolved_frame(name: str, frame: StoredFrame) -> ResolvedAttachment:
    info = frame.info
    attachment = AttachedFrame(name, info.frame_id, info.row_count, frame.blob.checksum)
    return ResolvedAttachment(attachment, info.columns, info.expires_at, frame=frame)


class AttachmentResolver:
    def __init__(self, resources: BlobResources, deliveries: Deliveries) -> None:
        self._resources = resources
        self._deliveries = deliveries
        self._frames = FrameStore(resources)

    async def resolve_attachments(
        self, user: User, draft: ContractDraft
    ) -> list[ResolvedAttachment]:
        items = sorted((name.lower(), item) for name, item in draft.attachments.items())
        return await gather_or_cancel(self._resolve_attachment(user, *item) for item in items)

    @asynccontextmanager
    async def guard_schemas(self, user: User, draft: ContractDraft) -> AsyncIterator[None]:
        """P2: discard the block's result or error if an attached run has been revoked meanwhile.

        Either can name the run's columns, and the permit of `resolve_attachments` has ended.
        """
        run_ids = [item.run_id for item in draft.attachments.values() if item.run_id is not None]
        try:
            yield
        except InvalidContractError:
            if run_ids:
                await self._deliveries.confirm_schemas(user, run_ids)
            raise
        if run_ids:
            await self._deliveries.confirm_schemas(user, run_ids)

    async def _resolve_attachment(
        self, user: User, name: str, draft: AttachmentDraft
    ) -> ResolvedAttachment:
        if draft.run_id is not None:
            try:
                return await self._resolve_run(user, name, draft.run_id)
            except NotFoundError as error:
                raise InvalidContractError(f"attachments.{name}: {error}") from None
        now = self._resources.environment.get_time()
        frame = await self._frames.find_frame(draft.frame_id or "", now)
        if frame is None or frame.user != user.name:
            raise InvalidContractError(
                f"attachments.{name}: {user.name} has uploaded no frame {draft.frame_id!r}"
            )
        if frame.info.expires_at <= now:
            raise InvalidContractError(f"attachments.{name}: the frame expired; attach it again")
        return _create_resolved_frame(name, frame)

    async def renew_frames(
        self, resolved: list[ResolvedAttachment], valid_until: float
    ) -> list[ResolvedAttachment]:
        """Return `resolved` with frames that are valid until `valid_until`."""
        renewed = []
        for item in resolved:
            if item.frame is not None and item.expires_at < valid_until:
                name = item.attachment.name
                with reraise_as(InvalidContractError, f"attachments.{name}"):
                    frame = await self._frames.renew_frame(item.frame, valid_until)
                item = _create_resolved_frame(name, frame)
            renewed.append(item)
        return renewed

    async def _resolve_run(self, user: User, name: str, run_id: str) -> ResolvedAttachment:
        """A function chooses its result's columns, so only a delivery may disclose them."""
        result, message = await self._deliveries.fetch_schema(user, run_id)
        if (terms := result.terms) is None:
            raise InvalidContractError(
                f"attachments.{name}: a release before 0.6.0 computed the result; run it again"
            )
        if result.tokens is not None:
            raise InvalidContractError(
                f"attachments.{name}: the run's result has tokenized columns, which its escrow "
                "cannot read"
            )
        columns = await self._resources.engine.run_task(
            "tables.frame_tasks:describe_result", (message,), tuple[Column, ...]
        )
        attachment = AttachedRun(
            name, run_id, terms.contract_id, result.slot, result.result_id, result.origin_ids
        )
        return ResolvedAttachment(attachment, columns, terms.expires_at, result)


def add_implied_terms(draft: ContractDraft, resolved: list[ResolvedAttachment]) -> ContractDraft:
    """Return `draft` with the attached runs' approvers and escrow, and its function's inputs."""
    results = [item.result for item in resolved if item.result is not None]
    escrows = tuple(dict.fromkeys(result.escrow for result in results))
    if len(escrows) > 1 or (draft.escrows and not set(escrows) <= set(draft.escrows)):
        raise InvalidContractError(
            f"escrows: the attached runs stay at {' and '.join(escrows)}, and the contract must "
            "run at that one escrow. Compute them at the same one"
        )
    approvers = [*draft.approvers, *(n.member for result in results for n in result.approvers)]
    source = draft.function.source if draft.function else ""
    names = [f"{ATTACHED_SCHEMA}.{name}" for name in draft.attachments]
    return replace(
        draft,
        approvers=tuple(dict.fromkeys(approvers)),
        escrows=escrows or draft.escrows,
        inputs=draft.inputs
        | {n: f"FROM {n}" for n in names if f'"{n}"' in source.replace("'", '"')},
    )


def get_attached_schema(resolved: Sequence[ResolvedAttachment], name: str) -> TableSchema:
    columns = {item.attachment.name: item.columns for item in resolved}
    if name not in columns:
        raise InvalidContractError(
            f"nothing is attached as {name!r}; {suggest_name(name, columns)}"
        )
    return TableSchema(ATTACHED_SCHEMA, name, columns[name])


def bind_attachments(contract: Contract, resolved: list[ResolvedAttachment]) -> Contract:
    """Return `contract` with its attachments. It must not outlast an attached run."""
    runs = [item for item in resolved if item.result is not None]
    for item in runs:
        if contract.is_parent and item.expires_at < contract.expires_at - _SHORTENING_SECONDS_MAX:
            raise InvalidContractError(
                f"attachments.{item.attachment.name}: the run expires in "
                f"{item.expires_at - contract.created_at:.0f}s, and would end this standing "
                "contract early. Lower valid_for, or compute the run with a longer one"
            )
    contract = replace(
        contract,
        attachments=tuple(item.attachment for item in resolved),
        expires_at=min([contract.expires_at, *(item.expires_at for item in runs)]),
    )
    for item in resolved:
        terms = item.result.terms if item.result else None
        if terms and (cause := find_widened_term(contract, terms)):
            raise InvalidContractError(f"attachments.{item.attachment.name}: {cause}")
    if len(contract.attached_origin_ids) > ORIGIN_COUNT_MAX:
        raise InvalidContractError(
            f"attachments: the runs derive from more than {ORIGIN_COUNT_MAX} contracts"
        )
    return contract
