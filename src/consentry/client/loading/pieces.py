"""Unites the tables of several files into one source, without altering a value."""

import zlib
from bisect import bisect_right
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import accumulate
from typing import Literal

import pyarrow

from consentry.client.loading.arrow_source import open_table
from consentry.client.loading.source import EmptySourceError, Source, Workspace, describe_row
from consentry.model.errors import InvalidRequestError

# What the text of a column stands for. Types are inferred as in a CSV file from the first three.
TextKind = Literal["cell", "number", "time", "string", "json"]

_EXTENSION_KEY = b"ARROW:extension:name"
# Arrow widens the types of one family exactly.
_TYPE_FAMILIES = {
    "integer": (pyarrow.types.is_integer,),
    "float": (pyarrow.types.is_floating,),
    "decimal": (pyarrow.types.is_decimal,),
    "text": (pyarrow.types.is_string, pyarrow.types.is_large_string),
}


@dataclass(frozen=True)
class Piece:
    """Consecutive rows of one file."""

    table: pyarrow.Table
    text_kinds: Mapping[str, TextKind] = field(default_factory=dict)
    describe_position: Callable[[int], str] = describe_row
    problems: Mapping[str, str] = field(default_factory=dict)  # As in `Source`, by column name
    has_optional_columns: bool = False
    file_name: str = ""


def _get_family(piece: Piece, column: pyarrow.Field) -> str:
    if kind := piece.text_kinds.get(column.name):
        return "string" if kind == "time" else kind
    if extension_name := (metadata := column.metadata or {}).get(_EXTENSION_KEY):
        # The parameters of a GEOMETRY state its coordinate system, at length.
        checksum = zlib.crc32(metadata.get(b"ARROW:extension:metadata", b""))
        return f"{extension_name.decode()} with the parameters {checksum:08x}"
    if pyarrow.types.is_timestamp(column.type):
        return f"timestamp in {column.type.tz or 'no zone'}"
    families = (
        name for name, tests in _TYPE_FAMILIES.items() if any(t(column.type) for t in tests)
    )
    return next(families, str(column.type))


def _check_columns(pieces: Sequence[Piece]) -> None:
    widest = max(pieces, key=lambda piece: piece.table.num_columns)
    families: dict[str, tuple[str, Piece]] = {}
    for piece in pieces:
        for column in piece.table.schema:
            if not piece.has_optional_columns and column.name not in widest.table.column_names:
                raise InvalidRequestError(
                    f"{piece.file_name} and {widest.file_name} each have a column that the other "
                    f"lacks, such as {column.name!r}. Select the files of one table with a glob"
                )
            if not pyarrow.types.is_null(column.type):
                family = _get_family(piece, column)
                first_family, first = families.setdefault(column.name, (family, piece))
                if family != first_family:
                    raise InvalidRequestError(
                        f"column {column.name!r} is {first_family} at {_locate_row(first, 0)}, but "
                        f"{family} at {_locate_row(piece, 0)}. Export it with one type"
                    )


def _locate_row(piece: Piece, row_index: int) -> str:
    position = piece.describe_position(row_index) if piece.table.num_rows else "its end"
    return f"{piece.file_name}, {position}" if piece.file_name else position


def _normalize_types(table: pyarrow.Table) -> pyarrow.Table:
    """Writers choose dictionaries and string views per file."""
    for index, column in enumerate(table.schema):
        data_type = (
            column.type.value_type if pyarrow.types.is_dictionary(column.type) else column.type
        )
        data_type = pyarrow.large_string() if pyarrow.types.is_string_view(data_type) else data_type
        if data_type != column.type:
            table = table.set_column(index, column.name, table[index].cast(data_type))
    return table


def open_pieces(workspace: Workspace, pieces: Sequence[Piece]) -> Source:
    """A column that a piece lacks is NULL in its rows."""
    if not pieces:
        raise EmptySourceError("the source has neither rows nor column names")
    if any(piece.table.schema != pieces[0].table.schema for piece in pieces):
        pieces = [replace(piece, table=_normalize_types(piece.table)) for piece in pieces]
    _check_columns(pieces)
    table = pyarrow.concat_tables([piece.table for piece in pieces], promote_options="permissive")
    # Arrow keeps the metadata of a column's first field, which may be one of only NULLs.
    fields = (column for piece in pieces for column in piece.table.schema)
    extensions = {item.name: item for item in fields if _EXTENSION_KEY in (item.metadata or {})}
    for name, column in extensions.items():
        column = column.with_type(table[name].type).with_nullable(True)
        table = table.set_column(table.column_names.index(name), column, table[name])
    kinds_by_name = {
        name: {piece.text_kinds[name] for piece in pieces if name in piece.text_kinds}
        for name in table.column_names
    }
    for index, name in enumerate(table.column_names):
        if kinds_by_name[name] == {"number"}:
            with suppress(pyarrow.ArrowInvalid):  # Some number has a fraction or exceeds 64 bits.
                table = table.set_column(index, name, table[index].cast(pyarrow.int64()))
    starts = [0, *accumulate(piece.table.num_rows for piece in pieces)]

    def describe_position(row_index: int) -> str:
        index = bisect_right(starts, row_index) - 1
        return _locate_row(pieces[index], row_index - starts[index])

    def select_indexes(*kinds: TextKind) -> frozenset[int]:
        return frozenset(
            index
            for index, name in enumerate(table.column_names)
            if kinds_by_name[name]
            and kinds_by_name[name] <= set(kinds)
            and not pyarrow.types.is_integer(table[index].type)
        )

    source = open_table(workspace, table, keeps_extensions=True)
    get_index = table.column_names.index
    problems = {get_index(name): text for p in pieces for name, text in p.problems.items()}
    return replace(
        source,
        text_indexes=source.text_indexes | select_indexes("cell", "number", "time"),
        decimal_indexes=source.decimal_indexes | select_indexes("number"),
        json_number_indexes=select_indexes("number"),
        describe_position=describe_position,
        problems={**source.problems, **problems},
    )
