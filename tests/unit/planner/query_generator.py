"""Generates deterministic queries in which every relation has the columns a, b and c."""

import random

TABLES = [
    "SELECT src AS a, dst AS b, amount::INTEGER AS c FROM {}.payments",
    "SELECT dst AS a, src AS b, id::INTEGER AS c FROM {}.payments WHERE kind = 'card'",
    "SELECT src AS a, dst AS b, dst AS c FROM {}.payments WHERE amount > $minimum",
    "SELECT account AS a, length(country) AS b, tags[1] AS c FROM {}.accounts",
    "SELECT account AS a, account AS b, 1 AS c FROM {}.accounts WHERE country != 'MX'",
]
# Rows of constants, and a range inside a disjunction
EXTRA_TABLES = [
    "SELECT 3 AS a, NULL::INTEGER AS b, 5 AS c",
    "FROM (VALUES (2, 2, 4)) v(a, b, c)",
    "SELECT src AS a, dst AS b, 2 AS c FROM {}.payments "
    "WHERE src BETWEEN 1 AND 6 AND kind = 'wire' OR dst < 3",
]
SCHEMAS = ["alliance", "alliance", "bank_01", "bank_02", "bank_03"]
JOINS = ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]


class QueryGenerator:
    def __init__(self, seed, tables=TABLES):
        self.tables = tables
        self.random = random.Random(seed)
        self.ctes = []

    def generate_query(self, depth=3):
        """Return the SQL and the names of its CTEs."""
        relation = self.generate_relation(depth)
        names = [f"t{index}" for index in range(len(self.ctes))]
        definitions = ", ".join(map("{} AS ({})".format, names, self.ctes))
        outputs = ", ".join(self.random.sample("abc", self.random.randint(1, 3)))
        sql = f"SELECT {outputs} FROM {relation} x WHERE {self.generate_filter('x')}"
        return (f"WITH {definitions} {sql}" if names else sql), names

    def generate_summary(self, sql):
        """Return a query that aggregates or truncates the rows of `sql`, or `sql` itself."""
        source = f"(SELECT #1 AS a, hash(t) % 4 AS b, (hash(t) % 9)::INTEGER AS c FROM ({sql}) t)"
        return self.random.choice(
            [
                sql,
                f"SELECT count(*), avg(c), min(a), count(DISTINCT a) FILTER (c > 2) FROM {source}",
                f"SELECT b, sum(c), avg(c / 4) FILTER (a > 2), max(a) FROM {source} GROUP BY b",
                f"SELECT b, count(DISTINCT a), count(DISTINCT c) FROM {source} GROUP BY CUBE (b)",
                f"SELECT a, median(c) FROM {source} GROUP BY a HAVING count(*) > 1",
                f"SELECT * FROM {source} ORDER BY c DESC, a, b LIMIT 7 OFFSET 1",
            ]
        )

    def generate_relation(self, depth):
        if self.ctes and self.random.random() < 0.25:
            return f"t{self.random.randrange(len(self.ctes))}"
        sql = self.generate_select(depth)
        if self.random.random() < 0.35:
            self.ctes.append(sql)
            return f"t{len(self.ctes) - 1}"
        return f"({sql})"

    def choose_column(self, aliases):
        return f"{self.random.choice(aliases)}.{self.random.choice('aabc')}"

    def generate_filter(self, aliases):
        count = self.random.choice([0, 1, 1, 2])
        return " AND ".join(self.generate_predicate(aliases) for _ in range(count)) or "true"

    def generate_predicate(self, aliases):
        column, other, value = (
            self.choose_column(aliases),
            self.choose_column(aliases),
            self.random.randrange(9),
        )
        if self.random.random() < 0.15:
            return f"(({self.generate_filter(aliases)}) OR ({self.generate_filter(aliases)}))"
        return self.random.choice(
            [
                f"{column} > {value // 2}",
                f"{column} <= {value + 3}",
                f"{column} != {value}",
                f"{column} IN (1, 2, 3, {value})",
                f"{column} < $minimum",
                f"({column} IS NULL OR {column} > 2)",
                f"coalesce({column}, 0) < {value + 1}",
                f"{column} IS DISTINCT FROM {value}",
                f"{column} >= {other}",
            ]
        )

    def generate_select(self, depth):
        choose = self.random.choice
        if depth == 0 or self.random.random() < 0.15:
            return choose(self.tables).format(choose(SCHEMAS))
        x = f"{self.generate_relation(depth - 1)} x"
        where = f"WHERE {self.generate_filter('x')}"
        if self.random.random() < 0.4:
            keys = choose(["a, b", "ROLLUP (a, b)"])
            return choose(
                [
                    f"SELECT b AS a, a + 1 AS b, c FROM {x} {where}",
                    f"SELECT DISTINCT a, b, 0 AS c FROM {x} {where}",
                    f"SELECT a, count(*) AS b, sum(c)::BIGINT AS c FROM {x} {where} GROUP BY a",
                    f"SELECT a, b, min(c) AS c FROM {x} {where} GROUP BY {keys}",
                    f"SELECT max(a) AS a, count(DISTINCT b) AS b, count(c) AS c FROM {x} {where}",
                    f"SELECT a, b, rank() OVER (PARTITION BY a ORDER BY c) AS c FROM {x} {where}",
                    f"SELECT * FROM {x} {where} ORDER BY ALL LIMIT 20",
                    f"SELECT DISTINCT ON (a) * FROM {x} {where} ORDER BY a, b, c",
                ]
            )
        y = f"{self.generate_relation(min(depth - 1, 1))} y"
        operator = choose(["=", "=", "=", "IS NOT DISTINCT FROM"])
        equality = f"{self.choose_column('x')} {operator} {self.choose_column('y')}"
        condition = f"{equality} AND {self.generate_filter('xy')}"
        outputs = ", ".join(f"{self.choose_column('xy')} AS {name}" for name in "abc")
        pair_where, negation = f"WHERE {self.generate_filter('xy')}", choose(["", "NOT"])
        set_operator = choose(["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT ALL"])
        return choose(
            [
                *[f"SELECT {outputs} FROM {x} {choose(JOINS)} {y} ON {condition} {pair_where}"] * 4,
                f"SELECT {outputs} FROM {x}, {y} WHERE {condition}",
                f"SELECT * FROM {x} {choose(['SEMI', 'ANTI'])} JOIN {y} ON {condition} {where}",
                f"SELECT x.a, x.b, y.c FROM {x} ASOF {choose(['', 'LEFT'])} JOIN {y} "
                f"ON x.a = y.a AND x.c >= y.c {where} AND coalesce(y.c, 5) > 2",
                f"SELECT * FROM {x} {where} AND {negation} EXISTS (FROM {y} WHERE {condition})",
                f"SELECT * FROM {x} {where} AND a {negation} IN (SELECT b FROM {y} {pair_where})",
                f"SELECT a, b, (SELECT {choose(['count(*)', 'max(c)'])} FROM {y} "
                f"WHERE {condition}) AS c FROM {x} {where}",
                f"(SELECT * FROM {x} {where}) {set_operator} (SELECT * FROM {y})",
            ]
        )


