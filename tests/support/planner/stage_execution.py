"""Runs a stage plan in one process. Every exchange passes through Arrow."""

from collections import defaultdict

import pyarrow

from consentry.ir.plan import STAGED_ROW_ID
from consentry.ir.stages import (
    TASK_INDEX_PARAMETER,
    StageRequest,
    format_fragment_hash,
    format_split_filter,
)
from consentry.planner.api import create_stage_plan, find_hash_keys
from tests.support.planner.execution import connect, select_parameters

_BUCKET = "__bucket"


def plan_stages(request, plan, get_byte_count, *, bucket_count=16, measures_groups=False, **fields):
    sizes = tuple((fragment.name, get_byte_count(fragment)) for fragment in plan.fragments)
    return create_stage_plan(StageRequest(request, sizes, bucket_count, measures_groups, **fields))


class StageExecutor:
    """Forms the tasks of each stage at random, in every way that the model allows."""

    def __init__(self):
        self._connection = connect()
        self._connection.execute("SET arrow_lossless_conversion = true")
        self.task_row_counts = {}  # By stage name: the input rows of each task of the last run

    def run_stages(self, request, plan, stage_plan, fragments, values, bucket_count, random=None):
        """Return the last stage's relations, and the steps. `fragments` holds Arrow tables.

        Without `random`, each bucket is one task.
        """
        self._values, self._bucket_count, self._random = values, bucket_count, random
        keys = find_hash_keys(request)
        tables = {}
        for fragment, item, layout in zip(plan.fragments, keys, stage_plan.layouts, strict=True):
            # Arrow cannot filter the view types of a staged fragment.
            table = self._query("FROM t", {"t": fragments[fragment.name]})
            table = table.append_column(STAGED_ROW_ID, pyarrow.arange(0, table.num_rows))
            hash_sql = format_fragment_hash(item, layout)
            tables[fragment.name] = self._add_buckets(table, hash_sql)
        self.task_row_counts, pieces = defaultdict(list), defaultdict(list)
        for stage in stage_plan.stages:
            outputs = []
            for index, inputs in enumerate(self._list_tasks(stage, tables)):
                self.task_row_counts[stage.name].append(sum(t.num_rows for t in inputs.values()))
                for step in stage.steps:
                    inputs[step.name] = self._query(step.sql, inputs, {TASK_INDEX_PARAMETER: index})
                    pieces[step.name].append(inputs[step.name])
                outputs.append(self._query(stage.sql, inputs, {TASK_INDEX_PARAMETER: index}))
            assert outputs[0].column_names == [column.name for column in stage.columns]
            tables[stage.name] = self._add_buckets(pyarrow.concat_tables(outputs), stage.hash_sql)
        names = [*stage_plan.final_inputs, *(item.name for item in stage_plan.final.fragments)]
        steps = {name: pyarrow.concat_tables(items) for name, items in pieces.items()}
        return steps | {name: tables[name].drop_columns(_BUCKET) for name in names}

    def _query(self, sql, inputs, values=None):
        for name, table in inputs.items():
            self._connection.register(name, table)
        try:
            parameters = select_parameters(self._connection, sql, self._values | (values or {}))
            return self._connection.sql(sql, params=parameters).to_arrow_table()
        finally:
            for name in inputs:
                self._connection.unregister(name)

    def _add_buckets(self, table, hash_sql):
        sql = f"SELECT ({hash_sql or 'hash(row_number() OVER ())'}) % {self._bucket_count} FROM t"
        buckets = self._query(sql, {"t": table}).column(0)
        assert buckets.null_count == 0
        return table.append_column(_BUCKET, buckets)

    def _filter(self, table, condition):
        return table.filter(self._query(f"SELECT {condition} FROM t", {"t": table})[0].cast("bool"))

    def _list_tasks(self, stage, tables):
        inputs = {item: tables[item.source_name] for item in stage.inputs}
        tasks = [inputs]
        if not stage.is_single:
            tasks = []
            for index in range(self._bucket_count):
                task = self._select(inputs, lambda _, index=index: f"{_BUCKET} = {index}")
                tasks += self._divide_task(task) if self._random else [task]
        return [{i.name: table.drop_columns(_BUCKET) for i, table in t.items()} for t in tasks]

    def _select(self, inputs, get_condition):
        return {
            item: self._filter(table, condition)
            if item.distribution != "broadcast" and (condition := get_condition(item))
            else table
            for item, table in inputs.items()
        }

    def _divide_task(self, inputs):
        def split_by_hash(item, index):
            return format_split_filter(item.hash_sql or "hash(row_number() OVER ())", 2, index)

        def divide_probe(item, index):
            return item.is_divisible and f"row_number() OVER () % 2 = {index}"

        divisions = [None, split_by_hash] + [divide_probe] * any(i.is_divisible for i in inputs)
        if (divide := self._random.choice(divisions)) is None:
            return [inputs]
        return [self._select(inputs, lambda item, i=i: divide(item, i)) for i in range(2)]
