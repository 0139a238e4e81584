"""Seeded contracts over the tables `facts` (large) and `lookups` (small)."""

import datetime
from decimal import Decimal
from random import Random

from tests.integration.differential.tables import COLUMNS, quote_name

_OPERATORS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"]
_LITERALS = {
    "number": "0 1 -1 2 127 128 -129 0.1 1.28 2.5 -0.0 1e0 1e38 '2' 16777217 9007199254740993 "
    "9223372036854775807 18446744073709551615 2::TINYINT 0.1::FLOAT 'nan'::DOUBLE NULL true "
    "1.25::DECIMAL(4,1) 2::DOUBLE 2.50::DECIMAL(9,2)",
    "time": "'1970-01-02' '1970-01-01T00:00:01' '1970-01-01T05:30:00+05:30' 'infinity' "
    "DATE'1970-01-03' TIMESTAMP'1970-01-01T00:00:00.000002' TIMESTAMPTZ'1970-01-02' "
    "'1970-01-01T00:00:00.000000001'::TIMESTAMP_NS '1970-01-02T12:00:00'::DATE",
    "text": "'' 'k1' 'k2' 'é' '😀' 'NULL' '1' 'z' 'it''s'",
    "flag": "true false 1 'true'",
    "span": "INTERVAL'30days' INTERVAL'1month' '24hours' to_days(2)",
}
_VALUES = {
    "number": [0, 2, -1, 128, 2**40, 2**53 + 1, 0.1, 1.28, 2.0, -0.0, Decimal("1.280"), "2", None],
    "time": [
        "1970-01-02",
        datetime.date(1970, 1, 2),
        datetime.datetime(1970, 1, 1, 0, 0, 0, 2),
        datetime.datetime.fromisoformat("1970-01-02T02:00:00+02:00"),
    ],
    "text": ["", "k1", "日本語", "1"],
    "flag": [True, False, 1],
    "span": ["30 days", "1 day"],
}
_KEY_NAMES = [
    name
    for name, spec in COLUMNS.items()
    if spec.family in ("number", "text", "bytes", "uid", "time") and not name.startswith("float")
]
_FUNCTION_SOURCE = """
import consentry

@consentry.contract_function
def return_input(context):
    return context.read()
"""


