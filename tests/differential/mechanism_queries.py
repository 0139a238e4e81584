"""Generates tables and queries that qualify for a given combination of mechanisms."""

from random import Random

from consentry.model.sql import quote_identifier
from tests.differential.datasets import BOUNDARY_COLUMNS, COMMON_COLUMNS, OWNERS, Table
from tests.differential.expressions import Value
from tests.differential.queries import QueryGenerator
from tests.differential.running import GROUP_SIZES
from tests.differential.sources import Relation

_BOUNDARY_COLUMN_COUNT = 3
_KEY_NAMES = ("account", "account", "id", "amount", "name", "opened", "booked")
# A safe form's terms and keys each read one column, and cannot fail.
_SAFE_TERMS = {
    "id": ("{} >= 7", "{} < 150", "{} % 3 <> 1"),
    "account": ("{} < 20", "{} IS NOT NULL", "{} NOT IN (1, 2, 5)"),
    "name": ("{} LIKE 'k%'", "lower({}) <> 'k1'"),
    "booked": ("{} >= TIMESTAMP '1970-01-03'", "extract(hour FROM {}) < 18"),
}
_SAFE_KEYS = {
    "id": ("{} % 2", "{} % 3"),
    "_owner": ("{} = 'bank_02'",),
    "account": ("coalesce({} < 12, true)",),
}


def describe_mechanism_tables(dataset_index):
    """Each owner has the same ids in all tables but `shifted`, on which a key check fails."""
    random = Random(f"mechanism tables {dataset_index}")
    part_sizes = random.sample([[90], [45, 30], [0, 24]], 3)
    return [
        Table(
            name,
            ["id", *COMMON_COLUMNS, *random.sample(list(BOUNDARY_COLUMNS), _BOUNDARY_COLUMN_COUNT)],
            dict(zip(OWNERS, part_sizes[:: -1 if name == "shifted" else 1], strict=True)),
            30,
        )
        for name in ("sources", "targets", "details", *GROUP_SIZES, "shifted")
    ]


def _get_column(relation, name):
    return next(column for column in relation.columns if column.name == name)


def _select_columns(source, columns, suffix=""):
    items = ", ".join(f"{column.sql} AS c{index}" for index, column in enumerate(columns))
    return Relation(f"SELECT {items} FROM {source.sql}{suffix}", columns, source.row_count)


