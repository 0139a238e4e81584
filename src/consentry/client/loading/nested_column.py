"""Converts text to a list, struct or map. Each leaf is converted like a top-level column."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import NoReturn

from duckdb import DuckDBPyConnection
from duckdb.sqltypes import DuckDBPyType

from consentry.client.loading.exact_casts import (
    LOSSY_TYPE_PATTERN,
    NESTED_TYPE_IDS,
    NUMBER_TYPE_IDS,
)
from consentry.client.loading.nested_syntax import (
    QUOTE_MARKER,
    format_text_type,
    get_child_types,
    mark_json_strings,
    mark_quoted_items,
    split_json,
    split_text,
)
from consentry.client.loading.options import CsvOptions
from consentry.client.loading.source import Source
from consentry.client.loading.text_column import (
    DATE_TYPE_IDS,
    Conversion,
    TextColumn,
    TextProfile,
    compute_profiles,
)
from consentry.client.loading.text_forms import Form, classify_text, clean_text
from consentry.model.sql import quote_identifier

_EMPTY_PROFILE = TextProfile({}, False, False, False, {})
# Without quotes, these may be several items, as in NumPy's `[840 978]`, or a tuple.
_SEQUENCE_PATTERN = r"\d[\s\pZ]+\d|\("
_Path = tuple[tuple[str, str], ...]  # The type id of each container, and the name of its child


@dataclass(frozen=True)
class _Leaf:
    name: str  # In SQL, of one of its values
    path: _Path
    type: DuckDBPyType


def is_nested_text(source_type: DuckDBPyType, target_type: DuckDBPyType) -> bool:
    """Return whether `target_type` is nested, and `source_type` is text, or has text as leaves."""

    def is_convertible(source: DuckDBPyType, target: DuckDBPyType) -> bool:
        if target.id not in NESTED_TYPE_IDS:
            is_kept = source == target and not LOSSY_TYPE_PATTERN.search(str(source))
            return is_kept or (str(source) == "VARCHAR" and target.id != "varchar")
        if source.id != target.id or target.id == "array":
            return False
        sources, targets = get_child_types(source), get_child_types(target)
        return sources.keys() == targets.keys() and all(
            is_convertible(sources[name], targets[name]) for name in targets
        )

    return target_type.id in NESTED_TYPE_IDS and (
        source_type.id == "varchar" or is_convertible(source_type, target_type)
    )


class NestedColumn:
    """The column `index` of `source`, which meets `is_nested_text`.

    `reject(condition, problem)` raises an error for the first row that meets `condition`.
    """

    def __init__(
        self,
        connection: DuckDBPyConnection,
        source: Source,
        index: int,
        types: tuple[DuckDBPyType, DuckDBPyType],  # Of the source and of the result
        time_zone: str | None,
        reject: Callable[[str, str], NoReturn],
    ) -> None:
        self._connection, self._source = connection, source
        self._time_zone, self._reject = time_zone, reject
        source_type, self._type = types
        self._options = source.text_options
        self._is_text = source_type.id == "varchar"
        self._value = self._items = self._strict_items = f"c{index}"
        if self._is_text:
            self._value = clean_text(f"c{index}::VARCHAR", self._options)
            self._items, self._strict_items = (
                _bind_value(self._value, "text", self._split_items("text", is_strict=flag))
                for flag in (False, True)
            )
        self._amounts: dict[str, str] = {}  # By leaf name, SQL for a value without its currency
        kept_paths = {p for p, t in _iter_leaves(source_type) if p and t.id != "varchar"}
        self._leaves = [
            _Leaf(f"leaf_{number}", path, leaf_type)
            for number, (path, leaf_type) in enumerate(_iter_leaves(self._type))
            if leaf_type.id != "varchar" and path not in kept_paths
        ]

    def convert(self, *, is_declared: bool) -> Conversion:
        """`is_declared`: the user chose the type."""
        failures, expressions = [], {}
        for leaf, conversion in self._iter_conversions(is_declared):
            has_value = f"{conversion.value} IS NOT NULL"
            expressions[leaf.path] = (
                leaf.name,
                self._bind_amount(leaf, conversion.format_checked_sql()),
            )
            condition = self._format_leaf_test(leaf, f"{has_value} AND {conversion.sql} IS NULL")
            failures.append((condition, _describe_item(leaf, conversion.describe_problem())))
        sql = self._strict_items
        if expressions:
            sql = _bind_value(sql, "items", _rebuild_value("items", self._type, (), expressions))
        problem = (
            f"does not have the structure of {self._type}, or has a quote, an escape or digits of "
            "a JSON item that would be lost. Write it as JSON, or declare another type in schema"
        )
        failures.insert(0, (f"{self._value} IS NOT NULL AND {self._strict_items} IS NULL", problem))
        sql = f"({sql})::{self._type}"
        return Conversion(str(self._type), sql, self._value, failures=tuple(failures))

    def _split_items(self, text: str, *, is_strict: bool) -> str:
        return self._choose_syntax(
            text,
            split_json(text, self._type, is_strict=is_strict),
            split_text(text, self._type, is_strict=is_strict),
        )

    def _mark_items(self) -> str:
        """Return SQL for the items, of which each that had quotes ends with `QUOTE_MARKER`."""
        json_items = mark_json_strings("text", self._type)
        items = self._choose_syntax("text", json_items, mark_quoted_items("text", self._type))
        return _bind_value(self._value, "text", items)

    def _choose_syntax(self, text: str, json_sql: str, text_sql: str) -> str:
        """DuckDB's syntax reads JSON too, but no object as a map, or string as a JSON field."""
        tests = []
        if "MAP(" in str(self._type):
            tests.append(f"TRY({text}::{format_text_type(self._type, keeps_json=False)}) IS NULL")
        for path, leaf_type in _iter_leaves(self._type):
            if str(leaf_type) == "JSON" and path[-1][0] in ("struct", "map"):
                values = _list_values(mark_quoted_items(text, self._type), path)
                is_quoted = f"lambda item: suffix(item, {QUOTE_MARKER})"
                tests.append(f"list_contains(list_transform({values}, {is_quoted}), true)")
        if not tests:
            return text_sql
        is_json = f"json_valid({text}) AND ({' OR '.join(tests)})"
        return f"CASE WHEN {is_json} THEN {json_sql} ELSE {text_sql} END"

    def _iter_conversions(self, is_declared: bool) -> Iterator[tuple[_Leaf, Conversion]]:
        self._check_unquoted_numbers()
        literal_leaves = self._find_literal_leaves()
        columns = {}
        for leaf in self._leaves:
            options = self._options
            if leaf in literal_leaves:
                options = CsvOptions(decimal_separator=".", null_values=options.null_values)
            reject = partial(self._reject_item, leaf)
            columns[leaf.name] = TextColumn(
                leaf.name, options, leaf.type, self._time_zone, reject, is_item=True
            )
        leaves = [leaf for leaf in self._leaves if leaf.type.id in NUMBER_TYPE_IDS | DATE_TYPE_IDS]
        source = replace(self._source, view=self._format_leaf_view(self._items, leaves))
        profiles: dict[str, TextProfile] = {}
        if names := [leaf.name for leaf in leaves]:
            _, results = compute_profiles(self._connection, [columns[n] for n in names], source)
            profiles = dict(zip(names, results, strict=True))
        is_json = self._options.delimiter is None  # Only a CSV file has one.
        for leaf in self._leaves:
            column, profile = columns[leaf.name], profiles.get(leaf.name, _EMPTY_PROFILE)
            if is_declared:
                amounts, profile = column.remove_first_currency(self._connection, source, profile)
                if amounts is not column:
                    self._amounts[leaf.name] = amounts.name
            is_decimal = is_json and leaf in literal_leaves
            conversion = column.convert(profile, is_declared=is_declared, is_decimal=is_decimal)
            assert conversion is not None
            yield leaf, conversion

    def _check_unquoted_numbers(self) -> None:
        """Refuse an item without quotes that only a column's forms would read as one number."""
        leaves = [leaf for leaf in self._leaves if leaf.type.id in NUMBER_TYPE_IDS]
        if not self._is_text or not leaves:
            return
        is_candidate = f"regexp_matches({self._value}, '{_SEQUENCE_PATTERN}')"
        query = f"SELECT 1 FROM {self._source.view} WHERE {is_candidate} LIMIT 1"
        if not self._connection.execute(query).fetchall():  # Each leaf's query parses all fields.
            return
        for leaf in leaves:
            values = (_list_values(items, leaf.path) for items in (self._items, self._mark_items()))
            is_sequence = (
                f"regexp_matches(pair[1], '{_SEQUENCE_PATTERN}') "
                f"AND suffix(pair[2], {QUOTE_MARKER}) IS NOT TRUE"
            )
            flags = f"list_transform(list_zip({', '.join(values)}), lambda pair: {is_sequence})"
            condition = f"CASE WHEN {is_candidate} THEN list_contains({flags}, true) END"
            query = f"SELECT 1 FROM {self._source.view} WHERE {condition} LIMIT 1"
            if self._connection.execute(query).fetchall():
                problem = (
                    "may be several numbers. Separate items with commas, and put a number that has "
                    "spaces or parentheses in quotes"
                )
                self._reject(condition, _describe_item(leaf, problem))

    def _find_literal_leaves(self) -> list[_Leaf]:
        """Return the number leaves that have no item in quotes.

        A comma separates items, so the point of such a number marks decimals, as in JSON.
        """
        leaves = [leaf for leaf in self._leaves if leaf.type.id in NUMBER_TYPE_IDS]
        if not self._is_text or not leaves:
            return []
        # Only a row with a digit in a quoted value can have a quoted number.
        pattern = r"""["''][^"'':\[{]*\d[^"'':\[{]*["'']\s*[,=\]})]"""
        items = (
            f"CASE WHEN regexp_matches({self._value}, '{pattern}') THEN {self._mark_items()} END"
        )
        tests = (f"bool_or(suffix({leaf.name}, {QUOTE_MARKER}))" for leaf in leaves)
        [has_quotes] = self._connection.execute(
            f"SELECT {', '.join(tests)} FROM {self._format_leaf_view(items, leaves)}"
        ).fetchall()
        quoted_leaves = [leaf for leaf, flag in zip(leaves, has_quotes, strict=True) if flag]
        if self._options.decimal_separator != ".":
            for leaf in quoted_leaves:
                self._check_mixed_numbers(leaf)
                if self._options.decimal_separator is None:
                    self._check_quoted_separators(leaf)
        return [leaf for leaf in leaves if leaf not in quoted_leaves]

    def _check_mixed_numbers(self, leaf: _Leaf) -> None:
        """Refuse an unquoted 1.500 if the quoted numbers may make its point a group separator."""
        items = self._mark_items()
        has_point = rf"regexp_full_match({leaf.name}, '[^\x01]*\.\d{{3}}')"
        has_comma = "true" if self._options.decimal_separator else f"contains({leaf.name}, ',')"
        [(is_mixed,)] = self._connection.execute(
            f"SELECT bool_or({has_point}) AND bool_or({has_comma}) "
            f"FROM {self._format_leaf_view(items, [leaf])}"
        ).fetchall()
        if is_mixed:
            problem = (
                "has a point that may mark decimals or thousands, since other items are in quotes. "
                "Export all of them in one form, or set decimal_separator to '.'"
            )
            condition = self._format_leaf_test(leaf, has_point, items)
            self._reject(condition, _describe_item(leaf, problem))

    def _check_quoted_separators(self, leaf: _Leaf) -> None:
        """Refuse a quoted 1,500 unless another quoted number shows the decimal separator."""
        items = self._mark_items()
        text = f"trim(nullif(rtrim({leaf.name}, {QUOTE_MARKER}), {leaf.name}))"
        # Without a currency, which the conversion may remove
        number = rf"regexp_replace({text}, '^\D*(\d.*\d)\D*$', '\1')"
        form = classify_text("number", CsvOptions())
        [(forms,)] = self._connection.execute(
            f"SELECT list(DISTINCT {form}) "
            f"FROM (SELECT {number} AS number FROM {self._format_leaf_view(items, [leaf])})"
        ).fetchall()
        decisive_forms = {Form.POINT, Form.EXPONENT, Form.COMMA, Form.POINT_GROUPS}
        if Form.POINT_OR_COMMA in forms and decisive_forms.isdisjoint(forms):
            problem = (
                "is ambiguous: the separator may mark thousands or decimals. Set "
                "decimal_separator to '.' or ','"
            )
            is_ambiguous = _bind_value(number, "number", f"{form} = {Form.POINT_OR_COMMA:d}")
            condition = self._format_leaf_test(leaf, is_ambiguous, items)
            self._reject(condition, _describe_item(leaf, problem))

    def _format_leaf_view(self, items: str, leaves: list[_Leaf]) -> str:
        """Return a relation with the values of each of `leaves`. NULL pads the shorter columns."""
        columns = (f"unnest({_list_values('items', leaf.path)}) AS {leaf.name}" for leaf in leaves)
        return (
            f"(SELECT {', '.join(columns)} FROM (SELECT {items} AS items FROM {self._source.view}))"
        )

    def _format_leaf_test(self, leaf: _Leaf, condition: str, items: str | None = None) -> str:
        values = _list_values(items or self._items, leaf.path)
        condition = self._bind_amount(leaf, condition)
        return f"list_contains(list_transform({values}, lambda {leaf.name}: {condition}), true)"

    def _bind_amount(self, leaf: _Leaf, sql: str) -> str:
        """Within a lambda, DuckDB would remove the currency again for each use of the value."""
        amount = self._amounts.get(leaf.name)
        return _bind_value(amount, leaf.name, sql) if amount else sql

    def _reject_item(self, leaf: _Leaf, condition: str, problem: str) -> NoReturn:
        self._reject(self._format_leaf_test(leaf, condition), _describe_item(leaf, problem))


