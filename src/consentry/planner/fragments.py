"""Turns scans into fragments, and lets scans share a fragment where that releases nothing more."""

from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from consentry.dialect.database import format_identifier
from consentry.dialect.expression_sql import format_expression
from consentry.ir.expressions import (
    UNKNOWN_TYPE_PREFIX,
    Expression,
    get_column_indexes,
    is_comparison,
    iter_subexpressions,
)
from consentry.ir.plan import STAGED_ROW_ID, Column, FilterTerm, Fragment, TableSchema
from consentry.ir.relations import OWNER_COLUMN, Scan, get_readable_columns
from consentry.planner.analysis.total_expressions import has_partial_operation

_CONSTANT_COLUMN = Column("_row", "BOOLEAN")  # The content of a fragment that is only counted


@dataclass
class _Selection:
    """Rows and columns of one table."""

    scan: Scan
    indexes: set[int] = field(default_factory=set)
    name: str = ""


class ScanFragments:
    """The fragments that serve `demands`, which pairs each scan with its required columns."""

    def __init__(self, demands: Iterable[tuple[Scan, Collection[int]]], first_index: int) -> None:
        requested: dict[tuple[TableSchema, frozenset[Expression]], _Selection] = {}
        for scan, indexes in demands:
            selection = requested.setdefault(_get_key(scan), _Selection(scan))
            selection.indexes |= _get_table_indexes(scan, indexes)
        self._providers: dict[tuple[TableSchema, frozenset[Expression]], _Selection] = {}
        self.fragments: list[Fragment] = []
        released: list[_Selection] = []
        for key, selection in sorted(requested.items(), key=lambda item: len(item[0][1])):
            provider = next((item for item in released if _contains(item, selection)), selection)
            self._providers[key] = provider
            if provider is selection:
                selection.name = get_fragment_name(first_index + len(released))
                released.append(selection)
                self.fragments.append(_create_row_fragment(selection))

    def get_name(self, scan: Scan) -> str:
        return self._providers[_get_key(scan)].name

    def get_released_indexes(self, scan: Scan) -> set[int]:
        return self._providers[_get_key(scan)].indexes

    def list_escrow_filters(self, scan: Scan) -> list[Expression]:
        """Return the filters of `scan` that the owners of its fragment do not evaluate."""
        applied = set(self._providers[_get_key(scan)].scan.filters)
        return [item for item in scan.filters if item not in applied]

    def format_read(self, scan: Scan, indexes: Iterable[int], relation_name: str = "") -> str:
        """Return a query for the released columns `indexes` of `scan`, named `c<index>`.

        `relation_name` names a relation to read in place of the fragment.
        """
        items = (f"{self._format_column(scan, i)} AS c{i}" for i in indexes)
        return self._format_query(scan, items, relation_name)

    def format_table(self, scan: Scan) -> str:
        """Return a query with all columns of the table. Those that are not released are NULL."""
        released = self.get_released_indexes(scan)
        items = (
            f"{self._format_column(scan, index)} AS {format_identifier(column.name)}"
            if index in released or column == OWNER_COLUMN
            else format_null_column(column)
            for index, column in enumerate(get_readable_columns(scan.table))
        )
        return self._format_query(scan, items)

    def _format_column(self, scan: Scan, index: int) -> str:
        if index == scan.row_id_index:
            return STAGED_ROW_ID
        return format_stored_column(
            Column(scan.names[index], scan.types[index]), self.get_name(scan)
        )

    def _format_query(self, scan: Scan, items: Iterable[str], relation_name: str = "") -> str:
        provider = self._providers[_get_key(scan)]
        source = f"{relation_name} {provider.name}".lstrip()
        sql = f"SELECT {', '.join(items) or 1} FROM {source}"
        if filters := self.list_escrow_filters(scan):
            format_column = partial(self._format_column, scan)
            sql += " WHERE " + _format_conjunction(
                filters, lambda item: format_expression(item, format_column)
            )
        return sql


def get_fragment_name(index: int) -> str:
    return f"_fragment_{index}"


def format_stored_column(column: Column, relation_name: str) -> str:
    """Return SQL that reads `column` with its bound type, which storage may have widened."""
    name = f"{relation_name}.{format_identifier(column.name)}"
    return name if UNKNOWN_TYPE_PREFIX in column.type else f"CAST({name} AS {column.type})"


def format_null_column(column: Column) -> str:
    return f"CAST(NULL AS {column.type}) AS {format_identifier(column.name)}"


