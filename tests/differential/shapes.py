"""Checks that a cached shape gives exactly the plan of the signed SQL, whatever its literals.

Each query is planned as generated, and then with other literals, of the same and of other types.
"""

import argparse
import re
import sys
from collections import Counter
from contextlib import suppress
from random import Random

from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import Column, GroupGuard, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError
from consentry.model.sql import quote_identifier
from consentry.planner import api
from tests.differential.datasets import COLUMNS, describe_tables
from tests.differential.functions import list_calls
from tests.differential.queries import QueryGenerator
from tests.differential.sources import RejectedQueryError
from tests.support.planner.shapes import ShapeCache

_VARIANT_COUNT = 5
_LIMITS = [str(2**bits + offset) for bits in (7, 8, 15, 16, 31, 32, 63) for offset in (-1, 0)]
_NUMBERS = [*"0 1 2 3 5 40 200 9000 5000000000 007 1_000 2.50 1e3 1987650000".split(), *_LIMITS]  # noqa: SIM905
_TIMES = [
    *("2027-01-31", "1900-01-01", "2199-12-31", "2027-02-30", "2027-1-5", "2300-01-01"),
    *("2027-01-31 00:00:00", "2199-12-31 23:59:59", "2027-01-31 24:00:00", "2027-01-31 08:00:60"),
    *("2027-01-31T08:00:00", "2027-01-31 08:00", "2027-01-31 00:00", "2027-01-31 08:00:00.5"),
    *("2027-01-31 08:00:00.000000", "2027-01-31 08:00:00.120000", "2027-01-31T08:00:00Z"),
    *("2027-01-31 08:00:00+00:00", "2027-01-31 08:00:00-09", "1700-01-01", "infinity"),
]
_TEXTS = [
    *("k1", "K", "é日😀", "", " ", "it''s", 'a"b', "a\\b", "%k_", "5", "200", "true", "day", "$x"),
    *("-- */ /*", "{}", "a\u00a0b", "__consentry", "text 1987650000", "bank_01", "x" * 150),
    *("0b7e3c1a-52f4-4a57-9d0e-6f1c2b3a4d5e", "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF"),
]
_POOLS = [_NUMBERS, [f"'{text}'" for text in _TIMES], [f"'{text}'" for text in _TEXTS]]
_LITERAL = r"'(?:[^']|'')*'|\b\d+\b"
_SITE = re.compile(
    rf"(?P<prefix>(?:[<>=]|AND|BETWEEN|LIKE|THEN) \(?-?(?:DATE |TIMESTAMP\w* )?| IN \()"
    rf"""(?P<literal>{_LITERAL})(?![.\w])|{_LITERAL}|"[^"]*\""""
)
# The generator rarely makes the planner move, merge or compute with a compared literal.
_QUERIES = [
    "SELECT id FROM alliance.t a WHERE {p} AND {p}",
    "SELECT a.name, count(*) FROM alliance.t a WHERE {p} OR {p} GROUP BY 1 HAVING count(*) > 2",
    "SELECT a.id FROM alliance.t a JOIN alliance.u b ON a.{x} = b.{y} WHERE {p}",
    "SELECT a.id FROM alliance.t a JOIN alliance.u b ON b.{y} <= a.{x} + 3 WHERE {p} AND {p}",
    "SELECT a.id FROM alliance.t a JOIN alliance.u b ON b.{y} > a.{x} - INTERVAL 1 DAY WHERE {p}",
    "SELECT a.id FROM alliance.t a, alliance.u b WHERE b.{y} = date_trunc('day', a.{x}) AND {p}",
    "SELECT id FROM (SELECT id, CAST({y} AS {type}) AS {x} FROM alliance.t) a WHERE {p}",
    "WITH a AS (SELECT id, {x} FROM alliance.t) FROM a WHERE {p} UNION ALL FROM a WHERE {p}",
    "SELECT {x} FROM alliance.t a WHERE {p} EXCEPT SELECT {x} FROM alliance.t a WHERE {p}",
    "SELECT count(*) FILTER ({p}) AS n, sum(CASE WHEN {p} THEN 5 END) AS s FROM alliance.t a",
    "SELECT {p}, count(*) FROM alliance.t a WHERE {p} GROUP BY ALL",
    "SELECT id FROM alliance.u b WHERE EXISTS (FROM alliance.t a WHERE a.{x} = b.{y} AND {p})",
]
_PREDICATES = ["{x} = {v}", "{x} >= {v}", "{x} < {v}", "{x} <> {v}", "{x} BETWEEN {v} AND {v}"]
_PREDICATES += ["{x} IN ({v})", "{x} NOT IN ({v})", "{x} = {v}", "{x} > {v}"]
_FAMILIES = [
    (("integer", "decimal", "float", "boolean"), ["40", "40", "-40", "5000000000", "'40'"]),
    (
        ("date", "timestamp"),
        [f"{t}'2027-01-31'" for t in ("", "DATE ", "TIMESTAMP ", "TIMESTAMPTZ ")],
    ),
    (("text", "uuid", "blob", "json"), ["'k1'", "'k1'", _POOLS[2][-1]]),
]


