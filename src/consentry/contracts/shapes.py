"""A computation's shape: its SQL with sentinels in place of the literals that it compares with.

A shape is planned once. Replacing the sentinels in its plan gives exactly the plan of the
computation. This module only proposes sentinels, so its tokenizer need not agree with DuckDB's:
`planner.frontend.sentinels` rejects each one whose value could affect the plan.
"""

import datetime
import re
from collections.abc import Container
from contextlib import suppress
from typing import Literal

import msgspec
from msgspec.structs import replace

from consentry.contracts.draft_checks import DraftChecks
from consentry.contracts.table_rules import RESERVED_NAME_TEXT
from consentry.ir.expressions import LITERAL_LIST_LENGTH_MAX
from consentry.ir.plan import Plan, PlanRequest
from consentry.model.encoding import encode

# DuckDB gives all literals of a kind one type, and a cast that fails for none of them.
LiteralKind = Literal["integer", "bigint", "time", "uuid", "text"]
Values = tuple[str, ...]  # One literal, or the items of an IN list, without quotes

_SQL_LENGTH_MAX = 48 << 10
_SENTINEL_COUNT_MAX = 256  # Occurrences
_ADDED_BYTES_MAX = 4 << 20  # A worker derives a plan that would grow by more
_SEPARATOR_BYTES = 64  # Exceeds the casts between two items of a list
_ATTEMPT_COUNT_MAX = 2  # The next shape has no sentinel

_LITERAL = re.compile(r"'(?:[^']|'')*+'|\d++(?![\w.])", re.ASCII)
_TOKEN = re.compile(
    rf"""(?P<operator>
        (?:[<>=]|\b(?:and|between|i?like)\b) \s*+ (?:-|cast\(|(?:date|timestamp(?:tz)?)\s*+)?
      ) (?P<scalar>{_LITERAL.pattern})
    | (?P<opening>\bin\s*+\()
      (?P<items>(?:\s*+(?:{_LITERAL.pattern})\s*+(?:,|(?=\))))++) (?=\))
    | '[^']*+'? | "[^"]*+"? | --.*+ | /\*(?:[^*]|\*(?!/))*+""",
    re.VERBOSE | re.IGNORECASE | re.ASCII,
)
# Every timestamp type holds these years. DuckDB would omit a fraction of zero.
_TIME = re.compile(
    r"(?P<date>(?:19|20|21)\d\d-\d\d-\d\d)"
    r"(?:(?P<time>[ T](?!24)\d\d:\d\d(?::\d\d(?:\.(?!0{6})\d{6})?)?)"
    r"(?P<zone>Z|[+-]\d\d(?::\d\d)?)?)?",
    re.ASCII,
)
_UUID = re.compile(r"[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")
_PLAIN_TEXT = re.compile(r"""[^'"\\]+""")  # Needs no escape in SQL or JSON
_FIRST_SENTINEL_NUMBER = 1_987_650_000
_FIRST_SENTINEL_DATE = datetime.date(1700, 1, 1)


class ShapeRequest(msgspec.Struct, frozen=True):
    request: PlanRequest
    sentinels: tuple[str, ...] = ()
    kinds: tuple[LiteralKind, ...] = ()  # Of each sentinel


class ShapePlan(msgspec.Struct, frozen=True, omit_defaults=True):
    """The planner's answer for a shape. With `rejected_sentinels`, the other fields are empty."""

    plan_json: bytes = b""
    draft_checks_json: bytes | None = None
    # The shape's other constants. The planner would merge expressions if a value equaled one.
    constants: frozenset[str] = frozenset()
    rejected_sentinels: frozenset[str] = frozenset()


