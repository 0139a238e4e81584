"""Runs a stage plan with the product's worker code, and forms its tasks at random."""

import os
import tempfile
from collections import defaultdict

from consentry.escrow.compute.stages import compute_task
from consentry.escrow.compute.task_shares import SHARE_COUNT_MAX, list_divisions
from consentry.owner.scan.evaluation import iter_bucket_segments
from consentry.owner.scans import create_bucket_hash
from consentry.wire.contract import Conditions
from consentry.workers import database
from consentry.workers.interface import Partition, Relation, Scan
from consentry.workers.messages import (
    BucketSegment,
    ComputeRequest,
    InputPart,
    ObjectFile,
    TaskRequest,
    group_by_bucket,
)
from tests.differential.datasets import OWNERS


class StageRunner:
    def __init__(self, stage_plan, parameters, files, random, saved_steps=None):
        """`saved_steps` has the pieces of each reused step."""
        self.step_pieces = defaultdict(list)  # Those that the stages save, by step name
        self._plan, self._parameters, self._files = stage_plan, parameters, files
        self._random = random
        self._bucket_count = random.choice([1, 2, 3, 5])
        self._pieces = defaultdict(list)  # By relation: (bucket, owner, data, first row id)
        self._fragments = {}
        self._saved_steps = {
            name: [(random.randrange(self._bucket_count), piece) for piece in pieces]
            for name, pieces in (saved_steps or {}).items()
        }

    def release_fragment(self, fragment, keys, layout, table_columns, parts_by_owner):
        database.set_lossless_export(True)  # As in a scanner
        self._fragments[fragment.name] = fragment
        version = self._plan.engine_version
        bucket_hash = create_bucket_hash(keys, layout, self._bucket_count, version)
        pieces = self._pieces[fragment.name]
        for owner in [fragment.owner] if fragment.owner else OWNERS:
            scan = Scan(
                fragment.spec, self._parameters, table_columns, parts_by_owner[owner], bucket_hash
            )
            file, items = self._create_file(), []
            for bucket, (segment, data) in iter_bucket_segments(scan, owner, owner == OWNERS[0]):
                items.append(BucketSegment(bucket, segment, file.tell()))
                file.write(bytes(data).ljust(segment.padded_byte_count, b"\0"))
            for bucket, data in group_by_bucket(file, items).items():
                pieces.append((bucket, owner, data, len(pieces) << 32))

    def run_stages(self):
        """Return the inputs and the relations of the final job."""
        for stage in self._plan.stages:
            buckets = list(range(1 if stage.is_single else self._bucket_count))
            while buckets:
                count = self._random.choice([1, 1, 2])
                self._run_task(stage, buckets[:count])
                del buckets[:count]
        names = [*self._plan.final_inputs, *(item.name for item in self._plan.final.fragments)]
        relations = tuple(self._get_relation(name, name) for name in self._plan.final_inputs)
        return [part for name in names for part in self._list_parts(name, name, None)], relations

    def _run_task(self, stage, buckets):
        saved_steps = {
            item.name: pieces
            for item in stage.inputs
            if (pieces := self._list_step_pieces(item, buckets))
        }
        job = ComputeRequest(
            task=stage,
            parameters=self._parameters,
            conditions=Conditions(),
            inputs=[
                part
                for item in stage.inputs
                for selected in [None if item.distribution == "broadcast" else buckets]
                for part in self._list_parts(item.source_name, item.name, selected)
            ],
            saved_steps=saved_steps,
            steps={},
            memory_bytes=1 << 30,
            relations=tuple(self._get_relation(i.source_name, i.name) for i in stage.inputs),
        )
        divisions = list_divisions(stage)[:3]
        (shares,) = self._random.choices(divisions, [24, 4, 1][: len(divisions)])
        task = Partition(buckets[0], self._bucket_count, self._plan.engine_version)
        steps = [{step.name: self._create_piece(step) for step in stage.steps} for _ in shares]
        first_index = buckets[0] * SHARE_COUNT_MAX
        request = TaskRequest(job, task, shares, first_index, buckets[0] == 0, steps)
        file = self._create_file()
        for bucket, data in group_by_bucket(file, compute_task(request, file)[0]).items():
            self._pieces[stage.name].append((bucket, "escrow", data, None))

    def _create_piece(self, step):
        self.step_pieces[step.name].append([ObjectFile(self._create_file(), os.urandom(32))])
        return self.step_pieces[step.name][-1]

    def _list_step_pieces(self, item, buckets):
        pieces = self._saved_steps.get(item.source_name, ())
        return [piece for b, piece in pieces if item.distribution == "broadcast" or b in buckets]

    def _list_parts(self, source_name, name, buckets):
        return [
            InputPart(name, *piece)
            for bucket, *piece in self._pieces[source_name]
            if buckets is None or bucket in buckets
        ]

    def _get_relation(self, source_name, name):
        if source_name in self._fragments:
            return Relation.from_fragment(self._fragments[source_name], name)
        for item in self._plan.loads:
            if item.name == source_name:
                return Relation(name, item.columns, step_sql=item.sql)
        stage = next(item for item in self._plan.stages if item.name == source_name)
        return Relation(name, stage.columns)

    def _create_file(self):
        return self._files.enter_context(tempfile.TemporaryFile(buffering=0))
