"""DuckDB's threads share one reader of a part."""

from concurrent.futures import ThreadPoolExecutor
from random import Random

from consentry.model.part_files import PartFile, compute_block_checksum
from consentry.workers.part_file_system import URL_PREFIX, PartFileSystem, mount_parts


def test_seek_of_another_thread_does_not_move_a_read(tmp_path):
    """Such a read returned another row group's valid bytes, which gave a wrong result."""
    data, path = Random(0).randbytes(1000), tmp_path / "part"
    path.write_bytes(data)
    part = PartFile("blob", str(path), len(data), compute_block_checksum(data))
    with mount_parts([part]), ThreadPoolExecutor(1) as other_thread:
        reader = PartFileSystem().open(URL_PREFIX + part.blob_id, "rb")
        reader.seek(100)
        other_thread.submit(reader.seek, 500).result()
        assert reader.read(10) == data[100:110]
        assert other_thread.submit(reader.read, 10).result() == data[500:510]
