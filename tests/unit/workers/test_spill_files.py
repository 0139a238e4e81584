"""A job's spill files. Each case has its own process, since it restricts the worker's database."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import duckdb
import pytest

from consentry.escrow.compute.session import open_session
from consentry.model.errors import ConsentryError
from consentry.workers import database

TABLES = {
    "small_values": "SELECT hash(range) AS value FROM range(12000000)",
    # Each exceeds a block, and is spilled to a file of its own.
    "large_values": "SELECT if(range % 2000 = 0, repeat(md5(range::VARCHAR), 10000), '') AS value "
    "FROM range(800000)",
}
SQL = (
    "SELECT sum(hash(digest, number)) FROM (SELECT digest, row_number() OVER (ORDER BY digest) "
    "AS number FROM (SELECT hash(value) AS digest FROM ({})))"
)


def run_job(directory, table_sql, is_corrupt):
    database.restrict_database(str(directory), [])
    try:
        with open_session({}, 2, 80 << 20) as session:
            session.create_table("spilled", table_sql)
            path = max(directory.iterdir(), key=lambda path: path.stat().st_size)
            if is_corrupt:
                data = bytearray(path.read_bytes())
                data[len(data) // 2 + 1000] ^= 4
                path.write_bytes(data)
            return session.fetch_row(SQL.format("FROM spilled"))
    except ConsentryError as error:
        return error.code


def run_in_process(*arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(run_job, *arguments).result()


@pytest.mark.parametrize("name", TABLES)
def test_job_reads_back_what_it_spills(tmp_path, name):
    expected = duckdb.sql(SQL.format(TABLES[name])).fetchall()[0]
    assert run_in_process(tmp_path, TABLES[name], False) == expected


@pytest.mark.parametrize("name", TABLES)
def test_flipped_bit_fails_the_job(tmp_path, name):
    assert run_in_process(tmp_path, TABLES[name], True) == "corrupt_file"
