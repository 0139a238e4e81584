"""Loads and exercises the workers' code in the fork server, so that workers start warm."""

import codecs
import importlib

import pyarrow

from consentry.escrow.compute.relations import create_table_source
from consentry.escrow.compute.session import open_session
from consentry.planner import api
from consentry.streams.codec.segments import decode_segment, encode_segment
from consentry.workers import database, sandbox
from consentry.workers.part_file_system import register_file_system

_WORKER_MODULES = (
    "escrow.compute.worker",
    "escrow.compute.function",
    "owner.scan.scanner",
    "streams.receiver",
    "streams.sender",
    "tables.parquet_tasks",
)
_SQL = """
SELECT a.range AS id, sum(b.range * 0.5) AS total, min(now())::VARCHAR AS time
FROM range(10) a JOIN range(10) b USING (range) WHERE a.range > $minimum GROUP BY id ORDER BY id
"""


def warm_up() -> None:
    for module_name in _WORKER_MODULES:
        importlib.import_module(f"consentry.{module_name}")
    codecs.lookup("idna")  # For the server name of a TLS handshake
    sandbox.get_library_paths()
    api.warm_up()
    register_file_system()
    with database.open_cursor() as cursor:
        (batch,) = database.open_reader(cursor, _SQL, {"minimum": 1})
    segment, data = encode_segment(batch, is_compressed=False)
    batch = decode_segment(segment, bytes(data))
    with open_session({}, 1, 1 << 30) as session:
        session.add_source("sample", create_table_source(pyarrow.Table.from_batches([batch])))
        session.open_reader("FROM sample").read_all()
