"""Runs contracts through the product's planner and worker code, without nodes or sockets."""

import hashlib
import json
import os
import tempfile
from contextlib import ExitStack
from functools import lru_cache
from itertools import count
from random import Random

import pyarrow
from msgspec.structs import replace

from consentry.contracts.description import is_data_failure
from consentry.contracts.parameters import create_parameters
from consentry.escrow.compute import worker as compute
from consentry.escrow.compute.runner import may_fail_in_rewrite
from consentry.ir.graph import (
    CheckKeys,
    SendKeys,
)
from consentry.ir.plan import (
    FormRequest,
    GroupGuard,
    PlanRequest,
    ReuseCandidate,
    ReuseRequest,
    TableSchema,
)
from consentry.ir.stages import StepSize
from consentry.model.errors import RefusedError
from consentry.owner.scan.evaluation import collect_keys, iter_segments
from consentry.planner import api
from consentry.planner.task_graph import add_stages, create_graph
from consentry.protocol.constraints import Constraints
from consentry.protocol.graphs import verify_graph
from consentry.wire.contract import Conditions
from consentry.wire.flows import create_flows
from consentry.workers import database
from consentry.workers.encryption import ObjectReader
from consentry.workers.interface import JoinKeys, Scan
from consentry.workers.messages import ComputeRequest, InputPart, ObjectFile, SegmentFile
from tests.differential.datasets import OWNERS
from tests.differential.flows import Flow, Run
from tests.differential.reference import is_value_error
from tests.differential.stages import StageRunner
from tests.support.engine import create_part_files, describe_part
from tests.support.planner.shapes import ShapeCache
from tests.support.planner.stage_execution import plan_stages
from tests.support.task_graphs import create_key_plan, describe_job
from tests.support.thresholds import override_thresholds

_MEMORY_BYTES = 1 << 30
_FRAGMENT_BYTE_COUNTS = ([1 << 34], [1 << 34, 1 << 29, 1 << 22, 1 << 10])  # One list per plan
# A node memoizes these too.
_find_tables = lru_cache(api.find_tables)
_create_plan = lru_cache(lambda request: ShapeCache().plan_request(request)[0])


