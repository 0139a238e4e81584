"""A `complete_through` without an offset is in the load's time zone, like the load's rows."""

from datetime import UTC, datetime

import pandas
import pyarrow as pa
import pytest

from consentry import InvalidRequestError
from tests.integration.loading.test_cluster_loading import run_command

ROWS = pa.table({"booked_at": [datetime(2026, 1, 10, 6)]})


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=1, nodes_per_bank=1, synthetic_row_count=0)


@pytest.mark.parametrize(
    ("time", "time_zone", "expected"),
    [
        ("2026-01-10T07:00", "Europe/Berlin", "2026-01-10T06:00"),
        ("2026-07-10", "europe/berlin", "2026-07-09T22:00"),
        (datetime(2026, 1, 10, 7), "America/New_York", "2026-01-10T12:00"),
        (pandas.Timestamp("2026-01-10 07:00:00.5"), "Asia/Kolkata", "2026-01-10T01:30:00.5"),
        ("2026-01-10T07:00Z", "Europe/Berlin", "2026-01-10T07:00"),
        ("2026-01-10T07:00", None, "2026-01-10T07:00"),
    ],
)
def test_time_zone_applies(alliance, time, time_zone, expected):
    admin = alliance.connect("bank_01", "admin")
    info = admin.load_table("payments", ROWS, complete_through=time, time_zone=time_zone)
    admin.drop_table("payments")
    assert info.complete_through == datetime.fromisoformat(expected).replace(tzinfo=UTC)


@pytest.mark.parametrize("time", ["2026-03-29T02:30", "2026-10-25T02:30"])
def test_time_during_a_change_of_the_offset_is_refused(alliance, time):
    with pytest.raises(InvalidRequestError, match=r"complete_through=.* twice or not at all"):
        alliance.connect("bank_01", "admin").load_table(
            "payments", ROWS, complete_through=time, time_zone="Europe/Berlin"
        )


def test_command_line_applies_the_time_zone(alliance, tmp_path):
    (path := tmp_path / "export.csv").write_text("n,booked_at\n1,2026-01-10 06:00\n")
    options = ("--time-zone", "Europe/Berlin", "--complete-through", "2026-01-10T07:00")
    run_command(alliance, "load", "exports", path, *options)
    (table,) = alliance.connect("bank_01", "admin").list_tables()
    assert table.complete_through == datetime(2026, 1, 10, 6, tzinfo=UTC)
