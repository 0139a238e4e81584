"""Generates SELECT statements over the whole dialect."""

import re
from dataclasses import dataclass

from consentry.model.sql import quote_identifier
from tests.differential.expressions import COMPARISONS, ExpressionGenerator, Value
from tests.differential.sources import (
    ALTERNATIVES_PATTERN,
    Relation,
    SourceGenerator,
    check_pair_count,
    check_row_count,
)
from tests.differential.spellings import respell_statement
from tests.differential.windows import WindowGenerator

_SUBQUERY_COUNT_MAX = 3
_SET_OPERATORS = ["UNION", "UNION ALL", "UNION ALL", "EXCEPT", "EXCEPT ALL", "INTERSECT"]
_SET_OPERATORS += ["INTERSECT ALL", "UNION ALL BY NAME", "UNION BY NAME"]


@dataclass(frozen=True)
class Statement:
    sql: str
    reference_sql: str
    parameters: dict
    is_ordered: bool = False


class QueryGenerator:
    """Raises `RejectedQueryError` for a query that should be drawn again."""

    def __init__(self, random, tables, calls):
        self.expressions = ExpressionGenerator(random, calls)
        self.expressions.create_subquery = self._create_subquery
        self.sources = SourceGenerator(self.expressions, tables, self._create_query)
        self._random = random
        self._subquery_count = 0
        self._outer_row_count = 1

    def create_statement(self, cte_name=None):
        """With `cte_name`, the statement reads that earlier CTE, with other parameter values."""
        expressions = self.expressions
        if cte_name is None:
            query = self._create_query(self._random.choice([0, 1, 1, 1, 2, 2, 2, 3]))
        else:
            query = self._create_select(self.sources.read_cte(cte_name))
            expressions.parameters = expressions.redraw_parameters()
        return self._format_statement(query, is_respelled=cte_name is None)

    def _format_statement(self, query, *, is_respelled):
        expressions = self.expressions
        sql, is_ordered = query.sql, expressions.draw(0.25, "ORDER BY")
        if is_ordered:
            numbers = self._random.sample(range(1, len(query.columns) + 1), len(query.columns))
            sql = (
                f"FROM ({sql})" if sql.startswith("(") or " LIMIT " in sql or "ON (" in sql else sql
            )
            sql += f" ORDER BY {', '.join(expressions.format_sort_key(str(n)) for n in numbers)}"
        if definitions := ", ".join(definition for _, definition, _ in self.sources.ctes):
            sql = f"WITH {'RECURSIVE ' * ('(node, hops)' in definitions)}{definitions} {sql}"
        if is_respelled:
            sql = respell_statement(expressions, sql)
        names = set(re.findall(r"\$([a-z]+_\d)", sql))
        parameters = {k: value for k, value in expressions.parameters.items() if k in names}
        variants = (re.sub(ALTERNATIVES_PATTERN, group, sql) for group in (r"\1", r"\2"))
        return Statement(*variants, parameters, is_ordered)

    def _create_query(self, depth, outer=(), families=None):
        if not (depth and self.expressions.draw(0.12)):
            return self._create_select(self.sources.create_source(depth, outer), outer, families)
        left = self._create_query(depth - 1, outer, families)
        operator = self.expressions.choose("set operation", _SET_OPERATORS)
        right = self._create_query(depth - 1, outer, [column.family for column in left.columns])
        right_sql = right.sql
        if operator.endswith("BY NAME"):
            pairs = [(a.name, b.name) for a, b in zip(left.columns, right.columns, strict=False)]
            items = [f"{quote_identifier(b)} AS {quote_identifier(a)}" for a, b in pairs]
            items = self._random.sample(items, self._random.randint(1, len(items)))
            right_sql = f"SELECT {', '.join(items)} FROM ({right_sql})"
        columns = [column._replace(origin="") for column in left.columns]
        return Relation(
            f"({left.sql}) {operator} ({right_sql})",
            columns,
            check_row_count(left.row_count + right.row_count),
        )

    def _create_select(self, source, outer=(), families=None):
        expressions, random = self.expressions, self._random
        scope = source.columns
        self._outer_row_count = source.row_count
        terms = [
            expressions.create_predicate(scope, random.choice([1, 1, 2]), True)
            for _ in range(random.choice([0, 0, 1, 1, 1, 2]))
        ]
        if outer:
            inner_key, outer_key = self.sources.choose_key_pair(scope, outer)
            operator = "=" if expressions.draw(0.7) else random.choice(COMPARISONS)
            terms.append(f"{inner_key.sql} {operator} {outer_key.sql}")
            if expressions.draw(0.3, "subquery: outer column in an expression"):
                terms.append(expressions.create_predicate([*scope, *outer]))
        body = f"FROM {source.sql}" + (f" WHERE {' AND '.join(terms)}" if terms else "")
        kinds = {"projection": 5, "aggregate": 5, "window": 3, "star": 0 if families else 1.5}
        suffix, row_count = "", source.row_count
        match expressions.choose("select", kinds):
            case "star":
                return self._create_star(source, body)
            case "aggregate":
                values, suffix, row_count = self._create_grouping(source)
            case "window":
                values, suffix = self._create_windows(
                    source, scope, source.unique_keys or scope, source.has_duplicates
                )
            case _:
                readable = [*scope, *outer] if expressions.draw(0.2) else scope
                values = [
                    expressions.create_value(readable, family, random.choice([0, 0, 1, 2]), True)
                    for family in families or [None] * random.randint(1, 5)
                ]
                if not families and expressions.draw(0.05, "select: unnest"):
                    values.append(
                        Value(f"unnest({expressions.create_value(scope, 'list').sql})", "integer")
                    )
                    row_count = check_row_count(row_count * 2)
        query = self._format_select(values, body + suffix, row_count)
        if families and [value.family for value in values] != families:
            source = self.sources.add_alias(f"({query.sql})", query)
            values = [expressions.create_value(source.columns, family, 0) for family in families]
            query = self._format_select(values, f"FROM {source.sql}", row_count)
        return query

    def _format_select(self, values, body, row_count):
        expressions, random = self.expressions, self._random
        columns = [value._replace(name=self.sources.create_name("c")) for value in values]
        items = [f"{column.sql} AS {column.name}" for column in columns]
        if (
            columns[0].family == "integer"
            and " BY " not in body
            and expressions.draw(0.05, "select: alias of an earlier item")
        ):
            columns.append(Value("", "integer", 2, self.sources.create_name("c")))
            items.append(f"{columns[0].name} % 4 AS {columns[-1].name}")
        order = [expressions.format_sort_key(c.name) for c in random.sample(columns, len(columns))]
        keyword, order = "SELECT", f" ORDER BY {', '.join(order)}"
        match expressions.choose("modifier", {"": 16, "DISTINCT": 2, "DISTINCT ON": 1, "LIMIT": 2}):
            case "DISTINCT":
                keyword += " DISTINCT"
            case "DISTINCT ON":
                keyword += f" DISTINCT ON ({random.choice(columns).name})"
                body += order
            case "LIMIT":
                limit = random.choice(["0", "1", "5", "20", "7 OFFSET 2", "30%", "(SELECT 3)"])
                if not self._subquery_count and expressions.draw(0.1):
                    limit = expressions.create_parameter("count")
                body += f"{random.choice([order, ' ORDER BY ALL'])} LIMIT {limit}"
                row_count = row_count if "%" in limit else min(row_count, 20)
        return Relation(f"{keyword} {', '.join(items)} {body}", columns, row_count)

    def _create_grouping(self, source):
        """Return the select items, the clauses after WHERE, and the row count."""
        expressions, random, scope = self.expressions, self._random, source.columns
        keys = [
            expressions.create_value(scope, depth=int(expressions.draw(0.3)))
            for _ in range(random.choice([0, 1, 1, 1, 2, 2]))
        ]
        keys = [key for key in keys if re.search(r"t\d+\.", key.sql)]
        aggregates = [expressions.create_aggregate(scope) for _ in range(random.randint(1, 3))]
        if source.is_join and expressions.draw(0.25, "aggregate: count(alias.*)"):
            alias = scope[-1].sql.partition(".")[0]
            aggregates.append(Value(f"count({alias}{random.choice(['.*', '.*', ''])})", "integer"))
        values, suffix, key_list = keys + aggregates, "", ", ".join(key.sql for key in keys)
        if keys:
            forms = {"keys": 8, "ALL": 2, "numbers": 1, "ROLLUP": 1, "CUBE": 1, "GROUPING SETS": 1}
            form = expressions.choose("GROUP BY", forms)
            last_set = random.choice(["", key_list])
            clauses = {
                "keys": key_list,
                "ALL": "ALL",
                "numbers": ", ".join(str(index + 1) for index in range(len(keys))),
                "GROUPING SETS": f"GROUPING SETS (({key_list}), ({keys[-1].sql}), ({last_set}))",
            }
            suffix = f" GROUP BY {clauses.get(form, f'{form} ({key_list})')}"
            if form in ("ROLLUP", "CUBE", "GROUPING SETS") and expressions.draw(0.5, "GROUPING"):
                values.append(Value(f"grouping({key_list})", "integer", 2))
            if form == "keys" and expressions.draw(0.2, "GROUP BY: key not selected"):
                values = values[1:]
        if expressions.draw(0.25, "HAVING"):
            readable = [*keys, expressions.create_aggregate(scope), *aggregates]
            suffix += f" HAVING {expressions.create_predicate(readable, 0)}"
        if keys and form == "keys" and expressions.draw(0.15, "window: over groups"):
            windows, clauses = self._create_windows(source, keys + aggregates, keys, False)
            values, suffix = values + windows, suffix + clauses
        return values, suffix, source.row_count if keys else 1

    def _create_windows(self, source, scope, unique_keys, has_duplicates):
        expressions, random = self.expressions, self._random
        windows = WindowGenerator(expressions, scope, unique_keys)
        values = random.sample(scope, min(len(scope), random.randint(1, 2)))
        calls = windows.create_calls(random.randint(1, 2), has_duplicates)
        if any(
            not call.sql.startswith(("count", "sum", "min", "max", "row", "rank", "la", "le"))
            for call in calls
        ):
            check_row_count(source.row_count, 3000)  # A frame's aggregate can cost its length
        qualify = ""
        if expressions.draw(0.3, "QUALIFY"):
            call = calls.pop()
            test = (
                f"{call.sql} {random.choice(['= 1', '<= 2', '> 1'])}"
                if call.family == "integer"
                else expressions.create_predicate([call], 0)
            )
            qualify = f" QUALIFY {test}"
        return values + calls, windows.format_clause() + qualify

    def _create_star(self, source, body):
        expressions, random = self.expressions, self._random
        alias = random.choice([c for c in source.columns if "." in c.sql]).sql.partition(".")[0]
        columns = [column for column in source.columns if column.sql.startswith(f"{alias}.")]
        first, last = columns[0], columns[-1]
        first_name, last_name = quote_identifier(first.name), quote_identifier(last.name)
        forms = ["alias.*", "EXCLUDE", "REPLACE", "RENAME", "COLUMNS(alias.*)", "struct", "row"]
        forms += ["*COLUMNS", "aggregate of COLUMNS"]
        if not source.is_join:
            forms += ["*", "FROM first", "COLUMNS(regex)", "COLUMNS(lambda)", "LIKE", "#n"]
        item, suffix = f"{alias}.*", ""
        match expressions.choose("star", forms):
            case "*":
                item = "*"
            case "FROM first":
                return Relation(body, columns, source.row_count)
            case "EXCLUDE" if len(columns) > 1:
                item, columns = f"{item} EXCLUDE ({last_name})", columns[:-1]
            case "REPLACE":
                value = expressions.create_value(source.columns)
                item, columns = (
                    f"{item} REPLACE ({value.sql} AS {first_name})",
                    [value._replace(name=first.name), *columns[1:]],
                )
            case "RENAME":
                name = self.sources.create_name("c")
                item, columns = (
                    f"{item} RENAME ({first_name} AS {name})",
                    [first._replace(name=name), *columns[1:]],
                )
            case "COLUMNS(alias.*)":
                item = f"COLUMNS({item})"
            case "aggregate of COLUMNS":
                item = f"{random.choice(['min', 'max'])}(COLUMNS({item}))"
            case "COLUMNS(regex)" | "COLUMNS(lambda)" | "LIKE" as form:
                letter = first.name[0]
                columns = [column for column in columns if column.name.startswith(letter)]
                item = {
                    "LIKE": f"* LIKE '{letter}%'",
                    "COLUMNS(regex)": f"COLUMNS('^{letter}')",
                }.get(form, f"COLUMNS(lambda c: c[1] = '{letter}')")
            case "struct":
                item = f"unnest({alias})"
            case "row" | "*COLUMNS" as form:
                columns = [Value("", "integer", 20, self.sources.create_name("c"))]
                argument = alias if form == "row" else f"row(*COLUMNS({item}))"
                item = f"length({argument}::VARCHAR) AS {columns[0].name}"
            case "#n":
                item, columns = f"#{len(columns)}", [last]
        return Relation(f"SELECT {item} {body}{suffix}", columns, source.row_count)

    def _create_subquery(self, scope, family):
        """Return a scalar subquery of `family`, or a test if it is "predicate"."""
        expressions, random = self.expressions, self._random
        self._subquery_count += 1
        if self._subquery_count > _SUBQUERY_COUNT_MAX:
            return None
        outer_row_count = self._outer_row_count
        is_correlated = expressions.draw(0.55, "subquery: correlated")
        value = expressions.create_value(scope, None if family == "predicate" else family, 0)
        query = self._create_query(
            random.choice([0, 0, 1]), scope if is_correlated else (), [value.family]
        )
        self._outer_row_count = outer_row_count
        check_pair_count(outer_row_count, query.row_count)
        name, negation = query.columns[0].name, random.choice(["", "NOT "])
        sql = query.sql if len(query.columns) == 1 else f"SELECT {name} FROM ({query.sql})"
        kinds = {"aggregate": 3, "LIMIT 1": 1, "ARRAY": 0.3}
        if family == "predicate":
            kinds |= {"EXISTS": 4, "IN": 5, "ANY": 1, "ALL": 1, "row IN": 0.5}
        match expressions.choose("subquery", kinds):
            case "EXISTS":
                return f"({negation}EXISTS ({sql}))"
            case "IN":
                return f"({value.sql} {negation}IN ({sql}))"
            case "row IN":
                return f"(({value.sql}, 1) {negation}IN (SELECT {name}, 1 FROM ({sql})))"
            case "ANY" | "ALL" as quantifier:
                return f"({value.sql} {random.choice(COMPARISONS[:6])} {quantifier} ({sql}))"
            case "LIMIT 1":
                scalar = f"(FROM ({sql}) ORDER BY 1 DESC LIMIT 1)"
            case "ARRAY":
                scalar = f"(ARRAY(FROM ({sql}) ORDER BY 1)[2])"
            case _:
                call = random.choice(
                    ["count", "sum", "max"] if value.family == "integer" else ["min", "max"]
                )
                scalar = f"(SELECT {call}({name}) FROM ({sql}))"
        return (
            f"({value.sql} {random.choice(COMPARISONS)} {scalar})"
            if family == "predicate"
            else scalar
        )