class Shape:
    """Have `request` planned until `accept_plan` returns true."""

    def __init__(self, request: PlanRequest) -> None:
        self._computation = request
        self._attempt_count = 0
        self._fixed_values: set[Values] = set()
        self._sentinels: dict[Values, Values] = {}
        self.request = ShapeRequest(request)
        # A saved step's descriptor has digests of its literals.
        if not request.saved_steps and sum(len(s) for _, s in request.queries) <= _SQL_LENGTH_MAX:
            self.request, self._sentinels = _insert_sentinels(request, ())

    def accept_plan(self, shape_plan: ShapePlan) -> bool:
        """Return whether `shape_plan` is exact. If not, replace fewer literals by sentinels."""
        unusable = {
            values
            for values, sentinels in self._sentinels.items()
            if not shape_plan.rejected_sentinels.isdisjoint(sentinels)
            or not shape_plan.constants.isdisjoint(values)
        }
        added_bytes = sum(
            shape_plan.plan_json.count(sentinels[0].encode())
            * sum(len(value) + _SEPARATOR_BYTES for value in values)
            for values, sentinels in self._sentinels.items()
        )
        if not unusable and added_bytes <= _ADDED_BYTES_MAX:
            return True
        self._attempt_count += 1
        self._fixed_values |= unusable
        self.request, self._sentinels = (
            _insert_sentinels(self._computation, self._fixed_values)
            if unusable and self._attempt_count < _ATTEMPT_COUNT_MAX
            else (ShapeRequest(self._computation), {})
        )
        return False

    def create_plan(self, shape_plan: ShapePlan) -> Plan:
        return msgspec.json.decode(self._insert_values(shape_plan.plan_json), type=Plan)

    def create_draft_checks(self, shape_plan: ShapePlan) -> DraftChecks:
        assert shape_plan.draft_checks_json is not None
        data = self._insert_values(shape_plan.draft_checks_json)
        return msgspec.json.decode(data, type=DraftChecks)

    def _insert_values(self, data: bytes) -> str:
        text = data.decode()
        for values, sentinels in self._sentinels.items():
            if len(values) == 1:
                text = text.replace(sentinels[0], values[0])
            else:  # The text between a list's two sentinels separates any two of its items.
                first, *others = text.split(sentinels[0])
                pairs = (other.split(sentinels[1]) for other in others)
                text = first + "".join(separator.join(values) + rest for separator, rest in pairs)
        return text


def _insert_sentinels(
    request: PlanRequest, fixed_values: Container[Values]
) -> tuple[ShapeRequest, dict[Values, Values]]:
    """Return the shape's request, and the sentinels of each value. Equal values share theirs."""
    sentinels: dict[Values, Values] = {}
    kinds: dict[str, LiteralKind] = {}
    occurrence_count = item_count = 0

    def replace_token(match: re.Match[str]) -> str:
        nonlocal occurrence_count, item_count
        literals = _LITERAL.findall(match["scalar"] or match["items"] or "")
        quote = "'" if literals and literals[0].startswith("'") else ""
        values = tuple(literal[1:-1] if quote else literal for literal in literals)
        if (
            not 0 < len(values) <= LITERAL_LIST_LENGTH_MAX - item_count
            or occurrence_count >= _SENTINEL_COUNT_MAX
            or values in fixed_values
        ):
            return match[0]
        created = {_create_sentinel(literal, 0) for literal in literals}
        if len(created) > 1 or None in created:
            return match[0]
        numbered = (_create_sentinel(item, len(kinds) + i) for i, item in enumerate(literals[:2]))
        new_kinds = dict(filter(None, numbered))
        if values not in sentinels:
            sentinels[values] = tuple(new_kinds)
            kinds.update(new_kinds)
        elif kinds[sentinels[values][0]] not in new_kinds.values():  # As in 500 and '500'
            return match[0]
        occurrence_count += 1
        item_count += len(values)
        items = ", ".join(f"{quote}{sentinel}{quote}" for sentinel in sentinels[values])
        return f"{match['operator'] or match['opening']}{items}"

    queries = tuple((name, _TOKEN.sub(replace_token, sql)) for name, sql in request.queries)
    encoded = encode(request)
    if any(sentinel.encode() in encoded for sentinel in kinds):
        return ShapeRequest(request), {}
    shape = replace(request, queries=queries)
    return ShapeRequest(shape, tuple(kinds), tuple(kinds.values())), sentinels


def _create_sentinel(literal: str, index: int) -> tuple[str, LiteralKind] | None:
    """Return a value with the kind and the format of `literal`. No sentinel contains another."""
    number, text = _FIRST_SENTINEL_NUMBER + index, literal[1:-1]
    if not literal.startswith("'"):
        value = 0 if literal.startswith("0") or len(literal) > len(str(2**63)) else int(literal)
        # The planner itself writes 0 and 1. A value between the two ranges fits a UINTEGER.
        if 1 < value < 2**31:
            return str(number), "integer"
        return (f"{number}000", "bigint") if 2**32 <= value < 2**63 else None
    if match := _TIME.fullmatch(text):
        with suppress(ValueError):
            datetime.datetime.fromisoformat(text)
            date = _FIRST_SENTINEL_DATE + datetime.timedelta(days=index)
            time = re.sub(r"\d", "1", match["time"] or "")
            return f"{date}{time}{match['zone'] or ''}", "time"
    if _UUID.fullmatch(text):
        return f"00000000-0000-0000-0000-00{number}", "uuid"
    is_plain = _PLAIN_TEXT.fullmatch(text) and text.isprintable()
    return (
        (f"text {number}", "text") if is_plain and RESERVED_NAME_TEXT not in text.lower() else None
    )
