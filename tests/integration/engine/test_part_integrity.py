"""A scan returns the rows that were stored, or fails retryably, whatever the disk returns."""

import os
import random

import duckdb
import pyarrow
import pyarrow.parquet
import pytest

from consentry.model.encoding import decode, encode
from consentry.model.errors import RefusedError, UnavailableError
from consentry.model.part_files import BLOCK_BYTES, CorruptPartError
from consentry.owner.scan.evaluation import count_rows
from consentry.workers import database
from tests.support.engine import open_workspace, plan_scan, read_scan, select_value, wait_until

ROWS_SQL = "SELECT hash(range) AS a, hash(range, 1) AS b FROM range(200000)"


@pytest.fixture
def part_path(tmp_path):
    database.set_lossless_export(True)
    path = tmp_path / "part"
    duckdb.sql(f"COPY ({ROWS_SQL}) TO '{path}' (FORMAT parquet, COMPRESSION uncompressed)")
    return path


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        [value] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)


def test_flipped_bit_in_any_block_fails_the_scan_until_it_is_repaired(part_path):
    scan = plan_scan("SELECT a, b FROM alliance.t", part_path)
    size = part_path.stat().st_size
    # The footer is first, since DuckDB caches it once it is verified.
    for offset in (size - 20, *range(BLOCK_BYTES // 2, size - BLOCK_BYTES, BLOCK_BYTES)):
        flip_bit(part_path, offset)
        with pytest.raises(CorruptPartError):
            read_scan(scan)
        flip_bit(part_path, offset)
    assert read_scan(scan).equals(duckdb.sql(ROWS_SQL).to_arrow_table())


@pytest.mark.parametrize("size", [0, BLOCK_BYTES, 3 * BLOCK_BYTES + 5])
def test_truncated_part_fails_a_row_count(part_path, size):
    scan = plan_scan("SELECT b FROM alliance.t WHERE a % 2 = 0", part_path)
    os.truncate(part_path, size)
    with pytest.raises(CorruptPartError):
        count_rows(scan, "bank_01")


def test_intermittent_read_error_never_changes_a_result(part_path, monkeypatch):
    scan = plan_scan("SELECT sum(a), sum(b) FROM alliance.t", part_path)
    expected = read_scan(scan)
    generator, pread, outcomes = random.Random(1), os.pread, []

    def read_unreliably(*arguments):
        data = bytearray(pread(*arguments))
        if generator.random() < 0.2:
            data[generator.randrange(len(data))] ^= 1
        return bytes(data)

    monkeypatch.setattr(os, "pread", read_unreliably)
    for _ in range(30):
        try:
            outcomes.append(read_scan(scan).equals(expected))
        except CorruptPartError:
            outcomes.append(None)
    assert set(outcomes) == {True, None}


def test_scan_reads_only_the_blocks_of_its_columns(part_path, monkeypatch):
    pread, sizes = os.pread, []
    monkeypatch.setattr(os, "pread", lambda *call: sizes.append(call[1]) or pread(*call))
    read_scan(plan_scan("SELECT bit_xor(a) AS a FROM alliance.t", part_path))
    assert 0.5 < sum(sizes) / part_path.stat().st_size < 0.8


def test_failed_query_is_not_reported_as_corruption(part_path):
    with pytest.raises(RefusedError):
        read_scan(plan_scan("SELECT a FROM alliance.t WHERE a::TINYINT > 0", part_path))


def test_corruption_is_reported_to_the_owner_and_is_retryable_for_the_escrow(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        path, errors = owner.write_part(ROWS_SQL), []
        scan = plan_scan("SELECT a, b FROM alliance.t", path)

        async def send_scan(stream, request):
            try:
                await stream.send([decode(request, type(scan))])
            except CorruptPartError as error:
                errors.append(error)

        owner.engine.serve_streams(send_scan)
        flip_bit(path, BLOCK_BYTES)
        async with open_workspace(escrow) as workspace:
            with pytest.raises(UnavailableError):
                await workspace.pull(owner.node, encode(scan))
        await wait_until(lambda: errors)


def test_fragment_cannot_bypass_the_verification(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        path = owner.write_part(ROWS_SQL)
        scan = select_value(
            plan_scan("FROM alliance.t", path), f"(SELECT max(a) FROM read_parquet('{path}'))"
        )
        async with open_workspace(escrow) as workspace:
            with pytest.raises(RefusedError):
                await workspace.pull(owner.node, encode(scan))


@pytest.mark.parametrize(("predicate", "row_count"), [("x > 5", 1), ("x < 5", 2), ("x = 1", 2)])
def test_filter_sees_a_nan_that_the_footer_omits(tmp_path, predicate, row_count):
    path = tmp_path / "part"
    pyarrow.parquet.write_table(pyarrow.table({"x": [1.0, float("nan"), 1.0]}), path)
    scan = plan_scan(f"SELECT x FROM alliance.t WHERE {predicate}", path)
    assert len(read_scan(scan)) == row_count