class JoinGenerator(QueryGenerator):
    """Generates unfiltered joins and groupings, whose keys the partitions have to agree on."""

    def generate_query(self, depth=3):
        return self.generate_select(depth), []

    def generate_select(self, depth):
        choose = self.random.choice
        if depth == 0:
            return choose(TABLES[:2] + TABLES[3:4]).format(choose(["bank_01", "bank_02"]))
        x = f"({self.generate_select(depth - 1)}) x"
        y = f"({self.generate_select(choose([0, 0, min(depth - 1, 1)]))}) y"
        first, second = self.random.sample("abc", 2)
        keys = choose([f"x.{first}", f"x.{first}, x.{second}"])
        operator = choose(["=", "=", "IS NOT DISTINCT FROM"])
        condition = f"{self.choose_column('x')} {operator} {self.choose_column('y')}"
        condition += choose(["", "", " AND x.b = y.b"])
        outputs = ", ".join(f"{self.choose_column('xy')} AS {name}" for name in "abc")
        total = choose(["count(*)", "count(DISTINCT c)", "max(b)", "quantile_disc(c, 0.5)"])
        return choose(
            [
                *[f"SELECT {outputs} FROM {x} {choose(JOINS[2:])} {y} ON {condition}"] * 5,
                f"SELECT {outputs} FROM {x}, {y} WHERE {condition}",
                f"SELECT * FROM {x} {choose(['SEMI', 'ANTI'])} JOIN {y} ON {condition}",
                f"SELECT * FROM {x} WHERE a {choose(['', 'NOT'])} IN (SELECT b FROM {y})",
                f"SELECT * FROM {x} {choose(['UNION ALL', 'EXCEPT'])} SELECT * FROM {y}",
                f"SELECT a, b, count(*) OVER (PARTITION BY {keys})::INTEGER AS c FROM {x}",
                *[
                    f"SELECT x.{first} AS a, {total}::INTEGER AS b, count(*)::INTEGER AS c "
                    f"FROM {x} GROUP BY {keys}"
                ]
                * 3,
            ]
        )
