"""A plan, which is derived without the values of parameters, describes the statement that runs."""

import datetime
from decimal import Decimal
from itertools import product

import pytest

from consentry.contracts import parameters
from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import Column, Parameter, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError
from consentry.planner import api
from consentry.planner.frontend.requests import analyze_request
from tests.support.planner.stage_execution import plan_stages
from tests.unit.planner.test_constants import check_draft

PAYMENTS = "FROM alliance.payments"
PART = "date_part($unit, DATE '2020-01-01')"
VALUES = {
    "unit": "year",
    "path": "$[*]",
    "n": 2,
    "text": "ca",
    "empty": "",
    "quoted": "it's ü \\ $n",
    "since": "2027-01-05",
    "day": datetime.date(2027, 1, 5),
    "ids": [1, 2, None],
    "kinds": ["card", "a, 'b'", "NULL"],
    "rate": Decimal("0.25"),
    "format": "%Y",
    "options": "i",
    "nothing": None,
    "none": [],
}


def check_values(alliance, sql, values=VALUES):
    request = alliance.create_request(sql, values)
    names = api.create_plan(request).checked_parameters
    api.check_parameter_values(request, create_parameters({name: values[name] for name in names}))


@pytest.mark.parametrize("call", ["quantile_cont(id, $q)", "quantile_disc(id, [$q, 0.5])"])
@pytest.mark.parametrize("fraction", [0.5, Decimal("0.95")])
def test_stages_do_not_use_the_sample_of_a_fraction(alliance, call, fraction):
    request = alliance.create_request(f"SELECT {call} {PAYMENTS}", {"q": fraction})
    assert plan_stages(request, api.create_plan(request), lambda _: 1 << 32) is None


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT if(typeof({PART}) = 'DOUBLE', 0, id), sum(amount) {PAYMENTS} GROUP BY 1",
        f"SELECT if(can_cast_implicitly({PART}, id), id, 0), sum(amount) {PAYMENTS} GROUP BY 1",
        f"SELECT cast_to_type(id, {PART}) // 2, sum(amount) {PAYMENTS} GROUP BY 1",
        *(
            f"SELECT if(cast_to_type({value}, {PART})::DOUBLE = 1, id, 0), sum(amount) {PAYMENTS} "
            "GROUP BY 1"
            for value in ("length($unit) / 3", "1.3e0", "'1.3'", "src / 3")
        ),
        f"SELECT typeof(part), sum(amount) {PAYMENTS}, (SELECT {PART} AS part) GROUP BY 1",
        f"SELECT $unit AS u, typeof(date_part(u, DATE '2020-01-01')), sum(amount) {PAYMENTS}",
        f"SELECT greatest(0, $n) AS digits, round(sum(amount), digits) {PAYMENTS}",
        f"SELECT date_part($unit, paid_at) // 6, sum(amount) {PAYMENTS} GROUP BY 1",
        f"SELECT to_json([src, dst]) ->> $path, sum(amount) {PAYMENTS} GROUP BY 1",
        f"SELECT to_json([src, dst]) -> $path, sum(amount) {PAYMENTS} GROUP BY 1",
    ],
)
def test_statement_whose_types_depend_on_values_has_the_conservative_plan(alliance, sql):
    plan = alliance.plan(sql, VALUES)
    assert all("output" in usage.uses for usage in plan.column_usage)
    assert alliance.plan(sql, VALUES, is_guarded=True).queries[0].group_check_sql is None
    assert alliance.assert_matches_pooled(plan, sql, VALUES) > 0


def test_step_whose_type_depends_on_a_value_is_computed_without_saving(alliance):
    sql = (
        f"WITH timed AS (SELECT date_part($unit, paid_at) AS part {PAYMENTS}) "
        "SELECT part // 6, count(*) FROM timed GROUP BY 1"
    )
    plan = alliance.plan(sql, {"unit": "hour"}, save=["timed"])
    assert alliance.assert_matches_pooled(plan, sql, {"unit": "hour"}) == 4
    assert plan.steps == ()


def test_conservative_plan_runs_without_its_shared_keys(alliance):
    sql = f"SELECT date_part($unit, paid_at) {PAYMENTS} JOIN alliance.accounts ON src = account"
    plan = alliance.plan(sql, VALUES, share=["accounts.account"])
    assert plan.key_flows == ()
    assert alliance.assert_matches_pooled(plan, sql, VALUES) > 0


def test_list_of_formats_can_be_a_parameter(alliance):
    sql, values = f"SELECT try_strptime(memo, $formats) {PAYMENTS}", {"formats": ["memo %d"]}
    assert alliance.assert_matches_pooled(alliance.plan(sql, values), sql, values) > 0


def test_value_that_changes_a_type_is_refused_if_no_probe_does(alliance):
    sql = (
        "SELECT if(typeof('[1]' ->> if($n = 4711, '$[*]', '$')) = 'VARCHAR', 0, id), sum(amount) "
        f"{PAYMENTS} GROUP BY 1"
    )
    check_values(alliance, sql, {"n": 5})
    with pytest.raises(InvalidContractError, match=r"depends on the value of \$n"):
        check_values(alliance, sql, {"n": 4711})


