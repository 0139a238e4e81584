"""The escrow reads only the frame whose hash and row count the approvers were shown."""

import io

import pytest
from msgspec.structs import replace

from consentry.escrow.compute.attachments import _open_frame
from consentry.model.errors import RefusedError
from consentry.tables.frame_tasks import convert_frame
from consentry.wire.attachments import AttachedFrame
from consentry.workers.messages import divide_file


def test_other_rows_are_refused(tmp_path):
    frames, paths = [], [tmp_path / "first", tmp_path / "second"]
    for path in paths:
        path.write_text("id\n1\n2\n")
        description, checksum, _ = convert_frame(str(path), str(tmp_path))
        frames.append(AttachedFrame("a", "id", description.row_count, checksum))
    with io.FileIO(paths[0]) as file:
        data = divide_file(file, paths[0].stat().st_size)
        assert _open_frame(frames[0], data).read_all().to_pydict() == {"id": [1, 2]}
        for frame in (frames[1], replace(frames[0], row_count=1)):  # The first has another salt
            with pytest.raises(RefusedError, match="not those that the contract describes"):
                _open_frame(frame, data)
