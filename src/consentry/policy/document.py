"""A member's policy document and its parser."""

import json
import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Any, TypeVar

import yaml
from msgspec import Struct
from msgspec.structs import replace

from consentry.contracts import validation
from consentry.contracts.hashes import get_template_hash
from consentry.ir.plan import ColumnUse
from consentry.model.conversion import convert_document, describe_value
from consentry.model.documents import load_document, reraise_as
from consentry.model.errors import InvalidPolicyError, InvalidRequestError
from consentry.policy.literals import may_select_hash
from consentry.policy.preconditions import check_preconditions
from consentry.policy.quotas import Quota, check_quotas
from consentry.policy.retention import RetentionEntry, normalize_entry
from consentry.policy.variables import RULE_DIALECT
from consentry.wire.contract import Conditions, Contract
from consentry.wire.parameter_limits import ParameterLimits, normalize_limits
from consentry.wire.views import DecisionAction

ValueT = TypeVar("ValueT")

POLICY_FORMAT_VERSION = 1
WILDCARD = "*"
VERSION_COMMENT = re.compile(rb"\A(?:\xef\xbb\xbf)?# Version \d+.*\n")  # Of `policy show`

_HASH = validation.NameFormat(
    re.compile(r"[0-9a-f]{64}"), "the 64 hexadecimal digits that `consentry explain` prints"
)


