"""Generates FROM clauses."""

from itertools import count
from typing import NamedTuple

from consentry.model.sql import quote_identifier
from tests.differential.datasets import COLUMNS, OWNERS
from tests.differential.expressions import FAMILIES, Value

ROW_COUNT_MAX = 30_000
_PAIR_COUNT_MAX = 400_000  # Of a join or subquery without an equality
# `«a¦b»` is `a` in a contract, and the equivalent `b` in the reference, which gets `a` wrong.
ALTERNATIVES_PATTERN = "«([^¦]*)¦([^»]*)»"
_ORDERED_FAMILIES = ("integer", "decimal", "date", "timestamp")
_JOIN_KINDS = {"INNER": 7, "LEFT": 4, "RIGHT": 2, "FULL": 2, "SEMI": 1, "ANTI": 1}


class RejectedQueryError(Exception):
    """The query would take too long, or be invalid."""


class Relation(NamedTuple):
    sql: str  # A query, or an item of a FROM clause
    columns: list[Value]
    row_count: int  # An estimate
    unique_keys: list[Value] | None = None  # Default: all columns
    is_join: bool = False
    has_duplicates: bool = True  # Whether two rows can be equal in `unique_keys`


def check_row_count(row_count, row_count_max=ROW_COUNT_MAX):
    if row_count > row_count_max:
        raise RejectedQueryError
    return row_count


def check_pair_count(left_count, right_count):
    check_row_count(left_count * right_count, _PAIR_COUNT_MAX)


