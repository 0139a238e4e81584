"""A query on tokens gives the clear result or is refused, and no identifier leaves an owner."""

import random
import re

import pyarrow
import pytest
from msgspec.structs import replace

from consentry.columnar.tokens import create_tokens, open_tokens
from consentry.ir.tokens import ARROW_TYPES
from consentry.model.errors import InvalidContractError, PermissionDeniedError
from consentry.planner.api import create_plan
from consentry.planner.task_graph import create_graph
from consentry.protocol.constraints import Constraints
from consentry.protocol.containment import find_excess
from consentry.protocol.graphs import verify_graph
from consentry.wire.flows import create_flows
from consentry.wire.token_keys import ValueCipher, derive_subkey
from tests.support.planner.execution import Alliance, fetch_table, normalize_rows
from tests.unit.planner.test_stages import run_stages

KEY = bytes(range(32))
OWNERS = ("bank_01", "bank_02")
MARKER = "~id"  # In every identifier, and outside the alphabet of Base64
VALUES = {
    "one": "~id3",
    "many": ["~id1", "~ID4", "~id5"],
    "pattern": "~id1%",
    "size": 4,
    "share": 0.5,
}
OWNER_SQL = """
CREATE TABLE {owner}.payments AS SELECT
    CAST(i AS BIGINT) AS id,
    '~id' || nullif(hash(i, 1) % 13, 11) AS src,
    ['~id', '~ID'][CAST(hash(i, 6) % 5 // 4 AS INTEGER) + 1] || nullif(hash(i, 2) % 13, 10) AS dst,
    CAST(hash(i, 3) % 9 AS INTEGER) AS amount,
    ['card', 'wire', NULL][CAST(hash(i, 5) % 3 AS INTEGER) + 1] AS kind
FROM range({index} * 100, {index} * 100 + 25) t(i);
CREATE TABLE {owner}.accounts AS SELECT
    CAST(i AS BIGINT) AS id, '~id' || nullif(i, 12) AS account, CAST(i % 4 AS INTEGER) AS risk
FROM range({index} * 7, {index} * 7 + 8) t(i);
"""
SETUP_SQL = "".join(OWNER_SQL.format(owner=owner, index=i) for i, owner in enumerate(OWNERS))
TOKENIZED = ("accounts.account", "payments.dst", "payments.src")
PAYMENTS = "alliance.payments p"
JOINED = f"{PAYMENTS} JOIN alliance.accounts a ON a.account = p.dst"


class TokenAlliance(Alliance):
    values = VALUES

    def create_token_request(self, sql, tokenized=TOKENIZED, **options):
        return replace(
            self.create_request(sql, self.values, **options), tokenized_columns=tokenized
        )

    def plan_tokens(self, sql, tokenized=TOKENIZED, **options):
        return create_plan(self.create_token_request(sql, tokenized, **options))

    def release(self, fragment, owner, values):
        table = super().release(fragment, owner, self.values)
        for index, output in enumerate(fragment.spec.outputs):
            if token := output.token:
                subkey, column = derive_subkey(KEY, token), table[index].combine_chunks()
                tokens = create_tokens(column, subkey, token.is_reversible)
                table = table.set_column(index, output.column.name, tokens)
        assert MARKER not in str(table.to_pylist()).lower()
        return table.take(pyarrow.array(reversed(range(len(table))), "int64"))

    def assert_clear_result(self, plan, sql):
        values = dict(self.values)
        for name, token_class in plan.tokens.parameters.items():
            create_token, value = ValueCipher(KEY, token_class).create_token, values[name]
            values[name] = (
                [create_token(str(item)) for item in value]
                if name == "many"
                else create_token(str(value))
            )
        (query,) = plan.queries
        assert MARKER not in f"{sql}{query.sql}".lower()
        verify_graph(
            create_graph(plan, create_flows(plan), Constraints()), create_flows(plan), Constraints()
        )
        if stage_plan := run_stages(self, self.create_token_request(sql), values):
            self._compare_result(plan, stage_plan.final.queries[0], sql, values)
        self.stage(plan, values)
        return self._compare_result(plan, query, sql, values)

    def _compare_result(self, plan, query, sql, values):
        _, table = fetch_table(self.escrow, query.sql, values)
        for index, token_class in enumerate(plan.tokens.result_columns):
            if token_class:
                opened = open_tokens(table[index].combine_chunks(), derive_subkey(KEY, token_class))
                opened = opened.cast(ARROW_TYPES[plan.queries[0].columns[index].type])
                table = table.set_column(index, f"c{index}", opened)
        _, expected = fetch_table(self.pooled, sql, self.values)
        assert sorted(normalize_rows(table), key=repr) == sorted(normalize_rows(expected), key=repr)
        return len(table)


