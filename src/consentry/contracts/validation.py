"""Limits on the fields that drafts, contracts and policies share."""

import re
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from consentry.model.conversion import describe_value
from consentry.model.durations import format_duration
from consentry.model.errors import InvalidRequestError
from consentry.wire.contract import Conditions

DURATION_SECONDS_MAX = 30 * 86400
NAME_COUNT_MAX = 1000
TEXT_LENGTH_MAX = 1000
CONDITION_COUNT_MAX = 32
EXPRESSION_LENGTH_MAX = 4096
INTEGER_MAX = 2**63 - 1


@dataclass(frozen=True)
class NameFormat:
    pattern: re.Pattern[str]
    description: str

    def check_name(self, path: str, name: str) -> None:
        if not self.pattern.fullmatch(name):
            hint = "; write a list as [first, second]" if "," in name else ""
            raise InvalidRequestError(
                f"{path}: invalid name {describe_value(name)}; expected {self.description}{hint}"
            )

    def check_names(self, path: str, names: Collection[str], *, is_required: bool = False) -> None:
        """Check the format, number and uniqueness of `names`."""
        if is_required and not names:
            raise InvalidRequestError(f"{path}: must not be empty")
        check_count(path, names, NAME_COUNT_MAX)
        if not all(map(self.pattern.fullmatch, names)):
            for name in names:
                self.check_name(path, name)
        if len(set(map(str.lower, names))) < len(names):
            duplicate = Counter(map(str.lower, names)).most_common(1)[0][0]
            raise InvalidRequestError(f"{path}: {duplicate!r} appears more than once")


_MEMBER = r"[a-z][a-z0-9_-]{0,62}"
_USER = r"[^\x00-\x1f\x7f-\x9f]{1,256}"

MEMBER = NameFormat(re.compile(_MEMBER), "a member name in lower case, such as bank_01")
MEMBER_PATTERN = NameFormat(re.compile(rf"{_MEMBER}|\*"), f'{MEMBER.description}, or "*"')
USER = NameFormat(re.compile(_USER), "up to 256 printable characters")
RECIPIENT = NameFormat(
    re.compile(rf"{_MEMBER}(?:/{_USER})?"), "a member (bank_01) or a user (bank_01/analyst)"
)
IDENTIFIER = NameFormat(
    re.compile(r"[^\W\d]\w{0,62}"),
    "up to 63 letters, digits or underscores, not starting with a digit",
)
QUERY = NameFormat(
    re.compile(rf"(attached\.)?{IDENTIFIER.pattern.pattern}"), IDENTIFIER.description
)
COLUMN = NameFormat(
    re.compile(r"(?=.{,512}$)[^.]+\.[^\x00-\x1f]+"), "table.column, such as watchlist.account_id"
)
LABEL = NameFormat(
    re.compile(r"[A-Za-z0-9](?:[A-Za-z0-9_. -]{0,98}[A-Za-z0-9_.-])?"),
    "up to 100 ASCII letters, digits, spaces, underscores, hyphens or periods",
)


def check_count(path: str, items: Collection[object], count_max: int) -> None:
    if len(items) > count_max:
        raise InvalidRequestError(f"{path}: {len(items)} items exceed the limit of {count_max}")


def check_length(path: str, text: str | None, length_max: int = TEXT_LENGTH_MAX) -> None:
    if text is not None and len(text) > length_max:
        raise InvalidRequestError(
            f"{path}: {len(text)} characters exceed the limit of {length_max}"
        )


def check_range(path: str, value: int | None, value_max: int = INTEGER_MAX) -> None:
    if value is not None and not 1 <= value <= value_max:
        raise InvalidRequestError(
            f"{path}: expected an integer from 1 to {value_max:,}, got {describe_value(value)}"
        )


def check_duration(path: str, seconds: float, seconds_max: int = DURATION_SECONDS_MAX) -> None:
    # The millisecond absorbs the rounding error of a difference between two Unix times.
    if not 0 < seconds <= seconds_max + 0.001:
        raise InvalidRequestError(
            f"{path}: expected a positive duration of at most "
            f"{format_duration(seconds_max)}, got {seconds:,.10g} seconds"
        )


def check_conditions(path: str, conditions: Conditions) -> None:
    """Check the limits. The CEL compiler and the planner check the expressions themselves."""
    check_range(f"{path}.max_result_rows", conditions.max_result_rows)
    check_range(f"{path}.min_group_size", conditions.min_group_size)
    if conditions.min_result_group_size != 1:
        raise InvalidRequestError(f"{path}.min_result_group_size: is read-only; set min_group_size")
    _check_expressions(f"{path}.pre", conditions.pre)
    _check_expressions(f"{path}.post", conditions.post)


def _check_expressions(path: str, expressions: Sequence[str]) -> None:
    check_count(path, expressions, CONDITION_COUNT_MAX)
    for index, expression in enumerate(expressions):
        check_length(f"{path}[{index}]", expression, EXPRESSION_LENGTH_MAX)
        if not expression.strip():
            raise InvalidRequestError(f"{path}[{index}]: must not be empty")
