"""Damage to the client's temporary files must change no loaded value."""

import struct
import tempfile
from contextlib import suppress
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.parts import iter_parts
from consentry.model.errors import UnavailableError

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB writes no page checksums")
def test_flipped_bit_in_an_encoded_part_changes_no_value(monkeypatch):
    read_bytes = Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", lambda path: read_bytes(path).replace(b"Ann", b"Ano"))
    with suppress(UnavailableError):
        (part,) = list_parts(pyarrow.table({"name": ["Ann"]}), lambda _: None)
        table = pyarrow.parquet.read_table(pyarrow.BufferReader(part.data))
        assert table["name"].to_pylist() == ["Ann"]