class SourceGenerator:
    def __init__(self, expressions, tables, create_query):
        """`create_query` takes a depth, and optionally the scope of an outer query."""
        self.ctes = []  # (name, definition, relation)
        self.key_names = []  # `table.column` of the operands of equalities
        self._expressions, self._random = expressions, expressions.random
        self._tables, self._create_query = tables, create_query
        self._numbers = count()

    def create_name(self, prefix):
        return f"{prefix}{next(self._numbers)}"

    def add_alias(self, sql, relation, column_aliases=""):
        alias = self.create_name("t")
        columns = [c._replace(sql=f"{alias}.{quote_identifier(c.name)}") for c in relation.columns]
        return Relation(f"{sql} AS {alias}{column_aliases}", columns, relation.row_count)

    def create_source(self, depth, outer=()):
        kinds = {"table": 5, "constants": 0.3}
        if depth:
            kinds = {
                "table": 2,
                "subquery": 3,
                "CTE": 2.5,
                "join": 7,
                "lateral": 1,
                "constants": 0.3,
            }
            kinds |= {
                "recursion": 0.4,
                "ASOF": 0.7,
                "POSITIONAL": 0.2,
                "NEAREST": 0.15,
                "PIVOT": 0.3,
                "UNPIVOT": 0.3,
            }
        if self.ctes and self._expressions.draw(0.25, "CTE: read again"):
            return self.read_cte(self._random.choice(self.ctes)[0])
        match self._expressions.choose("source", kinds):
            case "subquery":
                return self._create_subquery(depth - 1, outer)
            case "CTE":
                return self._create_cte(depth - 1)
            case "join":
                return self._create_join(depth)
            case "lateral":
                return self._create_lateral_join(depth)
            case "constants":
                return self._create_constants()
            case "recursion":
                return self._create_recursion(depth - 1)
            case "ASOF":
                return self._create_asof_join(depth - 1)
            case "NEAREST":
                return self._create_nearest_join(depth - 1)
            case "POSITIONAL":
                sides = [self._create_query(depth - 1) for _ in range(2)]
                left, right = (self.add_alias(f"(FROM ({s.sql}) ORDER BY ALL)", s) for s in sides)
                row_count = max(left.row_count, right.row_count)
                return Relation(
                    f"{left.sql} POSITIONAL JOIN {right.sql}",
                    left.columns + right.columns,
                    row_count,
                    is_join=True,
                )
            case "PIVOT":
                return self._create_pivot(depth - 1)
            case "UNPIVOT":
                return self._create_unpivot(depth - 1)
        return self.create_table()

    def create_table(self):
        table = self._random.choice(self._tables)
        return self.read_table(table, self._random.choice([None] * 5 + OWNERS))

    def read_table(self, table, owner=None):
        row_count = max(1, table.count_rows(owner))
        cardinalities = {"id": row_count, "account": table.cardinality, "booked": 25, "amount": 25}
        columns = [
            Value(
                "", COLUMNS[name].family, cardinalities.get(name, 2), name, f"{table.name}.{name}"
            )
            for name in table.column_names
        ]
        columns += [] if owner else [Value("", "text", 1, "_owner")]
        source = self.add_alias(
            f"{owner or 'alliance'}.{table.name}", Relation("", columns, row_count)
        )
        return source._replace(unique_keys=source.columns[:1], has_duplicates=False)

    def _create_subquery(self, depth, outer=()):
        query = self._create_query(depth, outer)
        if not self._expressions.draw(0.1, "source: column aliases"):
            return self.add_alias(f"({query.sql})", query)
        columns = [column._replace(name=self.create_name("c")) for column in query.columns]
        names = ", ".join(column.name for column in columns)
        return self.add_alias(f"({query.sql})", query._replace(columns=columns), f"({names})")

    def _create_cte(self, depth):
        query = self._create_query(depth)
        modifier = self._expressions.choose(
            "CTE", {"": 6, "MATERIALIZED": 1, "NOT MATERIALIZED": 1}
        )
        name = self.create_name("step")
        self.ctes.append((name, f"{name} AS {modifier} ({query.sql})", query))
        return self.add_alias(name, query)

    def read_cte(self, name):
        return self.add_alias(name, next(query for key, _, query in self.ctes if key == name))

    def _create_constants(self):
        expressions = self._expressions
        kind = expressions.choose("constants", ["VALUES", "range", "unnest"])
        families = ["integer", *self._random.choices(FAMILIES, k=kind == "VALUES")]
        columns = [Value("", family, 2, self.create_name("c")) for family in families]
        if kind == "VALUES":
            rows = [
                ", ".join(map(expressions.create_constant, families))
                for _ in range(self._random.randint(1, 4))
            ]
            sql = f"(VALUES ({'), ('.join(rows)}))"
        elif kind == "range":
            sql = f"range(abs({expressions.create_constant('integer')} % 7))"
        else:
            sql = f"unnest({expressions.create_constant('list')})"
        names = ", ".join(column.name for column in columns)
        return self.add_alias(sql, Relation("", columns, 4), f"({names})")

    def choose_key_pair(self, left, right):
        """Return a column of each scope that can be compared. Joins prefer selective ones."""
        pairs = [(a, b) for a in left for b in right if a.family == b.family]
        if not pairs:
            return (self._expressions.create_value(scope, "integer") for scope in (left, right))
        weights = [
            (1 + 4 * (a.name == b.name)) * min(a.cardinality, b.cardinality, 8) for a, b in pairs
        ]
        (pair,) = self._random.choices(pairs, weights)
        self.key_names += [value.origin for value in pair if value.origin]
        return pair

    def _create_join(self, depth):
        expressions, random = self._expressions, self._random
        left, right = (
            self.create_source(depth - 1),
            self.create_source(random.choice([0, depth - 1])),
        )
        kind = expressions.choose("join", _JOIN_KINDS)
        forms = {"ON equality": 12, "ON inequality": 1.5, "USING": 2, "NATURAL": 0.7, "CROSS": 0.7}
        form = expressions.choose("join condition", forms)
        scope = left.columns + right.columns
        left_key, right_key = self.choose_key_pair(left.columns, right.columns)
        pair_count = left.row_count * right.row_count
        row_count = pair_count // max(left_key.cardinality, right_key.cardinality)
        right_sql = f"({right.sql})" if right.is_join else right.sql
        merged = []
        if form in ("USING", "NATURAL"):
            name = self.create_name("k")
            left, right = (
                self._rename_key(left, left_key, name),
                self._rename_key(right, right_key, name),
            )
            merged = [Value(name, left_key.family, left_key.cardinality, name)]
            sql = f"{left.sql} {kind} JOIN {right.sql} USING ({name})"
            sql = f"{left.sql} NATURAL {kind} JOIN {right.sql}" if form == "NATURAL" else sql
        elif form == "CROSS":
            kind, sql, row_count = "INNER", f"{left.sql} CROSS JOIN {right_sql}", pair_count
        else:
            operator = random.choice(["=", "=", "=", "=", "IS NOT DISTINCT FROM"])
            if form == "ON inequality":
                operator, row_count = random.choice(["<", ">=", "<>"]), pair_count // 2
            left_sql = left_key.sql
            if left_key.family == "text" and expressions.draw(0.3, "join condition: collation"):
                left_sql += " COLLATE NOCASE"
            terms = [f"{left_sql} {operator} {right_key.sql}"]
            if expressions.draw(0.2, "join condition: second key"):
                first, second = self.choose_key_pair(left.columns, right.columns)
                terms.append(f"{first.sql} {random.choice(['=', '=', '<', '>='])} {second.sql}")
            for side in random.choices(
                [left.columns, right.columns, scope], k=random.choice([0, 0, 1, 2])
            ):
                terms.append(
                    expressions.create_predicate(
                        side, has_subqueries=kind == "INNER" and expressions.draw(0.1)
                    )
                )
            connective = " AND "
            if len(terms) > 1 and expressions.draw(0.08, "join condition: OR"):
                connective, row_count = " OR ", pair_count
            sql = f"{left.sql} {kind} JOIN {right_sql} ON {connective.join(terms)}"
            if kind == "INNER" and expressions.draw(0.25, "join condition: in WHERE"):
                product = Relation(
                    f"{left.sql}, {right_sql}", scope, check_row_count(row_count + 1)
                )
                values = random.sample(scope, min(len(scope), 4))
                return self.select_values(
                    product, values, suffix=f" WHERE {connective.join(terms)}"
                )
        row_count = check_row_count(max(row_count, left.row_count, right.row_count))
        if kind in ("SEMI", "ANTI"):
            return left._replace(sql=sql, is_join=True)
        keys = (left.unique_keys or left.columns) + (right.unique_keys or right.columns)
        columns = merged + left.columns + right.columns
        has_duplicates = left.has_duplicates or right.has_duplicates
        return Relation(sql, columns, row_count, keys, is_join=True, has_duplicates=has_duplicates)

    def _rename_key(self, source, key, name):
        others = self._random.sample(source.columns, min(3, len(source.columns)))
        return self.select_values(source, [key, *others], [name])

    def select_values(self, source, values, names=(), suffix=""):
        """Return an aliased subquery of `values`, of which the first have `names`."""
        names = [*names, *(self.create_name("c") for _ in values[len(names) :])]
        columns = [value._replace(name=name) for value, name in zip(values, names, strict=True)]
        items = ", ".join(f"{column.sql} AS {column.name}" for column in columns)
        relation = Relation("", columns, source.row_count)
        return self.add_alias(f"(SELECT {items} FROM {source.sql}{suffix})", relation)

    def _create_lateral_join(self, depth):
        expressions = self._expressions
        left = self.create_source(depth - 1)
        kind = expressions.choose("lateral", {"CROSS": 2, "LEFT": 2, "unnest": 2, "range": 1})
        if kind in ("CROSS", "LEFT"):
            right = self._create_subquery(min(depth - 1, 1), left.columns)
            check_pair_count(left.row_count, right.row_count)
            sql = f"{left.sql} {kind} JOIN LATERAL {right.sql}{' ON true' * (kind == 'LEFT')}"
        else:
            value = expressions.create_value(
                left.columns, "list" if kind == "unnest" else "integer"
            )
            call = (
                f"unnest({value.sql})" if kind == "unnest" else f"range(({value.sql} % 3)::BIGINT)"
            )
            columns = [Value("", "integer", 2, self.create_name("c"))]
            if expressions.draw(0.3, "lateral: WITH ORDINALITY"):
                call += " WITH ORDINALITY"
                columns.append(Value("", "integer", 2, self.create_name("c")))
            names = ", ".join(column.name for column in columns)
            right = self.add_alias(call, Relation("", columns, 2), f"({names})")
            sql = f"{left.sql} CROSS JOIN {right.sql}"
        return Relation(
            sql,
            left.columns + right.columns,
            check_row_count(left.row_count * right.row_count),
            is_join=True,
        )

    def _create_asof_join(self, depth):
        """The reference joins on ranges, because DuckDB 2.0.1 loses rows of some ASOF joins."""
        expressions, random = self._expressions, self._random
        left, source = self.create_source(depth), self.create_source(depth)
        family = random.choice(_ORDERED_FAMILIES)
        left_time, right_time = (
            expressions.create_value(s.columns, family, 0) for s in (left, source)
        )
        left_key, right_key = self.choose_key_pair(left.columns, source.columns)
        if not all(value in left.columns for value in (left_time, left_key)):
            raise RejectedQueryError
        has_key = expressions.draw(0.7)
        check_pair_count(
            left.row_count, source.row_count // (right_key.cardinality if has_key else 1)
        )
        payload = expressions.create_value(source.columns, depth=0)
        values = [
            right_time,
            right_key if has_key else Value("0", "integer"),
            payload._replace(sql=f"max({payload.sql})"),
        ]
        right = self.select_values(source, values, suffix=" GROUP BY 1, 2")
        time, key, _ = right.columns
        kind = expressions.choose("ASOF join", ["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
        operator = random.choice([">=", ">=", ">", "<=", "<"])
        condition = (
            f"{left_key.sql} = {key.sql} AND " * has_key + f"{left_time.sql} {operator} {time.sql}"
        )
        subquery, alias = right.sql.rsplit(" AS ", 1)
        order = f"{time.name} {'ASC' if '>' in operator else 'DESC'} NULLS LAST"
        next_time = f"lead({time.name}) OVER (PARTITION BY {key.name} ORDER BY {order})"
        joined = (
            f"{left.sql} «ASOF ¦»{kind} JOIN «¦(SELECT *, {next_time} AS next_time FROM »"
            f"{subquery}«¦)» AS {alias} "
            f"ON {condition}«¦ AND ({left_time.sql} {operator} {alias}.next_time) IS NOT TRUE»"
        )
        scope = left.columns + right.columns * (kind not in ("SEMI", "ANTI"))
        values = random.sample(left.columns, min(2, len(left.columns))) + scope[len(left.columns) :]
        where = f" WHERE {expressions.create_predicate(scope)}" if expressions.draw(0.4) else ""
        return self.select_values(
            Relation(joined, scope, left.row_count + source.row_count), values, suffix=where
        )

    def _create_nearest_join(self, depth):
        left, right = self.create_source(depth), self.create_table()
        check_pair_count(left.row_count, right.row_count)
        value = self._expressions.create_value(left.columns, "integer", 0)
        distance = f"abs({value.sql} % 50 + 0.25 - {right.columns[0].sql})"  # It has no ties
        kind = self._random.choice(["INNER", "LEFT"])
        sql = f"{left.sql} {kind} JOIN {right.sql} EXACT NEAREST 2 BY DISTANCE {distance}"
        row_count = check_row_count(left.row_count * 2)
        return Relation(sql, left.columns + right.columns, row_count, is_join=True)

    def _create_recursion(self, depth):
        expressions = self._expressions
        source, edges = self.create_source(depth), self.create_source(0)
        check_row_count(source.row_count + edges.row_count, 500)
        start, step_from, step_to = (
            expressions.create_value(s.columns, "integer", 0).sql for s in (source, edges, edges)
        )
        name = self.create_name("walk")
        kind = expressions.choose("recursion", ["UNION", "UNION ALL", "USING KEY"])
        condition = expressions.create_predicate(source.columns)
        anchor = f"SELECT DISTINCT ({start} % 9)::BIGINT, 0 FROM {source.sql} WHERE {condition}"
        step = (
            f"SELECT DISTINCT ({step_to} % 9)::BIGINT, hops + 1 FROM {name} "
            f"JOIN {edges.sql} ON node = {step_from} "
            f"WHERE hops < 3 AND {expressions.create_predicate(edges.columns)}"
        )
        key, operator = (" USING KEY (node)", "UNION ALL") if kind == "USING KEY" else ("", kind)
        relation = Relation(
            "", [Value("", "integer", 9, "node"), Value("", "integer", 4, "hops")], 40
        )
        self.ctes.append(
            (name, f"{name}(node, hops){key} AS ({anchor} {operator} {step})", relation)
        )
        return self.add_alias(name, relation)

    def _create_pivot(self, depth):
        source = self.create_source(depth)
        values = [
            self._expressions.create_value(source.columns, f) for f in (None, "integer", "integer")
        ]
        source = self.select_values(source, values)
        key, pivot, value = (column.name for column in source.columns)
        call = self._random.choice([f"sum({value})", f"max({value})", "count(*)"])
        item_count = self._random.choice([2, 3, 25])  # DuckDB plans a long list differently
        names = [self.create_name("c") for _ in range(item_count)]
        items = ", ".join(f"{index} AS {name}" for index, name in enumerate(names))
        sql = f"PIVOT (FROM {source.sql}) ON {pivot} IN ({items}) USING {call} GROUP BY {key}"
        if self._expressions.draw(0.4):
            sql = f"FROM (FROM {source.sql}) PIVOT ({call} FOR {pivot} IN ({items}) GROUP BY {key})"
        columns = [source.columns[0], *(Value("", "integer", 2, name) for name in names[:3])]
        outputs = ", ".join(column.name for column in columns)
        return self.add_alias(
            f"(SELECT {outputs} FROM ({sql}))", Relation("", columns, source.row_count)
        )

    def _create_unpivot(self, depth):
        source = self.create_source(depth)
        family = self._random.choice(source.columns).family
        source = self.select_values(
            source,
            [self._expressions.create_value(source.columns, f) for f in (None, family, family)],
        )
        columns = [
            source.columns[0],
            *(Value("", f, 2, self.create_name("c")) for f in ("text", family)),
        ]
        names = ", ".join(column.name for column in source.columns[1:])
        nulls = self._random.choice(["", "INCLUDE NULLS"])
        clause = f"UNPIVOT {nulls} ({columns[2].name} FOR {columns[1].name} IN ({names}))"
        sql = f"(FROM (FROM {source.sql}) {clause})"
        return self.add_alias(sql, Relation("", columns, check_row_count(source.row_count * 2)))
