"""What the escrow's nodes have already done for a run, so that none of them repeats it.

The `get_` methods read only the local replica. A missed record costs one repetition on that node.
"""

from collections.abc import Sequence

from consentry.consent.resources.ledger import LedgerResources
from consentry.escrow.store.objects import get_result_key
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, ErrorInfo, RefusedError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import gather_or_cancel
from consentry.wire.records import get_sequence_key, get_sequence_number
from consentry.wire.runs import ResultReference


class RunHistory:
    def __init__(
        self, resources: LedgerResources, requester: str, contract_id: str, run_id: str
    ) -> None:
        self._resources = resources
        self._requester = requester
        self._failure_key = f"failure/{contract_id}/{run_id}"
        self._result_prefix = f"computed/{contract_id}/{run_id}/"
        self._placement_prefix = f"placement/{contract_id}/{run_id}/"

    async def append_records(self, records: Sequence[Record]) -> None:
        """Store records of an admitted attempt, and charge the new ones to its requester."""
        self._charge_records(records)
        await self._resources.ledger.append(records)

    async def record_steps(self, records: Sequence[Record], contract_record: Record) -> None:
        """Store each step's record, unless another attempt of the run has taken its key."""
        if records:
            ledger = self._resources.ledger
            self._charge_records(records)
            chosen = await ledger.decide(records, [contract_record])
            # Separately, since the records of two attempts may together exceed the limit.
            await gather_or_cancel(ledger.append([record]) for record in chosen)

    def _charge_records(self, records: Sequence[Record]) -> None:
        resources = self._resources
        new_records = (item for item in records if resources.ledger.get_local(item.key) is None)
        resources.charge_records([self._requester], new_records, is_forced=True)

    def get_failure(self) -> ConsentryError | None:
        record = self._resources.ledger.get_local(self._failure_key)
        return ConsentryError.from_info(decode(record.value, ErrorInfo)) if record else None

    async def record_failure(self, error: RefusedError) -> None:
        record = self._resources.create_record(self._failure_key, error.to_info())
        await self.append_records([record])

    def get_result(self) -> ResultReference | None:
        """Return the run's latest result, unless it was deleted."""
        ledger = self._resources.ledger
        if (record := ledger.get_last_local(self._result_prefix)) is None:
            return None
        result = decode(record.value, ResultReference)
        closure = ledger.get_local(CLOSED_PREFIX + get_result_key(result.result_id))
        return None if closure else result

    async def read_result(self) -> ResultReference | None:
        """Like `get_result`, from a majority, for a caller that would otherwise refuse the run."""
        ledger, prefix = self._resources.ledger, self._result_prefix
        record = ledger.get_last_local(prefix) or (await ledger.read_last([prefix])).get(prefix)
        if record is None:
            return None
        result = decode(record.value, ResultReference)
        closures = await ledger.read([CLOSED_PREFIX + get_result_key(result.result_id)])
        return None if closures else result

    def record_result(self, result: ResultReference) -> None:
        """Call this only once the result is on a majority of nodes."""
        self._resources.ledger.publish([self._create_next_record(self._result_prefix, result)])

    def get_placement(self) -> NodeId | None:
        """Return the node that last started the run as a large job."""
        record = self._resources.ledger.get_last_local(self._placement_prefix)
        roster = self._resources.environment.roster
        return roster.get_successor(decode(record.value, NodeId)) if record else None

    async def record_placement(self) -> None:
        node = self._resources.environment.node
        if self.get_placement() != node:
            record = self._create_next_record(self._placement_prefix, node)
            await self.append_records([record])

    def _create_next_record(self, prefix: str, value: object) -> Record:
        last = self._resources.ledger.get_last_local(prefix)
        number = 0 if last is None else get_sequence_number(last.key) + 1
        return self._resources.create_record(get_sequence_key(prefix, number), value)