def _describe_item(leaf: _Leaf, problem: str) -> str:
    fields = ".".join(name for type_id, name in leaf.path if type_id == "struct")
    return f"has {f'a field {fields!r}' if fields else 'an item'} that {problem}"


def _iter_leaves(sql_type: DuckDBPyType, path: _Path = ()) -> Iterator[tuple[_Path, DuckDBPyType]]:
    if sql_type.id not in NESTED_TYPE_IDS:
        yield path, sql_type
        return
    for name, child in get_child_types(sql_type).items():
        yield from _iter_leaves(child, (*path, (sql_type.id, name)))


def _bind_value(value: str, name: str, body: str) -> str:
    """Return SQL for `body`, in which `name` is `value`. DuckDB evaluates `value` only once."""
    return f"list_transform([{value}], lambda {name}: {body})[1]"


def _list_values(value: str, path: _Path) -> str:
    """Return SQL for the list of the values at `path` in `value`."""
    if not path:
        return f"[{value}]"
    (type_id, name), rest = path[0], path[1:]
    if type_id == "struct":
        return _list_values(f"({value}).{quote_identifier(name)}", rest)
    items = f"map_{name}s({value})" if type_id == "map" else value
    if not rest:
        return f"({items})::VARCHAR[]"
    item = f"child_{len(rest)}"
    return f"flatten(list_transform({items}, lambda {item}: {_list_values(item, rest)}))"


