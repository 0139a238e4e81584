"""A compressed file is refused wherever it is cut, so that no partial export counts as complete."""

import pyarrow
import pytest

from consentry import InvalidRequestError
from consentry.client.loading.compression import CODECS
from consentry.client.loading.source import EmptySourceError
from tests.unit.loading.conversion import convert


@pytest.mark.parametrize("suffix", CODECS)
@pytest.mark.parametrize(("name", "text"), [("a.csv", b"n\n1\n"), ("a.jsonl", b'{"n": 1}\n')])
def test_truncated_compressed_file_is_refused(tmp_path, name, text, suffix):
    path = tmp_path / f"{name}{suffix}"
    with pyarrow.output_stream(path, CODECS[suffix]) as stream:
        stream.write(text)
    content = path.read_bytes()
    assert convert(path)["n"][1] == convert(path.as_uri())["n"][1] == ["1"]
    for size in (0, 1, 4, 10, len(content) - 1):
        path.write_bytes(content[:size])
        for source in (path, tmp_path):
            with pytest.raises(InvalidRequestError, match=f"the {CODECS[suffix]} file") as caught:
                convert(source)
            assert not isinstance(caught.value, EmptySourceError)
