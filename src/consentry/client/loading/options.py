"""The arguments and progress reports of a load."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

from consentry.model.errors import InvalidRequestError


@dataclass(frozen=True, kw_only=True)
class CsvOptions:
    """How to read text. Each default is taken from the file; an ambiguous file is an error."""

    delimiter: str | None = None
    encoding: str = "utf-8-sig"  # UTF-8, with or without a byte-order mark
    skip_lines: int | None = None  # Lines above the header
    skip_footer_lines: int | None = None  # Non-empty lines below the last row
    column_names: Sequence[str] = ()  # For a file that has no header
    decimal_separator: Literal[".", ","] | None = None
    date_format: str | None = None  # Such as "%d/%m/%Y"; a time of day may follow the date
    null_values: Sequence[str] = ()  # In addition to the empty field
    keep_subtotals: bool = False  # Load rows that hold the sum of the rows above them

    def __post_init__(self) -> None:
        if self.delimiter is not None and (len(self.delimiter) != 1 or self.delimiter in '"\r\n'):
            raise InvalidRequestError(f"delimiter={self.delimiter!r} is not a separator character")
        try:
            "".encode(self.encoding)
        except LookupError:
            raise InvalidRequestError(f"encoding={self.encoding!r} is unknown") from None
        if self.decimal_separator not in (None, ".", ","):
            raise InvalidRequestError(
                f"decimal_separator={self.decimal_separator!r} is neither '.' nor ','"
            )
        if self.skip_lines is not None and self.skip_lines < 0:
            raise InvalidRequestError(f"skip_lines={self.skip_lines} is negative")
        if self.skip_footer_lines is not None and self.skip_footer_lines < 0:
            raise InvalidRequestError(f"skip_footer_lines={self.skip_footer_lines} is negative")
        if isinstance(self.null_values, str) or isinstance(self.column_names, str):
            raise InvalidRequestError("null_values and column_names are lists of strings")


@dataclass(frozen=True)
class PostgresSource:
    """A table ("name" or "schema.name") or a query on the server at a `postgresql://` URI."""

    uri: str = field(repr=False)  # May contain a password
    table: str | None = None
    query: str | None = None

    def __post_init__(self) -> None:
        if (self.table is None) == (self.query is None):
            raise InvalidRequestError("a PostgreSQL source needs either a table or a query")


@dataclass(frozen=True)
class ColumnMapping:
    """Maps source columns to the table's. `rename` applies first; the others use the new names."""

    rename: Mapping[str, str]
    columns: Sequence[str]  # Empty: all
    schema: Mapping[str, str]  # DuckDB types; other columns keep or infer theirs
    time_zone: str | None = None  # Of the times that have no UTC offset
    derive: Mapping[str, str] = field(default_factory=dict)  # SQL expressions, by column


@dataclass(frozen=True)
class LoadProgress:
    """`completed` and `total` count rows, except bytes while a CSV file is being read."""

    stage: Literal["reading", "checking", "uploading"]
    completed: int = 0
    total: int | None = None


ProgressCallback = Callable[[LoadProgress], object]
