"""The deletion of a saved step's files."""

from types import SimpleNamespace

from consentry.escrow.store.object_files import delete_step_piece


def test_step_that_is_stored_as_one_file_is_deleted(tmp_path):
    (tmp_path / "step").write_bytes(b"rows")
    delete_step_piece(SimpleNamespace(saved_step_directory=tmp_path), "step")
    assert not list(tmp_path.iterdir())
