"""Generates expressions whose values do not depend on the order of the rows."""

import datetime
from decimal import Decimal
from typing import NamedTuple

from consentry.model.sql import quote_identifier


class Value(NamedTuple):
    sql: str
    family: str  # Values of one family can be compared with each other
    cardinality: int = 5  # An estimate, which bounds the size of joins
    name: str = ""  # Of a column
    origin: str = ""  # `table.column`, if the value is that column's


FAMILIES = [*["integer"] * 6, "decimal", "decimal", "float", "text", "text", "boolean"]
FAMILIES += ["date", "timestamp", "interval", "list"]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
_COLLATIONS = ["NOCASE", "NOACCENT", "NOCASE.NOACCENT", "de"]
_LITERALS = {
    "integer": [*map(str, range(9)), "12", "20", "(-1)", "2::TINYINT", "128", "NULL::INTEGER"],
    "decimal": ["0.75", "1.28", "2.5", "12.00", "(-1.5)", "2.50::DECIMAL(9,2)"],
    "float": ["1e0", "0.25::DOUBLE", "2.5e0", "0.5::FLOAT", "'nan'::DOUBLE", "'inf'::DOUBLE"],
    "text": ["''", "'k1'", "'K2'", "'é0'", "'k'", "'1'", "'it''s'", "'😀'", "NULL::VARCHAR"],
    "boolean": ["true", "true", "false", "NULL::BOOLEAN"],
    "date": ["DATE '1970-01-03'", "DATE '1970-01-15'", "'1970-01-02T12:00:00'::DATE"],
    "timestamp": ["TIMESTAMP '1970-01-04 05:00:00'", "TIMESTAMPTZ '1970-01-05 05:30:00+05:30'"],
    "interval": ["INTERVAL 2 DAY", "INTERVAL '7 hours'", "INTERVAL 1 MONTH", "to_days(30)"],
    "list": ["[1, 2]", "[2]", "[]::INTEGER[]", "[0, NULL]"],
}
_NUMBERS = ["'2'", "0.1", "1.28", "1e38", "16777217", "9007199254740993", "18446744073709551615"]
_TIMES = ["'1970-01-06'", "'infinity'", "DATE '1970-01-09'", "TIMESTAMP '1970-01-02 00:00:01'"]
# Comparable with the family, but of another type
_MIXED_LITERALS = {
    **dict.fromkeys(("integer", "decimal", "float"), (*_NUMBERS, "3", "2.5", "0.1::FLOAT", "NULL")),
    **dict.fromkeys(("date", "timestamp"), _TIMES),
    "interval": ["'24 hours'"],
}
_PARAMETER_VALUES = {
    "integer": [0, 1, 2, 3, 5, 8, 15, -1],
    "decimal": [Decimal("1.50"), Decimal("9.750"), Decimal("-1.75")],
    "float": [0.25, 2.0, 7.5],
    "text": ["", "k1", "K2", "é0"],
    "boolean": [True, False],
    "date": [datetime.date(1970, 1, 2), datetime.date(1970, 1, 20)],
    "timestamp": [datetime.datetime(1970, 1, 3, 1), datetime.datetime(1970, 1, 7)],
    "count": [1, 2, 5],
    "day": ["1970-01-03", "1970-01-12 00:00:00"],
    "list": [[1, 2, 3], [2, None], [0, 5, 8]],
}
# Each field names the family of an operand.
_TEMPLATES = {
    "integer": [
        *("{integer} + {integer}", "{integer} - 1", "{integer} * 2", "{integer} % 3"),
        *("{integer} // 2", "-{integer}", "{integer} & 6", "length({text})", "{list}[1]"),
        *("{date} - {date}", "extract(day FROM {timestamp})", "{boolean}::INTEGER"),
        *("TRY_CAST({text}[2:] AS INTEGER)", "TRY_CAST({decimal} AS TINYINT)", "{text}.length()"),
        *("{{'a': {integer}, 'b': {text}}}.a", "MAP([1, 2], [{integer}, 3])[{integer}]"),
        "list_reduce({list} || [1], lambda x, y: x + y + {integer})",
        "union_extract(union_value(n := {integer}), 'n')",
    ],
    "decimal": ["{decimal} + {integer}", "{decimal} * 2", "round({decimal}, 1)", "abs({decimal})"],
    "float": ["{integer} / 4", "{float} + 1", "{float} * 2", "{decimal}::DOUBLE", "floor({float})"],
    "text": [
        *("{text} || {text}", "lower({text})", "{text}[:1]", "{integer}::VARCHAR"),
        *("concat({text}, '-', {integer})", "{date}::VARCHAR", "trim(LEADING 'k' FROM {text})"),
        *("json_object('a', {integer}) ->> '$.a'", "format('{{}}', {integer})"),
    ],
    "boolean": [
        *("{text} LIKE 'k%'", "{text} NOT ILIKE '%1'", "{text} SIMILAR TO '[kK][0-2]'"),
        *("{text} GLOB 'k?'", "{text} LIKE 'k!_' ESCAPE '!'", "list_contains({list}, {integer})"),
        *("{integer} = ANY ({list})", "{integer} IN {list}", "{integer} > ALL ({list})"),
        *("({integer}, {text}) < ({integer}, {text})", "({integer}, 1) IN ((1, 1), (2, NULL))"),
        *("{boolean} IS NOT TRUE", "{boolean} IS FALSE", "isnan({float})"),
        *("{integer} < {decimal}", "{integer} = {float}", "{date} <= {timestamp}"),
        "{text}[:1]::ENUM('k', 'é', 'K', '') > 'k'",
    ],
    "date": ["{date} + 3", "{timestamp}::DATE", "last_day({date})"],
    "timestamp": [
        *("{timestamp} + {interval}", "{date} - INTERVAL 1 DAY", "date_trunc('day', {timestamp})"),
        *("{timestamp} AT TIME ZONE 'Asia/Kolkata'", "time_bucket(INTERVAL 2 DAY, {timestamp})"),
    ],
    "interval": ["{timestamp} - {timestamp}", "INTERVAL ({integer} % 9) DAY", "{interval} * 2"],
    "list": [
        *("[{integer}, {integer}]", "{list}[2:]", "{list} || {list}", "range({integer} % 3)"),
        "list_transform({list}, lambda x: x + {integer})",
        "list_filter({list}, lambda x, i: x > i OR {boolean})",
        "[x * 2 FOR x IN {list} IF x <> {integer}]",
        "list_transform({list}, lambda x: list_filter({list}, lambda y: y > x)[1])",
    ],
}
_UNORDERED_AGGREGATES = ("count", "min", "max", "sum", "bool_and", "bool_or", "bit_xor", "median")


