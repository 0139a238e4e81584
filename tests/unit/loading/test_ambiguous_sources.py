"""Sources whose meaning the file does not state. See journal/limits/ambiguous-sources.md."""

from contextlib import suppress

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like data")


@pytest.mark.parametrize(
    "content",
    [b"branch,amount\nA1,5\nA1,6\nA1,11\nB2,1\nB2,3\n", b"id,valuta\n1,46035\n2,46036\n"],
    ids=["unlabelled_subtotal", "date_serial"],
)
def test_spreadsheet_artifact_is_refused(content):
    with suppress(InvalidRequestError):
        assert not convert(content)


def test_index_in_the_metadata_of_a_sorted_file_is_not_applied(tmp_path):
    frame = pd.DataFrame({"id": [1, 2, 3], "amount": [30, 10, 20]}).set_index("id")
    pq.write_table(pa.Table.from_pandas(frame).sort_by("amount"), path := tmp_path / "a.parquet")
    with suppress(InvalidRequestError):
        assert "id" not in convert(path)


def test_code_that_alone_fits_the_date_format_is_no_date():
    with suppress(InvalidRequestError):
        assert convert(b"id,bank\n1,20-11-45\n", date_format="%d-%m-%y")["bank"][0] == "VARCHAR"
