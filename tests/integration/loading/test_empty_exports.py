"""The export of an hour without rows declares completeness, with the options of any other hour."""

import datetime

import pytest

from consentry import InvalidRequestError
from tests.support.alliances import create_policy

DERIVE = {"booked_at": '"date" + "time"::TIME'}
CSV_LINES = ("id,date,time\n", "1,2026-01-13,09:05:00\n")
JSON_ROW = '{"id": 1, "date": "2026-01-13", "time": "09:05:00", "tags": ["a"], "note": null}\n'


@pytest.fixture(scope="module")
def admin(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=1, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    return alliance.connect("bank_01", "admin")


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("plain", {}),
        ("derived", {"derive": DERIVE}),
        ("selected", {"derive": DERIVE, "columns": ["booked_at"]}),
        ("zoned", {"derive": DERIVE, "time_zone": "Europe/Berlin"}),
        ("replaced", {"derive": {"date": '"date" + 1'}, "rename": {"id": "number"}}),
        ("upserted", {"derive": DERIVE, "mode": "upsert", "key": ["id"]}),
    ],
)
@pytest.mark.parametrize(("suffix", "lines"), [("csv", CSV_LINES), ("jsonl", ("", JSON_ROW))])
def test_empty_export_declares_completeness(admin, tmp_path, suffix, lines, name, options):
    path, tables = tmp_path / f"export.{suffix}", []
    for hour, content in enumerate(["".join(lines), lines[0]]):
        path.write_text(content)
        time = datetime.datetime(2026, 1, 14, hour, tzinfo=datetime.UTC)
        tables.append(admin.load_table(f"{name}_{suffix}", path, complete_through=time, **options))
    assert (tables[1].complete_through, tables[1].row_count) == (time, 1)
    assert tables[1].columns == tables[0].columns


def test_header_without_an_input_of_derive_is_refused(admin, tmp_path):
    (path := tmp_path / "export.csv").write_text("".join(CSV_LINES))
    admin.load_table("payments", path, derive=DERIVE, columns=["id"])
    path.write_text("id,day\n")
    with pytest.raises(InvalidRequestError, match="derive 'booked_at'"):
        admin.load_table("payments", path, derive=DERIVE, columns=["id"])


def test_empty_json_lines_file_replaces_no_table(admin, tmp_path):
    (path := tmp_path / "export.jsonl").write_text(JSON_ROW)
    admin.load_table("events", path)
    path.write_text("")
    with pytest.raises(InvalidRequestError, match="neither rows nor column names"):
        admin.load_table("events", path, "replace")
