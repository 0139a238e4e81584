"""A draft is refused if DuckDB would convert a text column to match an attachment's numbers."""

import pytest

from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError
from consentry.planner.api import create_plan, find_draft_checks

PAYEES = TableSchema(
    "bank_01",
    "payees",
    (Column("account", "VARCHAR"), Column("code", "VARCHAR"), Column("id", "BIGINT")),
)
SUSPECTS = TableSchema(
    "attached",
    "suspects",
    (Column("account", "BIGINT"), Column("score", "DECIMAL(18,2)"), Column("name", "VARCHAR")),
)
P, S = "bank_01.payees p", "attached.suspects s"


def create_request(sql):
    return PlanRequest((("sql", sql),), (PAYEES, SUSPECTS), (("text", "VARCHAR"),))


@pytest.mark.parametrize(
    "sql",
    [
        *(
            f"SELECT p.id FROM {P} {join} JOIN {S} {condition}"
            for join in ("", "LEFT", "FULL", "ANTI")
            for condition in ("ON p.account = s.account", "USING (account)")
        ),
        f"SELECT p.id FROM {P} NATURAL JOIN {S}",
        *(
            f"SELECT p.id FROM {P}, {S} WHERE {condition}"
            for condition in (
                "s.account = p.account",
                "s.account <> p.account",
                "s.account IS NOT DISTINCT FROM p.account",
                "trim(p.account) = s.account",
                "p.account[5:] = abs(s.account)",
                "CAST(p.account[5:] AS VARCHAR) = s.account",
                "p.account = s.score",
                "p.account::VARCHAR = s.account",
                "CAST(p.account AS TEXT) = s.account",
                "s.account = TRY_CAST(p.account AS VARCHAR(20))",
                "cast(p.account as string)::char = s.account",
                "(p.account::VARCHAR COLLATE nocase) = s.account",
                "p.account::BIGINT::VARCHAR = s.account AND p.code::VARCHAR IN (s.account, 1)",
                "p.account = s.score::VARCHAR",
                "trim(p.account) = trim(CAST(s.score AS TEXT))",
                f"p.account IN (SELECT score::VARCHAR FROM {S})",
                f"p.account NOT IN (SELECT score::VARCHAR FROM {S})",
                "s.account IN (p.account, p.code)",
                "p.account IN (s.account, 0)",
                "len(list_filter([p.account], lambda x: x = s.account)) > 0",
                "(to_json(p.account) ->> '$') = s.account",
                "CASE p.account WHEN s.account THEN true END",
                "nullif(p.account, s.account) IS NULL",
                "p.id = 1 OR p.account = s.account",
            )
        ),
        *(
            f"SELECT p.id FROM {P} WHERE {condition}"
            for condition in (
                f"account = (SELECT max(account) FROM {S})",
                f"EXISTS (FROM {S} WHERE s.account = p.account)",
                f"account = (SELECT 1 UNION SELECT account FROM {S})",
                f"account = (SELECT unnest(list(account)) FROM {S})",
            )
        ),
        f"SELECT s.score FROM {S} WHERE account = (SELECT account FROM {P})",
        f"SELECT count(*) FILTER (p.account = s.account) FROM {P}, {S}",
        f"SELECT p.id FROM {P}, {S} ORDER BY p.account = s.account LIMIT 1",
        f"WITH w AS (SELECT account AS a FROM {S}) SELECT id FROM {P} JOIN w ON a = account",
        f"WITH RECURSIVE r AS (SELECT account AS a FROM {S} UNION "
        f"SELECT id FROM r JOIN {P} ON a = account) FROM r",
        f"SELECT round(score, length($text)::INT) FROM {P} JOIN {S} USING (account)",
    ],
)
def test_conversion_of_text_is_refused_in_a_draft(sql):
    create_plan(create_request(sql))  # An approved contract still runs.
    with pytest.raises(InvalidContractError, match=r"the number attached\.suspects\..*::VARCHAR"):
        find_draft_checks(create_request(sql))


@pytest.mark.parametrize(
    "condition",
    [
        "p.account = s.account::VARCHAR",
        "p.account::BIGINT = s.account",
        "p.account::VARCHAR::BIGINT = s.account",
        "p.account = s.score::BIGINT::VARCHAR",
        "p.account = format('{:.1f}', s.score)",
        "format('{:.2f}', s.score) LIKE '%.00' AND p.account = s.name",
        "(p.account || s.score::VARCHAR) IS NOT NULL",
        "TRY_CAST(p.account AS BIGINT) = s.account",
        "TRY_CAST(trim(p.account) AS INTEGER) = s.account",
        "p.id = s.account AND p.code = 5411",
        "(p.id, p.code) = (s.account, s.name)",
        "p.account = s.name AND p.code = p.id AND s.score > 1",
        "s.account IN ('1', $text)",
        "s.account = (SELECT '1')",
        "(p.account, p.id) = (s.account, 1)",  # DuckDB converts the number.
        "CASE WHEN p.code = 1 THEN s.score END > 1",
        "p.id IN (SELECT id FROM bank_01.payees WHERE code = 1) AND p.id = s.account",
    ],
)
def test_other_comparisons_are_accepted(condition):
    find_draft_checks(create_request(f"SELECT p.id FROM {P}, {S} WHERE {condition}"))


