"""The rules in which an attached frame differs from a load, which has options and warnings."""

import re
from collections.abc import Iterable
from dataclasses import replace

from consentry.client.loading.source import Source, normalize_header
from consentry.model.errors import InvalidRequestError
from consentry.wire.attachments import FRAME_LIMIT_MESSAGE, FRAME_ROW_COUNT_MAX

FRAME_OPTIONS_HINT = (
    "A frame has no load options: correct the file, write a header as NAME::VARCHAR to keep that "
    "column's text, or attach the rows as Parquet"
)

_TYPED_HEADER_PATTERN = re.compile(
    r"(.+)::\s*(VARCHAR|TEXT|STRING|BIGINT)", re.IGNORECASE | re.DOTALL
)


def check_frame_row_count(row_count: int) -> None:
    if row_count > FRAME_ROW_COUNT_MAX:
        raise InvalidRequestError(FRAME_LIMIT_MESSAGE)


def find_declared_names(cells: Iterable[str]) -> set[str]:
    """Return the normalized `cells` that declare a type. Their line is a header, and no row."""
    return {normalize_header(c) for c in cells if _TYPED_HEADER_PATTERN.fullmatch(c.strip())}


def declare_column_types(source: Source) -> tuple[Source, dict[str, str]]:
    """Remove `::TYPE` from the CSV headers of `source`, and return the schema that it states."""
    names, cells, schema = list(source.names), list(source.header_cells), {}
    for index, cell in enumerate(source.header_cells):
        if index in source.text_indexes and (match := _TYPED_HEADER_PATTERN.fullmatch(cell)):
            names[index], cells[index] = normalize_header(match[1]), match[1].strip()
            schema[names[index]] = match[2].upper()
    return replace(source, names=names, header_cells=cells), schema