@pytest.fixture(scope="module")
def alliance():
    return TokenAlliance(OWNERS, SETUP_SQL)


@pytest.fixture(scope="module")
def integer_alliance():
    """Each identifier column has another integer type."""
    sql = SETUP_SQL
    for owner in OWNERS:
        for name, type_name in zip(TOKENIZED, ("BIGINT", "INTEGER", "USMALLINT"), strict=True):
            table, column = name.split(".")
            sql += (
                f"ALTER TABLE {owner}.{table} ALTER {column} TYPE {type_name} USING {column}[4:];"
            )
    alliance = TokenAlliance(OWNERS, sql)
    alliance.values = VALUES | {"one": 3, "many": [1, 4, 5]}
    return alliance


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT * FROM {PAYMENTS}",
        f"SELECT a.account, count(DISTINCT p.src), sum(amount) FROM {JOINED} GROUP BY 1",
        f"SELECT src, count(dst), count(DISTINCT dst) FROM {PAYMENTS} GROUP BY ROLLUP (1)",
        f"SELECT dst, sum(amount) FROM {PAYMENTS} WHERE src = $one OR dst IN $many GROUP BY 1",
        f"SELECT dst FROM {PAYMENTS} WHERE lower(src) LIKE $pattern",
        f"SELECT dst FROM {PAYMENTS} WHERE left(src, 4) = $one",
        f"SELECT dst FROM {PAYMENTS} WHERE substr(lower(src), 1, 4) <> right(dst, -1)",
        f"SELECT dst FROM {PAYMENTS} WHERE src[1:4] = lpad($one, 4, ' ')",
        f"SELECT dst FROM {PAYMENTS} WHERE src = lower(replace($one, ' ', ''))",
        f"SELECT src = $one, $one, count(*) FROM {PAYMENTS} GROUP BY 1",
        f"SELECT src, dst IN $many, coalesce(src, dst), nullif(src, dst) FROM {PAYMENTS}",
        f"SELECT p.id FROM {JOINED} WHERE p.src = $one OR a.risk = 1",
        f"SELECT p.id FROM {PAYMENTS} JOIN (SELECT unnest($many) AS x) ON x = dst",
        f"SELECT src FROM {PAYMENTS} WHERE dst NOT IN (SELECT account FROM bank_01.accounts)",
        f"SELECT (SELECT risk FROM bank_01.accounts WHERE account = dst), src FROM {PAYMENTS}",
        f"SELECT (SELECT account FROM bank_01.accounts a WHERE a.id = amount) FROM {PAYMENTS}",
        f"SELECT dst FROM {PAYMENTS} EXCEPT SELECT account FROM alliance.accounts",
        f"SELECT lag(dst, 1, src) OVER (PARTITION BY src ORDER BY id) FROM {PAYMENTS}",
        f"SELECT src, first(dst ORDER BY id) FROM {PAYMENTS} GROUP BY 1",
        f"SELECT src, dst FROM {PAYMENTS} ORDER BY id DESC LIMIT 5",
        f"SELECT dst, upper(trim(dst)), count(*) FROM {PAYMENTS} GROUP BY ALL",
        f"SELECT dst FROM {PAYMENTS} WHERE lower(dst) IN "
        "(SELECT lower(account) FROM bank_01.accounts)",
        f"SELECT dst FROM {PAYMENTS} WHERE replace(dst, ' ', '') = $one AND _owner <> 'x'",
        f"SELECT id FROM {PAYMENTS} WHERE "
        "EXISTS (FROM bank_01.accounts WHERE account = lower(dst))",
        "SELECT lower(x), n FROM "
        f"(SELECT dst x, count(*) OVER (PARTITION BY upper(dst)) n FROM {PAYMENTS})",
        f"SELECT DISTINCT ON (src) src, dst FROM {PAYMENTS} ORDER BY id",
        "WITH RECURSIVE r(x) AS (SELECT $one UNION SELECT dst FROM r JOIN alliance.payments "
        "ON src = x) FROM r",
    ],
)
def test_equality_gives_the_clear_result(alliance, integer_alliance, sql):
    if not re.search(r"(lower|upper|replace|left|lpad)\(", sql):
        assert integer_alliance.assert_clear_result(integer_alliance.plan_tokens(sql), sql) > 0
    assert alliance.assert_clear_result(alliance.plan_tokens(sql), sql) > 0


