"""An owner's selections of cells and the loader, in this process, over a part of several chunks."""

import io
import random
import tempfile

import duckdb
import pyarrow
import pytest
from msgspec.structs import replace

from consentry.escrow.store import cell_loader as loader
from consentry.escrow.store.cell_messages import CopyRequest, LoadRequest
from consentry.ir.plan import Column
from consentry.owner.scan.cell_scans import iter_cell_segments
from consentry.streams.codec.cells import CHUNK_ROW_COUNT
from consentry.streams.codec.segments import decode_segment
from consentry.wire.retention import find_derivation
from consentry.workers import database
from consentry.workers.interface import CellScan
from consentry.workers.messages import SegmentFile
from tests.support.engine import plan_scan, read_scan

ROW_COUNT = 2 * CHUNK_ROW_COUNT + 1000


class Escrow:
    def __init__(self, part_path, create_file):
        self.retained, self.files = [], {}
        self._part_path, self._create_file = part_path, create_file

    def create_scan(self, items, condition, table_columns=None):
        sql = f"SELECT {', '.join(items)} FROM alliance.t WHERE {condition}"
        scan = plan_scan(sql, self._part_path, columns=table_columns)
        cells = CellScan(
            derivation=find_derivation(scan.spec),
            secret=bytes(32),
            contract_id="contract",
            retained={index: stored.cells for index, (_, stored) in enumerate(self.retained)},
            fills={column.name: ("term", 1.0) for column in scan.spec.columns},
        )
        return replace(scan, cells=cells)

    def load_rows(self, scan, remote_ids=(), target=None):
        """Return the loader's rows, and the number of bytes that the owner sent."""
        answer, output = self._create_file(), self._create_file()
        segments = (segment for _, segment in iter_cell_segments(scan, "bank_01"))
        request = LoadRequest(
            data=SegmentFile(answer, loader._write_segments(answer, segments)),
            columns=scan.spec.columns,
            retained=list(self.retained),
            files={key: file for key, file in self.files.items() if key not in remote_ids},
            copies=[],
            output=output,
            target=target or self._create_file(),
            target_bytes_max=1 << 30,
        )
        if reads := (loaded := loader.load_cells(request)).reads:
            copy = CopyRequest(request.columns, reads, self.files, self._create_file())
            data = SegmentFile(copy.output, loader.copy_cells(copy).segments)
            copies = [([read.set_index for read in reads], data)]
            loaded = loader.load_cells(replace(request, copies=copies))
        if loaded.segments is None:
            return None, request.data.byte_count
        object_id = str(len(self.files))
        self.files[object_id] = request.target
        self.retained += [(object_id, stored) for stored in loaded.stored]
        output.seek(0)
        content, names = output.read(), [column.name for column in request.columns]
        batches = [
            decode_segment(item, content[offset : offset + item.byte_count]).rename_columns(names)
            for item, offset in SegmentFile(output, loaded.segments).iter_segments()
        ]
        return pyarrow.Table.from_batches(batches) if batches else None, request.data.byte_count


@pytest.fixture(scope="module")
def part_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("cells") / "part.parquet"
    sql = f"""
        SELECT range AS id, nullif(hash(range, 1) % 100, 3)::INTEGER AS score,
          nullif('kind ' || hash(range, 2) % 5, 'kind 0') AS kind, md5(range::VARCHAR) AS reference,
          nullif(hash(range, 3) % 3, 0) = 1 AS is_flagged, md5(range::VARCHAR)::UUID AS device
        FROM range({ROW_COUNT})"""
    duckdb.connect(config={"threads": 1}).sql(sql).write_parquet(str(path), row_group_size=50_000)
    return path


@pytest.fixture
def escrow(part_path, tmp_path):
    database.set_lossless_export(True)
    files = []

    def create_file():
        files.append(tempfile.TemporaryFile(buffering=0, dir=tmp_path))  # noqa: SIM115
        return files[-1]

    yield Escrow(part_path, create_file)
    for file in files:
        file.close()


