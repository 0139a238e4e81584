"""`time_zone`, `date_format` and `decimal_separator` apply once, to the values they describe."""

from datetime import datetime

import pyarrow as pa
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

BERLIN = "Europe/Berlin"
ZONED_TYPE = "TIMESTAMP WITH TIME ZONE"
LOCAL_TIME = b"t\n2026-01-13 23:30\n"
SORT_CODES = b"booked,sort_code\n13-01-26,20-01-15\n14-01-26,30-12-80\n"
SIGNED_AMOUNTS = b"sign;amount;note\n-;1,234;7.000\n+;12,500;8.000\n"


@pytest.mark.parametrize("data", [LOCAL_TIME, pa.table({"t": [datetime(2026, 1, 13, 23, 30)]})])
@pytest.mark.parametrize(
    "sql",
    [
        "timezone('America/New_York', t)",
        "\"T\" AT TIME ZONE 'America/New_York'",
        "timezone('America/New_York', t)::TIMESTAMPTZ",
        "timezone('America/New_York', t::TIMESTAMP)",
        "if('ü' = 'ü', timezone('America/New_York', (t) + INTERVAL 0 DAY), t) -- comment",
        "timezone('America/New_York', timezone('Europe/Berlin', t))",
        "t AT TIME ZONE 'America/New_York' AT TIME ZONE 'Europe/Berlin'",
    ],
)
def test_timezone_call_reads_the_local_time_as_written(data, sql):
    actual = convert(data, derive={"t": sql}, time_zone=BERLIN)
    assert actual == {"t": (ZONED_TYPE, ["2026-01-14 04:30:00+00"])}


@pytest.mark.parametrize("option", [None, "schema", "table_types"])
def test_timezone_call_does_not_change_other_uses_of_its_input(option):
    options = {option: dict.fromkeys("tuv", ZONED_TYPE)} if option else {}
    derive = {"u": "timezone('UTC', t)", "v": "to_timestamp(epoch(t))"}
    actual = convert(LOCAL_TIME, derive=derive, time_zone=BERLIN, **options)
    assert actual["u"][1] == ["2026-01-13 23:30:00+00"]
    assert actual["t"][1] == actual["v"][1] == ["2026-01-13 22:30:00+00"]


def test_inner_timezone_call_states_the_zone_of_a_local_time():
    derive = {"day": "(Ä AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin')::DATE", "n": "Ä.day()"}
    actual = convert(LOCAL_TIME, rename={"t": "Ä"}, derive=derive, time_zone=BERLIN)
    assert (actual["day"][1], actual["n"][1]) == (["2026-01-14"], ["13"])


def test_timezone_call_resolves_a_repeated_local_time_despite_time_zone():
    options = {"derive": {"t": f"timezone('{BERLIN}', t)"}, "time_zone": BERLIN}
    assert convert(b"t\n2026-10-25 02:30\n", **options)["t"][1] == ["2026-10-25 01:30:00+00"]
    with pytest.raises(InvalidRequestError, match="line 3, column 't'"):
        convert(b"t\n2026-10-25 02:30\n2026-13-45 02:30\n", **options)


def test_timezone_call_that_yields_no_instant_reads_the_instant():
    derive = {"utc": "timezone('UTC', t)", "day": "timezone('Asia/Tokyo', t)::DATE"}
    actual = convert(LOCAL_TIME, derive=derive, time_zone=BERLIN, schema={"utc": "TIMESTAMP"})
    assert (actual["utc"][1], actual["day"][1]) == (["2026-01-13 22:30:00"], ["2026-01-14"])


def test_derived_local_time_of_another_zone_is_not_converted_again():
    content = b"t\n2026-01-13T23:30:00Z\n"
    with pytest.raises(InvalidRequestError, match=r"derive 't'.*TIMESTAMP"):
        convert(content, derive={"t": "timezone('Asia/Tokyo', t)"}, time_zone=BERLIN)
    actual = convert(content, derive={"t": f"timezone('{BERLIN}', t)"}, time_zone=BERLIN)
    assert actual["t"][1] == ["2026-01-13 23:30:00+00"]