def format_at_owner(scan: Scan, expression: Expression, *, is_readable: bool = False) -> str:
    """Return `expression` over the relation `source`."""

    def get_column_sql(index: int) -> str:
        if index < len(scan.table.columns) or is_readable:
            return format_identifier(scan.names[index])
        return f"CAST(${OWNER_COLUMN.name} AS VARCHAR)"

    return format_expression(expression, get_column_sql, is_readable=is_readable)


def create_fragment(
    name: str,
    scan: Scan,
    outputs: Sequence[tuple[Column, str]],
    indexes: Collection[int],
    suffix: str = "",
) -> Fragment:
    """Return a fragment of `scan`. `outputs` holds (column, SQL) pairs that read `indexes`."""
    source, row_filter = "FROM source", None
    terms = tuple(_create_filter_term(scan, item) for item in scan.filters)
    if scan.filters:
        source += " WHERE " + _format_conjunction(scan.filters, partial(format_at_owner, scan))
        row_filter = " AND ".join(term.text for term in terms)
        if len(terms) == 1 and scan.filters[0].name == "OR":
            row_filter = row_filter[1:-1]
    items = (
        sql if sql == (alias := format_identifier(column.name)) else f"{sql} AS {alias}"
        for column, sql in outputs
    )
    return Fragment(
        name=name,
        owner=scan.table.owner,
        table=scan.table.table,
        sql=f"SELECT {', '.join(items)} {source}{suffix}",
        columns=tuple(column for column, _ in outputs),
        source_columns=_get_column_names(scan, indexes),
        count_sql=f"SELECT count(*) {source}",
        row_filter=row_filter,
        filter_terms=terms,
    )


def _format_conjunction(
    terms: Sequence[Expression], format_term: Callable[[Expression], str]
) -> str:
    """DuckDB reorders conjuncts, so a term that can fail is guarded by the others in a CASE."""
    texts = [_format_term(term, format_term(term)) for term in terms]
    failing = [text for text, term in zip(texts, terms, strict=True) if has_partial_operation(term)]
    if not failing or len(texts) == 1:
        return " AND ".join(texts)
    total = [text for text in texts if text not in failing]
    guards = " ".join(f"WHEN {text} IS NOT TRUE THEN false" for text in [*total, *failing[:-1]])
    return " AND ".join([*total, f"CASE {guards} ELSE {failing[-1]} END"])


def _format_term(term: Expression, sql: str) -> str:
    """Hide a call of an unlisted function from the bounds of row groups.

    DuckDB 2.0.1 derives wrong bounds for some, such as `date_part` of a TIMESTAMP_NS, and fails on
    a comparison of a struct's field with NULL.
    """
    has_unlisted_call = any(
        part.kind == "function" and not is_comparison(part) and has_partial_operation(part)
        for part in iter_subexpressions(term)
    )
    return f"(coalesce({sql}, false))" if has_unlisted_call else f"({sql})"


def _create_filter_term(scan: Scan, predicate: Expression) -> FilterTerm:
    text = format_at_owner(scan, predicate, is_readable=True)
    columns = _get_column_names(scan, get_column_indexes(predicate))
    return FilterTerm(f"({text})" if predicate.name == "OR" else text, columns)


def _get_column_names(scan: Scan, indexes: Iterable[int]) -> tuple[str, ...]:
    return tuple(scan.names[index] for index in sorted(_get_table_indexes(scan, indexes)))


def _create_row_fragment(selection: _Selection) -> Fragment:
    columns = [selection.scan.table.columns[index] for index in sorted(selection.indexes)]
    outputs = [(column, format_identifier(column.name)) for column in columns]
    return create_fragment(
        selection.name, selection.scan, outputs or [(_CONSTANT_COLUMN, "true")], selection.indexes
    )


def _get_key(scan: Scan) -> tuple[TableSchema, frozenset[Expression]]:
    return scan.table, frozenset(scan.filters)


def _get_table_indexes(scan: Scan, indexes: Iterable[int]) -> set[int]:
    """Omit the columns that the escrow adds."""
    return {index for index in indexes if index < len(scan.table.columns)}


def _contains(provider: _Selection, selection: _Selection) -> bool:
    """Return whether the escrow can compute `selection` from `provider`."""
    scan = selection.scan
    if provider.scan.table != scan.table or not set(provider.scan.filters) <= set(scan.filters):
        return False
    filter_indexes = get_column_indexes(*set(scan.filters) - set(provider.scan.filters))
    return selection.indexes | _get_table_indexes(scan, filter_indexes) <= provider.indexes
