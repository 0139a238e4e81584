"""Damage to the client's temporary copy of a source."""

import tempfile
from contextlib import suppress

import pyarrow
import pyarrow.parquet
import pytest

from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.parts import iter_parts
from consentry.model.errors import ConsentryError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy has no checksum")
def test_flipped_bit_in_the_copy_of_a_csv_file_changes_no_value(tmp_path, monkeypatch):
    def flip_bit(progress):
        if progress.stage == "checking":
            (copy_path,) = tmp_path.glob("consentry-load-*/rows.csv")
            copy_path.write_bytes(copy_path.read_bytes().replace(b"100", b"500"))

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    (path := tmp_path / "payments.csv").write_text("name,amount\na,100\nb,7\n")
    with suppress(ConsentryError):
        (part,) = iter_parts(path, ColumnMapping({}, (), {}), CsvOptions(), None, flip_bit)
        table = pyarrow.parquet.read_table(pyarrow.BufferReader(part.data))
        assert table["amount"].to_pylist() == [100, 7]
