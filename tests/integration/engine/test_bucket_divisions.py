"""The buckets of one part range may come from scans that divide its parts into other tasks."""

import asyncio
from types import SimpleNamespace

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from consentry.consent.messages import BucketRequest
from consentry.ir.plan import PlanRequest, TableSchema
from consentry.ir.scan_sql import format_scan
from consentry.ir.stages import FragmentLayout
from consentry.model.encoding import compute_digest
from consentry.owner.scans import add_bucket_hash
from consentry.planner.api import create_plan, find_hash_keys
from tests.support.engine import plan_scan

SQL = "SELECT k, a >= 0, b >= 0 FROM alliance.t UNION SELECT -1, true, true"
KEY_COUNT = 100


def test_every_distinct_group_is_in_a_bucket_of_either_scan(tmp_path):
    parts = [
        pa.table({"k": range(KEY_COUNT), "a": [a] * KEY_COUNT, "b": [b] * KEY_COUNT})
        for a, b in ((1, 9), (9, 1))
    ]
    pq.write_table(parts[0], tmp_path / "part")
    scan = plan_scan(SQL, tmp_path / "part")
    assert scan.spec.reduction.minimum_columns == ("a", "b")
    request = PlanRequest((("sql", SQL),), (TableSchema(None, "t", scan.table_columns),))
    (fragment,), all_keys = create_plan(request).fragments, find_hash_keys(request)

    async def get_hash_keys(_):
        return all_keys

    resources = SimpleNamespace(engine=SimpleNamespace(find_hash_keys=get_hash_keys))
    layout = FragmentLayout(fragment.name, keys_digest=compute_digest(all_keys[0]))
    buckets = BucketRequest(layout, 2, (0, 1), duckdb.__version__)
    contract = SimpleNamespace(computation=None)
    scan = asyncio.run(add_bucket_hash(resources, contract, fragment, scan, buckets))

    def read_keys(tasks, bucket):
        output = format_scan(scan.spec, "rows")
        sql = f"SELECT k FROM ({output}) WHERE {scan.bucket_hash.sql} % 2 = ?"
        with duckdb.connect() as connection:
            for rows in tasks:
                connection.register("rows", rows)
                yield from (key for (key,) in connection.execute(sql, [bucket]).fetchall())

    keys = {*read_keys(parts, 0), *read_keys([pa.concat_tables(parts)], 1)}
    assert keys == set(range(KEY_COUNT))