@pytest.mark.parametrize(
    "condition",
    [
        "src IN $ids OR kind IN $kinds OR src IN $none",
        "kind = ANY($kinds)",
        "$since >= $day",
        "kind LIKE $text || '%' OR memo = lower($quoted)",
        "regexp_matches(kind, $text, $options)",
        "date_diff('day', $since::DATE, paid_at::DATE) > $n",
        "date_trunc($unit, paid_at) < $day + to_days($n)",
        "strftime(paid_at, $format) = '2027'",
        "amount * $rate > $n + 1 OR abs($nothing) = 1",
        "nullif($empty, '') IS NULL OR lower(kind) = lower(nullif($empty, ''))",
        "coalesce(amount > nullif($n, 2), true)",
        "if(paid_at >= $since, true, false)",
        "src IN (SELECT * FROM range($n))",
        "EXISTS (FROM range((src % $n)::BIGINT))",
        "src IN (SELECT unnest($ids) LIMIT $n + 1)",
        "substr(memo, $n, $n) = 'em' AND round(amount::DOUBLE, $n) > 0",
    ],
)
def test_ordinary_arguments_keep_the_narrow_plan(alliance, condition):
    sql = f"SELECT id {PAYMENTS} WHERE dst > 1 AND ({condition})"
    plan = alliance.plan(sql, VALUES)
    assert "dst > 1" in plan.fragments[0].row_filter
    assert alliance.assert_matches_pooled(plan, sql, VALUES) > 0
    check_values(alliance, sql)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id {PAYMENTS} ORDER BY $text DESC LIMIT 3",
        f"SELECT id, src {PAYMENTS} UNION SELECT 1, 2 ORDER BY $n",
        f"SELECT count(*) {PAYMENTS} GROUP BY ROLLUP ($text)",
        f"SELECT DISTINCT ON ($text) kind {PAYMENTS}",
    ],
)
def test_parameter_is_not_a_constant_sort_or_group_key(alliance, sql):
    with pytest.raises(InvalidContractError, match="a parameter cannot be a key"):
        alliance.plan(sql, VALUES)


@pytest.mark.parametrize(
    "key", ["CASE WHEN src = $n THEN kind END", "list_filter([src, dst], lambda x: x * $n > 4)"]
)
def test_group_key_with_a_parameter_keeps_the_narrow_plan(alliance, key):
    sql = f"SELECT {key} AS item, count(*) {PAYMENTS} WHERE dst > 1 GROUP BY {key}"
    assert "dst > 1" in alliance.plan(sql, VALUES).fragments[0].row_filter
    check_values(alliance, sql)


@pytest.mark.parametrize(
    ("item", "value"),
    [
        ("count(*) FILTER (amount > {})", 1.5),
        ("sum(amount) FILTER (paid_at::DATE > {} AND id > 0)", "2027-01-05"),
        ("sum(amount * {}) OVER (ORDER BY id)", 1.5),
        ("quantile_cont(amount + 1, {})", 0.5),
        ("(SELECT max(score * {}) FROM alliance.accounts)", 2),
    ],
)
def test_calls_that_equal_values_merge_keep_the_narrow_plan(alliance, item, value):
    sql = f"SELECT {item.format('$low')}, {item.format('$high')} {PAYMENTS} WHERE dst > 1"
    values = {"low": value, "high": value}
    assert "dst > 1" in [fragment.row_filter for fragment in alliance.plan(sql, values).fragments]
    check_values(alliance, sql, values)


def test_parameter_keeps_the_column_names_of_a_pivot(alliance):
    sql = f"PIVOT (SELECT kind, src, id {PAYMENTS}) ON kind IN ('card') USING sum(id * $n), count()"
    assert alliance.assert_matches_pooled(alliance.plan(sql, VALUES), sql, VALUES) > 0


@pytest.mark.parametrize("texts", [["0.25"], ["0.05"], ["0.0"], ["0"], ["0.25", "10"], ["-0.5"]])
def test_decimal_has_the_type_that_duckdb_gives_it(alliance, texts):
    values = {"first": Decimal(texts[0]), "all": list(map(Decimal, texts))}
    sql = f"SELECT amount * $first, $all {PAYMENTS}"
    alliance.assert_matches_pooled(alliance.plan(sql, values), sql, values)


def test_stored_decimal_with_an_integer_digit_stays_valid():
    for width in (2, 3, 4):
        parameter = Parameter("rate", f"DECIMAL({width},2)", '"0.25"')
        assert parameters.are_canonical((parameter,)) == (width < 4)


def test_options_of_a_pattern_can_be_a_parameter(alliance):
    sql = f"SELECT id {PAYMENTS} WHERE regexp_matches(upper(kind), $text, $options)"
    assert alliance.assert_matches_pooled(alliance.plan(sql, VALUES), sql, VALUES) > 0


def test_error_about_a_sample_asks_for_a_literal(alliance):
    with pytest.raises(InvalidContractError, match="use a literal"):
        alliance.plan("SELECT list_aggregate(tags, $name) FROM alliance.accounts", {"name": "sum"})


