"""Signs a receipt for each deleted object, and sends it until its approver has recorded it."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec import Struct

from consentry.consent.invalidation.deletion_reports import RECEIPT_COUNT_MAX, ReportDeletion
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.store.objects import StoredObject
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import gather_or_cancel
from consentry.wire.consent import DeletionReceipt
from consentry.wire.signing import Signed

SWEEP_INTERVAL_SECONDS = 60.0
_REPORT_GROUP = "unreported_deletion"


class _Report(Struct, frozen=True):
    approver: str
    receipt: Signed


def is_overdue(environment: Environment, time: float) -> bool:
    """The nodes take over at different times, so that one usually suffices."""
    return environment.get_time() > time + (1 + environment.node.index) * SWEEP_INTERVAL_SECONDS


def create_reports(
    resources: PeerResources, item: StoredObject, contract_id: str, approvers: Iterable[str]
) -> list[Record]:
    """Return a record for each approver, which stays open until it has the receipt."""
    object_id, now = item.blob.blob_id, resources.environment.get_time()
    signed = resources.signer.sign(DeletionReceipt(contract_id, (object_id,), now))
    prefix = f"{_REPORT_GROUP}/{object_id}/{contract_id[:16]}"
    return [
        resources.create_record(f"{prefix}/{name}", _Report(name, signed), group=_REPORT_GROUP)
        for name in approvers
    ]


async def send_reports(
    resources: PeerResources, records: Iterable[Record], *, is_repeat: bool = False
) -> list[str]:
    """Try each approver once, and return those that did not answer."""
    by_approver = defaultdict(list)
    for record in records:
        report = decode(record.value, _Report)
        by_approver[report.approver].append((record.key, report.receipt))
    unavailable: list[str] = []
    await gather_or_cancel(
        _send_receipts(resources, *item, is_repeat, unavailable) for item in by_approver.items()
    )
    return unavailable


async def repeat_reports(resources: PeerResources) -> None:
    unavailable: list[str] = []
    async for page in resources.ledger.iter_open_local(_REPORT_GROUP):
        records = (
            record
            for record in page
            if is_overdue(resources.environment, record.time)
            and record.key.rpartition("/")[2] not in unavailable
        )
        unavailable += await send_reports(resources, records, is_repeat=True)


async def _send_receipts(
    resources: PeerResources,
    approver: str,
    reports: Sequence[tuple[str, Signed]],
    is_repeat: bool,
    unavailable: list[str],
) -> None:
    """Add `approver` to `unavailable` if it does not answer."""
    call = (
        resources.background_calls.call_member if is_repeat else resources.call_member_when_admitted
    )
    for offset in range(0, len(reports), RECEIPT_COUNT_MAX):
        keys, receipts = zip(*reports[offset : offset + RECEIPT_COUNT_MAX], strict=True)
        deferred_indexes: Sequence[int] = ()
        try:
            if approver in resources.environment.roster:
                deferred_indexes = await call(approver, ReportDeletion(receipts))
        except UnavailableError:
            unavailable.append(approver)
            return
        except ConsentryError:
            pass  # The approver's final answer
        sent_keys = (key for index, key in enumerate(keys) if index not in deferred_indexes)
        resources.ledger.publish(list(map(resources.create_closure, sent_keys)))
