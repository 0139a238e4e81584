"""Renders SQLAlchemy expressions and types as DuckDB SQL, where it differs from PostgreSQL's."""

import hashlib
import re
from collections.abc import Iterable
from contextvars import ContextVar
from dataclasses import dataclass, field
from decimal import Decimal
from operator import is_not
from typing import Any

from sqlalchemy import exc, type_coerce, types
from sqlalchemy.dialects.postgresql import base
from sqlalchemy.sql import operators
from sqlalchemy.sql.expression import BindParameter, ColumnClause, TableClause

from consentry.contracts.parameters import PARAMETER_COUNT_MAX, PARAMETER_NAME
from consentry.dbapi import arithmetic, floats, uuids, values
from consentry.dbapi.arithmetic import get_storage_type
from consentry.model.documents import VALUE_COUNT_MAX
from consentry.model.sql import quote_literal

# A longer `IN` list gets no parameter per item, since a contract has at most 256 parameters.
_ITEM_PARAMETER_COUNT_MAX = 32
_ITEM_SUFFIX = "_99_99"  # The longest that SQLAlchemy appends to the name of such a list
_RESERVED_VALUE_COUNT = 2000  # Of a contract's values, for its other fields and parameters
_INLINE_DIVISION_COUNT_MAX = 3  # Each `//` in a safe form repeats its dividend once.
_WIDE_PRECISION = 19  # DuckDB multiplies narrower decimals in 64 bits.
_DECIMAL_PATTERN = re.compile(r"DECIMAL\((\d+),(\d+)\)")
_TYPES: dict[str, types.TypeEngine[Any]] = {
    "BOOLEAN": types.BOOLEAN(),
    "VARCHAR": types.VARCHAR(),
    "DATE": types.DATE(),
    "TIME": types.TIME(),
    "TIMESTAMP WITH TIME ZONE": types.TIMESTAMP(timezone=True),
    "FLOAT": types.REAL(),
    "DOUBLE": types.Float(),
    **dict.fromkeys(["TINYINT", "UTINYINT", "SMALLINT"], types.SMALLINT()),
    **dict.fromkeys(["USMALLINT", "INTEGER"], types.INTEGER()),
    **dict.fromkeys(["UINTEGER", "BIGINT"], types.BIGINT()),
    **{f"TIMESTAMP{unit}": types.TIMESTAMP() for unit in ("", "_S", "_MS", "_NS")},
}


class NamedType(types.UserDefinedType):  # type: ignore[type-arg]
    """A DuckDB type that SQLAlchemy lacks. Its values pass unchanged."""

    cache_ok = True

    def __init__(self, name: str) -> None:
        self.name = name

    def get_col_spec(self, **options: Any) -> str:
        return self.name


class NamedInteger(arithmetic.WideInteger, NamedType):
    cache_ok = True


def parse_type(name: str) -> types.TypeEngine[Any]:
    if match := _DECIMAL_PATTERN.fullmatch(name):
        return types.DECIMAL(int(match[1]), int(match[2]))
    if name in ("UBIGINT", "HUGEINT", "UHUGEINT"):
        return NamedInteger(name)
    return _TYPES.get(name, NamedType(name))


class TypeCompiler(base.PGTypeCompiler):
    def visit_FLOAT(self, type_: Any, **options: Any) -> str:
        return "DOUBLE"  # DuckDB's FLOAT has 32 bits.

    def visit_NUMERIC(self, type_: Any, **options: Any) -> str:
        if type_.precision is None:  # DuckDB would round to three decimals.
            raise exc.CompileError("the cast needs a precision and a scale, as in Numeric(38, 10)")
        return f"DECIMAL({type_.precision}, {type_.scale or 0})"

    visit_DECIMAL = visit_NUMERIC


class Preparer(base.PGIdentifierPreparer):
    def _requires_quotes(self, value: str) -> bool:
        return True  # DuckDB reserves other words, and ignores the case of quoted names.

    def schema_for_object(self, item: Any) -> Any:  # type: ignore[override]
        is_table = isinstance(item, TableClause)
        return item.schema or (self.dialect.default_schema_name if is_table else None)


@dataclass
class _Expansion:
    """The `IN` lists of one execution, and what a contract's limits leave for further ones."""

    free_parameter_count: int
    free_item_count: int
    # By the `repr` of the items: the operand and the SQL of each list that has them
    lists: dict[str, list[tuple[Any, str]]] = field(default_factory=dict)

    def reserve_parameters(self, parameter_count: int, item_count: int) -> bool:
        if parameter_count > self.free_parameter_count or item_count > self.free_item_count:
            return False
        self.free_parameter_count -= parameter_count
        self.free_item_count -= item_count
        return True


