"""Opens the files of results and saved steps, each with a key of its own."""

import contextlib
import io
from collections.abc import Iterator
from pathlib import Path

from consentry.engine.config import EngineConfig
from consentry.engine.encryption import derive_object_key
from consentry.engine.messages import ObjectFile


class ObjectFiles:
    """`mode` is "r", or "x+" to create the object."""

    def __init__(
        self, config: EngineConfig, files: contextlib.ExitStack, rollback: contextlib.ExitStack
    ) -> None:
        self._config = config
        self._files = files
        self._rollback = rollback

    def open_result(self, blob_id: str, mode: str) -> ObjectFile:
        return self._open_file(self._config.blob_directory / blob_id, blob_id, mode)

    def open_saved_step(self, blob_id: str) -> list[ObjectFile]:
        stripe_count = len(list((self._config.saved_step_directory / blob_id).iterdir()))
        return [self._open_stripe(blob_id, index, "r") for index in range(stripe_count)]

    def create_saved_step(self, blob_id: str, stripe_count: int) -> list[ObjectFile]:
        (self._config.saved_step_directory / blob_id).mkdir()
        self._rollback.callback(delete_saved_step, self._config, blob_id)
        return [self._open_stripe(blob_id, index, "x+") for index in range(stripe_count)]

    def _open_stripe(self, blob_id: str, index: int, mode: str) -> ObjectFile:
        name = f"{blob_id}/{index}"
        return self._open_file(self._config.saved_step_directory / name, name, mode)

    def _open_file(self, path: Path, key_name: str, mode: str) -> ObjectFile:
        file = self._files.enter_context(io.FileIO(path, mode))
        if mode == "x+":
            self._rollback.callback(path.unlink, missing_ok=True)
        return ObjectFile(file, derive_object_key(self._config.storage_key, key_name))


@contextlib.contextmanager
def open_object_files(config: EngineConfig) -> Iterator[ObjectFiles]:
    """Close the files on exit. If the body fails, also delete those that it created."""
    with contextlib.ExitStack() as files, contextlib.ExitStack() as rollback:
        yield ObjectFiles(config, files, rollback)
        rollback.pop_all()


def delete_saved_step(config: EngineConfig, blob_id: str) -> None:
    """Idempotent, also when it runs twice at once."""
    directory = config.saved_step_directory / blob_id
    with contextlib.suppress(FileNotFoundError):
        for path in directory.iterdir():
            path.unlink(missing_ok=True)
        directory.rmdir()