class TableLimits(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    columns: dict[str, tuple[ColumnUse, ...]] | None = None
    min_group_size: int | None = None
    subject: str | None = None  # Column whose distinct values define a group's size
    tokenize: tuple[str, ...] = ()  # Columns that an escrow receives only as tokens


class Rule(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str
    when: str
    action: DecisionAction
    function_hashes: tuple[str, ...] = ()  # If set, the rule matches only these functions
    conditions: Conditions = Conditions()
    message: str | None = None  # Shown to the requester and to officers
    allow_join_keys: bool = False  # Lets an `approve` rule match a contract that shares join keys
    allow_standing: bool = False  # Lets it match a standing contract, and the runs of one


class Template(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str
    hash: str
    parameters: dict[str, ParameterLimits] = {}
    when: str | None = None
    conditions: Conditions = Conditions()
    waive_group_size: bool = False  # Approves its query also if that is not in a safe form
    allow_standing: bool = False


class Policy(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The empty policy trusts no escrow, hosts no job and sends every contract to review."""

    format_version: int = POLICY_FORMAT_VERSION
    trusted_escrows: tuple[str, ...] = ()
    host_for: tuple[str, ...] = ()
    required_officers: int = 1
    tables: dict[str, TableLimits] = {}  # Table and column names are in lower case
    rules: tuple[Rule, ...] = ()
    templates: tuple[Template, ...] = ()
    retained_inputs: tuple[RetentionEntry, ...] = ()
    intended_names: tuple[str, ...] = ()  # Members, tables and `table.column` that may not exist
    allow_group_size_waiver: bool = True
    quotas: tuple[Quota, ...] = ()

    @property
    def entries(self) -> tuple[Rule | Template, ...]:
        """The rules and templates, in order of evaluation."""
        return (*self.rules, *self.templates)

    def get_subject(self, table: str) -> str | None:
        limits = self.tables.get(table.lower())
        return None if limits is None else limits.subject

    def get_min_group_size(self, table: str) -> int | None:
        sizes = (limits.min_group_size for limits in self._find_limits(table))
        return next((size for size in sizes if size is not None), None)

    def is_hash_entry(self, name: str | None, contract: Contract) -> bool:
        """Return whether the entry `name`, which matches `contract`, selects it by its hash."""
        return any(
            isinstance(entry, Template)
            or (
                "template_hash" in entry.when
                and may_select_hash(entry.when, get_template_hash(contract))
            )
            for entry in self.entries
            if entry.name == name
        )

    def has_min_group_size(self, table: str) -> bool:
        """Return whether a table limit, a rule or a template can demand groups of `table`."""
        return (self.get_min_group_size(table) or 1) > 1 or not all(
            entry.conditions.allows_single_values for entry in self.entries
        )

    def get_allowed_uses(self, table: str, column: str) -> tuple[ColumnUse, ...] | None:
        """Return the uses in the most specific entry, or None if `table` has no column limits.

        An entry that names the column overrides every wildcard column. A column that matches no
        entry has no allowed use, so a column added to the table later is not released unnoticed.
        """
        maps = [limits.columns for limits in self._find_limits(table) if limits.columns is not None]
        for name in (column.lower(), WILDCARD):
            for columns in maps:
                if name in columns:
                    return columns[name]
        return () if maps else None

    def list_tokenized_columns(self, table: str) -> tuple[str, ...]:
        return tuple(sorted({name for item in self._find_limits(table) for name in item.tokenize}))

    def has_column_limits(self, table: str) -> bool:
        return any(limits.columns is not None for limits in self._find_limits(table))

    def list_postconditions(self) -> tuple[str, ...]:
        """Return the SQL conditions, which `parse_policy` cannot check without DuckDB."""
        return tuple(statement for entry in self.entries for statement in entry.conditions.post)

    def _find_limits(self, table: str) -> list[TableLimits]:
        return [self.tables[name] for name in (table.lower(), WILDCARD) if name in self.tables]


def matches_member(patterns: Collection[str], member: str) -> bool:
    return member in patterns or WILDCARD in patterns


def parse_policy(document: Mapping[str, Any] | str | bytes) -> Policy:
    """Return the validated policy, or raise `InvalidPolicyError`."""
    if isinstance(document, bytes):  # After a comment, JSON would be read by the rules of YAML.
        document = VERSION_COMMENT.sub(b"\n", document)
    with reraise_as(InvalidPolicyError):
        policy = convert_document(load_document(document), Policy)
        if policy.format_version != POLICY_FORMAT_VERSION:
            raise InvalidPolicyError(
                f"unsupported policy format_version {describe_value(policy.format_version)}; "
                f"this node supports {POLICY_FORMAT_VERSION}"
            )
        validation.MEMBER_PATTERN.check_names("trusted_escrows", policy.trusted_escrows)
        validation.MEMBER_PATTERN.check_names("host_for", policy.host_for)
        validation.check_range("required_officers", policy.required_officers, 2)
        check_quotas(policy.quotas)
        # Revocation by rule names either kind, so both share one namespace.
        names = [rule.name for rule in policy.rules] + [item.name for item in policy.templates]
        validation.LABEL.check_names("names of rules and templates", names)
        for index, rule in enumerate(policy.rules):
            _check_rule(f"rules[{index}]", rule)
        return replace(
            policy,
            tables={
                name: _normalize_table(name, limits)
                for name, limits in _normalize_names("tables", policy.tables).items()
            },
            retained_inputs=tuple(
                normalize_entry(f"retained_inputs[{index}]", entry)
                for index, entry in enumerate(policy.retained_inputs)
            ),
            templates=tuple(
                _normalize_template(f"templates[{index}]", template)
                for index, template in enumerate(policy.templates)
            ),
        )


def format_policy(document: Mapping[str, Any]) -> str:
    """Return the text of a policy's JSON `document`: YAML, unless that would read differently."""
    text = yaml.safe_dump(document, sort_keys=False, default_flow_style=None, width=100)
    with suppress(InvalidRequestError):
        if convert_document(load_document(text), Policy) == convert_document(document, Policy):
            return text
    # YAML, as which a client reads the text below a comment, has no escaped surrogate pairs.
    return json.dumps(document, indent=2, ensure_ascii=False) + "\n"


def _normalize_names(path: str, entries: dict[str, ValueT]) -> dict[str, ValueT]:
    """Return `entries` keyed in lower case, since SQL names are case-insensitive."""
    normalized = {}
    for name, value in entries.items():
        if WILDCARD in name and name != WILDCARD:
            raise InvalidPolicyError(
                f'{path}: {describe_value(name)} would match nothing; "*" must be the whole name'
            )
        if name.lower() in normalized:
            raise InvalidPolicyError(f"{path}: {describe_value(name)} appears more than once")
        normalized[name.lower()] = value
    return normalized


def _normalize_table(name: str, limits: TableLimits) -> TableLimits:
    path = f"tables.{name[:80]}"
    if "." in name:
        raise InvalidPolicyError(f"{path}: write the table's name without an owner prefix")
    validation.check_range(f"{path}.min_group_size", limits.min_group_size)
    if limits.subject is not None and (WILDCARD in (name, limits.subject) or not limits.subject):
        raise InvalidPolicyError(f"{path}.subject: must name one column of one table")
    validation.check_count(f"{path}.tokenize", limits.tokenize, validation.NAME_COUNT_MAX)
    if any(WILDCARD in column or not column for column in limits.tokenize):
        raise InvalidPolicyError(f"{path}.tokenize: each item must name one column")
    return replace(
        limits,
        tokenize=tuple(column.lower() for column in limits.tokenize),
        columns=limits.columns and _normalize_names(f"{path}.columns", limits.columns),
        subject=limits.subject and limits.subject.lower(),
    )


def _check_rule(path: str, rule: Rule) -> None:
    _HASH.check_names(f"{path}.function_hashes", rule.function_hashes)
    validation.check_length(f"{path}.message", rule.message)
    _check_expressions(path, rule)


def _normalize_template(path: str, template: Template) -> Template:
    _HASH.check_name(f"{path}.hash", template.hash)
    _check_expressions(path, template)
    validation.IDENTIFIER.check_names(f"{path}.parameters", template.parameters)
    parameters = {
        name.lower(): normalize_limits(f"{path}.parameters.{name}", limits)
        for name, limits in template.parameters.items()
    }
    return replace(template, parameters=parameters)


def _check_expressions(path: str, entry: Rule | Template) -> None:
    if entry.when is not None:
        with reraise_as(InvalidPolicyError, f"{path}.when"):
            RULE_DIALECT.check_expression(entry.when)
    validation.check_conditions(f"{path}.conditions", entry.conditions)
    with reraise_as(InvalidPolicyError, path):
        check_preconditions(entry.conditions.pre)
