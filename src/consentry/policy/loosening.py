"""Compares two policies. A change that is not proved to only tighten counts as loosening."""

import re
from collections.abc import Iterator, Sequence
from typing import get_args

from consentry.ir.plan import ColumnUse
from consentry.policy.document import WILDCARD, Policy, Rule, Template, matches_member
from consentry.policy.expressions import STRING_LITERAL_PATTERN
from consentry.policy.guards import is_aggregate_only, is_join_column
from consentry.policy.quotas import describe_increases
from consentry.wire.contract import Conditions

Entry = Rule | Template

_ACTIONS = ("approve", "review", "reject")  # From the loosest
# A `when` expression of only these tokens cannot fail. Its string literals are replaced by `S`.
_TOTAL_EXPRESSION = re.compile(
    r"""(?:contract\.(?!parameters|column_uses)\w+ | \.(?:startsWith|endsWith|contains|size)\(
    | (?:^|\bin|[=!(,&|])\s*\[ | \b(?:in|size|true|false|S|\d+)\b | [=!<>(),&|\]\s])*+""",
    re.VERBOSE,
)


def list_loosenings(old: Policy, new: Policy) -> list[str]:
    """Describe each way in which `new` may allow what `old` does not."""
    changes = [
        f"{field} gains {member}"
        for field in ("trusted_escrows", "host_for")
        for member in getattr(new, field)
        if not matches_member(getattr(old, field), member)
    ]
    if new.required_officers < old.required_officers:
        changes.append(f"required_officers falls to {new.required_officers}")
    if new.allow_group_size_waiver > old.allow_group_size_waiver:
        changes.append("allow_group_size_waiver becomes true")
    changes += describe_increases(old.quotas, new.quotas)
    for table in dict.fromkeys([*old.tables, *new.tables]):
        changes += _compare_table(old, new, table)
    changes += [
        f"escrows may retain more of table {entry.table}"
        for entry in new.retained_inputs
        if not any(map(entry.is_within, old.retained_inputs))
    ]
    if _measures_all_tables(old) > _measures_all_tables(new) and any(
        map(new.has_min_group_size, new.tables)
    ):
        changes.append("the groups of the tables without a min_group_size are not measured")
    has_limits = any(_needs_safe_form(old, table) for table in (*old.tables, WILDCARD))
    return [*changes, *_compare_entries(old.entries, new.entries, has_limits=has_limits)]


def _measures_all_tables(policy: Policy) -> bool:
    return not all(entry.conditions.allows_single_values for entry in policy.entries)


def _needs_safe_form(policy: Policy, table: str) -> bool:
    uses = (_list_uses(policy, table, column) for column in _list_columns(policy, table))
    return policy.has_min_group_size(table) or any(
        "aggregate" in item and "output" not in item for item in uses
    )


def _list_columns(policy: Policy, table: str) -> list[str]:
    limits = [policy.tables[name] for name in (table, WILDCARD) if name in policy.tables]
    subjects = (item.subject for item in limits if item.subject)
    return [*(name for item in limits for name in item.columns or ()), *subjects, WILDCARD]


def _compare_table(old: Policy, new: Policy, table: str) -> Iterator[str]:
    if (size := new.get_min_group_size(table) or 1) < (old.get_min_group_size(table) or 1):
        yield f"min_group_size of table {table} falls to {size}"
    for column in old.list_tokenized_columns(table):
        if column not in new.list_tokenized_columns(table):
            yield f"column {table}.{column} is no longer tokenized"
    old_subject, subject = old.get_subject(table), new.get_subject(table)
    # A subject column leaves the member, whatever its allowed uses.
    if subject != old_subject and (old_subject or not _list_uses(old, table, subject or "")):
        yield f"the subject of table {table} becomes {subject or 'none'}"
    for column in dict.fromkeys(_list_columns(old, table) + _list_columns(new, table)):
        old_uses = _list_uses(old, table, column)
        if added := [use for use in _list_uses(new, table, column) if use not in old_uses]:
            yield f"column {table}.{column} gains the use {', '.join(added)}"
        elif (
            is_join_column(new, table, column) > is_join_column(old, table, column)
            and "join" in _list_uses(new, table, column)
            and _needs_safe_form(old, table)
        ):
            yield f"a rule may approve joins of the requester's values on {table}.{column}"
        elif column == subject and is_aggregate_only(old, table, column):
            yield f"a rule may approve more distinct counts of {table}.{column}"


def _list_uses(policy: Policy, table: str, column: str) -> Sequence[str]:
    uses = policy.get_allowed_uses(table, column)
    return get_args(ColumnUse) if uses is None or "output" in uses else uses


