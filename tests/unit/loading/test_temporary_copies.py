"""Damage to the client's temporary files must change no loaded value."""

import struct
import tempfile

import pyarrow
import pyarrow.parquet
import pytest
from fsspec.implementations.memory import MemoryFileSystem

from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.parts import iter_parts
from consentry.model.errors import UnavailableError
from tests.unit.loading.conversion import convert

TABLE = pyarrow.table({"name": ["a", "b"], "amount": [1001, 7]})


def list_parts(data, report_progress):
    return list(iter_parts(data, ColumnMapping({}, (), {}), CsvOptions(), None, report_progress))


@pytest.mark.parametrize(
    ("name", "original", "damaged"),
    [
        ("rows.csv", b"1001", b"1003"),
        ("source.arrow", struct.pack("<q", 1001), struct.pack("<q", 1003)),
    ],
    ids=["csv", "stream"],
)
def test_flipped_bit_in_the_copy_fails_the_load(tmp_path, monkeypatch, name, original, damaged):
    def flip_bit(progress):
        if progress.stage == "checking":
            (copy_path,) = tmp_path.glob(f"consentry-load-*/{name}")
            with copy_path.open("r+b") as file:
                file.seek(file.read().index(original))
                file.write(damaged)

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    (path := tmp_path / "payments.csv").write_text("name,amount\na,1001\nb,7\n\n(2 rows)\n")
    with pytest.raises(UnavailableError, match="Nothing was loaded"):
        list_parts(path if name == "rows.csv" else TABLE.to_reader(), flip_bit)


def test_encoded_part_reaches_no_disk_and_leaves_no_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    file_system = MemoryFileSystem(global_store=False, skip_instance_cache=True)
    monkeypatch.setattr("consentry.client.loading.parts.MemoryFileSystem", lambda **_: file_system)
    parts = iter_parts(TABLE, ColumnMapping({}, (), {}), CsvOptions(), None, lambda _: None)
    part = next(parts)
    assert pyarrow.parquet.read_table(pyarrow.BufferReader(part.data)) == TABLE
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == []
    assert file_system.glob("consentry-*") == []
    assert list(parts) == []


def test_load_is_independent_of_the_memory_files_of_other_threads(monkeypatch):
    class ChangingStore(dict):
        """Gains a file during each iteration, as it can if another thread writes one."""

        def __iter__(self):
            iterator = super().__iter__()
            self[f"/other_{len(self)}"] = None
            return iterator

    monkeypatch.setattr(MemoryFileSystem, "store", ChangingStore())
    assert convert(b"id\n7\n") == {"id": ("BIGINT", ["7"])}
