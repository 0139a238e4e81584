"""The policy field `retained_inputs`: what an escrow may keep of the rows that it was sent."""

from collections.abc import Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from consentry.contracts import validation
from consentry.model.documents import reraise_as
from consentry.model.durations import parse_duration
from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidPolicyError
from consentry.wire.contract import Contract
from consentry.wire.retention import RetentionTerm

_WILDCARD = "*"


class RetentionEntry(Struct, frozen=True, forbid_unknown_fields=True):
    """Off unless listed. It saves most bytes of repeated analyses, but the escrow accumulates the
    columns. List it for an escrow that may hold them at rest; see journal/retained-inputs.md.
    """

    table: str
    columns: tuple[str, ...]
    escrows: tuple[str, ...]
    purposes: tuple[str, ...]
    retention: str

    def is_within(self, other: "RetentionEntry") -> bool:
        pairs = zip(self._list_patterns(), other._list_patterns(), strict=True)
        return parse_duration(self.retention) <= parse_duration(other.retention) and all(
            _matches_name(patterns, name) for names, patterns in pairs for name in names
        )

    def _list_patterns(self) -> list[tuple[str, ...]]:
        return [(self.table,), self.columns, self.escrows, self.purposes]


def normalize_entry(path: str, entry: RetentionEntry) -> RetentionEntry:
    """Return `entry` with table and column names in lower case, or raise `InvalidPolicyError`."""
    fields = ("table", "columns", "escrows", "purposes")
    for field, names in zip(fields, entry._list_patterns(), strict=True):
        if not names or not all(names):
            raise InvalidPolicyError(f'{path}.{field}: must not be empty; "*" matches any name')
        if any(_WILDCARD in name and name != _WILDCARD for name in names):
            raise InvalidPolicyError(f'{path}.{field}: "*" must be the whole name')
    validation.MEMBER_PATTERN.check_names(f"{path}.escrows", entry.escrows)
    with reraise_as(InvalidPolicyError, f"{path}.retention"):
        seconds = parse_duration(entry.retention)
    validation.check_duration(f"{path}.retention", seconds)
    return replace(entry, table=entry.table.lower(), columns=tuple(map(str.lower, entry.columns)))


def iter_terms(
    entries: Sequence[RetentionEntry],
    contract: Contract,
    member: str,
    escrows: Sequence[str],
    policy_generation: int,
    scope_generations: Mapping[str, int],
) -> Iterator[RetentionTerm]:
    """`scope_generations` has the tables whose retention is not revoked."""
    for table, generation in scope_generations.items():
        fragments = [item for item in contract.get_fragments(member) if item.table == table]
        released = sorted({name.lower() for item in fragments for name in item.source_columns})
        for entry in entries:
            columns = tuple(name for name in released if _matches_name(entry.columns, name))
            allowed = tuple(name for name in escrows if _matches_name(entry.escrows, name))
            is_match = _matches_name([entry.table], table)
            if is_match and columns and allowed and _matches_name(entry.purposes, contract.purpose):
                term_id = compute_digest((entry, table, policy_generation, generation))[:16]
                seconds = parse_duration(entry.retention)
                yield RetentionTerm(
                    term_id, table, columns, allowed, seconds, policy_generation, generation
                )


def _matches_name(patterns: Sequence[str], name: str) -> bool:
    return name in patterns or _WILDCARD in patterns
