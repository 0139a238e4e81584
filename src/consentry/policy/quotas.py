"""A policy's limits on how much each requester may ask of the member."""

import math
import re
from collections.abc import Iterator, Sequence

from msgspec import Struct

from consentry.contracts import validation
from consentry.model.conversion import describe_value
from consentry.model.errors import InvalidPolicyError

_SIZE = re.compile(r"(\d{1,19}(?:\.\d{1,9})?) ?(?:([kmgt])(i?))?b?", re.IGNORECASE)
_COUNT_NAMES = ("max_proposals_per_hour", "max_running")
_SIZE_NAMES = ("max_released_bytes_per_day", "max_stored_bytes")


class Quota(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    requester: str = "*"  # A member. With "*", each member has these limits to itself
    max_proposals_per_hour: int | None = None
    max_running: int | None = None
    max_released_bytes_per_day: str | None = None  # Such as 20GB
    max_stored_bytes: str | None = None

    def get_limit(self, name: str) -> float:
        value: int | str | None = getattr(self, name)
        if isinstance(value, str):
            return _parse_size(name, value)
        return math.inf if value is None else value


def find_quota(quotas: Sequence[Quota], requester: str) -> Quota | None:
    return next((item for item in quotas if item.requester in (requester, "*")), None)


def check_quotas(quotas: Sequence[Quota]) -> None:
    validation.check_count("quotas", quotas, validation.NAME_COUNT_MAX)
    for index, quota in enumerate(quotas):
        path = f"quotas[{index}]"
        validation.MEMBER_PATTERN.check_name(f"{path}.requester", quota.requester)
        if find_quota(quotas, quota.requester) is not quota:
            raise InvalidPolicyError(f"{path}: an earlier entry already matches {quota.requester}")
        for name in _COUNT_NAMES:
            validation.check_range(f"{path}.{name}", getattr(quota, name))
        for name in _SIZE_NAMES:
            if (text := getattr(quota, name)) is not None:
                _parse_size(f"{path}.{name}", text)


def describe_increases(old: Sequence[Quota], new: Sequence[Quota]) -> Iterator[str]:
    for requester in dict.fromkeys(item.requester for item in (*old, *new)):
        before, after = (find_quota(items, requester) or Quota() for items in (old, new))
        for name in (*_COUNT_NAMES, *_SIZE_NAMES):
            if after.get_limit(name) > before.get_limit(name):
                yield f"{name} of requester {requester} rises"


def _parse_size(path: str, text: str) -> int:
    if match := _SIZE.fullmatch(text):
        exponent = " kmgt".index((match[2] or " ").lower())
        if byte_count := int(float(match[1]) * (1024 if match[3] else 1000) ** exponent):
            return byte_count
    raise InvalidPolicyError(
        f"{path}: expected a positive size, such as 500MB or 20GiB, got {describe_value(text)}"
    )
