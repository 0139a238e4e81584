"""A scan that finds its rows first returns the same rows in the same order, and reads less."""

import duckdb
import pytest
from msgspec.structs import replace

from consentry.contracts.table_rules import PART_FORMAT_SQL, ROW_GROUP_SIZE
from consentry.model.part_files import CorruptPartError
from consentry.owner.scan.estimates import estimate_scan
from consentry.owner.scan.tasks import list_scan_tasks
from consentry.workers import database, part_file_system
from tests.support.engine import plan_scan, read_scan

LOOKUP = "payer = 5 OR payee IN (7, 900001, 600000)"


def write_parts(directory, row_count, extra_column="1 AS extra"):
    paths = [directory / str(index) for index in range(3)]
    for index, path in enumerate(paths):
        duckdb.execute(
            f"COPY (SELECT range AS payer, 1000000 - range AS payee, md5(range::VARCHAR) AS memo, "
            f"{extra_column} FROM range({index * row_count}, {(index + 1) * row_count})) "
            f"TO '{path}' ({PART_FORMAT_SQL}, ROW_GROUP_SIZE {ROW_GROUP_SIZE})"
        )
    return paths


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    return write_parts(tmp_path_factory.mktemp("parts"), 400_000)


def create_lookup(paths, predicate, outputs="*"):
    database.set_lossless_export(True)
    scan = plan_scan(f"SELECT {outputs} FROM alliance.t WHERE {predicate}", *paths)
    return replace(scan, is_selective=True)


@pytest.mark.parametrize("outputs", ["*", "count(*), max(memo)"])
@pytest.mark.parametrize(
    "predicate",
    [
        pytest.param(LOOKUP, id="few_rows"),
        pytest.param("payer = -1 OR payee IS NULL", id="no_rows"),
        pytest.param("payer % 1000 = 0 OR payee = 3", id="many_rows"),
        pytest.param("payer BETWEEN 399953 AND 400047 OR payee = 3", id="exactly_the_limit"),
    ],
)
def test_lookup_equals_a_full_scan(paths, predicate, outputs):
    scan = create_lookup(paths, predicate, outputs)
    assert read_scan(scan) == read_scan(replace(scan, is_selective=False))


def test_lookup_returns_the_rows_of_a_repeated_part_twice(paths):
    table = read_scan(create_lookup([paths[0], paths[1], paths[0]], LOOKUP))
    assert table["payer"].to_pylist() == [5, 99_999, 400_000, 5, 99_999]


@pytest.mark.parametrize("name", ["file_index", "File_Row_Number"])
def test_column_with_the_name_of_an_index_keeps_its_values(tmp_path, name):
    table = read_scan(create_lookup(write_parts(tmp_path, 10, f"2 AS {name}"), LOOKUP))
    assert table.select(["payer", name]).to_pylist() == [{"payer": 5, name: 2}]


def test_estimated_lookup_reads_a_fraction_of_the_bytes(paths, monkeypatch):
    scan = replace(create_lookup(paths, "payer % 2000000 = 5 OR payee = 7"), is_selective=False)
    tasks = list_scan_tasks([replace(scan, estimate=estimate_scan(scan, "bank_01"))])
    read_blocks, byte_counts = part_file_system._read_blocks, []

    def record_read(part, start, end):
        byte_counts.append(end - start)
        return read_blocks(part, start, end)

    monkeypatch.setattr(part_file_system, "_read_blocks", record_read)
    assert sum(len(read_scan(task.scan) or ()) for task in tasks) == 2
    assert sum(byte_counts) < 0.5 * sum(part.byte_count for part in scan.parts)


def test_lookup_reports_a_corrupt_part(tmp_path):
    paths = write_parts(tmp_path, 10)
    scan = create_lookup(paths, LOOKUP)
    paths[2].write_bytes(bytes(paths[2].stat().st_size))
    with pytest.raises(CorruptPartError):
        read_scan(scan)