class InProcessTarget:
    """Each `run_*` method returns a list of runs, which is empty if the mode does not apply."""

    is_scaled = False
    flow_check_period = 8

    def __init__(self, directory):
        compute._spill_directory, compute._thread_count_max = directory / "spill", 2
        compute._spill_directory.mkdir()
        override_thresholds(single_thread_row_count_max=5000)  # The large tables get two threads.
        self._parts, self._columns = {}, {}
        self._files = ExitStack()

    def load_table(self, table, paths):
        self._parts[table] = {owner: create_part_files(*paths[owner]) for owner in OWNERS}
        self._columns[table] = describe_table(paths)

    def drop_table(self, table):
        del self._parts[table], self._columns[table]

    def run_plain(self, statement, min_group_size=None):
        request, parameters = self._create_request(statement)
        if min_group_size:
            tables = tuple((table.owner, table.table) for table in request.tables)
            uncounted_members = tuple(OWNERS[: len(statement.sql) % 3])
            request = replace(request, group_guard=GroupGuard(tables, uncounted_members))
            api.find_aggregation_violation(
                FormRequest(request, parameters, tables, uncounted_members)
            )
        api.run_checks(api.find_draft_checks(request).constants, parameters)
        plan = _create_plan(request)
        flows, constraints = create_flows(plan), Constraints(Conditions(None, min_group_size))
        verify_graph(create_graph(plan, flows, constraints), flows, constraints)
        if plan.checked_parameters:
            api.check_parameter_values(request, parameters)
        with self._files:
            inputs, releases = self._release_fragments(
                plan.fragments, parameters, bool(min_group_size)
            )
            conditions = Conditions(min_group_size=min_group_size)
            table = self._compute_result(
                _create_job(plan, parameters, inputs, conditions=conditions)
            )
        flows = [
            Flow(owner, fragment.table, fragment.source_columns, fragment.row_filter)
            for owner in OWNERS
            for fragment in plan.get_fragments(owner)
        ]
        return [Run(table, flows, releases)]

    def list_filter_terms(self, statement, owner):
        """Return the terms of each filter that `owner` approves, with its table."""
        fragments = _create_plan(self._create_request(statement)[0]).get_fragments(owner)
        return [
            (item.table, [term.operand_text for term in item.spec.stated_terms])
            for item in fragments
        ]

    def trace_flows(self, statement):
        """Return a plain run that has its flows and releases."""
        return self.run_plain(statement)[0]

    def run_partitioned(self, statement):
        """Plan for arbitrary sizes, so that small tables get the stages of large ones."""
        request, parameters = self._create_request(statement)
        plan, random, runs = _create_plan(request), Random(statement.sql), []
        for byte_counts in _FRAGMENT_BYTE_COUNTS:
            sizes = {fragment: random.choice(byte_counts) for fragment in plan.fragments}
            memory_bytes = len(runs) % 2 << 50
            stage_plan = plan_stages(request, plan, sizes.get, memory_bytes=memory_bytes)
            if stage_plan is None:
                continue
            try:
                with self._files:
                    table, _ = self._run_stages(request, plan, stage_plan, parameters, random)
                runs.append(Run(table))
            except RefusedError as error:
                if not _is_repeated_as_one_job(error):
                    raise
                runs.append(Run(self.run_plain(statement)[0].table, mode="repeated as one job"))
        return runs

    def _run_stages(self, request, plan, stage_plan, parameters, random, saved_steps=None):
        """Return the result, and the pieces of each step that the run saves."""
        flows, constraints = create_flows(_create_plan(request)), Constraints()
        graph = add_stages(create_graph(plan, flows, constraints), stage_plan, 2, constraints)
        verify_graph(graph, flows, constraints)
        runner = StageRunner(stage_plan, parameters, self._files, random, saved_steps)
        all_keys = {keys.fragment_name: keys for keys in api.find_hash_keys(request)}
        for item, layout in zip(plan.fragments, stage_plan.layouts, strict=True):
            table = self._columns[item.table], self._parts[item.table]
            runner.release_fragment(item, all_keys[item.name], layout, *table)
        inputs, relations = runner.run_stages()
        final = stage_plan.final
        steps = {step.name: [self._create_object()] for step in final.steps}
        saved_steps = {step.name: saved_steps[step.name] for step in final.reused_steps}
        job = _create_job(
            final, parameters, inputs, relations=relations, steps=steps, saved_steps=saved_steps
        )
        pieces = runner.step_pieces | {name: [step_files] for name, step_files in steps.items()}
        return self._compute_result(job), pieces

    def run_with_keys(self, statement, *key_names):
        request, parameters = self._create_request(statement, shared_join_keys=key_names)
        plan = api.create_plan(request)
        approved = create_flows(plan)
        verify_graph(create_graph(plan, approved, Constraints()), approved, Constraints())
        flows = {flow.target_fragment: flow for flow in plan.key_flows}
        with self._files:
            sources = [fragment for fragment in plan.fragments if fragment.name not in flows]
            inputs, _ = self._release_fragments(sources, parameters)
            for flow in flows.values():
                self._release_hops(plan, flow, parameters, inputs)
            return [Run(self._compute_result(_create_job(plan, parameters, inputs)))]

    def _release_hops(self, plan, flow, parameters, inputs):
        """Add the rows of the flow's target to `inputs`. Only a trace has a second hop."""
        sent = set()
        for hop in count():
            job = _create_job(create_key_plan(plan, SendKeys((flow,))), parameters, inputs)
            try:
                keys = compute.collect_keys(job)
            except RefusedError as error:
                if not _is_repeated_as_one_job(error):
                    raise
                target = plan.get_fragment(flow.target_fragment)  # Released whole, as by a node
                inputs[:] = [item for item in inputs if item.fragment_name != target.name]
                inputs += self._release_fragments([target], parameters)[0]
                return
            added = sorted(set(json.loads(keys.data)) - sent)
            if hop and not added:
                return
            keys = JoinKeys(json.dumps(added).encode(), len(added))
            key_match = replace(flow.key_match, is_first_hop=not hop)
            fragment = _add_key_match(plan.get_fragment(flow.target_fragment), key_match)
            inputs += self._release_fragments([fragment], parameters, join_keys=keys)[0]
            sent |= set(added)

    def run_with_local_joins(self, statement):
        request, parameters = self._create_request(statement)
        plan = _create_plan(request)
        targets = [plan.get_fragment(join.target_fragment) for join in plan.local_joins]
        if not targets:
            return []
        with self._files:
            others = [fragment for fragment in plan.fragments if fragment not in targets]
            inputs, _ = self._release_fragments([*others, *plan.proofs], parameters)
            is_reduced = False
            for join, target in zip(plan.local_joins, targets, strict=True):
                check_plan = join.check and create_key_plan(plan, CheckKeys(join))
                if (
                    check_plan
                    and compute.collect_keys(_create_job(check_plan, parameters, inputs)).count
                ):
                    inputs += self._release_fragments([target], parameters)[0]
                    continue
                is_reduced = True
                for owner in [target.owner] if target.owner else OWNERS:
                    inputs += self._release_matching_rows(plan, join, owner, parameters)
            table = self._compute_result(_create_job(plan, parameters, inputs))
        return [Run(table, is_mode_used=is_reduced)]

    def _release_matching_rows(self, plan, join, owner, parameters):
        source, target = map(plan.get_fragment, (join.source_fragment, join.target_fragment))
        parts = self._parts[source.table][owner] if source.owner in (None, owner) else ()
        spec = replace(source.spec, reduction=join.key_set)
        scan = Scan(spec, parameters, self._columns[source.table], parts)
        try:
            keys = collect_keys(scan, owner)
        except RefusedError as error:
            if not _is_repeated_as_one_job(error):
                raise
            # Released whole, as by a node
            return self._release_fragments([replace(target, owner=owner)], parameters)[0]
        fragment = _add_key_match(replace(target, owner=owner), join.key_match)
        return self._release_fragments([fragment], parameters, join_keys=keys)[0]

    def run_with_reuse(self, origin, label, statement):
        """Return the run that saves the step `label`, and each later one that reuses the step."""
        request, origin_parameters = self._create_request(origin, saved_steps=(label,))
        plan = api.create_plan(request)
        with self._files:
            inputs, _ = self._release_fragments(plan.fragments, origin_parameters)
            steps = {step.name: [self._create_object()] for step in plan.steps}
            runs = [
                Run(self._compute_result(_create_job(plan, origin_parameters, inputs, steps=steps)))
            ]
            request, parameters = self._create_request(statement)
            for has_same_owner_order in (True, False):
                candidates = tuple(
                    ReuseCandidate(s, origin_parameters, has_same_owner_order) for s in plan.steps
                )
                later = api.create_reuse_plan(ReuseRequest(request, parameters, candidates))
                if later is None:
                    continue
                inputs, _ = self._release_fragments(later.fragments, parameters)
                if not has_same_owner_order:
                    inputs = inputs[::-1]
                stored = {
                    s.name: [steps[plan.steps[s.candidate_index].name]] for s in later.reused_steps
                }
                job = _create_job(later, parameters, inputs, saved_steps=stored)
                try:
                    runs.append(Run(self._compute_result(job)))
                except RefusedError as error:
                    if not _is_repeated_as_one_job(error):
                        raise
                    runs.append(Run(self.run_plain(statement)[0].table, is_mode_used=False))
        return runs

    def run_with_staged_reuse(self, origin, label, statement):
        """Like `run_with_reuse`, with stages wherever the planner finds any."""
        try:
            return self._run_staged_reuse(origin, label, statement)
        except RefusedError as error:
            if not _is_repeated_as_one_job(error):
                raise
        runs = self.run_with_reuse(origin, label, statement)
        return [run._replace(is_mode_used=False) for run in runs]

    def _run_staged_reuse(self, origin, label, statement):
        request, origin_parameters = self._create_request(origin, saved_steps=(label,))
        plan, random = api.create_plan(request), Random(origin.sql)
        byte_counts = random.choice(_FRAGMENT_BYTE_COUNTS)
        stage_plan = plan_stages(request, plan, lambda _: random.choice(byte_counts))
        if stage_plan is None:
            return []
        with self._files:
            table, pieces = self._run_stages(request, plan, stage_plan, origin_parameters, random)
            runs = [Run(table, is_mode_used=not stage_plan.final.steps)]
            request, parameters = self._create_request(statement)
            candidates = tuple(ReuseCandidate(step, origin_parameters) for step in plan.steps)
            reuse = ReuseRequest(request, parameters, candidates)
            if (later := api.create_reuse_plan(reuse)) is None:
                return runs
            stored = {
                s.name: pieces[plan.steps[s.candidate_index].name] for s in later.reused_steps
            }
            byte_count = random.choice(byte_counts)
            sizes = tuple(
                StepSize(byte_count, byte_count // 32, len(pieces[s.name])) for s in plan.steps
            )
            stage_plan = plan_stages(
                request, later, lambda _: random.choice(byte_counts), reuse=reuse, step_sizes=sizes
            )
            if stage_plan is None:
                inputs, _ = self._release_fragments(later.fragments, parameters)
                job = _create_job(later, parameters, inputs, saved_steps=stored)
                return [*runs, Run(self._compute_result(job), is_mode_used=False)]
            table, _ = self._run_stages(request, later, stage_plan, parameters, random, stored)
        return [*runs, Run(table)]

    def _create_request(self, statement, **fields):
        queries, parameters = (("sql", statement.sql),), create_parameters(statement.parameters)
        tables = tuple(TableSchema(*key, self._columns[key[1]]) for key in _find_tables(queries))
        request = PlanRequest(
            queries, tables, tuple((p.name, p.type) for p in parameters), **fields
        )
        return request, parameters

    def _release_fragments(self, fragments, parameters, is_measured=False, **fields):
        """Return the staged inputs, and a checksum of each stream."""
        database.set_lossless_export(True)
        database.apply_settings(threads=1)  # As in a scanner
        inputs, checksums = [], []
        for fragment in fragments:
            spec = (fragment if is_measured else fragment.apply_reduction()).spec
            for owner in [fragment.owner] if fragment.owner else OWNERS:
                parts = self._parts[fragment.table][owner]
                scan = Scan(spec, parameters, self._columns[fragment.table], parts, **fields)
                file, segments, hasher = self._create_file(), [], hashlib.sha256()
                for segment, data in iter_segments(scan, owner, is_compressed=owner == OWNERS[0]):
                    file.write(bytes(data).ljust(segment.padded_byte_count, b"\0"))
                    segments.append(segment)
                    hasher.update(data)
                inputs.append(InputPart(fragment.name, owner, SegmentFile(file, segments)))
                checksums.append((owner, fragment.table, hasher.hexdigest()))
        return inputs, checksums

    def _compute_result(self, request):
        target = self._create_object()
        try:
            compute.compute_result(request, target)
        except RefusedError as error:
            if request.avoids_eager_rewrites or not may_fail_in_rewrite(request.task, error):
                raise
            for step_files in request.steps.values():  # As the node does
                step_files[:] = [self._create_object()]
            return self._compute_result(replace(request, avoids_eager_rewrites=True))
        reader, chunks = ObjectReader(target), []
        for index in count():
            chunk, is_last = reader.read_result_chunk(index)
            chunks.append(chunk)
            if is_last:
                return pyarrow.ipc.open_stream(b"".join(chunks)).read_all()

    def _create_file(self):
        return self._files.enter_context(tempfile.TemporaryFile(buffering=0))

    def _create_object(self):
        return ObjectFile(self._create_file(), os.urandom(32))


def describe_table(paths):
    """Return the columns of the widest part. The others predate some of them."""
    return max((describe_part(str(path)) for items in paths.values() for path in items), key=len)


def _add_key_match(fragment, key_match):
    return replace(fragment, spec=replace(fragment.spec, key_match=key_match))


def _is_repeated_as_one_job(error):
    """Unlike an escrow, accept only an error of a value, to report a stage with invalid SQL."""
    return is_data_failure(error) and is_value_error(error.__context__)


def _create_job(plan, parameters, inputs, **fields):
    defaults = {"conditions": Conditions(), "saved_steps": {}, "steps": {}}
    return ComputeRequest(
        parameters=parameters,
        inputs=inputs,
        memory_bytes=_MEMORY_BYTES,
        **describe_job(plan, **defaults | fields),
    )