@pytest.mark.parametrize(
    ("marked_sql", "expected_message"),
    [
        (f"SELECT src FROM {PAYMENTS} ORDER BY amount, ^src", "ORDER BY needs the clear"),
        (f"SELECT src FROM {PAYMENTS} ORDER BY amount, ^1", "sort by this one after fetching"),
        (f"SELECT rank() OVER (ORDER BY ^dst) FROM {PAYMENTS}", "ORDER BY needs the clear"),
        (f"SELECT min(amount), ^min(src) FROM {PAYMENTS}", "min needs the clear"),
        (f"SELECT ^length(src) FROM {PAYMENTS}", "length needs the clear"),
        (f"SELECT ^lower(coalesce(src, dst)) FROM {PAYMENTS}", "lower needs the clear"),
        (f"SELECT src ^LIKE dst FROM {PAYMENTS}", "LIKE needs the clear"),
        (f"SELECT ^list(src) FROM {PAYMENTS}", "list needs the clear"),
        (f"SELECT ^approx_count_distinct(src) FROM {PAYMENTS}", "needs the clear"),
        (f"SELECT p.id FROM {JOINED} WHERE ^p.src < a.account", "needs the clear"),
        (f"SELECT id FROM {PAYMENTS} WHERE src = ^'~id3'", "Pass the value as a parameter"),
        (f"SELECT id FROM {PAYMENTS} WHERE src IN (^'~id3', '~id4')", "as a parameter"),
        (f"SELECT id FROM {PAYMENTS} WHERE left(src, 2) = ^'~i'", "as a parameter"),
        (f"SELECT id FROM {PAYMENTS} WHERE src = left(^'~id3', 4)", "as a parameter"),
        (f"SELECT id FROM {PAYMENTS} WHERE src = rpad($one, 4, ^'~id3')", "as a parameter"),
        (f"SELECT id FROM {PAYMENTS} WHERE replace($one, 'x', ^'~id3') = src", "as a parameter"),
        (f"SELECT id FROM {PAYMENTS} WHERE ascii(src) = ^126", "as a parameter"),
        (f"SELECT coalesce(src, ^'none') FROM {PAYMENTS}", "as a parameter"),
        (f"SELECT ^src FROM {PAYMENTS} UNION SELECT _owner FROM {PAYMENTS}", "has in clear"),
        (f"SELECT src FROM {PAYMENTS} LIMIT ^3", "row order of payments"),
    ],
)
def test_other_use_is_refused_with_its_position(alliance, marked_sql, expected_message):
    with pytest.raises(InvalidContractError, match=expected_message) as error:
        alliance.plan_tokens(marked_sql.replace("^", ""))
    assert f"line 1, column {marked_sql.index('^') + 1}:" in str(error.value)


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        (f"SELECT kind FROM {PAYMENTS} WHERE length(src) = $share", "pass a text"),
        (f"SELECT list_transform([1], lambda x: src) FROM {PAYMENTS}", "cannot prove"),
        (f"SELECT DISTINCT src COLLATE nocase FROM {PAYMENTS}", "cannot prove"),
    ],
)
def test_unprovable_query_is_refused(alliance, sql, expected_message):
    with pytest.raises(InvalidContractError, match=expected_message):
        alliance.plan_tokens(sql)


