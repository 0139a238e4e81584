"""A column's values do not depend on its name or on the spelling in a part."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry import InvalidRequestError
from consentry.devtools.preparation import DEFAULT_POLICY

RETENTION = {
    "table": "retained",
    "columns": ["*"],
    "escrows": ["*"],
    "purposes": ["*"],
    "retention": "1d",
}
INTERNAL_NAMES = [
    "_key_0",
    "_key_version",
    "_aggregate_0",
    "_row",
    "_row_id",
    "_fragment_0",
    "_task_index",
    "rowid",
    "source",
    "key",
    "bounds",
    "part",
    "mask",
    "is_removed",
    "file_index",
    "file_row_number",
]


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = {**DEFAULT_POLICY, "retained_inputs": [RETENTION]}
    return create_module_alliance(
        bank_count=2, nodes_per_bank=1, synthetic_row_count=0, policy=policy
    )


@pytest.fixture
def admin(alliance):
    return alliance.connect("bank_01", "admin")


def fetch_rows(alliance, sql, owners=("bank_01",), **fields):
    contract = {"purpose": "fraud_investigation", "owners": owners, "escrows": ["bank_02"]}
    result = alliance.connect("bank_02").submit({**contract, "sql": sql, **fields}).fetch_result(60)
    return [tuple(row.values()) for row in result.to_pylist()]


@pytest.mark.parametrize("table", ["fees", "retained"])
def test_append_matches_a_non_ascii_name_in_any_case(alliance, admin, table):
    admin.load_table(table, pa.table({"id": [0], "gebühr": [0]}), "replace")
    for index in range(1, 10):  # The parts are merged meanwhile.
        admin.load_table(table, pa.table({"ID": [index], "GEBÜHR": [index]}))
        if index in (1, 9):
            rows = fetch_rows(alliance, f"FROM bank_01.{table} WHERE gebühr > 0 ORDER BY id")
            assert rows == [(value, value) for value in range(1, index + 1)]
            assert fetch_rows(alliance, f"FROM bank_01.{table} WHERE id = 20 OR gebühr = 1") == [
                (1, 1)
            ]
    assert admin.delete_rows(table, "gebühr IS NULL").removed_row_count == 0


def test_owners_may_spell_a_non_ascii_name_differently(alliance):
    for bank, name in zip(alliance.banks, ["währung", "WÄHRUNG"], strict=True):
        alliance.connect(bank, "admin").load_table("rates", pa.table({name: [bank]}))
    rows = fetch_rows(alliance, "SELECT währung FROM alliance.rates ORDER BY 1", alliance.banks)
    assert rows == [("bank_01",), ("bank_02",)]


@pytest.mark.parametrize("name", ["user", "filename"])
def test_added_column_is_null_in_earlier_parts(alliance, admin, name):
    admin.load_table("retained", pa.table({"id": [1, 2, 3]}), "replace")
    admin.add_column("retained", name, "VARCHAR")
    admin.load_table("retained", pa.table({"id": [4], name: ["x"]}))
    assert fetch_rows(alliance, f'SELECT id FROM bank_01.retained WHERE "{name}" IS NOT NULL') == [
        (4,)
    ]


@pytest.mark.parametrize("name", INTERNAL_NAMES)
def test_column_may_have_an_internal_name(alliance, admin, name):
    admin.load_table("cards", pa.table({"id": range(6), name: [7] * 6}), "replace")
    admin.load_table("watchlist", pa.table({"id": range(2), "level": [1, 1]}), "replace")
    join = "FROM alliance.cards c JOIN alliance.watchlist USING (id)"
    assert fetch_rows(alliance, f'SELECT id, c."{name}", level {join} ORDER BY 1') == [
        (0, 7, 1),
        (1, 7, 1),
    ]
    sql = f'SELECT "{name}", count(*), sum(id) FROM alliance.cards GROUP BY 1'
    assert fetch_rows(alliance, sql) == [(7, 6, 15)]
    sql = f'SELECT level, sum(c."{name}") {join} GROUP BY 1'
    assert fetch_rows(alliance, sql, conditions={"min_group_size": 2}) == [(1, 14)]
    assert admin.delete_rows("cards", f'id = 0 AND "{name}" = 7').removed_row_count == 1
    assert fetch_rows(alliance, "FROM bank_01.cards ORDER BY id") == [(i, 7) for i in range(1, 6)]


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"details": [{"": 1, "other": 2}]}, "field of a struct"),
        ({"a__consentry": [1]}, "reserved"),
    ],
)
def test_column_that_no_query_could_read_is_refused(admin, tmp_path, columns, expected_message):
    pq.write_table(pa.table(columns), tmp_path / "events.parquet")
    with pytest.raises(InvalidRequestError, match=expected_message):
        admin.load_table("events", tmp_path / "events.parquet")