def _compare_entries(
    old: Sequence[Entry], new: Sequence[Entry], *, has_limits: bool
) -> Iterator[str]:
    """The first match wins, so a changed entry also changes what the later ones decide.

    With `has_limits`, an approving entry can send a contract to review, under its conditions. So
    it can if it or an earlier entry fails.
    """
    old_by_name = {entry.name: entry for entry in old}
    kept = {e.name: e for e in new if e.name in old_by_name and _is_same(old_by_name[e.name], e)}
    if list(kept) != [name for name in old_by_name if name in kept]:
        yield "the order of the rules and templates changes"
        return
    for index, entry in enumerate(old):
        later = [kept[item.name] for item in old[index + 1 :] if item.name in kept]
        successor = kept.get(entry.name)
        if successor is None and _get_action(entry) != "approve":
            yield f"{_name_entry(entry)} is removed, or its condition changes"
        elif successor is not None and _allows_more(entry, successor):
            yield f"{_name_entry(entry)} allows more"
        elif successor is None or _matches_less(entry, successor):
            can_bind_officers = has_limits or any(map(_can_fail, old[: index + 1]))
            if can_bind_officers and entry.conditions != Conditions():
                yield f"the conditions of {_name_entry(entry)} bind officers for fewer contracts"
            yield from (
                f"{_name_entry(other)} may approve what {_name_entry(entry)} has restricted"
                for other in later
                if _get_action(other) == "approve"
                and (
                    _can_fail(entry)
                    or not _implies(other.conditions, entry.conditions)
                    or _adds_waiver(entry, other)
                )
            )
    for index, entry in enumerate(new):
        action, conditions = _get_action(entry), entry.conditions
        if entry.name in kept:
            # Unlike an `approve` rule, a `review` rule matches any function and shared join keys.
            if (_get_action(old_by_name[entry.name]), action) != ("approve", "review"):
                continue
        elif action == "approve":
            yield f"{_name_entry(entry)} is new, or its condition changes"
            continue
        elif _can_fail(entry):  # On a node of release 0.6.0, that hides every later entry
            conditions = Conditions()
        elif action == "reject":
            continue
        yield from (
            f"{_name_entry(entry)} may send to review what {_name_entry(other)} has restricted"
            for other in new[index + 1 :]
            if other.name in kept
            and (_get_action(other) == "reject" or not _implies(conditions, other.conditions))
        )


def _is_same(old: Entry, new: Entry) -> bool:
    if isinstance(old, Rule) and isinstance(new, Rule):
        return (old.when, set(old.function_hashes)) == (new.when, set(new.function_hashes))
    is_template = isinstance(old, Template) and isinstance(new, Template) and old.hash == new.hash
    return is_template and old.when == new.when


def _allows_more(old: Entry, new: Entry) -> bool:
    if _ACTIONS.index(_get_action(new)) < _ACTIONS.index(_get_action(old)):
        return True
    if _get_action(new) != "reject" and not _implies(new.conditions, old.conditions):
        return True
    # A `reject` rule that fails means review, without its conditions.
    if _get_action(old) != _get_action(new) == "reject" and _can_fail(new):
        return old.conditions != Conditions()
    if isinstance(old, Template) and isinstance(new, Template):
        if _adds_waiver(old, new) or new.allow_standing > old.allow_standing:
            return True
        return not all(
            name in new.parameters and new.parameters[name].is_within(limits)
            for name, limits in old.parameters.items()
        )
    return _matches_less(new, old)


def _adds_waiver(old: Entry, new: Entry) -> bool:
    if not (isinstance(old, Template) and isinstance(new, Template)):
        return False
    return old.hash == new.hash and new.waive_group_size > old.waive_group_size


def _matches_less(old: Entry, new: Entry) -> bool:
    if (
        _get_action(old) == _get_action(new) == "approve"
        and old.allow_standing > new.allow_standing
    ):
        return True
    if isinstance(old, Rule) and isinstance(new, Rule):
        return old.action == new.action == "approve" and old.allow_join_keys > new.allow_join_keys
    if not (isinstance(old, Template) and isinstance(new, Template)):
        return False
    return old.parameters != new.parameters or any(
        limits.has_integer_kind != new.parameters[name].has_integer_kind
        for name, limits in old.parameters.items()
    )


def _implies(stricter: Conditions, other: Conditions) -> bool:
    return stricter.merge(other) == stricter


def _can_fail(entry: Entry) -> bool:
    return not _TOTAL_EXPRESSION.fullmatch(re.sub(STRING_LITERAL_PATTERN, "S", entry.when or ""))


def _get_action(entry: Entry) -> str:
    return entry.action if isinstance(entry, Rule) else "approve"


def _name_entry(entry: Entry) -> str:
    return f"{'rule' if isinstance(entry, Rule) else 'template'} {entry.name!r}"