@pytest.mark.parametrize(
    "sql",
    [
        "WITH s AS (SELECT $p AS v) SELECT id FROM alliance.t, s WHERE {} = s.v",
        "SELECT id FROM alliance.t JOIN (VALUES ($p)) s(v) ON t.{} = s.v",
        "SELECT id FROM alliance.t WHERE {} = (SELECT $p)",
        "WITH s AS (SELECT $p AS v) SELECT id FROM alliance.t WHERE {} = (SELECT v FROM s)",
        "WITH s AS (SELECT $p AS v) SELECT round(amount, $n) FROM alliance.t, s WHERE {} = s.v",
    ],
)
@pytest.mark.parametrize(
    ("column", "exact", "inexact"),
    [("id", "2", "1.5"), ("amount", "1.5", "1.505"), ("day", "2026-12-15", "2026-12-15 10:00")],
)
def test_text_from_a_subquery_is_not_rounded(sql, column, exact, inexact):
    check_draft(sql.format(column), p=exact, n=1)
    with pytest.raises(InvalidContractError, match=r"would be rounded|would lose precision"):
        check_draft(sql.format(column), p=inexact, n=1)


def test_written_cast_of_text_from_a_subquery_may_round():
    check_draft("SELECT id FROM alliance.t, (SELECT $p AS v) WHERE id = v::INTEGER", p="1.5")


@pytest.mark.parametrize("value", [0.25, Decimal("0.25"), 25])
@pytest.mark.parametrize(
    "item",
    [
        "id * (1 + $rate)",
        "id / (1.5 - $rate)",
        "id * (100 * ($rate + 1))",
        "id * (1 + $rate / 100)",
        "id * (1::DOUBLE + $rate)",
        "paid_at > DATE '2027-01-01' + $rate::INT",
        "paid_at > $day - INTERVAL '1' DAY OR id > $rate",
    ],
)
def test_literal_that_is_folded_with_a_parameter_keeps_the_narrow_plan(alliance, item, value):
    sql, values = f"SELECT {item} {PAYMENTS} WHERE dst > 1", VALUES | {"rate": value}
    plan = alliance.plan(sql, values)
    assert plan.fragments[0].row_filter == "dst > 1"
    assert alliance.assert_matches_pooled(plan, sql, values) > 0
    check_values(alliance, sql, values)


def test_folded_cast_whose_type_depends_on_a_value_has_the_conservative_plan(alliance):
    sql = f"SELECT sum(id * (cast_to_type(1.3, {PART}) + $rate)) {PAYMENTS} WHERE dst > 1"
    plan = alliance.plan(sql, values := VALUES | {"rate": 0.25})
    assert all("output" in usage.uses for usage in plan.column_usage)
    assert alliance.assert_matches_pooled(plan, sql, values) > 0


@pytest.mark.parametrize(
    "item",
    [
        *("x * $p", "$p + x", "x - -$p * 2", "x + $p * INTERVAL 1 DAY", "x >= $p AS flag"),
        *("x IN $p", "$p IN x", "x LIKE $p", "x NOT ILIKE $p", "starts_with(x, $p)"),
        *("sum($p) * 2, avg($p), min($p), max(x + $p)", "count(*) FILTER (x > $p), count($p)"),
    ],
)
def test_parameter_that_needs_no_check_would_pass_it(item):
    types = "TINYINT UBIGINT DECIMAL(4,1) FLOAT DATE TIMESTAMPTZ VARCHAR UUID INTEGER[]".split()  # noqa: SIM905
    values = [0, -5, 2**40, 1.5, "5", "", *map(VALUES.get, ("rate", "day", "ids", "kinds", "none"))]
    checked_count = 0
    for type_name, value in product(types, values):
        (parameter,) = create_parameters({"p": value})
        table = TableSchema(None, "t", (Column("x", type_name),))
        queries = (("sql", f"SELECT {item} FROM alliance.t"),)
        request = PlanRequest(queries, (table,), (("p", parameter.type),))
        try:
            api.run_checks(api.find_draft_checks(request).constants, [parameter])
        except InvalidContractError:
            continue
        (query,) = analyze_request(request)
        assert not query.statement.parameters.argument_types
        query.statement.parameters.argument_types = {"p": parameter.type}
        api.check_parameter_values(request, (parameter,))
        checked_count += bool(query.bound.checked_parameters)
        analyze_request.cache_clear()
    assert checked_count


@pytest.mark.parametrize(
    "items",
    [
        "amount * CASE WHEN $n = 4711 THEN NULL ELSE 2 END",
        "$n + 1 AS digits, round(amount::DOUBLE, digits)",
        "$n + 1 AS number, number.abs()",
    ],
)
def test_parameter_that_the_binder_may_inspect_is_checked(alliance, items):
    (query,) = analyze_request(alliance.create_request(f"SELECT {items} {PAYMENTS}", {"n": 2}))
    assert query.statement.parameters.argument_types == {"n": "INTEGER"}
