"""Relates a plan's fragments to the scans that read them."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from consentry.dialect.expression_sql import format_expression, has_sql_form
from consentry.ir.expressions import (
    INTEGER_TYPES,
    Expression,
    create_column,
    create_generated,
    get_column_indexes,
    is_comparison,
)
from consentry.ir.plan import ATTACHED_SCHEMA, Column, Fragment, Plan
from consentry.ir.relations import Relation, Scan
from consentry.ir.scans import OUTPUT_RELATION, KeyMatch, ScanExpression
from consentry.planner.analysis.total_expressions import can_reveal_by_failure
from consentry.planner.fragments import format_stored_column
from consentry.planner.inference.memberships import KeySource, is_membership, is_owner_column
from consentry.planner.inference.restrictions import Restrictions
from consentry.planner.scan_terms import (
    create_owner_expression,
    describe_expression,
    format_at_owner,
)

_KEY_TYPES = (*INTEGER_TYPES[:-2], "VARCHAR", "BLOB", "UUID", "DATE")
_EQUALITY_WEIGHT = 3  # Of a filter that names values, against 1 for any other


class Key(NamedTuple):
    """An expression that can be evaluated on the table of `fragment`, and on its output."""

    fragment: Fragment
    scan: Scan
    expression: Expression

    @property
    def text(self) -> str:
        """A column's name, or else readable SQL."""
        if self.expression.kind == "column":
            return self.scan.names[self.expression.index]
        return format_at_owner(self.scan, self.expression, is_readable=True)

    @property
    def columns(self) -> list[Column]:
        return [self.scan.table.columns[i] for i in sorted(get_column_indexes(self.expression))]

    def format_on_output(self, *, may_fail: bool = False) -> str:
        """Return SQL over the escrow's relation of the fragment."""
        return self.create_output_expression(self.fragment.name, may_fail=may_fail).sql

    def create_output_expression(
        self, relation_name: str = OUTPUT_RELATION, *, may_fail: bool = False
    ) -> ScanExpression:
        """Return the key over a relation that has the fragment's columns.

        Keys that narrow a release need `may_fail`, so that a failure releases the whole target.
        A join with an empty target would never evaluate the key, and so would hide the error.
        """
        columns = self.scan.table.columns
        key = self.expression if may_fail else guard_key(self.expression)
        if (column := _find_grouping_column(self)) is not None:
            columns, key = (column,), create_column(0, column.type)
        sql = format_expression(key, lambda i: format_stored_column(columns[i], relation_name))
        return describe_expression(key, sql, columns)

    def create_match(self, key_type: str) -> KeyMatch:
        """Return the condition with which an owner keeps the rows of keys of `key_type`."""
        key = create_owner_expression(self.scan, self.expression)
        return KeyMatch(key, key_type, can_reveal_by_failure(self.expression))


class Match(NamedTuple):
    """A row of the target's fragment matters only if its key is a key of the source."""

    source: Key
    target: Key
    is_local: bool  # Only the source rows of the same owner count


class FragmentReads:
    def __init__(
        self, plan: Plan, outputs: Mapping[Relation, int], fragment_names: Mapping[Scan, str]
    ) -> None:
        """`outputs` holds each statement with its column count."""
        self.outputs = outputs
        self.roots = roots = list(outputs)
        self.restrictions = Restrictions(roots)
        self.fragments = {scan: plan.get_fragment(name) for scan, name in fragment_names.items()}
        self.scans: dict[str, list[Scan]] = defaultdict(list)
        for scan, name in fragment_names.items():
            self.scans[name].append(scan)

    def get_widest_scan(self, fragment: Fragment) -> Scan:
        """Return a scan that has exactly the filters of `fragment`."""
        return min(self.scans[fragment.name], key=lambda scan: len(scan.filters))

    def estimate_selectivity(self, fragment: Fragment) -> int:
        """Return a guess from the SQL alone. A higher value stands for fewer rows."""
        filters = self.get_widest_scan(fragment).filters
        return sum(_EQUALITY_WEIGHT if names_values(item) else 1 for item in filters)

    def create_key(self, scan: Scan, expression: Expression) -> Key | None:
        """Return None unless `expression` is computable from the fragment and can be sent."""
        fragment = self.fragments[scan]
        has_key_type = expression.type in _KEY_TYPES or expression.type.startswith(
            ("DECIMAL", "TIMESTAMP")
        )
        names = {scan.names[index] for index in get_column_indexes(expression)}
        is_released = bool(names) and names <= set(fragment.source_columns)
        if not (has_key_type and is_released and has_sql_form(expression)):
            return None
        key = Key(fragment, self.get_widest_scan(fragment), expression)
        return None if fragment.spec.is_aggregated and not _find_grouping_column(key) else key

    def iter_memberships(self, scan: Scan) -> Iterator[tuple[Key, KeySource, bool]]:
        """Yield each key of `scan` that must occur in a source, and whether at the same owner."""
        for predicate in filter(is_membership, self.restrictions.by_leaf[scan]):
            value, *owners = predicate.children
            key = self.create_key(scan, value)
            if key is not None and all(is_owner_column(scan, item) for item in owners):
                yield key, self.restrictions.sources.get_source(predicate), bool(owners)

    def list_matches(self) -> list[Match]:
        """Return the matches between two fragments that hold for every scan of the target."""
        matches: list[Match] = []
        for scans in self.scans.values():
            first, *others = (list(self._iter_matches(scan)) for scan in scans)
            matches += (item for item in first if all(item in other for other in others))
        return sorted(
            dict.fromkeys(matches),
            key=lambda item: (item.target.fragment.name, item.target.text, item.source.text),
        )

    def _iter_matches(self, scan: Scan) -> Iterator[Match]:
        for target, (relation, expression), is_local in self.iter_memberships(scan):
            source = self.create_key(relation, expression) if isinstance(relation, Scan) else None
            is_narrowable = target.fragment.owner != ATTACHED_SCHEMA
            if is_narrowable and source is not None and source.fragment != target.fragment:
                owner = source.fragment.owner
                has_one_owner = owner is not None and owner == target.fragment.owner
                yield Match(source, target, is_local or has_one_owner)


def _find_grouping_column(key: Key) -> Column | None:
    """Return the column in which a fragment of partial aggregates has `key`."""
    expression = create_owner_expression(key.scan, key.expression)
    outputs = key.fragment.spec.grouping_keys
    return next((item.column for item in outputs if item.expression == expression), None)


def guard_key(key: Expression) -> Expression:
    """A key is computed for every row, including those that the query would have dropped first."""
    return key if key.kind == "column" else create_generated(key.type, "TRY({})", key)


def names_values(predicate: Expression) -> bool:
    """Return whether `predicate` compares one expression with one or more constants."""
    is_list_test = predicate.kind != "constant" and predicate.name in ("IN", "contains")
    operands = [item for item in predicate.children if get_column_indexes(item)]
    return (is_list_test or is_comparison(predicate, ["="])) and len(operands) == 1