class _Operands:
    """Generates a new operand for each field of a template."""

    def __init__(self, create_operand):
        self._create_operand = create_operand

    def __getitem__(self, family):
        return self._create_operand(family)


class ExpressionGenerator:
    """A `scope` is the list of the values that an expression may read."""

    def __init__(self, random, calls):
        self.random = random
        self.features = set()
        self.parameters = {}
        self.create_subquery = None  # (scope, family) -> SQL or None
        self._calls = calls
        self._call_names = sorted(calls)

    def choose(self, feature, options):
        """Draw a key of `options`, or an item of it, and record it as a feature."""
        weights = list(options.values()) if isinstance(options, dict) else None
        (option,) = self.random.choices(list(options), weights)
        self.features.add(f"{feature}: {option or 'none'}")
        return option

    def draw(self, probability, feature=None):
        is_drawn = self.random.random() < probability
        if is_drawn and feature:
            self.features.add(feature)
        return is_drawn

    def redraw_parameters(self):
        """Return the parameters, some with another value of the same type."""
        return {
            name: self.random.choice(
                [value, self.random.choice(_PARAMETER_VALUES[name.split("_")[0]])]
            )
            for name, value in self.parameters.items()
        }

    def create_value(self, scope, family=None, depth=1, has_subqueries=False):
        if family is None:
            family = (
                self.random.choice(scope).family if self.draw(0.7) else self.random.choice(FAMILIES)
            )
        columns = [value for value in scope if value.family == family]
        if columns and (family not in _TEMPLATES or depth == 0 or self.draw(0.55)):
            return self.random.choice(columns)
        if family not in _TEMPLATES:
            return Value("NULL", family, 1)
        if depth == 0:
            return Value(self.create_constant(family), family, 1)
        if has_subqueries and self.draw(0.2) and (sql := self.create_subquery(scope, family)):
            return Value(sql, family, 3)
        return Value(f"({self._create_operation(scope, family, depth - 1)})", family, 2)

    def _create_operation(self, scope, family, depth):
        def create_operand(operand_family=family):
            if self.draw(0.1) and operand_family in _LITERALS:
                return self.create_constant(operand_family)
            return self.create_value(scope, operand_family, depth).sql

        kinds = {"operator": 6, "function": 5, "CASE": 2, "null handling": 2, "constant": 1}
        match self.choose("expression", kinds):
            case "function" if call := self._choose_call(family, is_aggregate=False):
                arguments = call.arguments.format(*map(create_operand, call.argument_families))
                sql = f"{quote_identifier(call.name)}({arguments})"
                sql += "" if call.family else "::VARCHAR"
                # Without TRY, the planner must not evaluate it on rows that a filter drops.
                sql = f"try({sql})" if self.draw(0.4, "expression: TRY") else sql
                return f"round({sql} * 4) / 4" if family == "float" else sql
            case "CASE":
                if self.draw(0.3):
                    return f"CASE {create_operand('integer')} WHEN 1 THEN {create_operand()} END"
                condition = self.create_predicate(scope, depth)
                return f"CASE WHEN {condition} THEN {create_operand()} ELSE {create_operand()} END"
            case "null handling":
                name = self.random.choice(["coalesce", "coalesce", "nullif", "greatest", "ifnull"])
                return f"{name}({create_operand()}, {create_operand()})"
            case "constant":
                return self.create_constant(family)
        if family == "decimal" and self.draw(0.05, "parameter: evaluated while binding"):
            return f"round({create_operand()}, {self.create_parameter('count')})"
        template = self.random.choice(_TEMPLATES[family])
        if "lambda" in template or " FOR " in template:
            self.features.add("expression: lambda")
        return template.format_map(_Operands(create_operand))

    def _choose_call(self, family, *, is_aggregate):
        for _ in range(200):
            call = self.random.choice(self._calls[self.random.choice(self._call_names)])
            if call.is_aggregate == is_aggregate and family in (None, call.family or "text"):
                self.features.add(f"function: {call.name}")
                return call
        return None

    def create_constant(self, family):
        if family in _PARAMETER_VALUES and self.draw(0.25, "parameter"):
            return self.create_parameter(family)
        return self.random.choice(_LITERALS[family])

    def create_parameter(self, kind):
        name = f"{kind}_{self.random.randrange(2)}"
        self.parameters.setdefault(name, self.random.choice(_PARAMETER_VALUES[kind]))
        return f"${name}"

    def create_predicate(self, scope, depth=1, has_subqueries=False):
        kinds = {"constant comparison": 10, "comparison": 3, "IS NULL": 2, "IN": 2, "BETWEEN": 1}
        kinds |= {"collation": 0.5, "connective": 4 * bool(depth), "boolean": 3 * bool(depth)}
        kinds["subquery"] = 5 * has_subqueries
        value = self.create_value(scope, depth=min(depth, 1) if self.draw(0.4) else 0)
        operator, negation = self.random.choice(COMPARISONS), self.random.choice(["", "NOT "])

        def create_comparand():
            if value.family in ("date", "timestamp") and self.draw(
                0.2, "parameter: text as a date"
            ):
                return self.create_parameter("day")
            if value.family in _MIXED_LITERALS and self.draw(0.2, "predicate: mixed types"):
                return self.random.choice(_MIXED_LITERALS[value.family])
            return self.create_constant(value.family)

        match self.choose("predicate", kinds):
            case "subquery" if sql := self.create_subquery(scope, "predicate"):
                return sql
            case "connective":
                left, right = (
                    self.create_predicate(scope, depth - 1, has_subqueries) for _ in "lr"
                )
                return f"({negation}({left} {self.random.choice(['AND', 'OR', 'OR'])} {right}))"
            case "boolean":
                return f"({self._create_operation(scope, 'boolean', depth - 1)})"
            case "collation":
                text = self.create_value(scope, "text", 0).sql
                collated = f"{text} COLLATE {self.random.choice(_COLLATIONS)}"
                return f"({collated} {operator} {self.create_value(scope, 'text').sql})"
            case "comparison":
                return f"({value.sql} {operator} {self.create_value(scope, value.family, 0).sql})"
            case "IN" if value.family in _LITERALS:
                items = [create_comparand() for _ in range(self.random.choice([1, 2, 3, 7]))]
                return f"({value.sql} {negation}IN ({', '.join(items)}))"
            case "BETWEEN" if value.family in _LITERALS:
                return (
                    f"({value.sql} {negation}BETWEEN {create_comparand()} AND {create_comparand()})"
                )
            case "constant comparison" if value.family in _LITERALS:
                operands = [value.sql, create_comparand()]
                return f"({f' {operator} '.join(operands[:: self.random.choice([1, 1, -1])])})"
        return f"({value.sql} IS {self.random.choice(['', 'NOT ', 'NOT '])}NULL)"

    def format_sort_key(self, sql):
        return sql + self.random.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST"])

    def create_aggregate(self, scope, create_window=None):
        """`create_window` returns an OVER clause, if the aggregate is a window function."""
        prefix = "window" if create_window else "aggregate"
        value = self.create_value(scope, depth=int(self.draw(0.4)))
        kinds = {"count(*)": 3, "count": 2, "extreme": 3, "sum": 4, "avg": 1, "catalog": 6}
        operands, suffix = [value.sql], ""
        match self.choose(prefix, kinds):
            case "count(*)":
                name, arguments, family, operands = "count", "*", "integer", []
            case "extreme":
                name, arguments, family = (
                    self.random.choice(["min", "max"]),
                    value.sql,
                    value.family,
                )
            case "sum" | "avg" as name:
                value = self.create_value(
                    scope, self.random.choice(["integer", "integer", "decimal", "float"])
                )
                arguments, operands = value.sql, [value.sql]
                family = "float" if name == "avg" else value.family
            case "catalog" if call := self._choose_call(None, is_aggregate=True):
                operands = [self.create_value(scope, item).sql for item in call.argument_families]
                name, arguments = call.name, call.arguments.format(*operands)
                family, suffix = call.family or "text", "" if call.family else "::VARCHAR"
            case _:
                name, arguments, family = "count", value.sql, "integer"
        is_distinct = bool(operands) and self.draw(0.15, f"{prefix}: DISTINCT")
        is_exact = name in _UNORDERED_AGGREGATES or name == "avg"
        if operands and (not is_exact or self.draw(0.05)):
            keys = [*operands]
            if is_distinct:  # The sort keys must be among the arguments
                keys = [arguments]
            elif self.draw(0.4):
                keys.insert(0, self.create_value(scope, depth=0).sql)
            arguments += f" ORDER BY {', '.join(map(self.format_sort_key, keys))}"
            self.features.add(f"{prefix}: ORDER BY argument")
        sql = f"{name}({'DISTINCT ' * is_distinct}{arguments})"
        if self.draw(0.2, f"{prefix}: FILTER"):
            sql += f" FILTER ({self.random.choice(['', 'WHERE '])}{self.create_predicate(scope)})"
        sql += f" OVER {create_window()}" if create_window else ""
        if family == "float" and name not in ("min", "max", "sum"):
            # Rounding errors depend on the order, so no value may lie on a rounding boundary.
            sql = f"(round({sql} * 64 + 0.0137) / 64 + 0)"
        return Value(sql + suffix, family, 3)
