"""Sends approvers a receipt for each object that the escrow deletes without their request."""

from contextlib import suppress

from msgspec import Struct

from consentry.consent.invalidation.deletion_reports import ReportDeletion
from consentry.consent.resources import Resources
from consentry.escrow.store.objects import StoredObject
from consentry.ledger.interface import GuardError, Record
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.hedging import call_member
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


class DeletionReporter:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources

    def start(self) -> None:
        self._resources.tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._repeat_reports)

    async def record_deletion(self, item: StoredObject) -> None:
        """Close the record of `item`, whose files are deleted, and start sending its receipt."""
        resources, object_id = self._resources, item.blob.blob_id
        now = resources.environment.get_time()
        signed = resources.signer.sign(DeletionReceipt(item.contract_id, (object_id,), now))
        closure = resources.create_closure(item.key)
        reports = [
            resources.create_record(
                f"{_REPORT_GROUP}/{object_id}/{name}", _Report(name, signed), group=_REPORT_GROUP
            )
            for name in item.approvers
        ]
        with suppress(GuardError):  # Another node has deleted it, and has signed a receipt
            await resources.ledger.append([closure, *reports], [closure.key])
            for record in reports:
                resources.tasks.start(self._send_report(record))

    async def _send_report(self, record: Record) -> None:
        resources, report = self._resources, decode(record.value, _Report)
        try:
            if report.approver in resources.environment.roster:
                request = ReportDeletion(report.receipt)
                await call_member(resources.transport, report.approver, request)
        except UnavailableError:
            return
        except ConsentryError:
            pass  # The approver's final answer
        resources.ledger.publish([resources.create_closure(record.key)])

    async def _repeat_reports(self) -> None:
        records = self._resources.ledger.list_open_local(_REPORT_GROUP)
        overdue = (item for item in records if is_overdue(self._resources.environment, item.time))
        await gather_or_cancel(map(self._send_report, overdue))
