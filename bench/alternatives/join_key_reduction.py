"""Times selective joins with and without sending the small side's join keys to the owners."""

import os
import tempfile
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import click
import duckdb
import pyarrow
import uvloop
from msgspec.structs import replace

from bench.alternatives import data_plane
from bench.alternatives.data_plane import Limits, Query
from bench.queries import SELECTIVE_JOIN
from bench.report import Report, format_report
from consentry.contracts.parameters import create_parameters
from consentry.devtools.synthetic.dataset import Dataset, get_bank_name
from consentry.devtools.synthetic.generator import write_dataset
from consentry.ir import plan as plans
from consentry.ir.graph import (
    SendKeys,
)
from consentry.ir.scans import ScanExpression, Term
from consentry.model.encoding import encode
from consentry.runtime.tasks import gather_or_cancel
from consentry.workers.interface import Scan, StagedInput, Workspace
from tests.support import engine as harness
from tests.support.engine import Member
from tests.support.task_graphs import create_key_plan

# Title -> (SQL, the column in `share_join_keys`)
QUERIES = {
    "filtered_payments": (SELECTIVE_JOIN["sql"], "accounts.account_id"),
    "watchlist_payments": (
        """
        SELECT w.category, t.channel, count(*) AS payment_count, sum(t.amount) AS total_amount,
          count(DISTINCT t.account_id) AS payer_count
        FROM alliance.transactions t
        JOIN alliance.watchlist w ON w.account_id = t.counterparty_account_id
        GROUP BY w.category, t.channel ORDER BY w.category, t.channel""",
        "watchlist.account_id",
    ),
}

# A blocked Bloom filter: a key sets 4 bits of one 64-bit word, and there is a word per 5 keys.
_MASK_SQL = " | ".join(f"(1::UBIGINT << (hash({{key}}) >> {6 * i} & 63))" for i in range(4))
_BUILD_SQL = f"""
    WITH keys AS ({{keys_sql}}),
    size AS (SELECT (count(*) // 5 + 1)::UBIGINT AS word_count FROM keys),
    words AS (
      SELECT (hash(key) >> 24) % word_count AS index, bit_or({_MASK_SQL.format(key="key")}) word
      FROM keys, size GROUP BY index)
    SELECT list(coalesce(word, 0) ORDER BY index)::VARCHAR AS words
    FROM (SELECT unnest(range(word_count::BIGINT)) AS index FROM size)
    LEFT JOIN words USING (index)"""
_PREDICATE_SQL = (
    "~($words::UBIGINT[])[1 + ((hash({key}) >> 24) % len($words::UBIGINT[])::UBIGINT)::BIGINT] "
    f"& ({_MASK_SQL}) = 0"
)

# Returns a function that narrows a scan of the flow's target, and the bytes that an owner receives.
Reducer = Callable[
    [Member, Workspace, plans.Plan, list[StagedInput]],
    Awaitable[tuple[Callable[[Scan], Scan], int]],
]


async def reduce_by_exact_keys(escrow, workspace, plan, inputs):
    """The product's mechanism."""
    (flow,) = plan.key_flows
    job = data_plane.create_job(escrow, create_key_plan(plan, SendKeys((flow,))), inputs)
    keys = await workspace.collect_keys(job)
    spec = replace(plan.get_fragment(flow.target_fragment).spec, key_match=flow.key_match)
    return partial(replace, spec=spec, join_keys=keys), len(keys.data)


async def reduce_by_bloom_filter(escrow, workspace, plan, inputs):
    (flow,) = plan.key_flows
    sql = _BUILD_SQL.format(keys_sql=flow.keys_sql)
    query = plans.Query(plans.RESULT_QUERY, sql, (plans.Column("words", "VARCHAR"),))
    key_plan = replace(create_key_plan(plan, SendKeys((flow,))), queries=(query,))
    words = (await data_plane.compute_result(escrow, workspace, key_plan, inputs))[0][0].as_py()
    target = plan.get_fragment(flow.target_fragment)
    predicate = _PREDICATE_SQL.format(key=flow.target_column)
    expression = ScanExpression(predicate, "BOOLEAN", (flow.target_column,), ("words",))
    spec = replace(target.spec, terms=(*target.spec.terms, Term(expression, predicate)))
    parameters = create_parameters({"words": words})
    return partial(replace, spec=spec, parameters=parameters), len(words)