@pytest.mark.parametrize(
    "options",
    [
        {"schema": {"booked": "DATE"}},
        {"rename": {"booked": "booked_on"}},
        {"columns": ["sort_code"]},
        {"columns": ["id"], "derive": {"id": "'GB' || sort_code"}},
        {"schema": {"booked": "DATE"}, "derive": {"booked": "booked + 1"}},
    ],
)
def test_code_that_fits_the_date_format_needs_a_type(options):
    with pytest.raises(InvalidRequestError, match=r"line 2, column 'sort_code'.*date_format"):
        convert(SORT_CODES, date_format="%d-%m-%y", **options)


@pytest.mark.parametrize(
    "options",
    [
        {"schema": {"Sort Code": "VARCHAR"}},
        {"table_types": {"day": "DATE", "sort_code": "VARCHAR"}},
        {"schema": {"sort_code": "VARCHAR"}, "derive": {"day": "day + 0"}},
        {"schema": {"sort_code": "VARCHAR"}, "derive": {"sort_code": "trim(sort_code)"}},
    ],
)
def test_declared_code_leaves_the_date_format_to_the_other_column(options):
    content = SORT_CODES.replace(b"booked", b"day")
    assert convert(content, date_format="%d-%m-%y", **options) == {
        "day": ("DATE", ["2026-01-13", "2026-01-14"]),
        "sort_code": ("VARCHAR", ["20-01-15", "30-12-80"]),
    }


@pytest.mark.parametrize(
    ("date_format", "row"),
    [("%Y.%m", "2026.01,2000.10"), ("%d.%m.%y", "13.01.26,1.2.10"), ("%d-%m-%y", ",20-01-15")],
)
def test_number_beside_a_date_column_needs_a_type(date_format, row):
    with pytest.raises(InvalidRequestError, match=r"line 2, column 'v'.*date_format"):
        convert(f"date,v\n{row}\n".encode(), date_format=date_format)


@pytest.mark.parametrize("amounts", [["5000.10", "1200.05"], ["2000.10", "12.50", "7.99"]])
def test_amounts_that_fit_the_date_format_stay_numbers(amounts):
    content = "period,amount\n" + "".join(f"2026.01,{amount}\n" for amount in amounts)
    assert convert(content.encode(), date_format="%Y.%m") == {
        "period": ("DATE", ["2026-01-01"] * len(amounts)),
        "amount": ("DECIMAL(18,2)", amounts),
    }


@pytest.mark.parametrize(
    ("header", "date_format", "text"),
    [
        ("a,b", "%d/%m/%y", "13/01/26"),
        ("a,b", "%d.%m.%y", "13.01.26"),
        ("a,b", "%Y.%m.%d", "2026.01.13"),
        ("a,b", "%d%b%y", "13JAN26"),
        ("a,b", "%d-%m-%y", "13-01-26 10:00"),
        ("Booking Date,ValueDate", "%d-%m-%y", "13-01-26"),
    ],
)
def test_date_format_applies_to_several_date_columns(header, date_format, text):
    actual = convert(f"{header}\n{text},{text}\n".encode(), date_format=date_format)
    assert [values[0][:10] for _, values in actual.values()] == ["2026-01-13"] * 2


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("sign || amount", ["-1.234", "12.500"]),
        ("concat(sign, amount)", ["-1.234", "12.500"]),
        ("if(amount > 0, amount.concat(''), '')", ["1.234", "12.500"]),
        ("printf('%s%.3f', sign, amount)", ["-1.234", "12.500"]),
        ("apply([amount], lambda x: sign || x)[1]", ["-1.234", "12.500"]),
        ("replace(sign || amount, '.', ',')", ["-1.234", "12.500"]),
        ("sign || (length(note) / 4 + 0.125)", ["-1.375", "1.375"]),
        ("sign || note", ["-7000.000", "8000.000"]),
        ("if(amount > 2.5, note, '0')", ["0.000", "8000.000"]),
    ],
)
def test_number_in_derived_text_keeps_its_value(sql, expected):
    options = {"schema": {"v": "DECIMAL(18,3)", "note": "VARCHAR"}, "decimal_separator": ","}
    derive = {"v": f"if(note = '', NULL, {sql})"}
    assert convert(SIGNED_AMOUNTS, derive=derive, columns=["v"], **options)["v"][1] == expected


