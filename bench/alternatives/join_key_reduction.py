"""Times selective joins with and without sending the small side's join keys to the owners."""

import os
import tempfile
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import click
import duckdb
import pyarrow
import uvloop
from msgspec.structs import replace

from bench.alternatives import data_plane
from bench.alternatives.data_plane import Limits, Query
from bench.report import Report, format_report
from bench.single import SELECTIVE_JOIN
from consentry.devtools.synthetic.dataset import Dataset, get_bank_name
from consentry.devtools.synthetic.generator import write_dataset
from consentry.engine.interface import StagedInput
from consentry.model import plan as plans
from consentry.model.encoding import encode
from consentry.model.parameters import create_parameters
from consentry.model.tasks import gather_or_cancel
from tests.integration.engine import harness
from tests.integration.engine.harness import Member

# Each joins `transactions.counterparty_account_id` to the `account_id` of a small fragment.
QUERIES = {
    "filtered_payments": SELECTIVE_JOIN["sql"],
    "watchlist_payments": """
        SELECT w.category, t.channel, count(*) AS payment_count, sum(t.amount) AS total_amount,
          count(DISTINCT t.account_id) AS payer_count
        FROM alliance.transactions t
        JOIN alliance.watchlist w ON w.account_id = t.counterparty_account_id
        GROUP BY w.category, t.channel ORDER BY w.category, t.channel""",
}

# A blocked Bloom filter: a key sets 4 bits of one 64-bit word, and there is a word per 5 keys.
_KEYS_PER_WORD = 5
_MASK_SQL = " | ".join(f"(1::UBIGINT << (hash({{key}}) >> {6 * i} & 63))" for i in range(4))


@dataclass(frozen=True)
class KeyEncoding:
    build_sql: str  # Returns the text of `$keys` from the relation `keys(key)`
    predicate_sql: str  # True for at least the values of `{key}` that are in `$keys`


ENCODINGS = {
    "exact_keys": KeyEncoding(
        "SELECT coalesce(list(key), [])::VARCHAR FROM keys",
        "{key} IN (SELECT unnest($keys::BIGINT[]))",
    ),
    "bloom_filter": KeyEncoding(
        f"""
        WITH size AS (SELECT (count(*) // {_KEYS_PER_WORD} + 1)::UBIGINT AS word_count FROM keys),
        words AS (
          SELECT (hash(key) >> 24) % word_count AS index, bit_or({_MASK_SQL.format(key="key")}) word
          FROM keys, size GROUP BY index)
        SELECT list(coalesce(word, 0) ORDER BY index)::VARCHAR
        FROM (SELECT unnest(range(word_count::BIGINT)) AS index FROM size)
        LEFT JOIN words USING (index)""",
        "~($keys::UBIGINT[])[1 + ((hash({key}) >> 24) % len($keys::UBIGINT[])::UBIGINT)::BIGINT] "
        f"& ({_MASK_SQL}) = 0",
    ),
}


def split_fragments(plan: plans.Plan) -> list[plans.Fragment]:
    """Return the fragment that supplies the keys, and the one that they reduce."""
    return sorted(plan.fragments, key=lambda fragment: fragment.table == "transactions")


def format_build_sql(encoding: KeyEncoding, relation: str) -> str:
    keys_sql = f"SELECT DISTINCT account_id AS key FROM {relation} WHERE account_id IS NOT NULL"
    return f"WITH keys AS ({keys_sql}) FROM ({encoding.build_sql}) AS encoded(keys)"


async def run_join(
    query: Query, escrow: Member, owners: list[Member], encoding: KeyEncoding | None
) -> tuple[pyarrow.Table, Report]:
    """Without `encoding` this is the product's data path."""
    plan = await query.create_plan()
    small, large = split_fragments(plan)
    async with harness.open_workspace(escrow) as workspace:

        async def pull(fragment, owner, parameters=()) -> StagedInput:
            request = encode(query.create_scan(fragment, owner, parameters))
            part = await workspace.pull(owner.node, request, is_large=fragment is large)
            return StagedInput(fragment.name, owner.name, part)

        keys = ""
        if encoding is None:
            inputs = await gather_or_cancel(
                pull(fragment, owner) for owner in owners for fragment in (small, large)
            )
        else:
            inputs = await gather_or_cancel(pull(small, owner) for owner in owners)
            columns = (plans.Column("keys", "VARCHAR"),)
            key_query = plans.Query("sql", format_build_sql(encoding, small.name), columns)
            key_plan = plans.Plan((small,), (key_query,), ())
            keys = (await data_plane.compute_result(escrow, workspace, key_plan, inputs))[0][0]
            keys = keys.as_py()
            predicate = encoding.predicate_sql.format(key="counterparty_account_id")
            reduced = replace(large, sql=f"FROM ({large.sql}) WHERE {predicate}")
            parameters = create_parameters({"keys": keys})
            inputs += await gather_or_cancel(pull(reduced, owner, parameters) for owner in owners)
        result = await data_plane.compute_result(escrow, workspace, plan, inputs)
    return result, {
        "released_mb": data_plane.count_megabytes(inputs),
        "keys_to_all_owners_mb": len(keys) * len(owners) / 1e6,
    }


def measure_disclosure(fragment: plans.Fragment, data_directory: Path) -> Report:
    """Count the accounts that an owner finds by testing every account id against the keys."""
    with duckdb.connect() as connection:
        connection.read_parquet(f"{data_directory}/*/{fragment.table}.parquet").to_view("source")
        connection.read_parquet(f"{data_directory}/*/accounts.parquet").to_view("accounts")
        report = {"accounts": len(connection.view("accounts"))}
        for name, encoding in ENCODINGS.items():
            (keys,) = connection.execute(format_build_sql(encoding, f"({fragment.sql})")).fetchone()
            sql = f"FROM accounts WHERE {encoding.predicate_sql.format(key='account_id')}"
            (count,) = connection.execute(f"SELECT count(*) {sql}", {"keys": keys}).fetchone()
            report[f"matched_by_{name}"] = count
    return report


async def compare_queries(dataset: Dataset, directory: Path, repeat_count: int) -> None:
    data_directory, cpus = directory / "data", frozenset(os.sched_getaffinity(0))
    write_dataset(dataset, data_directory)
    names = ["escrow", *map(get_bank_name, dataset.bank_numbers)]
    limits = dict.fromkeys(names, Limits(cpus, len(cpus), 8 << 30))
    async with data_plane.run_nodes(directory, limits) as (escrow, *owners):
        data_plane.link_tables(data_directory, owners)
        for title, sql in QUERIES.items():
            query = Query(sql, owners)
            variants = {
                name: partial(run_join, query, escrow, owners, encoding)
                for name, encoding in {"no_reduction": None, **ENCODINGS}.items()
            }
            expected = query.run_pooled(data_directory)
            await data_plane.compare_variants(title, variants, expected, repeat_count)
            small, _ = split_fragments(await query.create_plan())
            print(format_report({"disclosure": measure_disclosure(small, data_directory)}, "  "))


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
