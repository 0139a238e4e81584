"""The common form of all sources: a DuckDB view that can be scanned more than once."""

import logging
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

import duckdb

from consentry.client.loading.options import CsvOptions, ProgressCallback
from consentry.client.loading.temporary_copy import TemporaryCopy
from consentry.model.errors import InvalidRequestError

SOURCE_VIEW = "source"

WarningCallback = Callable[[str], None]
log_warning: WarningCallback = logging.getLogger(__name__).warning


class EmptySourceError(InvalidRequestError):
    """The source has neither rows nor columns."""


@dataclass(frozen=True)
class Workspace:
    """The resources of one load."""

    connection: duckdb.DuckDBPyConnection
    directory: Path  # Private, and removed after the load
    report_progress: ProgressCallback
    copies: list[TemporaryCopy] = field(default_factory=list)  # Verified after the last part
    is_frame: bool = False  # See `frame_rules`
    report_warning: WarningCallback = log_warning

    def create_copy(self, name: str) -> TemporaryCopy:
        self.copies.append(
            copy := TemporaryCopy(self.directory / f"{len(self.copies) or ''}{name}")
        )
        return copy


def describe_row(row_index: int) -> str:
    return f"row {row_index + 1}"


@dataclass(frozen=True)
class Source:
    """Describes `view`, whose columns are named `c0`, `c1`, ... in the order of `names`."""

    names: list[str]
    text_options: CsvOptions = field(default_factory=CsvOptions)
    # Columns whose type is inferred from their text. Those of `decimal_indexes` are numbers.
    text_indexes: frozenset[int] = frozenset()
    decimal_indexes: frozenset[int] = frozenset()
    describe_position: Callable[[int], str] = describe_row
    problems: Mapping[int, str] = field(default_factory=dict)  # Why a column cannot be loaded
    view: str = SOURCE_VIEW
    # Raises an error that locates a value on which the view itself fails, if there is one.
    check_inputs: Callable[[], None] = lambda: None
    header_cells: Sequence[str] = ()  # The names as a CSV file spells them
    # For some of `decimal_indexes`, the digits that their type has before and after the point
    decimal_lengths: Mapping[int, tuple[int, int]] = field(default_factory=dict)
    json_number_indexes: frozenset[int] = frozenset()  # Those that are numbers in any JSON syntax
    valueless_indexes: frozenset[int] = frozenset()  # Their type is only a default of the source.
    is_stream: bool = False  # A data frame or an Arrow stream
    named_level_indexes: frozenset[int] = frozenset()  # The named levels of a pandas index
    non_date_indexes: frozenset[int] = frozenset()  # `date_format` does not describe them.
    ambiguous_date_indexes: frozenset[int] = frozenset()  # They may fit `date_format` by chance.

    def get_text_options(self, index: int) -> CsvOptions:
        """The user's options describe text, and not the numbers that are transported as text."""
        if index in self.non_date_indexes:
            return replace(self.text_options, date_format=None)
        return CsvOptions() if index in self.decimal_indexes else self.text_options


@contextmanager
def check_unchanged(path: Path) -> Iterator[None]:
    """Raise an error if the regular file at `path` is written or replaced during the body."""

    def get_version() -> tuple[int, ...]:
        if not path.is_file():
            return ()
        status = path.stat()
        return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns

    version = get_version()
    yield
    if get_version() != version:
        raise InvalidRequestError(f"{path} changed during the load. Nothing was loaded")


def normalize_header(name: str) -> str:
    """Turn a header such as "Account No." into `account_no`."""
    return re.sub(r"\W+", "_", re.sub(r"^\W+|\W+$", "", name.lower()))
