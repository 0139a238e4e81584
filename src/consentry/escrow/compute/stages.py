"""Runs one task of a stage in the compute worker's sandbox, and writes its output by bucket."""

import io
from collections.abc import Iterator
from itertools import chain

import pyarrow

from consentry.escrow.compute.session import Batches, Session
from consentry.escrow.compute.staged import create_relation_source
from consentry.escrow.compute.worker import (
    add_reused_step,
    open_job_session,
    save_steps,
    verify_inputs_afterwards,
)
from consentry.ir.stages import TASK_INDEX_PARAMETER, StageInput, format_split_filter
from consentry.model.sql import quote_identifier
from consentry.streams.buckets import (
    check_engine_version,
    encode_buckets,
    format_bucket_query,
)
from consentry.streams.codec.integers import view_array, wrap_array
from consentry.streams.codec.segments import EncodedSegment
from consentry.workers import database
from consentry.workers.checksums import add_checksum, read_segment
from consentry.workers.encryption import write_fully
from consentry.workers.interface import BucketHash, Relation, StageTask
from consentry.workers.messages import BucketSegment, StepSummaries, TaskRequest, TaskShare

_MERGED_BYTES_MAX = 16 << 20


def compute_task(
    request: TaskRequest, target: io.FileIO
) -> tuple[list[BucketSegment], list[StepSummaries]]:
    """Write to `target` the output of each of the request's shares, which also save steps."""
    check_engine_version(request.task.engine_version)
    with verify_inputs_afterwards(request.job):
        return _compute_shares(request, target)


def _compute_shares(
    request: TaskRequest, target: io.FileIO
) -> tuple[list[BucketSegment], list[StepSummaries]]:
    outputs, summaries, offset = [], [], 0
    for share_index, share in enumerate(request.shares):
        values = {TASK_INDEX_PARAMETER: request.first_task_index + share_index}
        with open_job_session(request.job, [request.task.stage.traits], values) as session:
            session.copies_sources = request.task.stage.has_join_cycle
            for item, relation in zip(
                request.task.stage.inputs, request.job.relations, strict=True
            ):
                _add_input(session, request, item, relation, share)
            steps, targets = request.task.stage.steps, request.steps[share_index]
            summaries.append(save_steps(session, request.job, steps, targets))
            for bucket, (segment, data) in _iter_output(session, request):
                target.seek(offset)
                write_fully(target, data)
                outputs.append(BucketSegment(bucket, add_checksum(segment, data), offset))
                offset += segment.padded_byte_count
    return outputs, summaries


def concatenate_outputs(
    files: list[io.FileIO], outputs: list[list[BucketSegment]]
) -> list[BucketSegment]:
    """Append the other `files` to the first, and return all segments with their offsets in it."""
    target, segments = files[0], outputs[0]
    offset = sum(item.segment.padded_byte_count for item in segments)
    for file, items in zip(files[1:], outputs[1:], strict=True):
        for item in items:
            target.seek(offset)
            data = read_segment(file, item.segment, item.offset)
            write_fully(target, memoryview(data))
            segments.append(BucketSegment(item.bucket, item.segment, offset))
            offset += item.segment.padded_byte_count
    return segments


def _add_input(
    session: Session, request: TaskRequest, item: StageInput, relation: Relation, share: TaskShare
) -> None:
    segments = slice(None)
    if item.distribution == "split":
        segments = slice(share.split_index, None, share.split_count)
    elif item.is_divisible:
        segments = slice(share.division_index, None, share.division_count)
    for step in request.job.plan.reused_steps:  # Omits one of which this task has no piece
        if step.name == item.name:
            add_reused_step(session, request.job, step, segments)
            return
    source = create_relation_source(
        relation, request.job.inputs, request.job.memory_bytes, session.prefetcher, segments
    )
    task, predicates = request.task, []
    if item.hash_sql is not None and share.split_count > 1:
        predicates.append(format_split_filter(item.hash_sql, share.split_count, share.split_index))
    if buckets := task.input_buckets.get(item.name):
        bucket_sql = f"({item.hash_sql}) % {task.bucket_count}::UBIGINT"
        predicates.append(f"{bucket_sql} IN ({', '.join(map(str, buckets))})")
    if not predicates:
        session.add_source(item.name, source, relation.columns)
        return
    bucket_name = f"{item.name}_bucket"
    session.add_source(bucket_name, source, relation.columns)
    relation_sql = f"{quote_identifier(bucket_name)} AS {quote_identifier(item.name)}"
    session.add_view(item.name, f"FROM {relation_sql} WHERE {' AND '.join(predicates)}")


def _iter_output(session: Session, request: TaskRequest) -> Iterator[tuple[int, EncodedSegment]]:
    task, stage, bucket_hash = request.task, request.task.stage, None
    if stage.hash_sql is not None:
        bucket_hash = BucketHash(stage.hash_sql, task.bucket_count, task.engine_version)
    sql = f"SELECT {database.format_casts(stage.columns)} FROM (\n{stage.sql}\n)"
    sql = format_bucket_query(sql, bucket_hash)
    with session.open_reader(sql, stage.columns, is_lossless=True) as reader:
        level, batches = _merge_buckets(reader, task) if bucket_hash else (0, reader)
        first_piece = level * task.bucket_count if bucket_hash else task.first_bucket
        is_compressed = request.is_compressed and not task.is_local
        for index, segment in encode_buckets(batches, bucket_hash, is_compressed):
            yield first_piece + index, segment


def _merge_buckets(batches: Batches, task: StageTask) -> tuple[int, Batches]:
    """Return how often the bucket count was halved, and `batches` with those fewer buckets."""
    batches, buffered, byte_count = iter(batches), [], 0
    for batch in batches:
        buffered.append(batch)
        byte_count += batch.nbytes
        if byte_count > min(task.block_bytes * task.bucket_count // 2, _MERGED_BYTES_MAX):
            return 0, chain(buffered, batches)
    level, count = 0, task.bucket_count
    while count % 2 == 0 and byte_count <= task.block_bytes * count // 2:
        level, count = level + 1, count // 2

    def replace_buckets(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
        index = batch.num_columns - 1
        buckets = wrap_array(view_array(batch.column(index), "u1") % count, pyarrow.uint8())
        return batch.set_column(index, batch.field(index), buckets)

    return level, map(replace_buckets, buffered)
