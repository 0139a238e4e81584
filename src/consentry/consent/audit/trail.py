"""Searches and exports the local member's audit trail."""

import math
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import suppress
from itertools import compress

import msgspec
from msgspec.structs import replace

from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.audit.contracts import CONTRACTS_PER_READ, add_contracts
from consentry.consent.audit.records import (
    ENDORSEMENT_PREFIX,
    PERMIT_PREFIX,
    RELEASE_PREFIX,
    create_audit_record,
    get_closure_key,
    get_key_prefix,
)
from consentry.consent.audit.usage import sum_usage
from consentry.consent.contracts import get_contract_key
from consentry.consent.permits.open_permits import get_permit_key
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.model.identity import User
from consentry.runtime.environment import Environment
from consentry.wire.audit_export import (
    EXPORT_FORMAT_VERSION,
    EvidenceLine,
    ExportLine,
    ExportSeal,
    HeaderLine,
    RecordLine,
    SealLine,
    compute_line_hash,
)
from consentry.wire.consent import Permit
from consentry.wire.operations import Usage, UsageField
from consentry.wire.records import (
    ANY_RECIPIENT_TERM,
    AUDIT_INDEX_PERIOD_SECONDS,
    AUDIT_INDEX_TOPIC,
    AUDIT_TOPIC,
    TARGET_SIZE_PREFIX,
    PermitRecord,
    PermitSet,
    ReleaseRecord,
    get_audit_index_fields,
    get_sequence_key,
)
from consentry.wire.signing import Signer
from consentry.wire.views import AuditRecord

# A batch occupies the event loop for a few milliseconds.
BATCH_RECORD_COUNT = 250
_USAGE_PAGE_RECORD_COUNT = 1000
_USAGE_PREFIXES = (RELEASE_PREFIX, "decision/")
# Releases up to 0.4.0 indexed all records of a stream under the period of its first one.
_INDEX_OVERLAP_SECONDS = 5.0


class _Search(msgspec.Struct, frozen=True):
    key_prefix: str
    term: str | None  # Of the index by which it skips periods
    since: float = 0.0
    until: float = math.inf