_expansion: ContextVar[_Expansion] = ContextVar("expansion")  # Threads share a cached `Compiler`.


class Compiler(base.PGCompiler):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._operands: dict[str, Any] = {}  # The left side of `IN`, by its list's key
        self._catalog_types: dict[str, list[str | None]] = {}  # Of its fields, by the same key
        self._is_rounded: dict[str, bool] = {}  # By a parameter's key
        self._unparenthesized_keys: set[str] = set()
        self._parameter_names: dict[str, str] = {}  # By their lower case
        super().__init__(*arguments, **options)

    def visit_binary(self, binary: Any, *arguments: Any, **options: Any) -> Any:
        if not self.dialect.supports_statement_cache:
            binary = values.merge_list_items(binary)
        binary = uuids.cast_operand(binary)
        if isinstance(binary.right, BindParameter) and binary.right.expanding:
            self._operands[binary.right.key] = binary.left
            self._record_catalog_types(binary.right.key, floats.list_catalog_types(binary.left))
        elif operators.is_comparison(binary.operator):
            binary = floats.adapt_comparison(binary)
        elif binary.operator is operators.mul:
            options["factors"] = arithmetic.add_factors(options.get("factors", ()), binary)
        return super().visit_binary(binary, *arguments, **options)  # type: ignore[no-untyped-call]

    def _record_catalog_types(self, key: str, names: list[str | None]) -> None:
        """A list is expanded once, whatever the number of its operands."""
        earlier_names = self._catalog_types.setdefault(key, names)
        for index, (earlier, name) in enumerate(zip(earlier_names, names, strict=False)):
            if earlier != name:
                has_float = not {"FLOAT", floats.MIXED_TYPE}.isdisjoint((earlier, name))
                earlier_names[index] = floats.MIXED_TYPE if has_float else None

    def visit_expression_clauselist(self, clauselist: Any, **options: Any) -> Any:
        if clauselist.operator is operators.mul:
            options["factors"] = arithmetic.add_factors(options.get("factors", ()), clauselist)
        return super().visit_expression_clauselist(clauselist, **options)  # type: ignore[no-untyped-call]

    def visit_bindparam(self, bindparam: Any, **options: Any) -> Any:  # type: ignore[override]
        """Leave the parentheses of an `IN` list to its expansion, since `IN $items` has none."""
        is_rounded = isinstance(bindparam.type, floats.Float32)
        is_variant = not options.get("literal_binds") and (
            self._is_rounded.setdefault(bindparam.key, is_rounded) != is_rounded
        )
        if is_variant:  # The rounded and the exact value have one key, but need two SQL names.
            first_use = self.binds.get(bindparam.key, bindparam)
            self.bind_names.pop(bindparam, None)
            name = self._truncate_bindparam(bindparam)  # type: ignore[no-untyped-call]
            self.bind_names[bindparam] = f"{name}__variant"
        sql = super().visit_bindparam(bindparam, **options)  # type: ignore[no-untyped-call]
        if is_variant:
            self.binds[bindparam.key] = first_use
        is_plain_list = re.fullmatch(r"\(__\[POSTCOMPILE_\w+\]\)", sql) is not None
        is_wrapped = options.get("skip_bind_expression")
        if is_plain_list and not is_wrapped and bindparam in self.post_compile_params:
            self._unparenthesized_keys.add(bindparam.key)
            return sql[1:-1]
        return sql

    def _process_parameters_for_postcompile(self, *arguments: Any, **options: Any) -> Any:
        scalar_count = len(set(self.bind_names.values()))
        scalar_count -= len({self.bind_names[item] for item in self.post_compile_params})
        token = _expansion.set(
            _Expansion(PARAMETER_COUNT_MAX - scalar_count, VALUE_COUNT_MAX - _RESERVED_VALUE_COUNT)
        )
        try:
            return super()._process_parameters_for_postcompile(*arguments, **options)
        finally:
            _expansion.reset(token)

    def _literal_execute_expanding_parameter(  # type: ignore[override]
        self, name: str, parameter: Any, items: Any, **options: Any
    ) -> Any:
        """Return the parameters and the SQL of an `IN` list, at each execution."""
        expand: Any = super()._literal_execute_expanding_parameter
        if parameter.key not in self._unparenthesized_keys:
            bindings, sql = expand(name, parameter, items, **options)
            return bindings, re.sub(r":(?=\w)", "$", sql) if bindings else sql
        item_types = getattr(parameter.type, "types", None)  # Of a tuple
        if len(items) == 0:
            bindings, sql = expand(name, parameter, [], **options)
            return bindings, f"({sql})"
        if item_types or (isinstance(items[0], tuple | list) and parameter.type._isnull):
            return [], self._format_rows(parameter, items)
        # An expression matches that of `GROUP BY` only if both have the same parameters.
        operand = self._operands.get(parameter.key)
        equal_lists = _expansion.get().lists.setdefault(repr(list(items)), [])
        for other, sql in equal_lists:
            if operand is not None and operand.compare(other, compare_values=False):
                return [], sql
        bindings, sql = self._bind_items(name, parameter, items, **options)
        if operand is not None:
            equal_lists.append((operand, sql))
        return bindings, sql

    def _bind_items(self, name: str, parameter: Any, items: Any, **options: Any) -> tuple[Any, str]:
        """Return the parameters and the SQL of an `IN` list of scalars."""
        expand: Any = super()._literal_execute_expanding_parameter
        operand, expansion = self._operands.get(parameter.key), _expansion.get()
        operand_type = types.NullType() if operand is None else get_storage_type(operand.type)
        processor = parameter.type._cached_bind_processor(self.dialect)
        processed = values.convert_items(
            list(map(processor, items)) if processor else items, operand_type
        )
        catalog_type = self._catalog_types.get(parameter.key, [None])[0]
        converted = floats.adapt_items(processed, catalog_type)
        has_text = any(isinstance(item, str) for item in converted)
        if has_text and isinstance(operand_type, types.String) and catalog_type != "VARCHAR":
            operand_type = types.NullType()  # A model may declare a BIGINT or a DATE as String.
        is_short = len(items) <= _ITEM_PARAMETER_COUNT_MAX
        # Only a literal or a parameter of its own takes the type of an operand that SQLAlchemy does
        # not know. In `text()`, a long list stays a parameter, which a tokenized column needs.
        needs_cast = is_short or (operand is not None and isinstance(converted[0], str))
        if (
            not (needs_cast and isinstance(operand_type, types.NullType))
            and not processor
            and values.is_list_parameter(converted, operand_type)
            and expansion.reserve_parameters(1, len(items))
        ):
            return [(name, converted)], f"${name}"
        if (
            is_short
            and not (processor and any(map(is_not, processed, converted)))
            and all(map(values.is_parameter, converted))
            and expansion.reserve_parameters(len(items), 0)
        ):
            # SQLAlchemy applies `processor` to each binding.
            bindings, _ = expand(name, parameter, items if processor else converted, **options)
            return bindings, f"({', '.join(f'${key}' for key, _ in bindings)})"
        bindings, texts = [], list(map(values.format_literal, converted))
        index = next((i for i, item in enumerate(processed) if isinstance(item, float)), None)
        if (
            index is not None
            and isinstance(converted[index], Decimal)
            and not processor
            and expansion.reserve_parameters(1, 0)
        ):
            # Decimals would round a text operand, which the node refuses only beside a parameter.
            bindings, texts[index] = [(name, converted[index])], f"${name}"
        return bindings, f"({', '.join(texts)})"

    def _format_rows(self, parameter: Any, rows: Any) -> str:
        """Return the SQL of an `IN` list of tuples."""
        item_types = getattr(parameter.type, "types", [types.NullType()] * len(rows[0]))
        if any(len(row) != len(item_types) for row in rows):
            raise exc.CompileError(f"each tuple of the IN list must have {len(item_types)} items")
        catalog_types = dict(enumerate(self._catalog_types.get(parameter.key, ())))
        columns = []
        for index, type_ in enumerate(item_types):
            items = values.convert_items(
                [self._process_value(r[index], type_) for r in rows], type_
            )
            columns.append(floats.adapt_items(items, catalog_types.get(index)))
        texts = (", ".join(map(values.format_literal, row)) for row in zip(*columns, strict=True))
        return f"({', '.join(f'({text})' for text in texts)})"

    def _process_value(self, value: Any, type_: Any) -> Any:
        processor = type_._cached_bind_processor(self.dialect)
        return processor(value) if processor else value

    def render_literal_value(self, value: Any, type_: Any) -> Any:
        """The literal of an `Integer` would truncate 2.5, and so match the rows that have 2."""
        method = getattr(type(type_), "process_literal_param", None)
        if method not in (None, types.TypeDecorator.process_literal_param):
            value, type_ = type_.process_literal_param(value, self.dialect), type_.impl
        return values.format_literal(values.convert_value(self._process_value(value, type_)))

    def visit_floordiv_binary(self, binary: Any, operator: Any, **options: Any) -> Any:
        left = f"({self.process(binary.left, **options)})"
        division_count = arithmetic.count_floor_divisions(binary)
        if arithmetic.is_integer_literal(binary.right):
            is_narrow = arithmetic.is_narrow_decimal(binary.left)
            is_short = division_count <= _INLINE_DIVISION_COUNT_MAX
            if is_narrow or (is_short and arithmetic.is_integer_expression(binary.left)):
                divisor = type_coerce(binary.right, arithmetic.Divisor)
                right = f"({self.process(divisor, **{**options, 'literal_execute': True})})"
                if is_narrow:
                    return f"FLOOR({left} / {right})"
                return arithmetic.format_integer_division(
                    left, right, checks_type=division_count == 1
                )
        right = f"({self.process(binary.right, **options)})"
        operand_types = [get_storage_type(item.type) for item in (binary.left, binary.right)]
        if division_count == 1 or any(isinstance(item, types.Float) for item in operand_types):
            return arithmetic.format_floor_division(left, right, operand_types)
        # The lambda names each operand once, so that the SQL grows linearly with nested divisions.
        quotient = arithmetic.format_floor_division("_pair['a']", "_pair['b']", operand_types)
        return f"list_transform([{{'a': {left}, 'b': {right}}}], lambda _pair: {quotient})[1]"

    def visit_round_func(self, function: Any, **options: Any) -> str:
        options.pop("factors", None)  # The cast has no check for lost decimals, so it keeps all.
        options["rounded_operand"] = next(iter(function.clauses), None)
        return f"round{self.function_argspec(function, **options)}"

    def visit_cast(self, cast: Any, **options: Any) -> Any:
        factors = options.pop("factors", ())
        if not arithmetic.is_unscaled_cast(cast):
            return super().visit_cast(cast, **options)  # type: ignore[no-untyped-call]
        sql = f"({self.process(cast.clause, **options)})"
        if match := _DECIMAL_PATTERN.fullmatch(floats.get_catalog_type(cast.clause) or ""):
            # Both are safe forms. The sum's type has the actual scale, which may have changed.
            prototype = f"{sql} + CAST(0 AS DECIMAL({_WIDE_PRECISION}, 0))"
            return sql if int(match[1]) >= _WIDE_PRECISION else f"cast_to_type({sql}, {prototype})"
        is_rounded = options.get("rounded_operand") is cast
        factor_count = max(sum(map(arithmetic.is_unscaled_cast, factors)), 1)
        return arithmetic.format_numeric_cast(
            sql, cast.clause, is_rounded=is_rounded, factor_count=factor_count
        )

    def visit_alias(self, alias: Any, *arguments: Any, **options: Any) -> Any:
        sql = super().visit_alias(alias, *arguments, **options)  # type: ignore[no-untyped-call]
        self._check_column_names(alias.c)
        return sql

    def visit_cte(self, cte: Any, *arguments: Any, **options: Any) -> Any:
        sql = super().visit_cte(cte, *arguments, **options)
        self._check_column_names(cte.c)
        return sql

    def order_by_clause(self, select: Any, **options: Any) -> Any:
        """SQLAlchemy qualifies a table's column, but sorts a label or a union by its bare name."""
        columns = list(select.selected_columns)
        if hasattr(select, "selects") or not all(isinstance(c, ColumnClause) for c in columns):
            self._check_column_names(columns)
        return super().order_by_clause(select, **options)  # type: ignore[no-untyped-call]

    def _check_column_names(self, columns: Iterable[Any]) -> None:
        """Refuse names that differ only in case, since DuckDB would read one column for both."""
        names: dict[str, str] = {}
        for name in filter(None, (getattr(column, "name", None) for column in columns)):
            name = self.truncated_names.get(("colident", name), name)  # If it is anonymous
            if (other := names.setdefault(name.lower(), name)) != name:
                raise exc.CompileError(
                    f"the columns {other!r} and {name!r} differ only in case; use label() on one"
                )

    def bindparam_string(self, name: str, **options: Any) -> str:  # type: ignore[override]
        suffix = _ITEM_SUFFIX if options.get("expanding") else ""
        is_unique = self._parameter_names.setdefault(name.lower(), name) == name
        if not is_unique or not PARAMETER_NAME.fullmatch(name + suffix):
            options["escaped_from"] = name
            name = f"p{hashlib.sha256(name.encode()).hexdigest()[:16]}"
        return re.sub("^:", "$", super().bindparam_string(name, **options))

    def visit_regexp_match_op_binary(self, binary: Any, operator: Any, **options: Any) -> str:
        """DuckDB's `~` must match the whole text."""
        arguments = [self.process(binary.left, **options), self.process(binary.right, **options)]
        if flags := binary.modifiers["flags"]:
            arguments.append(quote_literal(flags))
        return f"regexp_matches({', '.join(arguments)})"

    def visit_not_regexp_match_op_binary(self, binary: Any, operator: Any, **options: Any) -> str:
        return f"NOT {self.visit_regexp_match_op_binary(binary, operator, **options)}"