def _rebuild_value(
    value: str, sql_type: DuckDBPyType, path: _Path, expressions: dict[_Path, tuple[str, str]]
) -> str:
    """Return SQL for `value`, with each of `expressions`, a parameter and a body, at its path."""
    if path in expressions:
        return _bind_value(value, *expressions[path])
    if all(leaf_path[: len(path)] != path for leaf_path in expressions):
        return value
    children = get_child_types(sql_type)

    def transform_items(items: str, name: str) -> str:
        child_path, item = (*path, (sql_type.id, name)), f"child_{len(path)}"
        item, body = expressions.get(child_path) or (
            item,
            _rebuild_value(item, children[name], child_path, expressions),
        )
        return f"list_transform({items}, lambda {item}: {body})"

    if sql_type.id == "map":
        keys, values = (transform_items(f"map_{name}s({value})", name) for name in children)
        return f"map({keys}, {values})"
    if sql_type.id != "struct":
        return transform_items(value, "child")
    fields = []
    for name, child in children.items():
        field = quote_identifier(name)
        sql = _rebuild_value(f"({value}).{field}", child, (*path, ("struct", name)), expressions)
        fields.append(f"{field} := {sql}")
    return f"CASE WHEN {value} IS NOT NULL THEN struct_pack({', '.join(fields)}) END"
