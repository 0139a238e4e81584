"""Renders SQLAlchemy expressions and types as DuckDB SQL, where it differs from PostgreSQL's."""

import hashlib
import re
from decimal import Decimal
from typing import Any

from sqlalchemy import types
from sqlalchemy.dialects.postgresql import base
from sqlalchemy.sql.expression import TableClause

from consentry.contracts.parameters import PARAMETER_NAME
from consentry.model.sql import quote_literal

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


def parse_type(name: str) -> types.TypeEngine[Any]:
    if match := _DECIMAL_PATTERN.fullmatch(name):
        return types.DECIMAL(int(match[1]), int(match[2]))
    return _TYPES.get(name, NamedType(name))


class TypeCompiler(base.PGTypeCompiler):
    def visit_FLOAT(self, type_: Any, **options: Any) -> str:
        return "DOUBLE"  # DuckDB's FLOAT has 32 bits.


class Preparer(base.PGIdentifierPreparer):
    def _requires_quotes(self, value: str) -> bool:
        return True  # DuckDB reserves other words, and ignores the case of quoted names.

    def schema_for_object(self, item: Any) -> Any:  # type: ignore[override]
        is_table = isinstance(item, TableClause)
        return item.schema or (self.dialect.default_schema_name if is_table else None)


class Compiler(base.PGCompiler):
    def visit_bindparam(self, bindparam: Any, **options: Any) -> Any:  # type: ignore[override]
        """Write an `IN` list as literals, since one parameter per item would exceed the limit."""
        if bindparam.expanding and not options.get("literal_binds"):
            options["literal_execute"] = True
        return super().visit_bindparam(bindparam, **options)  # type: ignore[no-untyped-call]

    def render_literal_value(self, value: Any, type_: Any) -> Any:
        """The literal of an `Integer` would truncate 2.5, and so match the rows that have 2."""
        if isinstance(value, float | Decimal) and isinstance(type_, types.Integer):
            type_ = types.Numeric()
        return super().render_literal_value(value, type_)  # type: ignore[no-untyped-call]

    def bindparam_string(self, name: str, **options: Any) -> str:  # type: ignore[override]
        if not PARAMETER_NAME.fullmatch(name):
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