@pytest.mark.parametrize("seed", range(2))
def test_loaded_rows_equal_a_fresh_scan_whatever_is_retained(escrow, seed):
    generator = random.Random(seed)
    for index in range(14):
        names = generator.sample(["id", "score", "kind", "reference", "is_flagged", "device"], 3)
        low, high = sorted(generator.sample(range(ROW_COUNT), 2))
        terms = [f"id BETWEEN {low} AND {high}", f"score < {generator.randrange(60)}"]
        condition = " AND ".join(generator.sample(terms, generator.randint(1, 2)))
        scan = escrow.create_scan(names, "id >= 0" if index == 10 else condition)  # It merges sets
        remote_ids = [key for key in escrow.files if generator.random() < 0.5]
        assert escrow.load_rows(scan, remote_ids)[0] == read_scan(replace(scan, cells=None))
    assert any(stored.cells.is_complete for _, stored in escrow.retained)


def test_cells_of_another_type_are_sent_again_and_stay_usable(escrow):
    for is_retained in (False, True):
        for column in (Column("score", "INTEGER"), Column("score", "BIGINT")):
            scan = escrow.create_scan(["score"], "id >= 0", (Column("id", "BIGINT"), column))
            rows, byte_count = escrow.load_rows(scan)
            assert rows == read_scan(replace(scan, cells=None))
            assert (byte_count < 300) == is_retained


def test_cells_without_types_are_not_used(escrow):
    expected, _ = escrow.load_rows(escrow.create_scan(["score"], "id >= 0"))
    ((object_id, stored),) = escrow.retained
    escrow.retained = [(object_id, replace(stored, cells=replace(stored.cells, typed_columns=())))]
    rows, byte_count = escrow.load_rows(escrow.create_scan(["score"], "id >= 0"))
    assert rows == expected
    assert byte_count > ROW_COUNT // 2


def test_part_is_not_read_if_its_bounds_prove_the_filter(escrow, monkeypatch):
    expected, _ = escrow.load_rows(escrow.create_scan(["id", "reference"], "id >= 0"))
    monkeypatch.setattr("consentry.owner.scan.cell_scans.open_source", None)
    rows, byte_count = escrow.load_rows(escrow.create_scan(["id", "reference"], "id < 1000000"))
    assert rows == expected
    assert byte_count < 300


def test_full_disk_retains_nothing_and_yields_the_rows(escrow):
    scan = escrow.create_scan(["id", "kind"], "score < 50")
    with io.FileIO("/dev/full", "w") as target:
        assert escrow.load_rows(scan, target=target)[0] == read_scan(replace(scan, cells=None))
    assert escrow.retained == []


def test_descriptor_with_more_rows_opens_nothing(escrow):
    escrow.load_rows(escrow.create_scan(["reference"], "id < 9000"))
    escrow.load_rows(escrow.create_scan(["id"], "id >= 0"))
    (object_id, narrow), (_, complete) = escrow.retained
    forged = replace(narrow.cells, rows=complete.cells.rows)
    escrow.retained = [(object_id, replace(narrow, cells=forged))]
    assert escrow.load_rows(escrow.create_scan(["reference"], "id < 5000"))[0] is None


def test_aggregates_and_rows_never_serve_each_other(escrow):
    def load_maximum(condition):
        return escrow.load_rows(escrow.create_scan(["max(id)"], condition))[0][0][0]

    escrow.load_rows(escrow.create_scan(["id"], "id >= 0"))
    assert load_maximum("id >= 0").as_py() == ROW_COUNT - 1
    assert load_maximum("id >= 0 AND id < 500").as_py() == 499
    escrow.retained.pop(0)
    assert escrow.load_rows(escrow.create_scan(["id"], "id >= 0"))[0].num_rows == ROW_COUNT
