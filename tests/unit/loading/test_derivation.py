import pyarrow as pa
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

EXPORT = b"Konto;Betrag;Soll/Haben;Tag\n12;1,255;S;01/02/2026\n7;20,5;H;02/02/2026\n"


def test_export_is_mapped_to_a_shared_schema():
    schema = {"account_id": "VARCHAR", "amount": "DECIMAL(18,2)", "device_id": "UUID"}
    derive = {
        "account_id": "lpad(konto, 4, '0')",
        "amount": "round(if(soll_haben = 'S', -betrag, betrag), 2) -- signed",
        "device_id": "NULL",
    }
    # The ambiguous date is neither read nor loaded.
    actual = convert(EXPORT, schema=schema | {"Konto": "VARCHAR"}, columns=[*schema], derive=derive)
    assert actual == {
        "account_id": ("VARCHAR", ["0012", "0007"]),
        "amount": ("DECIMAL(18,2)", ["-1.26", "20.50"]),
        "device_id": ("UUID", [None, None]),
    }


def test_derived_column_replaces_its_input_and_takes_the_type_of_the_table():
    table_types = {"id": "VARCHAR", "amount": "DECIMAL(18,2)", "label": "VARCHAR"}
    derive = {"Amount": "round(amount, 2)", "label": "id || ': ' || amount"}
    data = pa.table({"id": ["a"], "betrag": [0.1 + 0.2]})
    assert convert(data, rename={"betrag": "amount"}, derive=derive, table_types=table_types) == {
        "id": ("VARCHAR", ["a"]),
        "Amount": ("DECIMAL(18,2)", ["0.30"]),
        "label": ("VARCHAR", ["a: 0.30000000000000004"]),
    }


def test_expression_chooses_the_instant_of_a_repeated_local_time():
    actual = convert(b"t\n2026-10-25 02:30\n", derive={"t": "timezone('Europe/Berlin', t)"})
    assert actual == {"t": ("TIMESTAMP WITH TIME ZONE", ["2026-10-25 01:30:00+00"])}


@pytest.mark.parametrize(
    ("expression", "options", "expected_message"),
    [
        ("betrg", {}, 'derive \'x\': .*"betrg".* has the columns "konto", "betrag"'),
        ("1) FROM t WHERE (1", {}, "not one expression"),
        ("sum(betrag)", {}, "aggregate"),
        ("unnest([1, 2])", {}, "UNNEST"),
        ("(SELECT 1)", {}, "subquery"),
        ("tag", {}, "line 2, column 'tag': .* ambiguous"),
        ("betrag", {"schema": {"x": "DECIMAL(9,2)"}}, "line 2, column 'x': .* not exactly"),
        ("betrag", {"schema": {"betrag": "DECIMAL(9,2)"}}, "line 2, column 'betrag': .* not exact"),
        ("soll_haben::INTEGER", {}, "Could not convert"),
    ],
)
def test_invalid_expression_or_value_is_explained(expression, options, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        convert(EXPORT, derive={"x": expression}, columns=["x"], **options)


EPOCH_TIMES = b"ms,day,digits\n1768478400000,2026-01-15,202601151300\n"


@pytest.mark.parametrize(
    "expression",
    [
        "timezone('UTC', epoch_ms(ms))",
        "to_timestamp(ms / 1000)",
        "timezone('Europe/Berlin', DATE '1899-12-30' + to_hours(ms * 0 + 46037 * 24 + 13))",
        "day + to_hours(digits // 100 % 100)",
        "strptime(digits::VARCHAR, '%Y%m%d%H%M')",
        "make_timestamp(year(day), month(day), day(day), 13, 0, 0)",
    ],
)
def test_time_zone_does_not_shift_an_epoch_time(expression):
    actual = convert(EPOCH_TIMES, derive={"t": expression}, time_zone="Europe/Berlin")
    assert actual["t"] == ("TIMESTAMP WITH TIME ZONE", ["2026-01-15 12:00:00+00"])


@pytest.mark.parametrize(
    "expression",
    [
        "epoch_ms(ms)",
        "ms.epoch_ms()",
        "make_timestamp(ms * 1000)",
        "make_timestamp_ms(ms::VARCHAR::BIGINT)",
        "TIMESTAMP 'epoch' + to_milliseconds(ms)",
        "epoch_ms(ms)::TIMESTAMPTZ",
        "epoch_ms(ms)::VARCHAR::TIMESTAMP",
        "if(ms > 0, epoch_ms(ms), day)",
    ],
)
def test_epoch_time_without_a_zone_is_refused_under_time_zone(expression):
    with pytest.raises(InvalidRequestError, match=r"derive 't'.*timezone\('UTC', \.\.\.\)"):
        convert(EPOCH_TIMES, derive={"t": expression}, time_zone="Europe/Berlin")
    actual = convert(EPOCH_TIMES, derive={"t": expression}, time_zone="UTC")
    assert actual["t"][1] == ["2026-01-15 12:00:00+00"]
