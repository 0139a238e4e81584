"""A deletion's condition converts text only where it has a cast, whatever the rows are."""

import pytest

from consentry.ir.plan import Column
from consentry.model.errors import InvalidRequestError
from consentry.tables.mutation_tasks import check_condition

COLUMNS = (
    Column("account", "VARCHAR"),
    Column("amount", "BIGINT"),
    Column("day", "DATE"),
    Column("codes", "VARCHAR[]"),
    Column("party", "STRUCT(id VARCHAR, age INTEGER)"),
    Column("details", "JSON"),
)


@pytest.mark.parametrize(
    "condition",
    [
        "account = 12000",
        "12000.5 <> account",
        "account IN (123, 100)",
        "account IN ('123', 100)",
        "account IS NOT DISTINCT FROM 1",
        "account = amount",
        "account = true",
        "account = day",
        "NOT account",
        "trim(account) = 1",
        "account::VARCHAR = 1",
        "CAST(amount AS TEXT) = 1",
        "account::INTEGER = 1 OR account = 2",
        "nullif(account, 1) IS NULL",
        "CASE account WHEN 1 THEN true END",
        "codes[1] = 1",
        "len(list_filter(codes, lambda code: code = 1)) > 0",
        "party.id = 1",
        "(details->>'id') = 1",
    ],
)
def test_implicit_conversion_of_text_is_refused(condition):
    with pytest.raises(InvalidRequestError, match="needs quotes"):
        check_condition(COLUMNS, condition)


@pytest.mark.parametrize(
    "condition",
    [
        "account = '12000'",
        "account IN ('1', '2') AND amount IN ('1', 2)",
        "account::INTEGER = 1.5",
        "cast(account AS BIGINT) = amount",
        "try_cast(trim(account) AS DATE) < current_date - INTERVAL 90 DAY",
        "amount::VARCHAR::INTEGER = 1",
        "account = amount::VARCHAR",
        "day BETWEEN '2026-01-01' AND DATE '2026-02-01'",
        "codes::INTEGER[] = [1]",
        "codes = ['1'] OR codes = []",
        "len(list_filter(codes, lambda code: code::INTEGER = 1)) > 0",
        "list_contains(list_transform(codes, lambda code: code::INTEGER), 1)",
        "party = {'id': '1', 'age': 2}",
        "(details->>'id')::INTEGER = 1",
        "json_extract_string(account, 'a') LIKE 'é%'",
        "account <> 'é' AND account::INTEGER = 1",
    ],
)
def test_condition_without_an_implicit_conversion_is_accepted(condition):
    check_condition(COLUMNS, condition)