class AuditLog:
    def __init__(self, environment: Environment, ledger: Ledger, signer: Signer) -> None:
        self._environment = environment
        self._ledger = ledger
        self._signer = signer

    async def list_records(
        self,
        user: User,
        *,
        contract_id: str | None = None,
        kind: str | None = None,
        table: str | None = None,
        destination: str | None = None,
        since: float | None = None,
        until: float | None = None,
        cursor: tuple[float, str] | None = None,
        limit: int = 100,
        is_descending: bool = False,
        revocation_key: str | None = None,
    ) -> list[AuditRecord]:
        """Return up to `limit` matching records beyond `cursor`, with `since <= time < until`.

        The revocation at `revocation_key`, and its acknowledgment, also match `contract_id`.
        """
        user.require_role("auditor", "officer")
        recipient = destination if "/" in (destination or "") else None
        destination = destination and destination.partition("/")[0]

        def is_match(item: AuditRecord) -> bool:
            return (
                kind in (None, item.kind)
                and destination in (None, item.destination, *item.details.get("key_receivers", ()))
                and recipient in (None, item.details.get("recipient", "").lower())
                and (table is None or table.lower() == item.table)
            )

        def is_in_range(record: Record) -> bool:
            position = _get_position(record)
            return (since or 0.0) <= record.time < (math.inf if until is None else until) and (
                cursor is None or (position < cursor if is_descending else position > cursor)
            )

        keys = (revocation_key, CLOSED_PREFIX + revocation_key) if revocation_key else ()
        matches = [
            record
            for record in (await self._read_records(keys)).values()
            if record.topic == AUDIT_TOPIC
            and record.subject != contract_id  # Otherwise the search finds it.
            and is_in_range(record)
            and is_match(create_audit_record(record, None))
        ]
        for search in await self._plan_searches(contract_id, kind, table, destination):
            matches.sort(key=_get_position, reverse=is_descending)
            del matches[limit:]
            start, end = (
                max(search.since, since or 0.0),
                min(search.until, math.inf if until is None else until),
            )
            if len(matches) == limit:  # Nothing beyond the last match can be on this page.
                if is_descending:
                    start = max(start, matches[-1].time)
                else:
                    end = min(end, math.nextafter(matches[-1].time, math.inf))
            bounded = replace(search, since=start, until=end)
            matches += await self._find_matches(
                bounded, contract_id, cursor, is_descending, is_match, limit
            )
        matches.sort(key=_get_position, reverse=is_descending)
        return await add_contracts(
            self._signer, await self._describe_records(matches[:limit]), self._read_records
        )

    async def read_usage(
        self,
        group_by: Sequence[UsageField],
        since: float | None,
        until: float | None,
        cursor: tuple[float, str] | None,
    ) -> tuple[list[Usage], tuple[float, str] | None]:
        """Sum the records beyond `cursor`. Also return the next cursor, unless none remain."""
        items: list[AuditRecord] = []
        record_count, end = 0, math.inf if until is None else until
        async for batch in self._iter_batches(None, "", cursor or (since or 0.0, ""), False):
            records = [r for r in batch if r.time < end and r.key.startswith(_USAGE_PREFIXES)]
            items += await self._describe_records(records)
            record_count += len(batch)
            is_last = len(batch) < BATCH_RECORD_COUNT or batch[-1].time >= end
            cursor = None if is_last else (batch[-1].time, batch[-1].key)
            if is_last or record_count >= _USAGE_PAGE_RECORD_COUNT:
                break
        return sum_usage(
            await add_contracts(self._signer, items, self._read_records), group_by
        ), cursor

    async def _describe_records(
        self, records: Sequence[Record], key_prefix: str = ""
    ) -> list[AuditRecord]:
        """Include the closures of those of `records` whose key starts with `key_prefix`."""
        selected = (record for record in records if record.key.startswith(key_prefix))
        closures = await self._read_records(_get_closure_keys(selected))
        return [create_audit_record(r, closures.get(get_closure_key(r) or "")) for r in records]

    async def _plan_searches(
        self, contract_id: str | None, kind: str | None, table: str | None, destination: str | None
    ) -> list[_Search]:
        """Return searches that together find each match exactly once."""
        # The records of one contract have their own index.
        term = None if contract_id else _get_index_term(kind, table, destination)
        if kind and (kind != "permit" or not destination or table):
            return [_Search(get_key_prefix(kind), term)]
        if not destination:
            return [_Search("", term)]
        searches = [] if kind else [_Search(p, term) for p in (RELEASE_PREFIX, TARGET_SIZE_PREFIX)]
        if table:
            return searches
        first = None if contract_id else await self._seek_term(ANY_RECIPIENT_TERM, None, False)
        if first is None:
            return [*searches, _Search(PERMIT_PREFIX, None)]
        # The permits that releases up to 0.3.0 stored are in no index.
        indexed_since = first[0] + AUDIT_INDEX_PERIOD_SECONDS
        return [
            *searches,
            _Search(PERMIT_PREFIX, f"recipient={destination}", since=indexed_since),
            _Search(PERMIT_PREFIX, None, until=indexed_since),
        ]

    async def _find_matches(
        self,
        search: _Search,
        contract_id: str | None,
        cursor: tuple[float, str] | None,
        is_descending: bool,
        is_match: Callable[[AuditRecord], bool],
        limit: int,
    ) -> list[Record]:
        start = (search.until if is_descending else search.since, "")
        if 0 < start[0] < math.inf:
            cursor = (min if is_descending else max)(cursor or start, start)
        matches: list[Record] = []
        async for batch in self._iter_batches(
            contract_id, search.key_prefix, cursor, is_descending, search.term
        ):
            records = [record for record in batch if search.since <= record.time < search.until]
            # Only the closure of an endorsement changes a field that a filter tests.
            items = await self._describe_records(records, ENDORSEMENT_PREFIX)
            matches += compress(records, map(is_match, items))
            if len(matches) >= limit or len(records) < len(batch):
                break
        return matches[:limit]

    async def iter_export(
        self, user: User, since: float | None = None, until: float | None = None
    ) -> AsyncIterator[bytes]:
        """Yield an export of every acknowledged record with `since <= time < until`."""
        user.require_role("auditor")
        member, now = self._environment.member, self._environment.get_time()
        chain = _HashChain()
        roster = self._environment.roster
        latest = (m for m in (*roster, *roster.former_members.values()) if m.version > 1)
        earlier = (item for items in roster.earlier_documents.values() for item in items)
        documents = tuple(dict.fromkeys((*earlier, *latest)))
        chunk = chain.add_line(
            HeaderLine("", EXPORT_FORMAT_VERSION, member, user.name, now, since, until, documents)
        )
        cursor = None if since is None else (since, "")
        async for records in self._iter_batches(None, "", cursor, is_descending=False):
            batch = [record for record in records if until is None or record.time < until]
            chunk += chain.add_records(EvidenceLine, await self._read_evidence(batch))
            yield chunk + chain.add_records(RecordLine, batch)
            chunk = b""
            if len(batch) < len(records):
                break
        seal = self._signer.sign(ExportSeal(chain.last_hash))
        yield chain.add_line(SealLine(chain.last_hash, seal))

    async def _iter_batches(
        self,
        contract_id: str | None,
        key_prefix: str,
        cursor: tuple[float, str] | None,
        is_descending: bool,
        term: str | None = None,
    ) -> AsyncIterator[list[Record]]:
        """Skip the periods without a match for `term`. Without one, yield at least one batch."""
        while True:
            if term and (cursor := await self._seek_term(term, cursor, is_descending)) is None:
                return
            batch = await self._ledger.list_records(
                AUDIT_TOPIC,
                subject=contract_id,
                key_prefix=key_prefix,
                cursor=cursor,
                limit=BATCH_RECORD_COUNT,
                is_descending=is_descending,
            )
            yield batch
            if len(batch) < BATCH_RECORD_COUNT:
                return
            cursor = (batch[-1].time, batch[-1].key)

    async def _seek_term(
        self, term: str, cursor: tuple[float, str] | None, is_descending: bool
    ) -> tuple[float, str] | None:
        """Advance `cursor` to the next period with a match for `term`; None if there is none."""
        index_cursor = None
        if cursor is not None:
            time = cursor[0] if is_descending else cursor[0] - _INDEX_OVERLAP_SECONDS
            start = get_audit_index_fields(term, time)["time"]
            index_cursor = (start + AUDIT_INDEX_PERIOD_SECONDS if is_descending else start, "")
        periods = await self._ledger.list_records(
            AUDIT_INDEX_TOPIC,
            subject=term,
            cursor=index_cursor,
            limit=1,
            is_descending=is_descending,
        )
        if not periods:
            return None
        if is_descending:
            period_end = (periods[0].time + AUDIT_INDEX_PERIOD_SECONDS + _INDEX_OVERLAP_SECONDS, "")
            return min(cursor or period_end, period_end)
        period_start = (periods[0].time, "")
        return max(cursor or period_start, period_start)

    async def _read_evidence(self, batch: Sequence[Record]) -> list[Record]:
        """Return the contracts, decisions, permits, closures and revocations of its releases."""
        releases = [
            decode(record.value, ReleaseRecord)
            for record in batch
            if record.key.startswith(RELEASE_PREFIX)
        ]
        contract_ids = list(dict.fromkeys(release.contract_id for release in releases))
        evidence = await self._read_records(f"permit_set/{item.attempt_id}" for item in releases)
        keys = [get_sequence_key(get_decision_prefix(item), 0) for item in contract_ids]
        for record in evidence.values():
            keys += self._get_own_permit_keys(decode(record.value, PermitSet))
        evidence |= await self._read_records([*keys, *_get_closure_keys(batch)])
        permits = [item for key, item in evidence.items() if key.startswith(PERMIT_PREFIX)]
        scopes = (scope for item in permits for scope in decode(item.value, PermitRecord).scopes)
        evidence |= await self._read_records(
            CLOSED_PREFIX + scope.revocation_key for scope in scopes
        )
        for start in range(0, len(contract_ids), CONTRACTS_PER_READ):
            group = contract_ids[start : start + CONTRACTS_PER_READ]
            evidence |= await self._read_records(map(get_contract_key, group))
        return list(evidence.values())

    def _get_own_permit_keys(self, permit_set: PermitSet) -> list[str]:
        keys = []
        for signed in permit_set.permits:
            # Beside the approvers' verified permits, a peer can have put anything into the set.
            with suppress(msgspec.DecodeError):
                if signed.member == self._environment.member:
                    permit = decode(signed.payload, Permit)
                    keys.append(get_permit_key(permit.attempt_id, permit.variant))
        return keys

    async def _read_records(self, keys: Iterable[str]) -> dict[str, Record]:
        """Records are immutable, so only a key that the local replica lacks needs a majority."""
        local: dict[str, Record | None] = dict.fromkeys(keys)
        for key in local:
            with suppress(UnavailableError):  # Peers may have an intact copy.
                local[key] = self._ledger.get_local(key)
        records = {key: record for key, record in local.items() if record is not None}
        if missing_keys := [key for key in local if key not in records]:
            records |= await self._ledger.read(missing_keys)
        return records


def _get_position(record: Record) -> tuple[float, str]:
    return record.time, record.key


def _get_index_term(kind: str | None, table: str | None, destination: str | None) -> str | None:
    if table:
        return f"table={table.lower()}"
    if destination:
        return f"destination={destination}"
    return "kind=rejection" if kind == "rejection" else None


def _get_closure_keys(records: Iterable[Record]) -> list[str]:
    return list(filter(None, map(get_closure_key, records)))


class _HashChain:
    def __init__(self) -> None:
        self.last_hash = ""

    def add_line(self, line: ExportLine) -> bytes:
        data = msgspec.json.encode(line)
        self.last_hash = compute_line_hash(data)
        return data + b"\n"

    def add_records(self, line_type: type[RecordLine], records: Iterable[Record]) -> bytes:
        lines = []
        for record in records:
            value = msgspec.Raw(msgspec.json.encode(msgspec.msgpack.decode(record.value)))
            lines.append(self.add_line(line_type(self.last_hash, record.key, record.time, value)))
        return b"".join(lines)
