"""Runs the SQL of jobs, one at a time, in a sandbox that receives its inputs as descriptors."""

import contextlib
import io
import mmap
from collections.abc import Iterator
from itertools import chain
from pathlib import Path

import pyarrow

from consentry.columnar.validation import validate_batch
from consentry.escrow.compute.conditions import (
    check_postconditions,
    run_group_check,
    write_result,
)
from consentry.escrow.compute.field_metadata import remove_metadata, rename_fields
from consentry.escrow.compute.inputs import add_inputs
from consentry.escrow.compute.partitions import (
    WHOLE_RESULT,
    write_query_partitions,
    write_table_partitions,
)
from consentry.escrow.compute.relations import create_table_source
from consentry.escrow.compute.session import Session, open_session
from consentry.escrow.store.step_format import open_saved_step, write_saved_step
from consentry.ir.graph import CheckGroups, CheckResult
from consentry.ir.plan import (
    EAGER_REWRITES,
    JOIN_KEY_COUNT_MAX,
    MIN_GROUP_SIZE_PARAMETER,
    RESULT_QUERY,
    Query,
    Step,
)
from consentry.ir.stages import TASK_INDEX_PARAMETER
from consentry.model.errors import RefusalReason, RefusedError
from consentry.model.sql import deduplicate_names
from consentry.model.thresholds import get_thresholds
from consentry.streams.codec.segments import open_untrusted_stream
from consentry.streams.codec.value_checks import check_values
from consentry.streams.key_lists import create_join_keys, format_key_list_sql
from consentry.wire.contract import MIN_RESULT_GROUP_SIZE_PARAMETER
from consentry.workers import database, sandbox
from consentry.workers.checksums import ChecksumWriter, verify_segments
from consentry.workers.interface import JOIN_KEY_BYTES_MAX, JoinKeys, Partition
from consentry.workers.messages import (
    ComputeRequest,
    ObjectFile,
    ObjectSummary,
    Segment,
    SegmentFile,
    StepSummaries,
    TaskShare,
)

_ROWS_PER_THREAD = 250_000
_STEP_BYTES_PER_INPUT_ROW = 64
_SAVED_STEP_BYTES_PER_ROW = 16
_MEMORY_BYTES_PER_THREAD = 64 << 20
_WHOLE_TASK = TaskShare()
_KEY_SIZE_SQL = "SELECT count(*), coalesce(sum(strlen(key::VARCHAR)), 0) FROM keys"

_thread_count_max: int
_spill_directory: Path


def prepare(spill_directory: str, thread_count: int, private_paths: list[str]) -> None:
    global _thread_count_max, _spill_directory
    _spill_directory = Path(spill_directory)
    _thread_count_max = thread_count
    database.restrict_database(spill_directory, [])
    sandbox.enter_sandbox(spill_directory, private_paths)


def compute_result(
    request: ComputeRequest, target: ObjectFile
) -> tuple[ObjectSummary, StepSummaries]:
    """Return the summaries of the result and of the saved steps."""
    query = _get_result_query(request)
    with verify_inputs_afterwards(request), open_task(request) as (session, steps):
        sql, check = query.sql, request.result_check
        names = [column.name for column in query.columns]
        if check.partitioning is not None:
            _store_query(session, query, WHOLE_RESULT)
            return write_query_partitions(session, query.columns, check, target), steps
        if check.statements:
            _store_query(session, query, "result")
            (row_count,) = session.fetch_row("SELECT count(*) FROM result")
            check_postconditions(session, check, row_count)
            sql = "FROM result"
        with session.export_query(sql, query.columns, query.traits) as (schema, batches):
            return write_result(rename_fields(schema, names), batches, check, target), steps


def _store_query(session: Session, query: Query, table_name: str) -> None:
    """Leave only the output of `query` in `session`."""
    names = deduplicate_names([column.name for column in query.columns])
    session.create_table(table_name, query.sql, query.traits, names)
    session.drop_relations_except(table_name)


def collect_keys(request: ComputeRequest) -> JoinKeys | None:
    with verify_inputs_afterwards(request), open_task(request) as (session, _):
        query = _get_result_query(request)
        session.create_table("keys", query.sql, query.traits)
        key_count, byte_count = session.fetch_row(_KEY_SIZE_SQL)
        if key_count > JOIN_KEY_COUNT_MAX or byte_count > JOIN_KEY_BYTES_MAX:
            return None
        return create_join_keys(*session.fetch_row(format_key_list_sql("FROM keys")))


def export_queries(
    request: ComputeRequest, files: dict[str, io.FileIO]
) -> tuple[dict[str, Segment], StepSummaries]:
    """Write each query's output for a contract function, as an Arrow IPC stream."""
    writers = {name: ChecksumWriter(file) for name, file in files.items()}
    with verify_inputs_afterwards(request), open_task(request) as (session, steps):
        for query in request.task.queries:
            with (
                session.export_query(query.sql, query.columns, query.traits) as (schema, batches),
                io.BufferedWriter(writers[query.name]) as sink,
                pyarrow.ipc.new_stream(sink, schema) as writer,
            ):
                for batch in batches:
                    writer.write_batch(batch)
        return {name: item.create_segment() for name, item in writers.items()}, steps


