"""Finds text that DuckDB converts without an error to a value that the text does not denote."""

import re
from contextlib import suppress
from decimal import Decimal, InvalidOperation

from consentry.contracts.draft_checks import Conversion
from consentry.ir.expressions import INTEGER_TYPES

_DATE_TIME = re.compile(
    r"""(?P<date>-?\d{4,}[-/]\d\d?[-/]\d\d?(\ \(BC\))?)?
    (?:(?(date)[T\s]\s*)(?P<time>\d+:\d+(:\d+)?)(\.(?P<fraction>\d*))?\s*(?P<zone>\S*))?""",
    re.VERBOSE | re.IGNORECASE,
)
_SPECIAL_TIME = re.compile(r"-?(inf|infinity)|epoch", re.IGNORECASE)
_UTC = re.compile(r"|Z|UTC|GMT|[+-]00(:?00){0,2}", re.IGNORECASE)
# ICU also accepts other abbreviations, but reads BST as Bangladesh and AST as Alaska.
_TIME_ZONE = re.compile(r"(UTC|GMT)?[+-][\d:]+|\w+/[\w/+-]+|[CEMW]ET|[EHM]ST", re.IGNORECASE)
_FRACTION_DIGIT_COUNTS = {"S": 0, "MS": 3, "NS": 9}  # By the suffix of the type; otherwise 6
_ISO_HINT = "write it as in 2027-01-31 or 2027-01-31 08:00:00"


def find_conversion_problem(text: str, converted: str | None, conversion: Conversion) -> str | None:
    """Describe what is wrong with a cast of `text` whose result has the text `converted`."""
    type_name = conversion.type
    is_temporal = type_name.startswith(("DATE", "TIME"))
    if converted is None:
        hint = f"; {_ISO_HINT}" if type_name.startswith(("DATE", "TIMESTAMP")) else ""
        return None if conversion.may_fail else f"is not a valid {type_name}{hint}"
    if is_temporal:
        return _find_temporal_problem(text.strip(), converted, conversion)
    if type_name in ("FLOAT", "DOUBLE") and "inf" in converted and "inf" not in text.lower():
        return f"is out of range for {type_name}"
    if not conversion.is_explicit and type_name.startswith((*INTEGER_TYPES, "DECIMAL")):
        with suppress(InvalidOperation):  # Hexadecimal and binary integers are exact
            if Decimal(text) != Decimal(converted):
                return f"would be rounded to the {type_name} {converted}; write it as a number"
    return None


def _find_temporal_problem(text: str, converted: str, conversion: Conversion) -> str | None:
    type_name = conversion.type
    if _SPECIAL_TIME.fullmatch(text):
        return None
    if (match := _DATE_TIME.fullmatch(text)) is None:
        return f"is ambiguous, and would be read as the {type_name} {converted}; {_ISO_HINT}"
    zone, time, fraction = (match[name] or "" for name in ("zone", "time", "fraction"))
    has_time_zone = type_name.endswith(("TIME ZONE", "TZ_NS"))
    if not _UTC.fullmatch(zone):
        if not _TIME_ZONE.fullmatch(zone):
            return (
                f"ends with {zone!r}, which does not identify a time zone; use the 24-hour clock, "
                "and an offset such as +01:00 or a name such as Europe/Berlin"
            )
        if not has_time_zone or (type_name == "TIME WITH TIME ZONE" and zone[0] not in "+-"):
            return (
                f"has the time zone {zone}, which a conversion to {type_name} ignores; cast it "
                "to TIMESTAMPTZ, or write the time in UTC"
            )
    digit_count = _FRACTION_DIGIT_COUNTS.get(type_name.partition("_")[2], 6)
    if type_name == "DATE":
        is_truncated = bool((time + fraction).strip("0:"))
    else:
        drops_date = match["date"] is not None and not type_name.startswith("TIMESTAMP")
        is_truncated = drops_date or bool(fraction[digit_count:].strip("0"))
    if is_truncated and not conversion.is_explicit:
        return f"would lose precision as the {type_name} {converted}; cast it to the intended type"
    return None
