"""Reads JSON Lines. A number keeps its digits, and a nested value stays JSON text."""

import io
import json
import re
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from typing import Any, NoReturn

import msgspec
import pyarrow

from consentry.client.loading.arrow_source import spool_stream
from consentry.client.loading.compression import CODECS, open_decompressed
from consentry.client.loading.pieces import Piece, TextKind
from consentry.client.loading.source import Workspace
from consentry.contracts.table_rules import COLUMN_COUNT_MAX
from consentry.model.errors import InvalidRequestError

_PIECE_LINE_COUNT = 50_000
_TIME_PATTERN = re.compile(r"\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d+)?)?(Z|[+-]\d\d:?\d\d)?)?")
_KIND_NAMES = {bool: "booleans", str: "strings", dict: "objects", list: "arrays"}


def is_json_lines(path: Path) -> bool:
    name = Path(path.stem) if path.suffix.lower() in CODECS else path
    return name.suffix.lower() in (".jsonl", ".ndjson", ".json")


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(result := dict(pairs)) < len(pairs):
        raise ValueError("an object repeats a key")
    return result


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not a JSON value")


_DECODER = json.JSONDecoder(
    object_pairs_hook=_create_object,
    parse_float=msgspec.Raw,
    parse_int=msgspec.Raw,
    parse_constant=_refuse_constant,
)


def _decode_line(line_number: int, line: str) -> dict[str, Any]:
    try:
        row = _DECODER.decode(line)
    except (ValueError, RecursionError) as error:
        cause = error.msg if isinstance(error, json.JSONDecodeError) else error
        raise InvalidRequestError(
            f"line {line_number}: {cause}. JSON Lines has one object on each line"
        ) from None
    if not isinstance(row, dict):
        raise InvalidRequestError(f"line {line_number}: JSON Lines has one object on each line")
    return row


def _convert_values(name: str, values: list[Any]) -> tuple[pyarrow.Array, TextKind | None]:
    types = set(map(type, values)) - {type(None)}
    if len(types) > 1:
        kinds = " and ".join(sorted(_KIND_NAMES.get(item, "numbers") for item in types))
        raise InvalidRequestError(f"column {name!r} has {kinds}. Export it with one type")
    if types <= {bool}:
        return pyarrow.array(values), None
    if types == {str}:
        is_time = all(value is None or _TIME_PATTERN.fullmatch(value) for value in values)
        return pyarrow.array(values, pyarrow.large_string()), "time" if is_time else "string"
    texts = [None if value is None else msgspec.json.encode(value) for value in values]
    return pyarrow.array(
        texts, pyarrow.large_string()
    ), "number" if msgspec.Raw in types else "json"


def iter_json_pieces(workspace: Workspace, path: Path, encoding: str) -> Iterator[Piece]:
    with (
        open_decompressed(path) as stream,
        io.TextIOWrapper(stream, encoding) as file,
    ):
        lines = ((number, line) for number, line in enumerate(file, 1) if line.strip())
        while batch := list(islice(lines, _PIECE_LINE_COUNT)):
            yield _create_piece(workspace, batch)


def _create_piece(workspace: Workspace, lines: list[tuple[int, str]]) -> Piece:
    rows = [_decode_line(number, line) for number, line in lines]
    line_numbers = pyarrow.array(number for number, _ in lines)
    names = dict.fromkeys(name for row in rows for name in row)
    if not 0 < len(names) <= COLUMN_COUNT_MAX:
        raise InvalidRequestError(f"the objects must have 1 to {COLUMN_COUNT_MAX} different keys")
    columns = {name: _convert_values(name, [row.get(name) for row in rows]) for name in names}
    table = pyarrow.table({name: array for name, (array, _) in columns.items()})
    return Piece(
        spool_stream(workspace, table.to_reader()),
        {name: kind for name, (_, kind) in columns.items() if kind},
        lambda row_index: f"line {line_numbers[row_index]}",
        has_optional_columns=True,
    )
