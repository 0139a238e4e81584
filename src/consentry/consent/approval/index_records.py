"""Records that accompany each approval and review, so that a revocation needs no scan."""

from collections.abc import Iterable
from math import ceil

from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.wire.attachments import AttachedRun, Attachment
from consentry.wire.consent import Scope
from consentry.wire.records import ATTACHED_ORIGIN_TOPIC, COVERAGE_TOPIC, get_scope_prefix

# The roster has the names of members, and the ledger has each contract under its id.
INDEXED_SCOPE_KINDS = ("purpose", "table", "rule")
_DAY_SECONDS = 86400.0


def get_scope_use_prefix(scope: Scope) -> str:
    return f"{COVERAGE_TOPIC}/{get_scope_prefix(scope.fold_case())}"


def create_index_records(
    contract_id: str, scopes: Iterable[Scope], attachments: Iterable[Attachment], end: float
) -> list[Record]:
    """Index a contract that a revocation must find until `end`. A key determines its record."""
    end = ceil(end / _DAY_SECONDS) * _DAY_SECONDS  # So most contracts repeat a stored record.
    runs = (item for item in attachments if isinstance(item, AttachedRun))
    records = [
        Record(f"{get_scope_use_prefix(scope)}{end:012.0f}", b"", end)
        for scope in dict.fromkeys(scopes)
        if scope.kind in INDEXED_SCOPE_KINDS
    ]
    return records + [
        Record(
            f"{COVERAGE_TOPIC}/attached/{contract_id}/{origin_id}/{end:012.0f}",
            encode(contract_id),
            end,
            topic=ATTACHED_ORIGIN_TOPIC,
            subject=origin_id,
        )
        for origin_id in dict.fromkeys(key for run in runs for key in run.origin_ids)
    ]