class ContractGenerator:
    """Each `create_*` method returns the contracts of one case, to be run in order."""

    def __init__(self, random: Random):
        self._random = random
        self._parameters = {}

    def create_selection(self):
        sql = f"SELECT {self._draw_columns('f')} FROM {self._draw_table()} f"
        return [self._finish(f"{sql} WHERE {self._draw_predicate('f')}")] * 2

    def create_aggregate(self):
        return [self._finish(self._draw_aggregate(f"{self._draw_table()} f", "f"))]

    def create_join(self):
        kind = self._random.choice(["", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
        relation = self._draw_join(kind, self._draw_name(), is_mixed=self._random.random() < 0.3)
        aliases = "f" if kind in ("SEMI", "ANTI") else "fl"
        if self._random.random() < 0.5:
            return [self._finish(self._draw_aggregate(relation, aliases))]
        columns = self._draw_columns(aliases)
        return [self._finish(f"SELECT {columns} FROM {relation} WHERE {self._draw_predicate('f')}")]

    def create_subquery(self):
        key = quote_name(self._draw_name())
        source = f"FROM {self._draw_table('lookups')} l WHERE {self._draw_predicate('l')}"
        test = self._random.choice(
            [
                f"f.{key} IN (SELECT l.{key} {source})",
                f"f.{key} NOT IN (SELECT l.{key} {source})",
                f"NOT EXISTS (SELECT 1 {source} AND l.{key} = f.{key})",
                f"f.id % 3 < (SELECT count(*) {source} AND l.{key} = f.{key})",
            ]
        )
        return [self._finish(self._draw_aggregate("alliance.facts f", "f", test))]

    def create_regrouping(self):
        key, value = (f"f.{quote_name(self._draw_name())}" for _ in range(2))
        source = f"FROM alliance.facts f WHERE {self._draw_predicate('f')}"
        operator = self._random.choice(["UNION", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"])
        options = [
            f"SELECT id, {value} {source} QUALIFY rank() OVER (PARTITION BY {key} ORDER BY id) < 3",
            f"SELECT id, {value} {source} ORDER BY {key} DESC, id LIMIT 20 OFFSET 3",
            f"SELECT DISTINCT ON ({key}) id, {value} {source} ORDER BY {key}, id",
            f"SELECT n, count(*) FROM (SELECT count({value}) n {source} GROUP BY {key}) GROUP BY n",
            f"SELECT {key} {source} {operator} SELECT {key} FROM alliance.lookups f",
            f"SELECT {key}, count(DISTINCT {value}) {source} GROUP BY ROLLUP ({key})",
        ]
        return [self._finish(self._random.choice(options))]

    def create_shared_cte(self):
        random, key = self._random, quote_name(self._draw_name())
        threshold = self._draw_constant("number")
        ctes = (
            f"WITH limits AS (SELECT {threshold} AS threshold), shared AS (SELECT f.* "
            f"FROM alliance.facts f, limits WHERE {self._draw_predicate('f')} "
            f"{random.choice(['', 'AND f.int16 >= threshold', 'OR f.decimal9 < threshold'])})"
        )
        test = random.choice(
            [
                f"f.{key} IS NOT DISTINCT FROM l.{key}",
                "f.span - l.span BETWEEN INTERVAL 1 DAY AND INTERVAL 1 MONTH",
                self._draw_predicate("l"),
            ]
        )
        kind = random.choice(["", "LEFT"])
        pairs = f"shared f {kind} JOIN shared l ON f.id // 2 = l.id // 3 AND {test}"
        counts = f"(SELECT {key} AS k, count(*) AS n FROM shared f WHERE {{}} GROUP BY 1)".format
        options = [
            self._draw_aggregate(pairs, "fl"),
            f"FROM {counts(self._draw_predicate('f'))} a FULL JOIN {counts('true')} b USING (k)",
        ]
        return [self._finish(f"{ctes} {random.choice(options)}")]

    def create_key_reduction(self):
        name = self._random.choice(_KEY_NAMES)
        key = quote_name(name)
        relation, aliases, test = self._draw_join("", name), "fl", "true"
        if self._random.random() < 0.5:
            relation, aliases = "alliance.facts f", "f"
            keys = f"SELECT l.{key} FROM alliance.lookups l WHERE {self._draw_predicate('l')}"
            test = f"f.{key} IN ({keys})"
        sql = self._draw_aggregate(relation, aliases, test)
        return [self._finish(sql, share_join_keys=[f"lookups.{name}"])]

    def create_reuse(self):
        names = list(dict.fromkeys(self._draw_name() for _ in range(4)))
        relation = "alliance.facts f"
        if self._random.random() < 0.5:
            relation = self._draw_join(self._random.choice(["", "LEFT"]), self._draw_name())
        columns = ", ".join(f"f.{quote_name(name)}" for name in ["id", *names])
        step = f"WITH step AS (SELECT {columns} FROM {relation} WHERE {self._draw_predicate('f')})"
        origin = self._finish(f"{step} FROM step", reuse={"save": ["step"]})
        columns, predicate = self._draw_columns("f", names), self._draw_predicate("f", names)
        later = self._finish(f"{step} SELECT {columns} FROM step f WHERE {predicate}")
        return [origin, later]

    def create_function(self):
        function = {"name": "return_input", "source": _FUNCTION_SOURCE}
        return [{**self.create_selection()[0], "function": function}]

    def create_group_size(self):
        """`row_count` equals the size of a group, so the expected result implies the verdict."""
        key, value = (f"f.{quote_name(self._draw_name())}" for _ in range(2))
        test = self._random.choice(["true", "f.id IN (SELECT id * 3 FROM alliance.facts)"])
        sql = (
            f"SELECT {key}, count(*) AS row_count, count(DISTINCT {value}) FROM alliance.facts f "
            f"WHERE {self._draw_predicate('f')} AND {test} GROUP BY 1 "
            f"HAVING count(*) >= {self._random.choice([1, 4, 5, 5])}"
        )
        return [self._finish(sql, conditions={"min_group_size": 5})]

    def _finish(self, sql, **fields):
        return {"sql": sql, "parameters": dict(self._parameters), **fields}

    def _draw_name(self, names=tuple(COLUMNS)):
        return self._random.choice(names)

    def _draw_table(self, table="facts"):
        return f"{self._random.choice(['alliance'] * 4 + ['bank_01', 'bank_03'])}.{table}"

    def _draw_columns(self, aliases, names=tuple(COLUMNS)):
        columns = [
            f"{self._random.choice(aliases)}.{quote_name(self._draw_name(names))} AS c{index}"
            for index in range(self._random.randint(1, 4))
        ]
        return ", ".join(columns + ["f.id"] * self._random.randrange(2))

    def _draw_join(self, kind, name, is_mixed=False):
        """The second condition bounds the output of a hot key."""
        family = [other for other in COLUMNS if COLUMNS[other].family == COLUMNS[name].family]
        other = self._draw_name(family) if is_mixed else name
        operator = "IS NOT DISTINCT FROM" if is_mixed and self._random.random() < 0.5 else "="
        return (
            f"{self._draw_table()} f {kind} JOIN {self._draw_table('lookups')} l "
            f"ON f.{quote_name(name)} {operator} l.{quote_name(other)} AND f.id % 40 = l.id % 40"
        )

    def _draw_aggregate(self, relation, aliases, test="true"):
        random = self._random
        items = [self._draw_reference(aliases)[0] for _ in range(random.randrange(3))]
        for _ in range(random.randint(1, 3)):
            column, spec = self._draw_reference(aliases)
            calls = ["count(*)", "count({})", "count(DISTINCT {})", "min({})", "max({})"]
            if spec.family == "number" and spec.type not in ("FLOAT", "DOUBLE"):
                calls += ["sum({})", "sum({})", "avg({})::FLOAT"]
            call = random.choice(calls).format(column)
            if call.endswith(")") and random.random() < 0.2:
                call += f" FILTER ({self._draw_predicate('f')})"
            items.append(call)
        predicate = self._draw_predicate("f") if random.random() < 0.6 else "true"
        return (
            f"SELECT {', '.join(items)} FROM {relation} WHERE {predicate} AND {test} GROUP BY ALL"
        )

    def _draw_reference(self, aliases, names=tuple(COLUMNS)):
        name = self._draw_name(names)
        return f"{self._random.choice(aliases)}.{quote_name(name)}", COLUMNS[name]

    def _draw_predicate(self, alias, names=tuple(COLUMNS)):
        random = self._random
        if random.random() < 0.25:
            left, right = (self._draw_predicate(alias, names) for _ in range(2))
            return f"{random.choice(['', 'NOT '])}({left} {random.choice(['AND', 'OR'])} {right})"
        column, spec = self._draw_reference(alias, names)
        if spec.family not in _LITERALS or random.random() < 0.1:
            return f"{column} IS {random.choice(['', 'NOT ', 'NOT '])}NULL"
        first, second = (self._draw_constant(spec.family) for _ in range(2))
        operator = random.choice(_OPERATORS)
        if random.random() < 0.1:
            items = [random.choice(_VALUES[spec.family]), *[None] * random.randrange(2)]
            template = random.choice(["{} = ANY({})", "{} IN {}", "NOT {} = ANY({})"])
            return f"({template.format(column, self._add_parameter(items))})"
        options = [
            f"{column} {random.choice(['', 'NOT '])}IN ({first}, {second})",
            f"{column} BETWEEN {first} AND {second}",
            f"({first} {operator} {column})",
            *[f"({column} {operator} {first})"] * 4,
        ]
        return random.choice(options)

    def _draw_constant(self, family):
        if self._random.random() < 0.6:
            return self._random.choice(_LITERALS[family].split())
        return self._add_parameter(self._random.choice(_VALUES[family]))

    def _add_parameter(self, value):
        name = f"p{len(self._parameters)}"
        self._parameters[name] = value
        return f"${name}"


CASE_KINDS = [name for name in vars(ContractGenerator) if name.startswith("create_")]