def test_derived_text_with_two_meanings_of_a_point_is_refused():
    with pytest.raises(InvalidRequestError, match=r"line 2, derive 'v'.*Cast"):
        convert(
            SIGNED_AMOUNTS,
            derive={"v": "if(sign = '-', amount::VARCHAR, note)"},
            schema={"v": "DOUBLE", "note": "VARCHAR"},
            decimal_separator=",",
        )


def test_date_in_derived_text_is_not_read_with_day_and_month_exchanged():
    options = {"schema": {"t": "TIMESTAMP"}, "date_format": "%Y-%d-%m"}
    with pytest.raises(InvalidRequestError, match=r"derive 't'.*Cast"):
        convert(b"d\n2026-01-02\n", derive={"t": "d || ' 10:00'"}, **options)
    actual = convert(b"d\n2026-01-02\n", derive={"t": "(d || ' 10:00')::TIMESTAMP"}, **options)
    assert actual["t"][1] == ["2026-02-01 10:00:00"]


def test_two_types_for_one_column_are_refused():
    with pytest.raises(InvalidRequestError, match="'account_no' as both"):
        convert(b"Account No.\n7\n", schema={"Account No.": "VARCHAR", "account_no": "BIGINT"})


def test_intermediate_timezone_call_reads_the_instant():
    local_time = "timezone('America/New_York', t)"
    derive = {
        "t": f"timezone('{BERLIN}', t)",
        "hour": f"hour({local_time})",
        "due": f"if(hour({local_time}) >= 17, t + INTERVAL 1 DAY, t)",
        "start": f"timezone('America/New_York', date_trunc('day', {local_time}))",
    }
    actual = convert(LOCAL_TIME, derive=derive, time_zone=BERLIN)
    assert {name: values[0] for name, (_, values) in actual.items()} == {
        "t": "2026-01-13 22:30:00+00",
        "hour": "17",
        "due": "2026-01-14 22:30:00+00",
        "start": "2026-01-13 05:00:00+00",
    }


def test_one_timezone_call_with_two_meanings_is_refused():
    derive = {"t": "timezone('UTC', t)", "day": "timezone('UTC', t)::DATE"}
    with pytest.raises(InvalidRequestError, match=r"derive 'day'.*AT TIME ZONE"):
        convert(LOCAL_TIME, derive=derive, time_zone=BERLIN)


@pytest.mark.parametrize("option", ["schema", "table_types"])
def test_number_type_overrides_the_date_format(option):
    options = {option: {"period": "DATE", "fee": "DECIMAL(18,2)"}, "date_format": "%m.%y"}
    assert convert(b"period,fee\n02.26,9.99\n", **options)["fee"][1] == ["9.99"]


def test_amount_with_the_name_of_a_date_needs_a_plausible_year():
    actual = convert(b"period,Paid To Date\n2026.01,4500.10\n", date_format="%Y.%m")
    assert actual["paid_to_date"][1] == ["4500.10"]


def test_column_with_the_name_of_a_code_is_not_the_default_date_column():
    with pytest.raises(InvalidRequestError, match=r"column 'sort_code'.*date_format"):
        convert(b"booking_date,sort_code\n2026-01-13,20-11-45\n", date_format="%d-%m-%y")


def test_periods_with_a_distant_end_do_not_become_numbers():
    with pytest.raises(InvalidRequestError, match=r"column 'until'.*date_format"):
        convert(b"period,until\n2026.01,2027.10\n2026.02,2999.12\n", date_format="%Y.%m")


def test_date_format_may_describe_a_derived_column():
    content = b"reference,v\nTX13-01-26,20-11-45\n"
    options = {"schema": {"day": "DATE"}, "date_format": "%d-%m-%y"}
    with pytest.raises(InvalidRequestError, match=r"column 'v'.*date_format"):
        convert(content, derive={"day": "substr(reference, 3)"}, **options)
    options["schema"]["v"] = "DATE"
    assert convert(content, derive={"day": "v + 1"}, **options)["day"][1] == ["2045-11-21"]


def test_timezone_method_of_a_column_reads_the_local_time_as_written():
    derive = {"u": "z.timezone(t)", "seconds": "main.timezone(t)"}
    actual = convert(b"z,t\nAmerica/New_York,2026-01-13 23:30\n", derive=derive, time_zone=BERLIN)
    assert (actual["u"][1], actual["seconds"][1]) == (["2026-01-14 04:30:00+00"], ["3600"])