def check_seed(seed, calls):
    """Return the numbers of requests, of those with sentinels, and of those without a new call."""
    random, cache, counts = Random(seed), ShapeCache(), Counter()
    sql, values, tables = _generate_query(random, calls) if seed % 2 else _combine_query(random)
    types = tuple((item.name, item.type) for item in create_parameters(values))
    keys = tuple((table.owner, table.table) for table in tables)
    guard = GroupGuard(keys) if random.random() < 0.1 else None
    variants = (_replace_literals(random, sql) for _ in range(_VARIANT_COUNT))
    for variant in dict.fromkeys([sql, *variants]):
        call_count = cache.call_count
        cache.assert_exact(PlanRequest((("sql", variant),), tables, types, group_guard=guard))
        counts["requests"] += 1
        counts["with sentinels"] += bool(cache.sentinel_count)
        counts["cached"] += bool(cache.sentinel_count) and cache.call_count == call_count
    return counts


def _generate_query(random, calls):
    tables = describe_tables(random.randrange(1000))
    names = {table.name: table.column_names for table in tables}
    while True:
        with suppress(RejectedQueryError, InvalidContractError):
            statement = QueryGenerator(random, tables, calls).create_statement()
            if any(match["literal"] for match in _SITE.finditer(statement.sql)):
                keys = api.find_tables((("sql", statement.sql),))
                schemas = tuple(_create_schema(*key, names[key[1]]) for key in keys)
                return statement.sql, statement.parameters, schemas


def _combine_query(random):
    families, literals = random.choice(_FAMILIES)
    x, y = random.choices([name for name in COLUMNS if COLUMNS[name].family in families], k=2)
    y = random.choice([x, y])
    predicates = _PREDICATES + ["{x} LIKE {v}", "{x} NOT ILIKE {v}"] * ("text" in families)
    sql = re.sub("{p}", lambda _: f"a.{random.choice(predicates)}", random.choice(_QUERIES))
    names = {"x": quote_identifier(x), "y": quote_identifier(y)}
    sql = sql.format(**names, v=random.choice(literals), type=COLUMNS[x].type)
    keys = api.find_tables((("sql", sql),))
    column_names = dict.fromkeys(["id", "name", x, y])
    return sql, {}, tuple(_create_schema(*key, column_names) for key in keys)


def _create_schema(owner, table, names):
    return TableSchema(owner, table, tuple(Column(name, COLUMNS[name].type) for name in names))


def _replace_literals(random, sql):
    def replace_literal(match):
        if not (literal := match["literal"]) or random.random() < 0.2:
            return match[0]
        pool = _POOLS[0 if literal.isdigit() else 1 if re.match(r"'\d{4}-", literal) else 2]
        if random.random() < 0.1:
            pool = random.choice(_POOLS)
        elif match["prefix"] == " IN (" and random.random() < 0.5:
            quote = "" if literal.isdigit() else "'"
            numbers = random.choices(range(2, 500), k=random.choice([2, 3, 10, 300]))
            return match["prefix"] + ", ".join(f"{quote}{number}{quote}" for number in numbers)
        return match["prefix"] + random.choice(pool)

    return _SITE.sub(replace_literal, sql)


def main():
    parser = argparse.ArgumentParser("python -m tests.differential.shapes", description=__doc__)
    parser.add_argument("--count", type=int, default=1000, help="number of queries")
    parser.add_argument("--seed", type=int, default=0, help="seed of the first query")
    arguments, calls, counts = parser.parse_args(), list_calls(), Counter(differing=0)
    for seed in range(arguments.seed, arguments.seed + arguments.count):
        try:
            counts.update(check_seed(seed, calls))
        except AssertionError as error:
            counts["differing"] += 1
            print(f"seed {seed}: {error}", flush=True)
    print(", ".join(f"{count:,} {name}" for name, count in counts.most_common()))
    return bool(counts["differing"])


if __name__ == "__main__":
    sys.exit(main())