@pytest.mark.parametrize(
    "item",
    [
        "src + 1",
        "dst::TINYINT",
        "dst::UBIGINT",
        "src::SMALLINT",
        "src::DOUBLE",
        "src = $pattern",
        "sum(src)",
        "sum(amount) OVER (ORDER BY id ROWS dst PRECEDING)",
        "lag(amount, dst) OVER (ORDER BY id)",
        "ntile(dst) OVER (ORDER BY id)",
    ],
)
def test_integer_token_is_not_computed_with(integer_alliance, item):
    with pytest.raises(InvalidContractError, match="needs the clear values"):
        integer_alliance.plan_tokens(f"SELECT {item} FROM {PAYMENTS}")


def test_compared_columns_share_a_class_and_only_opened_ones_are_reversible(alliance):
    sql = f"SELECT p.src, count(*) FROM {JOINED} GROUP BY 1"
    columns = alliance.plan_tokens(sql, ("payments.dst", "payments.src")).tokens.columns
    assert columns["accounts.account"] == columns["payments.dst"]
    assert columns["payments.dst"].index != columns["payments.src"].index
    assert [columns[name].is_reversible for name in TOKENIZED] == [False, False, True]


def test_clear_column_that_an_owner_compares_with_a_parameter_is_tokenized(alliance):
    sql = f"SELECT kind FROM {PAYMENTS} WHERE src = $one OR kind = $one"
    assert "payments.kind" in alliance.plan_tokens(sql).tokens.columns


def test_owners_still_aggregate_by_a_tokenized_column(alliance):
    plan = alliance.plan_tokens(f"SELECT dst, sum(amount) FROM {PAYMENTS} GROUP BY 1")
    assert plan.fragments[0].spec.is_aggregated


def test_group_sizes_are_measured_on_tokens(alliance):
    sql = f"SELECT kind, sum(amount) FROM {PAYMENTS} GROUP BY 1"
    clear = alliance.plan(sql, VALUES, subjects={"payments": "src"}, is_guarded=True)
    expected_size = Alliance(OWNERS, SETUP_SQL).measure_group_size(clear)
    plan = alliance.plan_tokens(sql, subjects={"payments": "src"}, is_guarded=True)
    assert alliance.measure_group_size(plan) == expected_size > 1


def test_graph_with_a_clear_value_is_refused(alliance):
    sql = f"SELECT src FROM {PAYMENTS}"
    plan = alliance.plan_tokens(sql)
    flows, clear = create_flows(plan), alliance.plan(sql, VALUES)
    assert "tokenizes other values" in find_excess(alliance.create_request(sql), flows, clear)
    with pytest.raises(PermissionDeniedError, match="does not tokenize src"):
        verify_graph(create_graph(clear, flows, Constraints()), flows, Constraints())


