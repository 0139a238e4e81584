"""A cursor: submits one statement at a time, and holds its complete result."""

import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, islice
from secrets import token_hex
from typing import TYPE_CHECKING, Any, NamedTuple, Self

import pyarrow
import pyarrow.compute
from pyarrow import types

from consentry.client.blocking import Run
from consentry.client.frames import convert_to_polars
from consentry.client.session import DEFAULT_TIMEOUT_SECONDS, RESPONSE_GRACE_SECONDS
from consentry.columnar.arrow_trees import iter_arrays
from consentry.dbapi.errors import (
    DataError,
    InterfaceError,
    NotSupportedError,
    OperationalError,
    ProgrammingError,
    translate_errors,
)
from consentry.dbapi.polars_support import register_with_polars
from consentry.dbapi.types import TypeCode
from consentry.model.sql import split_at_token

if TYPE_CHECKING:
    from consentry.dbapi.connection import Connection

Row = tuple[Any, ...]
Parameters = Mapping[str, Any] | Sequence[Any] | None

_CONVERTED_ROW_COUNT = 8192  # At a time
_MICROSECONDS_PER_DAY = 86_400_000_000
_INFINITE_TIMESTAMP = 2**63 - 1


class ColumnDescription(NamedTuple):
    name: str
    type_code: TypeCode
    display_size: None = None
    internal_size: None = None
    precision: int | None = None
    scale: int | None = None
    null_ok: bool = True


class Cursor:
    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.arraysize = 1
        self.run: Run | None = None  # Of the latest statement
        self._table: pyarrow.Table | None = None
        self._rows: Iterator[Row] = iter(())
        self._is_closed = False
        register_with_polars()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Row]:
        self._get_table()
        return self._rows

    @property
    def description(self) -> list[ColumnDescription] | None:
        return None if self._table is None else list(map(_describe_column, self._table.schema))

    @property
    def rowcount(self) -> int:
        return -1 if self._table is None else len(self._table)

    def close(self) -> None:
        self._table, self._rows, self._is_closed = None, iter(()), True

    def execute(self, operation: str, parameters: Parameters = None) -> Self:
        """Propose `operation`, and wait for its result. A timeout or an interrupt cancels it."""
        self._check_open()
        self.run = self._table = None
        fields, timeout_seconds = self.connection.fields, self.connection.timeout_seconds
        sql, values = _name_parameters(operation, parameters)
        contract = {**fields, "sql": sql, "parameters": {**fields.get("parameters", {}), **values}}
        with translate_errors():
            table = self._run_contract(contract, timeout_seconds)
        self._table = table
        batches = table.to_batches(_CONVERTED_ROW_COUNT)
        self._rows = chain.from_iterable(map(self._convert_batch, batches))
        return self

    def _run_contract(
        self, contract: dict[str, Any], timeout_seconds: float | None
    ) -> pyarrow.Table:
        client, key, started_at = self.connection.get_client(), token_hex(16), time.monotonic()
        limit = None if timeout_seconds is None else timeout_seconds + RESPONSE_GRACE_SECONDS
        try:
            self.run = client.submit(contract, key, limit)
            if timeout_seconds is None:
                return self.run.fetch_result()
            return self.run.fetch_result(max(started_at + timeout_seconds - time.monotonic(), 0))
        except (TimeoutError, KeyboardInterrupt) as error:
            run = self.run
            self.connection.cancel_run(run, key)
            if isinstance(error, KeyboardInterrupt):
                raise
            if run is None:
                raise OperationalError(
                    f"the submission has no answer: {error}. If its run appears in the next "
                    f"{DEFAULT_TIMEOUT_SECONDS:.0f} s, this process cancels it"
                ) from error
            raise OperationalError(
                f"no result within timeout_seconds={timeout_seconds}; run {run.run_id} is "
                f"{run.status.current_state}"
            ) from error

    def executemany(self, operation: str, seq_of_parameters: Iterable[Parameters]) -> None:
        raise NotSupportedError("executemany would discard the results; call execute for each")

    def fetchone(self) -> Row | None:
        return next(iter(self), None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return list(islice(self, self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        return list(self)

    def fetch_arrow_table(self) -> pyarrow.Table:
        """Return the whole result, including the rows that were already fetched."""
        return self._get_table()

    def _fetch_polars_frames(self, row_count: int | None = None) -> Iterable[Any]:
        """Return the result for `polars.read_database`, in frames of `row_count` rows."""
        with translate_errors():
            frame = convert_to_polars(self._get_table())
        return frame.iter_slices(row_count) if row_count else [frame]

    def setinputsizes(self, sizes: object) -> None:
        """Has no effect, as PEP 249 allows."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Has no effect, as PEP 249 allows."""

    def _check_open(self) -> None:
        self.connection.get_client()
        if self._is_closed:
            raise InterfaceError("the cursor is closed")

    def _get_table(self) -> pyarrow.Table:
        self._check_open()
        if self._table is None:
            raise ProgrammingError("the cursor has no result; call execute first")
        return self._table

    def _convert_batch(self, batch: pyarrow.RecordBatch) -> Iterator[Row]:
        columns = []
        for name, column in zip(batch.column_names, batch.columns, strict=True):
            try:
                _check_times(column)
                columns.append(column.to_pylist())
            except (OverflowError, ValueError) as error:
                self._table = None  # A later fetch must not look like the end of the result.
                raise DataError(
                    f"Python cannot hold a value of column {name!r} of type {column.type}; cast it "
                    f"in the SQL, or use cursor.run.fetch_result(): {error}"
                ) from error
        return zip(*columns, strict=True)


def _check_times(column: pyarrow.Array) -> None:
    """Raise `ValueError` for the times that `to_pylist` would silently change."""
    for array in iter_arrays(column):
        if types.is_union(array.type):
            for index in range(array.type.num_fields):
                _check_times(array.field(index))
        elif types.is_time64(array.type):
            microseconds = array.cast(pyarrow.time64("us")).cast("int64")  # Raises for nanoseconds
            if pyarrow.compute.max(microseconds).as_py() == _MICROSECONDS_PER_DAY:
                raise ValueError("a time is 24:00:00")
        elif types.is_timestamp(array.type) and array.type.unit == "ns":
            extremes = pyarrow.compute.min_max(array.cast("int64")).as_py().values()
            if any(abs(value or 0) >= _INFINITE_TIMESTAMP for value in extremes):
                raise ValueError("a timestamp is infinite")


def _name_parameters(sql: str, parameters: Parameters) -> tuple[str, Mapping[str, Any]]:
    """Replace each `?` by `$p1`, `$p2` and so on, since a contract's parameters have names."""
    if isinstance(parameters, Mapping):
        return sql, parameters
    if isinstance(parameters, str | bytes):
        raise ProgrammingError("parameters must be a sequence or a mapping, not text")
    items = () if parameters is None else parameters
    values = {f"p{number}": value for number, value in enumerate(items, 1)}
    start, *others = split_at_token(sql, "?")
    if len(others) != len(values):
        raise ProgrammingError(
            f"the statement has {len(others)} '?' placeholder(s), but got {len(values)} value(s)"
        )
    texts = (f" ${name} {text}" for name, text in zip(values, others, strict=True))
    return start + "".join(texts), values


def _describe_column(field: pyarrow.Field) -> ColumnDescription:
    precision, scale = getattr(field.type, "precision", None), getattr(field.type, "scale", None)
    return ColumnDescription(field.name, TypeCode(field.type), precision=precision, scale=scale)
