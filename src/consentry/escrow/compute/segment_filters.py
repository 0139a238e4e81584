"""Adds a job's fragments to its session. A lookup in a large one decodes only matching segments."""

from collections import Counter

from consentry.escrow.compute.session import Session
from consentry.escrow.compute.staged import ColumnKeys, create_relation_source
from consentry.model.thresholds import get_thresholds
from consentry.workers.interface import Relation
from consentry.workers.messages import ComputeRequest


def add_staged_sources(session: Session, request: ComputeRequest) -> None:
    row_counts: Counter[str] = Counter()
    for part in request.inputs:
        row_counts[part.fragment_name] += sum(item.row_count for item in part.data.segments)
    relations = [*map(Relation.from_fragment, request.plan.fragments), *request.relations]
    # A filter's source is smaller than its target, so it is added first.
    for relation in sorted(relations, key=lambda item: row_counts[item.name]):
        keys = _collect_keys(session, request, relation.name, row_counts)
        source = create_relation_source(
            relation, request.inputs, request.memory_bytes, session.prefetcher, keys=keys
        )
        session.add_source(relation.name, source, relation.columns)


def _collect_keys(
    session: Session, request: ComputeRequest, target_name: str, row_counts: Counter[str]
) -> ColumnKeys | None:
    target_row_count = row_counts[target_name]
    thresholds = get_thresholds()
    is_large = target_row_count >= thresholds.filtered_row_count_min
    for item in request.plan.segment_filters if is_large else ():
        row_count_min = (
            row_counts[item.source_fragment] * thresholds.filtered_rows_per_source_row_min
        )
        if item.target_fragment == target_name and row_count_min < target_row_count:
            keys = session.open_reader(item.keys_sql, is_lossless=True).read_all().column(0)
            if len(keys) * thresholds.filtered_rows_per_key_min <= target_row_count:
                return ColumnKeys(item.target_column, keys)
    return None