def generate_query(generator):
    choose = generator.choice

    def generate_text(columns, depth=0):
        if depth > 1 or generator.random() < 0.75:
            return choose([*columns * 6, "$one", "NULL::VARCHAR", "'~id2'"])
        x, y = (generate_text(columns, depth + 1) for _ in range(2))
        test = generate_test(columns, depth + 1)
        return choose(
            [
                *(f"coalesce({x}, {y})", f"nullif({x}, {y})", f"if({test}, {x}, {y})") * 3,
                *(f"lower({x})", f"upper({x})", f"trim({x})") * 2,
                *(f"least({x}, {y})", f"{x} || {y}", f"{x}[:4]", f"[{x}, {y}][1]"),
            ]
        )

    def generate_test(columns, depth=0):
        x, y = (generate_text(columns, depth + 1) for _ in range(2))
        subquery = f"SELECT {generate_text(['s.account'], 1)} FROM alliance.accounts s"
        tests = [
            *(f"{x} {operator} {y}" for operator in ("=", "=", "<>", "IS DISTINCT FROM", "<")),
            *(f"{x} IS NULL", f"{x} IN $many", f"{x} IN ({y}, $one)", f"{x} LIKE $pattern"),
            *("p.amount > 3", "p.amount < $size", f"contains({x}, {y})"),
        ]
        if not depth:
            other = generate_test(columns, 1)
            tests += [f"{choose(tests)} {keyword} {other}" for keyword in ("AND", "OR", "OR")]
            tests += [
                f"{x} {keyword} ({subquery} WHERE s.risk < 2)" for keyword in ("IN", "NOT IN")
            ]
            tests.append(f"EXISTS ({subquery} WHERE s.account = {x} AND s.risk < p.amount)")
        return f"({choose(tests)})"

    columns, source = ["p.src", "p.dst"], PAYMENTS
    if generator.random() < 0.6:
        kind = choose(["", "", "LEFT", "RIGHT", "FULL"])
        keys = f"{generate_text(columns, 1)} = {generate_text(['a.account'], 1)}"
        source, columns = (
            f"{source} {kind} JOIN alliance.accounts a ON {keys}",
            [*columns, "a.account"],
        )
    source += f" WHERE {generate_test(columns)}" * (generator.random() < 0.7)
    x, y = generate_text(columns), generate_text(columns)
    call = choose([f"count(DISTINCT {y})", f"count({y})", "sum(p.amount)", f"max({y})", "count(*)"])
    setop = choose(["UNION", "UNION ALL", "EXCEPT", "INTERSECT ALL"])
    return choose(
        [
            f"SELECT {x}, {generate_test(columns)}, p.kind FROM {source}",
            f"SELECT DISTINCT {x}, {y} FROM {source}",
            f"SELECT {x}, {call} FROM {source} GROUP BY 1",
            f"SELECT p.kind, {call} FILTER ({generate_test(columns, 1)}) FROM {source} GROUP BY 1",
            f"SELECT p.id, {call} OVER (PARTITION BY {x}) FROM {source}",
            f"SELECT p.id, dense_rank() OVER (ORDER BY {choose([x, 'p.amount'])}) FROM {source}",
            f"SELECT {x} FROM {source} {setop} SELECT account FROM bank_02.accounts",
            f"WITH c AS (SELECT {x} AS x, {y} AS y FROM {source}) "
            "SELECT c.x, d.y FROM c JOIN c d ON d.x = c.y WHERE c.x = $one",
        ]
    )


@pytest.mark.parametrize("seed", range(4))
def test_generated_query_gives_the_clear_result_or_a_refusal(alliance, integer_alliance, seed):
    alliance = integer_alliance if seed % 2 else alliance
    generator, row_counts = random.Random(seed), []
    for _ in range(80):
        sql = generate_query(generator)
        if seed % 2:
            sql = sql.replace("NULL::VARCHAR", "NULL::INTEGER").replace("'~id2'", "2")
        try:
            plan = alliance.plan_tokens(sql)
        except InvalidContractError:
            continue
        if MARKER in sql:  # The literal is used with no tokenized value
            assert not re.search(r"(src|dst|account) = '~", sql)
            continue
        row_counts.append(alliance.assert_clear_result(plan, sql))
    assert sum(map(bool, row_counts)) >= 15
