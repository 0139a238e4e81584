"""Adds a job's inputs to its session. A lookup in a large one decodes only matching segments."""

from collections import Counter

from consentry.escrow.compute.attachments import add_attachment
from consentry.escrow.compute.session import Session
from consentry.escrow.compute.staged import ColumnKeys, create_relation_source
from consentry.escrow.store.step_format import open_saved_step
from consentry.ir.graph import TaskInput
from consentry.ir.stages import format_split_filter
from consentry.model.sql import quote_identifier
from consentry.model.thresholds import get_thresholds
from consentry.workers.interface import Partition
from consentry.workers.messages import ComputeRequest, TaskShare


def add_inputs(
    session: Session, request: ComputeRequest, partition: Partition | None, share: TaskShare
) -> None:
    """Add the rows of each input that belong to `share` of `partition`."""
    if request.attached is not None:
        add_attachment(session, request, *request.relations)
        return
    row_counts: Counter[str] = Counter()
    for part in request.inputs:
        row_counts[part.fragment_name] += sum(item.row_count for item in part.data.segments)
    inputs = zip(request.task.inputs, request.relations, strict=True)
    # A filter's source is smaller than its target, so it is added first.
    for item, relation in sorted(inputs, key=lambda pair: row_counts[pair[0].name]):
        segments, rows_name = _select_segments(item, share), f"{item.name}_input"
        if (pieces := request.saved_steps.get(item.name)) is not None:
            session.add_source(rows_name, open_saved_step(pieces, session.prefetcher, segments))
            rows_sql = f"WITH saved_step AS (FROM {quote_identifier(rows_name)})"
            session.add_view(item.name, f"{rows_sql} SELECT * FROM (\n{relation.step_sql}\n)")
            continue
        keys = _collect_keys(session, request, item.name, row_counts)
        source = create_relation_source(
            relation, request.inputs, request.memory_bytes, session.prefetcher, segments, keys
        )
        predicates = _list_predicates(item, partition, share)
        session.add_source(rows_name if predicates else item.name, source, relation.columns)
        if predicates:
            rows_sql = f"{quote_identifier(rows_name)} AS {quote_identifier(item.name)}"
            session.add_view(item.name, f"FROM {rows_sql} WHERE {' AND '.join(predicates)}")


def _select_segments(item: TaskInput, share: TaskShare) -> slice:
    if item.distribution == "split":
        return slice(share.split_index, None, share.split_count)
    if item.is_divisible:
        return slice(share.division_index, None, share.division_count)
    return slice(None)


def _list_predicates(item: TaskInput, partition: Partition | None, share: TaskShare) -> list[str]:
    predicates = []
    if item.hash_sql is not None and share.split_count > 1:
        predicates.append(format_split_filter(item.hash_sql, share.split_count, share.split_index))
    if partition is not None and (buckets := partition.input_buckets.get(item.name)):
        bucket_sql = f"({item.hash_sql}) % {partition.bucket_count}::UBIGINT"
        predicates.append(f"{bucket_sql} IN ({', '.join(map(str, buckets))})")
    return predicates


def _collect_keys(
    session: Session, request: ComputeRequest, target_name: str, row_counts: Counter[str]
) -> ColumnKeys | None:
    target_row_count = row_counts[target_name]
    thresholds = get_thresholds()
    is_large = target_row_count >= thresholds.filtered_row_count_min
    for item in request.task.segment_filters if is_large else ():
        row_count_min = (
            row_counts[item.source_fragment] * thresholds.filtered_rows_per_source_row_min
        )
        if item.target_fragment == target_name and row_count_min < target_row_count:
            keys = session.open_reader(item.keys_sql, is_lossless=True).read_all().column(0)
            if len(keys) * thresholds.filtered_rows_per_key_min <= target_row_count:
                return ColumnKeys(item.target_column, keys)
    return None
