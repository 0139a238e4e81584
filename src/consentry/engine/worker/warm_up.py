"""Loads and exercises the workers' code in the template, so that no worker pays for first use."""

import importlib

import pyarrow

from consentry.engine import database
from consentry.engine.part_file_system import register_file_system
from consentry.engine.worker import sandbox
from consentry.engine.worker.relations import create_table_source
from consentry.engine.worker.segments import decode_segment, encode_segment
from consentry.engine.worker.session import open_session
from consentry.planner import api

_SQL = """
SELECT a.range AS id, sum(b.range * 0.5) AS total, min(now())::VARCHAR AS time
FROM range(10) a JOIN range(10) b USING (range) WHERE a.range > $minimum GROUP BY id ORDER BY id
"""


def warm_up() -> None:
    for module_name in ("compute", "function", "receiver", "scanner", "sender"):
        importlib.import_module(f"consentry.engine.worker.{module_name}")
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
