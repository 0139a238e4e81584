"""Output conditions. A condition refuses the whole result; it never changes it."""

import json

import duckdb
import pyarrow

from consentry.escrow.compute.session import Batches, Session, translate_error
from consentry.escrow.store.result_format import ResultSink
from consentry.ir.graph import CheckGroups, CheckResult
from consentry.ir.plan import SqlTraits
from consentry.model.errors import RefusalReason, RefusedError
from consentry.model.sql import quote_literal
from consentry.planner.analysis.sql_traits import find_written_traits
from consentry.workers.messages import ObjectFile, ObjectSummary

_QUOTED_LENGTH_MAX = 5000
_GROUP_CHECK_TRAITS = SqlTraits(may_have_range_semi_join=True)


def run_group_check(session: Session, check: CheckGroups) -> None:
    size_min = check.size_min
    if check.sql is None:
        raise create_refusal(
            f"min_group_size={size_min} cannot be enforced, because "
            f"{check.query_name} is not in a safe form, or was planned without that limit"
        )
    (row,) = session.open_reader(check.sql, _GROUP_CHECK_TRAITS).read_all().to_pylist()
    size = row["size"]
    # One message for every cause, so that it says nothing about the values of a small group.
    if size is not None and size < size_min:
        raise create_refusal(
            f"a group has fewer than min_group_size={size_min} rows or subjects. The limit "
            "applies before HAVING and LIMIT, and does not count NULL values, sums of mostly zeros "
            "or the rows of the requester and recipients. Aggregate over larger groups, or set "
            "omit_small_groups: true"
        )
    if (row["repetition_count"] or 0) > 1:
        raise create_refusal(
            "a join repeats a row whose value the query aggregates, which gives that row a weight. "
            "Join on a unique key of the other table, or filter with IN (SELECT ...)"
        )


def check_postconditions(session: Session, check: CheckResult, row_count: int) -> None:
    """Check the relation `result`, which has `row_count` rows.

    One party's statement must disclose nothing about a result that another party refuses. So the
    row limit comes first, and the refusal is the same for each statement that is false or fails.
    """
    _check_row_count(check, row_count)
    if not all(_evaluate_postcondition(session, statement) for statement in check.statements):
        statements = " or ".join(map(repr, check.statements))[:_QUOTED_LENGTH_MAX]
        raise create_refusal(f"the postcondition {statements} does not hold")


def _evaluate_postcondition(session: Session, statement: str) -> bool:
    """Return whether `statement` returns at least one row, and only true."""
    row_count = true_count = 0
    try:
        (syntax,) = session.fetch_row(f"SELECT json_serialize_sql({quote_literal(statement)})")
        for batch in session.open_reader(statement, find_written_traits(json.loads(syntax))):
            row_count += batch.num_rows
            if batch.schema.types == [pyarrow.bool_()]:
                true_count += batch.column(0).true_count
    except (duckdb.Error, pyarrow.ArrowException, OSError) as error:
        if isinstance(translate_error(error, session.sources), RefusedError):
            return False
        raise
    return 0 < row_count == true_count


def _check_row_count(check: CheckResult, row_count: int) -> None:
    if check.row_count_max is not None and row_count > check.row_count_max:
        raise create_refusal(f"the result has more than max_result_rows={check.row_count_max} rows")


def write_result(
    schema: pyarrow.Schema, batches: Batches, check: CheckResult, target: ObjectFile
) -> ObjectSummary:
    sink = ResultSink(target)
    return sink.finish(write_stream(schema, batches, check, sink))


def write_stream(
    schema: pyarrow.Schema, batches: Batches, check: CheckResult, sink: ResultSink
) -> int:
    """Write `batches` under the fields of `schema`, and return their checked row count."""
    row_count = 0
    with pyarrow.ipc.new_stream(sink, schema) as writer:
        for batch in batches:
            row_count += batch.num_rows
            _check_row_count(check, row_count)
            writer.write_batch(pyarrow.RecordBatch.from_arrays(batch.columns, schema=schema))
    return row_count


def create_refusal(message: str) -> RefusedError:
    return RefusedError(RefusalReason.POSTCONDITION_FAILED, None, message)
