"""An unreadable sector in a result or saved step is an error, and no signal."""

import errno
import io
import os

import pytest

from consentry.model.errors import UnavailableError
from consentry.workers.encryption import HEADER, ObjectReader, ObjectWriter
from consentry.workers.messages import ObjectFile


def test_failed_read_is_retryable(tmp_path, monkeypatch):
    def read_header_only(descriptor, byte_count, offset):
        if offset:
            raise OSError(errno.EIO, "Input/output error")
        return HEADER

    with io.FileIO(tmp_path / "result", "w+") as file:
        source = ObjectFile(file, bytes(32))
        ObjectWriter(source).write_record(b"rows", is_last=True)
        monkeypatch.setattr(os, "pread", read_header_only)
        with pytest.raises(UnavailableError, match="Input/output error"):
            ObjectReader(source).read_result_chunk(0)
