"""Output conditions. A condition refuses the whole result; it never changes it."""

from collections.abc import Iterable

import duckdb
import pyarrow

from consentry.escrow.compute.session import Batches, Session, translate_error
from consentry.escrow.store.result_format import ResultSink
from consentry.ir.plan import GROUP_SIZE, Query
from consentry.model.errors import RefusalReason, RefusedError
from consentry.model.sql import quote_identifier
from consentry.wire.contract import Conditions
from consentry.workers.messages import ObjectFile, ObjectSummary

_QUOTED_LENGTH_MAX = 5000


def run_group_checks(session: Session, queries: Iterable[Query], conditions: Conditions) -> None:
    """Enforce the owners' `min_group_size`. This must precede all other SQL of the contract."""
    if conditions.min_group_size is None or conditions.allows_single_values:
        return
    for query in queries:
        for sql in query.group_checks:
            _run_group_check(session, sql, conditions.min_group_size, conditions.strict_groups)


def check_group_size(session: Session, query: Query, conditions: Conditions) -> str:
    """Return the SQL that reads the checked output of `query`, after `run_group_checks`."""
    if conditions.min_group_size is None or conditions.allows_single_values or query.group_checks:
        return query.sql
    output_sql = query.sql
    # Without a measurement, every output row is a group of 1.
    sql = query.group_size_sql or f"SELECT 1 FROM (\n{query.sql}\n) LIMIT 1"
    if query.measured_sql is not None:
        name = f"_measured_{query.name}"
        session.create_table(name, query.measured_sql)
        sql = f"SELECT min({GROUP_SIZE}) FROM {quote_identifier(name)}"
        columns = (f"#{i} AS {quote_identifier(c.name)}" for i, c in enumerate(query.columns, 1))
        output_sql = f"SELECT {', '.join(columns)} FROM {quote_identifier(name)}"
    sizes = session.open_reader(sql).read_all().column(0).to_pylist()
    if any(size is not None and size < conditions.min_group_size for size in sizes):
        raise _create_refusal(
            f"an output row is based on fewer than min_group_size={conditions.min_group_size} "
            "rows or subjects; aggregate over larger groups"
        )
    return output_sql


def _run_group_check(session: Session, sql: str, size_min: int, is_strict: bool) -> None:
    (row,) = session.open_reader(sql).read_all().to_pylist()
    size = row["strict_size" if is_strict else "size"]
    # One message for every cause, so that it says nothing about the values of a small group.
    if size is not None and size < size_min:
        raise _create_refusal(
            f"a group has fewer than min_group_size={size_min} rows or subjects before HAVING and "
            "LIMIT. NULL values, sums of mostly zeros and the rows of the requester and recipients "
            "do not count. Aggregate over larger groups, or set omit_small_groups: true"
        )
    if is_strict and (row["repetition_count"] or 0) > 1:
        raise _create_refusal(
            "a join repeats a row whose value the query aggregates, which gives that row a weight. "
            "Join on a unique key of the other table, or filter with IN (SELECT ...)"
        )


def check_postconditions(session: Session, conditions: Conditions, row_count: int) -> None:
    """Check the relation `result`, which has `row_count` rows.

    One party's statement must disclose nothing about a result that another party refuses. So the
    row limit comes first, and the refusal is the same for each statement that is false or fails.
    """
    _check_row_count(conditions, row_count)
    if not all(_evaluate_postcondition(session, statement) for statement in conditions.post):
        statements = " or ".join(map(repr, conditions.post))[:_QUOTED_LENGTH_MAX]
        raise _create_refusal(f"the postcondition {statements} does not hold")


def _evaluate_postcondition(session: Session, statement: str) -> bool:
    """Return whether `statement` returns at least one row, and only true."""
    row_count = true_count = 0
    try:
        for batch in session.open_reader(statement):
            row_count += batch.num_rows
            if batch.schema.types == [pyarrow.bool_()]:
                true_count += batch.column(0).true_count
    except (duckdb.Error, pyarrow.ArrowException, OSError) as error:
        if isinstance(translate_error(error, session.sources), RefusedError):
            return False
        raise
    return 0 < row_count == true_count


def _check_row_count(conditions: Conditions, row_count: int) -> None:
    if conditions.max_result_rows is not None and row_count > conditions.max_result_rows:
        raise _create_refusal(
            f"the result has more than max_result_rows={conditions.max_result_rows} rows"
        )


def write_result(
    schema: pyarrow.Schema, batches: Batches, conditions: Conditions, target: ObjectFile
) -> ObjectSummary:
    """Encrypt `batches` under the fields of `schema`. Stop as soon as there are too many rows."""
    sink = ResultSink(target)
    row_count = 0
    with pyarrow.ipc.new_stream(sink, schema) as writer:
        for batch in batches:
            row_count += batch.num_rows
            _check_row_count(conditions, row_count)
            writer.write_batch(pyarrow.RecordBatch.from_arrays(batch.columns, schema=schema))
    return sink.finish(row_count)


def _create_refusal(message: str) -> RefusedError:
    return RefusedError(RefusalReason.POSTCONDITION_FAILED, None, message)