REDUCERS: dict[str, Reducer | None] = {
    "no_reduction": None,
    "exact_keys": reduce_by_exact_keys,
    "bloom_filter": reduce_by_bloom_filter,
}


async def run_join(
    query: Query, escrow: Member, owners: list[Member], reducer: Reducer | None
) -> tuple[pyarrow.Table, Report]:
    plan = await query.create_plan()
    (flow,) = plan.key_flows
    source, target = map(plan.get_fragment, (flow.source_fragment, flow.target_fragment))
    async with harness.open_workspace(escrow) as workspace:

        async def pull(fragment, owner, narrow_scan=lambda scan: scan) -> StagedInput:
            request = encode(narrow_scan(query.create_scan(fragment, owner)))
            stream = await workspace.pull(owner.node, request, is_large=fragment is target)
            return StagedInput(fragment.name, owner.name, *stream.parts)

        key_byte_count = 0
        if reducer is None:
            inputs = await gather_or_cancel(
                pull(fragment, owner) for owner in owners for fragment in (source, target)
            )
        else:
            inputs = await gather_or_cancel(pull(source, owner) for owner in owners)
            narrow_scan, key_byte_count = await reducer(escrow, workspace, plan, inputs)
            inputs += await gather_or_cancel(pull(target, owner, narrow_scan) for owner in owners)
        result = await data_plane.compute_result(escrow, workspace, plan, inputs)
    return result, {
        "released_mb": data_plane.count_megabytes(inputs),
        "keys_to_all_owners_mb": key_byte_count * len(owners) / 1e6,
    }


def measure_disclosure(plan: plans.Plan, data_directory: Path) -> Report:
    """Count the accounts that an owner finds by testing every account id against the keys."""
    (flow,) = plan.key_flows
    source = plan.get_fragment(flow.source_fragment)
    with duckdb.connect() as connection:
        connection.read_parquet(f"{data_directory}/*/{source.table}.parquet").to_view("source")
        connection.read_parquet(f"{data_directory}/*/accounts.parquet").to_view("accounts")
        connection.sql(source.sql).to_view(source.name)
        [(words,)] = connection.execute(_BUILD_SQL.format(keys_sql=flow.keys_sql)).fetchall()
        sql = f"SELECT count(*) FROM accounts WHERE {_PREDICATE_SQL.format(key='account_id')}"
        return {
            "accounts": len(connection.view("accounts")),
            "matched_by_exact_keys": len(connection.sql(flow.keys_sql)),
            "matched_by_bloom_filter": connection.execute(sql, {"words": words}).fetchall()[0][0],
        }


async def compare_queries(dataset: Dataset, directory: Path, repeat_count: int) -> None:
    data_directory, cpus = directory / "data", frozenset(os.sched_getaffinity(0))
    write_dataset(dataset, data_directory)
    names = ["escrow", *map(get_bank_name, dataset.bank_numbers)]
    limits = dict.fromkeys(names, Limits(cpus, len(cpus), 8 << 30))
    async with data_plane.run_nodes(directory, limits) as (escrow, *owners):
        data_plane.link_tables(data_directory, owners)
        for title, (sql, key_name) in QUERIES.items():
            query = Query(sql, owners)
            query.request = replace(query.request, shared_join_keys=(key_name,))
            variants = {
                name: partial(run_join, query, escrow, owners, reducer)
                for name, reducer in REDUCERS.items()
            }
            expected = query.run_pooled(data_directory)
            await data_plane.compare_variants(title, variants, expected, repeat_count)
            disclosure = measure_disclosure(await query.create_plan(), data_directory)
            print(format_report({"disclosure": disclosure}, "  "))


@click.command(help=__doc__)
@click.option("--owners", "owner_count", default=25, show_default=True)
@click.option("--rows", "row_count", default=1_000_000, show_default=True, help="Mean per owner.")
@click.option("--repeats", "repeat_count", default=5, show_default=True)
@click.option("--seed", default=0)
def main(owner_count: int, row_count: int, repeat_count: int, seed: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(compare_queries(Dataset(owner_count, row_count, seed), Path(name), repeat_count))


if __name__ == "__main__":
    main()