def store_function_output(
    file: io.FileIO, check: CheckResult, memory_bytes: int, target: ObjectFile
) -> ObjectSummary:
    """Validate what a function wrote, check the conditions on it, and encrypt it."""
    try:
        data = pyarrow.py_buffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        reader = open_untrusted_stream(data)
        batches = list(reader)
        for batch in batches:
            validate_batch(batch)
            for column in batch.columns:
                check_values(column)
    except (ValueError, OSError, pyarrow.ArrowException):
        raise RefusedError(
            RefusalReason.EXECUTION_FAILED, None, "the function's output is not valid Arrow"
        ) from None
    schema = pyarrow.schema(map(remove_metadata, reader.schema))
    with open_session({}, 1, memory_bytes) as session:
        if check.statements or check.partitioning:
            table = pyarrow.Table.from_batches(batches, reader.schema)
            table = pyarrow.Table.from_arrays(table.columns, schema=schema)
            if check.partitioning:
                return write_table_partitions(session, table, check, target)
            table = table.rename_columns(deduplicate_names(schema.names))
            session.add_source("result", create_table_source(table))
            check_postconditions(session, check, table.num_rows)
        return write_result(schema, batches, check, target)


@contextlib.contextmanager
def verify_inputs_afterwards(request: ComputeRequest) -> Iterator[None]:
    """Replace the body's result or error by `CorruptFileError` if a staged input is corrupt.

    An earlier check would not do: the kernel may read a mapped page from the disk at any time.
    """
    try:
        yield
    finally:
        verify_files([part.data for part in request.inputs])


def verify_files(files: list[SegmentFile]) -> None:
    for data in files:
        verify_segments(data)


def _get_result_query(request: ComputeRequest) -> Query:
    return next(query for query in request.task.queries if query.name == RESULT_QUERY)


@contextlib.contextmanager
def open_task(
    request: ComputeRequest,
    partition: Partition | None = None,
    share: TaskShare = _WHOLE_TASK,
    task_index: int = 0,
) -> Iterator[tuple[Session, StepSummaries]]:
    """Yield a session that has the inputs of the request's task, and has run its prelude."""
    task, summaries = request.task, {}
    parameters = database.get_parameter_values(request.parameters) | {
        MIN_GROUP_SIZE_PARAMETER: request.conditions.min_group_size or 1,
        MIN_RESULT_GROUP_SIZE_PARAMETER: request.conditions.min_result_group_size,
        TASK_INDEX_PARAMETER: task_index,
    }
    thread_count = _choose_thread_count(_estimate_row_count(request), request.memory_bytes)
    thread_count = min(thread_count, request.thread_count_max or thread_count)
    steps = [item.step for item in task.prelude if not isinstance(item, CheckGroups)]
    traits = [query.traits for query in task.queries] + [step.traits for step in steps]
    if any(item.has_positional_join for item in traits):
        thread_count = 1  # Several threads interleave the branches of a union on its left side
    # DuckDB hashes the table that a recursion joins, and cannot spill that. So the retry after an
    # out-of-memory error hashes the working table instead, and scans the other in each iteration.
    is_retry = task.is_single and request.thread_count_max == 1
    has_recursion = any(item.has_generated_recursion for item in traits)
    with (
        database.disable_optimizers("build_side_probe_side" if has_recursion and is_retry else ""),
        database.disable_optimizers(EAGER_REWRITES if request.avoids_eager_rewrites else ""),
        open_session(parameters, thread_count, request.memory_bytes) as session,
    ):
        session.has_small_batches = request.has_small_batches
        session.copies_sources = any(query.has_join_cycle for query in task.queries)
        add_inputs(session, request, partition, share)
        for item in task.prelude:
            if isinstance(item, CheckGroups):
                run_group_check(session, item)
            else:
                summaries[item.name] = _save_step(session, request, item.step)
        yield session, summaries
    # After a failure the node kills this worker and deletes the directory.
    for path in _spill_directory.iterdir():
        path.unlink()


def _save_step(session: Session, request: ComputeRequest, step: Step) -> list[ObjectSummary]:
    """Write `step` to its step files, and add it to `session`."""
    step_files = request.steps[step.name]
    expected_bytes = _estimate_row_count(request) * _STEP_BYTES_PER_INPUT_ROW
    reader = session.open_reader(step.sql, step.traits, step.columns, is_lossless=True)
    summaries = write_saved_step(reader, step_files, session.executor, expected_bytes)
    session.add_source(step.name, open_saved_step([step_files], session.prefetcher), step.columns)
    return summaries


def _estimate_row_count(request: ComputeRequest) -> int:
    row_count = sum(segment.row_count for part in request.inputs for segment in part.data.segments)
    for step_files in chain(*request.saved_steps.values()):
        row_count += (
            sum(step_file.byte_count for step_file in step_files) // _SAVED_STEP_BYTES_PER_ROW
        )
    return row_count


def _choose_thread_count(row_count: int, memory_bytes: int) -> int:
    if row_count < get_thresholds().single_thread_row_count_max:
        return 1  # With a second thread, such jobs use more CPU time and finish later
    # A power of two, because a change of the thread count restarts DuckDB's threads.
    thread_count = 2 << (row_count // (2 * _ROWS_PER_THREAD)).bit_length()
    memory_limit = max(1, memory_bytes // _MEMORY_BYTES_PER_THREAD)
    return min(thread_count, memory_limit, _thread_count_max)
