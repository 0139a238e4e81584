"""A part's checksum is computed before its bytes reach the disk."""

import pytest

from consentry.model.errors import UnavailableError
from consentry.tables.blob_files import BlobDirectory
from consentry.tables.layout import MERGE_PART_COUNT_MIN
from tests.simulation.tables.test_upkeep import delete_rows

VALUES = [f"payment{index}" for index in range(MERGE_PART_COUNT_MIN)]


def corrupt_new_parts(patch):
    describe = BlobDirectory.describe

    def corrupt_and_describe(files, blob_id):
        path = files.get_path(blob_id)
        path.write_bytes(path.read_bytes().replace(b"payment0", b"paymenu0"))
        return describe(files, blob_id)

    patch.setattr(BlobDirectory, "describe", corrupt_and_describe)


@pytest.mark.parametrize("operation", ["upload", "merge", "deletion"])
def test_part_that_the_disk_changes_enters_no_table(simulate, monkeypatch, operation):
    async def run_scenario(machines):
        expected = ["deleted", *VALUES[:-1]]
        await machines[0].load({"id": expected[:2]})
        for value in expected[2:]:
            await machines[0].load({"id": [value]})
        change_table = {
            "upload": lambda: machines[0].load({"id": VALUES[:1]}, "replace"),
            "merge": lambda: machines[0].load({"id": VALUES[-1:]}),
            "deletion": lambda: delete_rows(machines[0], "id = 'deleted'"),
        }[operation]
        corrupt_new_parts(monkeypatch)
        with pytest.raises(UnavailableError, match="has changed a new part"):
            await change_table()
        assert await machines[1].read_values() == expected

    simulate(run_scenario, node_count=3)