@pytest.mark.parametrize("number", ["s.score", "s.score::VARCHAR"])
def test_remedy_for_a_decimal_keeps_the_spelling(number):
    with pytest.raises(InvalidContractError, match="write its header as score::VARCHAR"):
        find_draft_checks(create_request(f"SELECT p.id FROM {P} JOIN {S} ON p.account = {number}"))


def create_parameter_request(sql, sql_type):
    types = (("Number", sql_type), ("numbers", f"{sql_type}[]"), ("n", "INTEGER"))
    return PlanRequest((("sql", sql),), (PAYEES,), types)


@pytest.mark.parametrize("sql_type", ["INTEGER", "BIGINT", "DOUBLE", "DECIMAL(20,0)"])
@pytest.mark.parametrize(
    "condition",
    [
        "account = $number",
        "$NUMBER <> trim(account)",
        "account IN ($number, 1)",
        "account = (SELECT $number)",
        "account = coalesce($number, 0) AND round(id, $n) > 0",
        "nullif(account, $number) IS NULL",
        "CASE account WHEN $number THEN true END",
        "EXISTS (FROM (VALUES (1), ($number)) v(a) WHERE a = account)",
        "EXISTS (FROM unnest($numbers) v(a) WHERE a = account)",
        "EXISTS (FROM (VALUES ($number)) v(a), unnest([a]) u(b) WHERE b = account)",
        "account AS name, name = $number",
        "trim(account)::VARCHAR AS name, name = $number",
        "account::BIGINT AS n, n > 0 AND account = $number",
        "list_transform([account], lambda x: x::VARCHAR = $number)",
        "EXISTS (WITH w AS (SELECT $number AS a) FROM w WHERE a = account)",
        "len(list_filter($numbers, lambda x: x = account)) > 0",
        "EXISTS (FROM range($n) WHERE account = greatest(0, $number))",
        "quantile_cont(id, $n) OVER () > 0 AND account = greatest(0, $number)",
    ],
)
def test_conversion_of_text_to_match_a_parameter_is_refused_in_a_draft(condition, sql_type):
    request = create_parameter_request(f"SELECT {condition} FROM {P}", sql_type)
    create_plan(request)  # An approved contract still runs.
    with pytest.raises(InvalidContractError, match=r"the number \$number.*pass a string"):
        find_draft_checks(request)


@pytest.mark.parametrize(
    ("condition", "sql_type"),
    [
        ("account = $number AND account = ANY($numbers)", "VARCHAR"),
        ("account = $number::VARCHAR", "INTEGER"),
        ("account = $number::VARCHAR", "DOUBLE"),
        ("TRY_CAST(account AS BIGINT) = $number", "INTEGER"),
        ("id = $number AND code = 5411", "INTEGER"),
        ("substr(account, 1, $n) = code AND length(account) = $number", "INTEGER"),
        ("substr(account, 1, $n) = 47", "INTEGER"),
        ("code = 5411 AND EXISTS (FROM unnest($numbers) v(a) WHERE a = id)", "INTEGER"),
        ("CASE WHEN code = 1 THEN id END > $number", "INTEGER"),
    ],
)
def test_other_uses_of_a_parameter_are_accepted(condition, sql_type):
    sql = f"SELECT id FROM {P} WHERE {condition} LIMIT $n"
    find_draft_checks(create_parameter_request(sql, sql_type))


@pytest.mark.parametrize("cast", ["TRY_CAST({} AS BIGINT)", "{}::BIGINT", "trim({})::DECIMAL(9,2)"])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT {cast} AS v FROM {table} WHERE v > $number",
        "SELECT {cast} AS v, v > $number FROM {table}",
        "SELECT {cast} AS v FROM {table} QUALIFY max(v) OVER () > $number",
        "SELECT {cast} AS v FROM {table} GROUP BY v HAVING v > $number",
        "SELECT list_contains(list_transform([code], lambda code: {cast}), $number) FROM {table}",
        "SELECT {cast} FROM {table}, range(3) r, (VALUES ($number)) v WHERE code = r.range",
    ],
)
def test_written_cast_is_accepted_in_an_alias_or_lambda(template, cast):
    sql = template.format(cast=cast.format("code"), table=P)
    find_draft_checks(create_parameter_request(sql, "INTEGER"))


@pytest.mark.parametrize("template", ["{}", "sum({})", "({} + 1)"])
def test_generated_column_name_of_a_written_cast_is_accepted(template):
    item, name = map(template.format, ("code::INT", "CAST(code AS INTEGER)"))
    sql = f'SELECT * FROM (SELECT {item} FROM {P}) WHERE "{name}" > $number'
    find_draft_checks(create_parameter_request(sql, "INTEGER"))
