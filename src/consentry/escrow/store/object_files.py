"""Opens the files of results and saved steps, each with a key of its own."""

import contextlib
import io
import os
from collections.abc import Iterator, Mapping
from pathlib import Path

from consentry.wire.saved_steps import (
    RETAINED_PIECE_PREFIX,
    DamagedStepError,
    StepPiece,
    format_step_file_name,
)
from consentry.workers.config import EngineConfig
from consentry.workers.encryption import derive_object_key
from consentry.workers.interface import StepInput
from consentry.workers.messages import ObjectFile


class ObjectFiles:
    def __init__(
        self, config: EngineConfig, files: contextlib.ExitStack, rollback: contextlib.ExitStack
    ) -> None:
        self._config = config
        self._files = files
        self._rollback = rollback

    def open_result(self, blob_id: str, mode: str) -> ObjectFile:
        """`mode` is "r", or "x+" to create the object."""
        path = self._config.blob_directory / blob_id
        file = self._files.enter_context(io.FileIO(path, mode))
        if mode == "x+":
            self._rollback.callback(path.unlink, missing_ok=True)
        return ObjectFile(file, derive_object_key(self._config.storage_key, blob_id))

    def open_step(self, step: StepInput, copies: Mapping[str, io.FileIO]) -> list[list[ObjectFile]]:
        """Return each piece's step files. `copies` has those from other nodes, by name."""

        def open_piece(piece: StepPiece) -> Iterator[ObjectFile]:
            for name, size in zip(piece.list_step_file_names(), piece.step_file_bytes, strict=True):
                if (file := copies.get(name)) is None:
                    file = self._files.enter_context(open_step_file(self._config, name, size))
                yield ObjectFile(file, self._derive_step_file_key(step.key, name), size)

        return [list(open_piece(piece)) for piece in step.pieces]

    def create_piece(
        self, step_key: bytes, piece_id: str, step_file_count: int
    ) -> list[ObjectFile]:
        directory, step_files = self._config.saved_step_directory, []
        (directory / piece_id).mkdir()
        self._rollback.callback(delete_step_piece, self._config, piece_id)
        for name in (format_step_file_name(piece_id, index) for index in range(step_file_count)):
            file = self._files.enter_context(io.FileIO(directory / name, "x+"))
            step_files.append(ObjectFile(file, self._derive_step_file_key(step_key, name)))
        return step_files

    def _derive_step_file_key(self, step_key: bytes, name: str) -> bytes:
        return derive_object_key(self._config.storage_key, f"{name}/{step_key.hex()}")


@contextlib.contextmanager
def open_object_files(config: EngineConfig) -> Iterator[ObjectFiles]:
    """Close the files on exit. If the body fails, also delete those that it created."""
    with contextlib.ExitStack() as files, contextlib.ExitStack() as rollback:
        yield ObjectFiles(config, files, rollback)
        rollback.pop_all()


def open_step_file(config: EngineConfig, name: str, byte_count: int) -> io.FileIO:
    try:
        file = io.FileIO(config.saved_step_directory / name)
    except FileNotFoundError:
        raise DamagedStepError(f"the step file {name} is missing") from None
    if os.fstat(file.fileno()).st_size != byte_count:
        file.close()
        raise DamagedStepError(f"the step file {name} does not have byte_count={byte_count}")
    return file


def get_piece_path(config: EngineConfig, piece_id: str) -> Path:
    is_retained = piece_id.startswith(RETAINED_PIECE_PREFIX)
    return (config.directory if is_retained else config.saved_step_directory) / piece_id


def list_piece_ids(config: EngineConfig) -> list[str]:
    retained = get_piece_path(config, RETAINED_PIECE_PREFIX).glob("*")
    steps = os.listdir(config.saved_step_directory)
    return [*steps, *(RETAINED_PIECE_PREFIX + path.name for path in retained)]


def delete_step_piece(config: EngineConfig, piece_id: str) -> None:
    """Idempotent, also when it runs twice at once."""
    directory = get_piece_path(config, piece_id)
    if directory.is_file():  # A retained input, or a step of release 0.1.0
        directory.unlink(missing_ok=True)
    with contextlib.suppress(FileNotFoundError):
        for path in directory.iterdir():
            path.unlink(missing_ok=True)
        directory.rmdir()