class MechanismQueryGenerator(QueryGenerator):
    """Fixes the joins and steps. The filters and the outer query are those of any other query."""

    def __init__(self, random, tables, calls, combination):
        super().__init__(random, tables[:3], calls)
        self.key_name = None  # For `share_join_keys`
        self._combination = combination
        self._is_guarded = combination.group_size == "guard"
        read_tables = tables[:3]
        if self._is_guarded:  # A contract cannot share the keys of a limited table.
            read_tables[combination.reduction == "shared keys" or random.randrange(2)] = tables[3]
        self._source_table, self._target_table, self._step_table = read_tables

    def create_mechanism_statements(self, label):
        """Return a query, and one for the joined rows behind it. `label` names the step, if any.

        The second shows a lost or repeated row that the filters or aggregates of the first hide.
        """
        reduction = self._combination.reduction
        source = self._create_trace() if reduction == "trace" else self._create_join()
        if label:
            step = self._create_step(label)
            is_alone = reduction == "no keys" and not self._is_guarded
            is_alone = is_alone and self.expressions.draw(0.4, "step: read alone")
            source = step if is_alone else self._join(source, step, "id", "id", ["INNER", "LEFT"])
        create_select = self._create_safe_form if self._is_guarded else self._create_select
        columns = [item for item in source.columns if item.name in ("id", "hops", "amount", "name")]
        joined_rows = self._format_statement(_select_columns(source, columns), is_respelled=False)
        return self._format_statement(create_select(source), is_respelled=False), joined_rows

    def _read_table(self, table, filter_probability):
        relation = self.sources.read_table(table)
        if not self.expressions.draw(filter_probability):
            return relation
        if self._is_guarded or self.expressions.draw(0.5):
            term = self._draw_expression(relation, _SAFE_TERMS)
        else:
            term = self.expressions.create_predicate(relation.columns)
        return self.sources.add_alias(f"(FROM {relation.sql} WHERE {term})", relation)

    def _draw_expression(self, relation, templates):
        name = self._random.choice(list(templates))
        return self._random.choice(templates[name]).format(_get_column(relation, name).sql)

    def _join(self, left, right, left_name, right_name, kinds):
        kind = self.expressions.choose("join", ["INNER", "LEFT"] if self._is_guarded else kinds)
        left_key, right_key = _get_column(left, left_name), _get_column(right, right_name)
        return Relation(
            f"{left.sql} {kind} JOIN {right.sql} ON {left_key.sql} = {right_key.sql}",
            left.columns if kind in ("SEMI", "ANTI") else left.columns + right.columns,
            left.row_count * (1 if right_name == "id" else 10),
            is_join=True,
        )

    def _create_join(self):
        random, reduction = self._random, self._combination.reduction
        source = self._read_table(self._source_table, 0.5 if reduction == "no keys" else 1)
        target = self._read_table(self._target_table, 0 if reduction == "key check" else 0.3)
        kinds = ["INNER", "INNER", "LEFT", "SEMI", "ANTI"]
        if reduction == "key check":  # The check passes for `id`, and may fail for `account`.
            source_name = self.expressions.choose("checked key", {"id": 3, "account": 1})
            return self._join(source, target, source_name, "id", kinds)
        # A guard refuses a join that repeats the rows of a sum.
        name = "id" if self._is_guarded else random.choice(_KEY_NAMES)
        if reduction == "shared keys":
            self.key_name = f"{self._source_table.name}.{name}"
            return self._join(source, target, name, name, kinds)
        if not self._is_guarded and self.expressions.draw(0.3):
            return source
        return self._join(source, target, name, name, [*kinds, "RIGHT", "FULL", "FULL"])

    def _create_trace(self):
        """Follow edges between `account` and `id` or `branch`."""
        random, sources = self._random, self.sources
        table = self._read_table(self._source_table, 0.5)
        sources.ctes.append(("edges", f"edges AS (FROM {table.sql})", table))
        start, end = random.choice([("account", "id")] * 4 + [("id", "branch")])
        definition = (
            "reached(node, hops) AS ("
            f"SELECT {end}, 1 FROM edges WHERE {start} IN {tuple(random.sample(range(30), 6))} "
            f"{random.choice(['UNION', 'UNION ALL'])} SELECT e.{end}, r.hops + 1 "
            f"FROM reached AS r JOIN edges AS e ON e.{start} = r.node "
            f"WHERE r.hops < {random.randint(3, 7)})"
        )
        reached = Relation("", [Value("", "integer", 5, name) for name in ("id", "hops")], 200)
        sources.ctes.append(("reached", definition, reached))
        self.key_name = f"{self._source_table.name}.{end}"
        trace = sources.add_alias("(SELECT node AS id, hops FROM reached)", reached)
        target = self._read_table(self._target_table, 0.3)
        return self._join(trace, target, "id", "id", ["INNER", "LEFT", "FULL", "FULL"])

    def _create_step(self, label):
        source = self._read_table(self._step_table, 0.6)
        names = {*_SAFE_KEYS, "amount", "branch", *self._random.sample(list(COMMON_COLUMNS), 2)}
        names.add(self._step_table.column_names[-1])
        columns = [column for column in source.columns if column.name in names]
        if not self._is_guarded and self.expressions.draw(0.5, "step: join"):
            other = self.sources.read_table(self._step_table)
            source = self._join(source, other, "account", "id", ["INNER", "INNER", "LEFT"])
            columns.append(self.expressions.create_value(other.columns)._replace(name="joined"))
        items = ", ".join(f"{column.sql} AS {quote_identifier(column.name)}" for column in columns)
        query = Relation(f"SELECT {items} FROM {source.sql}", columns, source.row_count)
        self.sources.ctes.append((label, f"{label} AS ({query.sql})", query))
        return self.sources.read_cte(label)

    def _create_safe_form(self, source):
        """The first column is the number of rows in each group."""
        random = self._random
        keys = [self._draw_expression(source, _SAFE_KEYS) for _ in range(random.choice([0, 1, 1]))]
        account, amount, branch = (
            _get_column(source, name).sql for name in ("account", "amount", "branch")
        )
        aggregates = [f"sum({amount})", f"avg({amount})", f"sum({branch})", f"count({account})"]
        aggregates.append(f"count(DISTINCT {account})")
        items = ["count(*)", *keys, *random.sample(aggregates, random.randint(0, 2))]
        suffix = " GROUP BY ALL" if keys else ""
        return _select_columns(source, [Value(item, "") for item in items], suffix)
