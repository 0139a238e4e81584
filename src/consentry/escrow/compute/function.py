"""Runs one contract function. The process is sandboxed, untrusted after `load` and used once."""

import io
import mmap
import os
import resource
import sys
import threading
import types
from collections.abc import Callable, Mapping, Sized
from numbers import Number
from queue import SimpleQueue
from typing import Any

import pyarrow

from consentry.columnar.arrow_exports import (
    check_inferred_column,
    find_polars_problems,
    find_relation_problems,
    normalize_array,
    normalize_frame,
)
from consentry.columnar.arrow_trees import has_period_type
from consentry.contracts.parameters import get_python_value
from consentry.escrow.compute.compaction import compact_batch
from consentry.ir.plan import RESULT_QUERY, Parameter
from consentry.model.functions import is_contract_function
from consentry.wire.contract import Function
from consentry.workers import sandbox
from consentry.workers.messages import FunctionOutcome

_MODULE_NAME = "contract_module"
# Bounds epoll watches, whose per-user kernel limit also applies to the node's event loop.
_DESCRIPTOR_COUNT_MAX = 64
_LIBRARY_THREAD_COUNT = 2

_function: Callable[[Any], object]


class _Context:
    def __init__(
        self,
        parameters: Mapping[str, Any],
        files: dict[str, io.FileIO],
        outcomes: SimpleQueue[FunctionOutcome],
    ) -> None:
        self.parameters = parameters
        self._files = files
        self._outcomes = outcomes

    def read(self, name: str = RESULT_QUERY) -> pyarrow.Table:
        if name not in self._files:
            self._outcomes.put(FunctionOutcome.READ_OUTSIDE_CONTRACT)
            threading.Event().wait()  # Until the node kills the process: there is nothing to catch
        data = mmap.mmap(self._files[name].fileno(), 0, access=mmap.ACCESS_READ)
        return pyarrow.ipc.open_stream(pyarrow.py_buffer(data)).read_all()


def prepare(memory_bytes: int, private_paths: list[str]) -> None:
    # Thread stacks count against `memory_bytes`, and a DuckDB instance starts 5 threads per core.
    # SLURM_CPUS_ON_NODE overrides the core count for every instance that the function opens.
    os.environ["SLURM_CPUS_ON_NODE"] = str(_LIBRARY_THREAD_COUNT)
    pyarrow.set_cpu_count(_LIBRARY_THREAD_COUNT)
    sandbox.limit_memory(memory_bytes)
    resource.setrlimit(resource.RLIMIT_FSIZE, (memory_bytes, memory_bytes))
    resource.setrlimit(resource.RLIMIT_NOFILE, (_DESCRIPTOR_COUNT_MAX, _DESCRIPTOR_COUNT_MAX))
    sandbox.enter_sandbox(None, private_paths)


def load(function: Function) -> str | None:
    """Run the module, and return a description of the error if that fails."""
    global _function
    module = sys.modules[_MODULE_NAME] = types.ModuleType(_MODULE_NAME)
    try:
        exec(compile(function.source, _MODULE_NAME, "exec"), module.__dict__)
        _function = getattr(module, function.name)
    except BaseException as error:
        return f"{type(error).__name__}: {error}"
    if not is_contract_function(_function):
        return f"{function.name} is not marked with @consentry.contract_function"
    return None


def run(
    parameters: tuple[Parameter, ...], files: dict[str, io.FileIO], output_file: io.FileIO
) -> FunctionOutcome:
    """Return the first outcome. The function runs on another thread, so a read can end the run."""
    outcomes: SimpleQueue[FunctionOutcome] = SimpleQueue()
    values = {parameter.name: get_python_value(parameter) for parameter in parameters}
    context = _Context(values, files, outcomes)
    threading.Thread(target=lambda: outcomes.put(_call_function(context, output_file))).start()
    return outcomes.get()


