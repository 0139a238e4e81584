"""Lets owners aggregate their own rows, where merging the partial results is exact."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from consentry.dialect.expression_sql import has_sql_form
from consentry.ir.expressions import (
    Expression,
    UnsupportedError,
    create_column,
    create_generated,
    create_null,
    get_column_indexes,
    has_exact_equality,
    substitute_columns,
)
from consentry.ir.plan import Column, Fragment
from consentry.ir.relations import (
    OWNER_COLUMN,
    Aggregate,
    Project,
    Relation,
    Saved,
    Scan,
    Stored,
    count_consumers,
    list_relations,
    list_scans,
)
from consentry.ir.scans import Output
from consentry.planner.analysis.decomposition import (
    DISTINCT_COUNT_TEMPLATE,
    ROW_COUNT,
    is_distinct_call,
    merge_counts,
    restrict_value,
    split_exactly,
)
from consentry.planner.analysis.lineage import Demand
from consentry.planner.fragments import create_fragment, get_fragment_name
from consentry.planner.scan_terms import create_owner_expression, format_at_owner

# Without statistics, a continuous key or many keys suggest almost one group per row. See
# journal/static-inference.md for the measurement.
_KEY_COUNT_MAX = 3
CONTINUOUS_TYPES = ("TIMESTAMP", "TIME", "DECIMAL", "FLOAT", "DOUBLE")


@dataclass(frozen=True)
class PartialAggregation:
    scan: Scan
    fragment: Fragment
    merge: Aggregate  # Reads `fragment` and has the output of the original aggregate


def find_partial_aggregations(
    rewritable_roots: Sequence[Relation],
    roots: Sequence[Relation],
    demands: Mapping[Relation, Demand],
    measured: Collection[Relation],
) -> dict[Relation, PartialAggregation]:
    """Return a replacement for each suitable aggregate under `rewritable_roots`.

    The fragment of an aggregate in `measured` also has its subject or row count, since the flows
    and plan digests of protocol version 6 include them.
    """
    relations = list_relations(roots)
    consumer_counts = count_consumers(relations)
    saved = set(list_relations(item for item in relations if isinstance(item, Saved)))
    candidates: dict[Scan, _Splitter] = {}
    for relation in list_relations(rewritable_roots):
        if isinstance(relation, Aggregate) and not relation.grouping_sets and relation not in saved:
            try:
                splitter = _Splitter(
                    relation, demands[relation], consumer_counts, is_measured=relation in measured
                )
            except UnsupportedError:
                continue
            candidates[splitter.scan] = splitter
    row_scans = [scan for scan in list_scans(*roots) if scan not in candidates]
    results: dict[Relation, PartialAggregation] = {}
    for scan, splitter in candidates.items():
        # If these rows are released anyway, sharing that fragment is cheaper than a second one.
        if not any(
            s.table == scan.table and set(s.filters) <= set(scan.filters) for s in row_scans
        ):
            results[splitter.aggregate] = splitter.split(get_fragment_name(len(results)))
    return results


class _Splitter:
    """Raises `UnsupportedError` unless `aggregate` can and should be split."""

    def __init__(
        self,
        aggregate: Aggregate,
        demand: Demand,
        consumer_counts: Counter[Relation],
        *,
        is_measured: bool,
    ) -> None:
        self.aggregate = aggregate
        self._keys: dict[Expression, None] = {}  # Over the scan, like `_partials`
        self._partials: dict[Expression, None] = {}
        # The merge reads `_owner`, then the fragment's columns in order of first use.
        self._stored: dict[Expression, int] = {}
        child, outputs = aggregate.inputs[0], aggregate.keys + aggregate.aggregates
        key_count = len(aggregate.keys)
        expressions = {i: e for i, e in enumerate(outputs) if i < key_count or i in demand}
        while type(child) is Project and consumer_counts[child] == 1:
            expressions = {
                i: substitute_columns(e, child.expressions) for i, e in expressions.items()
            }
            child = child.inputs[0]
        if not isinstance(child, Scan) or consumer_counts[child] != 1:
            raise UnsupportedError("the aggregate does not read one table alone")
        self.scan = child
        self._merged_keys = tuple(self._add_key(expressions[i]) for i in range(key_count))
        self._merged_calls = tuple(
            self._split_call(expressions[i]) if i in expressions else create_null(outputs[i].type)
            for i in range(key_count, len(outputs))
        )
        # A row count also turns a grouping without other partial aggregates into a smaller flow.
        if is_measured or not (self._partials or child.table.subject):
            self._add_subject_or_row_count()
        if not self._partials or (len(self._keys) > 1 and self._can_exceed_rows()):
            raise UnsupportedError("partial aggregates would not shrink the fragment")

    def _can_exceed_rows(self) -> bool:
        """Return whether a group of one row is wider than that row. Small counts cost no bytes."""
        values = [item for item in self._stored if item != ROW_COUNT and item.name != "count"]
        indexes = get_column_indexes(*self._stored) & set(range(len(self.scan.table.columns)))
        return len(self._keys) > _KEY_COUNT_MAX or len(values) > len(indexes)

    def split(self, name: str) -> PartialAggregation:
        scan = self.scan
        outputs = [self._create_output(item, index) for item, index in self._stored.items()]
        fragment = create_fragment(name, scan, outputs, get_column_indexes(*self._stored))
        stored = Stored((), name, (*fragment.columns, OWNER_COLUMN))
        source = Project((stored,), (stored.columns[-1], *stored.columns[:-1]))
        merge = Aggregate((source,), self._merged_keys, self._merged_calls)
        return PartialAggregation(scan, fragment, merge)

    def _create_output(self, expression: Expression, index: int) -> Output:
        is_key = expression in self._keys
        readable = expression if is_key else _strip_cast(expression)
        return Output(
            Column(f"_{'key' if is_key else 'aggregate'}_{index}", expression.type),
            create_owner_expression(self.scan, expression),
            format_at_owner(self.scan, readable, is_readable=True),
            is_aggregate=not is_key,
        )

    def _store(self, expression: Expression, role: dict[Expression, None]) -> Expression:
        if not has_sql_form(expression):
            raise UnsupportedError(f"{expression.kind} {expression.name!r} has no SQL form")
        role[expression] = None
        index = self._stored.setdefault(expression, len(self._stored))
        return create_column(1 + index, expression.type)

    def _add_key(self, key: Expression) -> Expression:
        if key.kind == "column" and key.index >= len(self.scan.table.columns):
            return create_column(0, OWNER_COLUMN.type)
        if key.kind == "column" and key.type.startswith(CONTINUOUS_TYPES):
            raise UnsupportedError("a key is continuous")
        if not has_exact_equality(key.type) or not get_column_indexes(key):
            raise UnsupportedError("a key is constant or has an inexact type")
        return self._store(key, self._keys)

    def _split_call(self, call: Expression) -> Expression:
        """Add the partial aggregates for `call`, and return the aggregate that merges them."""
        if call.kind == "aggregate" and is_distinct_call(call):
            arguments, _, condition = call.children
            if call.name != "count":
                raise UnsupportedError(f"{call.name}(DISTINCT) is not decomposable")
            value = self._add_key(arguments.children[0])
            if condition.children:
                value = restrict_value(value, self._add_key(condition.children[0]))
            return create_generated(call.type, DISTINCT_COUNT_TEMPLATE, value)
        return split_exactly(call, self._store_partial)

    def _store_partial(self, call: Expression) -> Expression:
        return self._store(call, self._partials)

    def _add_subject_or_row_count(self) -> None:
        if (subject := self.scan.table.subject) is None:
            merge_counts(ROW_COUNT, self._store_partial)
        else:
            self._add_key(self.scan.columns[self.scan.names.index(subject)])


def _strip_cast(partial: Expression) -> Expression:
    return partial.children[0] if partial.kind == "clause" and partial.children else partial
