"""The stored pieces of a saved step, and the ways in which reading them fails."""

from msgspec import Struct

from consentry.model.errors import ConsentryError

RETAINED_PIECE_PREFIX = "retained/"  # Such a piece is one file, which holds a retained input


class StepPiece(Struct, frozen=True, array_like=True):
    """The rows of a step that one query wrote, as encrypted files on one node of the escrow."""

    piece_id: str
    node_index: int
    row_count: int
    step_file_bytes: tuple[int, ...]  # The size of each file

    @property
    def byte_count(self) -> int:
        return sum(self.step_file_bytes)

    def list_step_file_names(self) -> list[str]:
        return [format_step_file_name(self.piece_id, i) for i in range(len(self.step_file_bytes))]


class Extent(Struct, frozen=True, array_like=True):
    """A range of the file of a retained input."""

    piece_id: str
    offset: int
    byte_count: int


class StepUnavailableError(ConsentryError):
    """A piece cannot be read now. No other node has it, so the run must do without its step."""

    code = "step_unavailable"


class DamagedStepError(StepUnavailableError):
    """A piece is missing or fails authentication."""

    code = "step_damaged"


def format_step_file_name(piece_id: str, step_file_index: int) -> str:
    return f"{piece_id}/{step_file_index}"