def _call_function(context: _Context, output_file: io.FileIO) -> FunctionOutcome:
    failure = FunctionOutcome.RAISED
    try:
        value = _function(context)
        failure = FunctionOutcome.INVALID_RETURN_VALUE
        table = _convert_to_table(value)
        with (
            open(output_file.fileno(), "wb", closefd=False) as sink,
            pyarrow.ipc.new_stream(sink, table.schema) as writer,
        ):
            for batch in table.to_batches():
                writer.write_batch(compact_batch(batch))
    except MemoryError:
        return FunctionOutcome.EXCEEDED_MEMORY
    except BaseException:
        return failure
    return FunctionOutcome.RETURNED


def _is_scalar(value: object) -> bool:
    return isinstance(value, str | bytes) or not isinstance(value, Sized)


def _check_columns(columns: dict[Any, Any]) -> None:
    """Arrow iterates over any value, and pairs the items of the columns by position."""
    for name, values in columns.items():
        is_unordered = isinstance(values, set | frozenset) and len(columns) > 1
        if is_unordered or isinstance(values, Mapping | str | bytes | bytearray):
            raise ValueError(
                f"column {name!r} is a {type(values).__name__}, not a list or an array"
            )
    if pandas := sys.modules.get("pandas"):
        indexes = [item.index for item in columns.values() if isinstance(item, pandas.Series)]
        labelled = [
            item
            for item in indexes
            if item.name is not None or not item.equals(pandas.RangeIndex(len(item)))
        ]
        if labelled and _is_comparable_to_default_index(labelled[0]):
            labelled = indexes
        if not all(item.equals(labelled[0]) for item in labelled):
            raise ValueError("the columns are pandas Series with different indexes")


def _is_comparable_to_default_index(index: Any) -> bool:
    """Return whether an unnamed index 0, 1, ... beside `index` may hold labels of the same kind."""
    if index.nlevels > 1:
        return False
    has_unnamed_numbers = index.name is None and any(isinstance(label, Number) for label in index)
    return has_unnamed_numbers or bool(index.isin(range(len(index))).all())


def _convert_to_table(value: Any) -> pyarrow.Table:
    table = _create_table(value)
    if any(map(has_period_type, table.schema)):
        raise ValueError("a column has pandas periods, which other readers show as integers")
    return table


def _create_table(value: Any) -> pyarrow.Table:
    if isinstance(value, dict) and all(map(_is_scalar, value.values())):
        value = [value]
    if isinstance(value, list):
        # `Table.from_pylist` would drop the keys that the first row lacks.
        names = dict.fromkeys(name for row in value for name in row.keys())  # noqa: SIM118
        value = {name: [row.get(name) for row in value] for name in names}
    if "pandas" in sys.modules and isinstance(value, sys.modules["pandas"].DataFrame):
        # A named index holds data, such as the keys of a `groupby`. An unnamed one does not.
        has_named_index = any(name is not None for name in value.index.names)
        value = normalize_frame(value.reset_index(drop=not has_named_index))
        table = pyarrow.Table.from_pandas(value, preserve_index=False)
    elif isinstance(value, dict):
        _check_columns(value)
        value = {name: normalize_array(values) for name, values in value.items()}
        table = pyarrow.table(value)
    else:
        return _export_frame(value)
    for (_, values), column in zip(value.items(), table.columns, strict=True):
        check_inferred_column(values, column)
    return table


def _export_frame(frame: Any) -> pyarrow.Table:
    table, problems = pyarrow.table(frame), {}
    polars, duckdb = sys.modules.get("polars"), sys.modules.get("duckdb")
    if polars and isinstance(frame, polars.DataFrame):
        problems = find_polars_problems(frame)
    elif duckdb and isinstance(frame, duckdb.DuckDBPyRelation):
        problems = find_relation_problems(table, frame.types)
    for index, problem in problems.items():
        raise ValueError(f"column {table.column_names[index]!r}: {problem}")
    return table
