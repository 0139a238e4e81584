from datetime import UTC, date, datetime

import pyarrow as pa
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

ZONED_TYPE = "TIMESTAMP WITH TIME ZONE"
LOCAL_SOURCES = [
    b"t\n2026-07-01 00:00\n",
    b"t\n01.07.2026 00:00:00\n",
    b"t\n2026-07-01\n",
    pa.table({"t": [datetime(2026, 7, 1)]}),
    pa.table({"t": pa.array([datetime(2026, 7, 1)], pa.timestamp("ns"))}),
    pa.table({"t": [date(2026, 7, 1)]}),
    pa.table({"t": ["2026-07-01T00:00:00"]}),
]


@pytest.mark.parametrize("data", LOCAL_SOURCES, ids=range(len(LOCAL_SOURCES)))
def test_local_time_needs_a_time_zone(data):
    with pytest.raises(InvalidRequestError, match=r"column 't': .* Set time_zone"):
        convert(data, schema={"t": "TIMESTAMPTZ"})
    actual = convert(data, schema={"t": "TIMESTAMPTZ"}, time_zone="Europe/Berlin")
    assert actual == {"t": (ZONED_TYPE, ["2026-06-30 22:00:00+00"])}


@pytest.mark.parametrize("data", [LOCAL_SOURCES[0], LOCAL_SOURCES[3]], ids=["csv", "arrow"])
def test_time_zone_applies_to_appended_and_inferred_columns(data):
    with pytest.raises(InvalidRequestError, match="Set time_zone"):
        convert(data, table_types={"t": ZONED_TYPE})
    expected = {"t": (ZONED_TYPE, ["2026-07-01 08:00:00+00"])}
    assert convert(data, table_types={"t": ZONED_TYPE}, time_zone="America/Juneau") == expected
    assert convert(data, time_zone="America/Juneau") == expected
    with pytest.raises(InvalidRequestError, match="time_zone has no effect"):
        convert(data, table_types={"t": "TIMESTAMP"}, time_zone="America/Juneau")


def test_offsets_and_times_around_a_clock_change():
    times = ["03-29 01:59", "03-29 03:00", "10-25 01:59", "10-25 03:00", "10-25 02:30:00+01"]
    content = "".join(["t\n", *(f"2026-{time}\n" for time in times)]).encode()
    expected = ["03-29 00:59", "03-29 01:00", "10-24 23:59", "10-25 02:00", "10-25 01:30"]
    assert convert(content, time_zone="Europe/Berlin")["t"][1] == [
        f"2026-{time}:00+00" for time in expected
    ]


@pytest.mark.parametrize(
    ("data", "options", "expected_message"),
    [
        (b"t\n2026-03-29 02:30\n", {"time_zone": "Europe/Berlin"}, "line 2, .* daylight saving"),
        (b"t\n2026-10-25 02:30\n", {"time_zone": "Europe/Berlin"}, "line 2, .* daylight saving"),
        (LOCAL_SOURCES[0], {"time_zone": "IST"}, "Area/City"),
        (LOCAL_SOURCES[0], {"time_zone": "Europe/Bonn"}, "Area/City"),
        (
            pa.table({"t": [datetime(2026, 7, 1, tzinfo=UTC)]}),
            {"schema": {"t": "TIMESTAMP"}},
            "has a time zone",
        ),
        (
            b"t\n01.07.2026 10:00+0200\n",
            {"schema": {"t": "TIMESTAMP"}, "date_format": "%d.%m.%Y %H:%M%z"},
            "has a time zone",
        ),
    ],
    ids=["skipped", "repeated", "abbreviation", "unknown", "typed_offset", "formatted_offset"],
)
def test_time_without_one_meaning_is_refused(data, options, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        convert(data, **options)


@pytest.mark.parametrize("offset", ["+99:99", "+01:60", "-2400", "+24"])
@pytest.mark.parametrize(
    ("template", "options"),
    [
        ("2026-01-02T03:04:05{}", {}),
        ("2026-01-02 03:04:05 {}", {}),
        ("[2026-01-02T03:04:05{}]", {"schema": {"t": "TIMESTAMPTZ[]"}}),
        ("13/01/2026 03:04:05{}", {"date_format": "%d/%m/%Y %H:%M:%S%z"}),
    ],
)
def test_impossible_offset_is_refused(template, options, offset):
    assert ZONED_TYPE in convert(f"t\n{template.format('+14:00')}\n".encode(), **options)["t"][0]
    with pytest.raises(InvalidRequestError, match="line 2, column 't'"):
        convert(f"t\n{template.format(offset)}\n".encode(), **options)
