"""Creates the files into which one job or task saves its pieces of steps."""

import io
from collections import defaultdict
from collections.abc import Sequence

from consentry.escrow.store.object_files import ObjectFiles
from consentry.ir.plan import Step
from consentry.runtime.environment import Environment
from consentry.wire.saved_steps import StepPiece
from consentry.workers.interface import StepTarget
from consentry.workers.messages import ObjectFile, StepSummaries

TaskPieces = dict[str, tuple[StepPiece, ...]]  # By `Step.name`


class StepWrites:
    def __init__(
        self, environment: Environment, files: ObjectFiles, target: StepTarget | None
    ) -> None:
        self.step_files: list[io.FileIO] = []
        self._environment = environment
        self._files = files
        self._target = target
        self._piece_ids: defaultdict[str, list[str]] = defaultdict(list)  # By `Step.name`

    def create_pieces(
        self, steps: Sequence[Step], step_file_count: int
    ) -> dict[str, list[ObjectFile]]:
        """Return the empty step files of one more piece of each step."""
        step_files = {}
        for step in steps:
            assert self._target is not None
            piece_id = f"{self._target.piece_prefix}-{self._environment.create_id()}"
            self._piece_ids[step.name].append(piece_id)
            step_files[step.name] = self._files.create_piece(
                self._target.key, piece_id, step_file_count
            )
            self.step_files += (step_file.file for step_file in step_files[step.name])
        return step_files

    def describe_pieces(self, summaries: Sequence[StepSummaries]) -> TaskPieces:
        """`summaries` has an item for each call of `create_pieces`."""
        return {
            name: tuple(
                StepPiece(
                    piece_id,
                    self._environment.node.index,
                    sum(step_file.row_count for step_file in item[name]),
                    tuple(step_file.byte_count for step_file in item[name]),
                )
                for piece_id, item in zip(piece_ids, summaries, strict=True)
            )
            for name, piece_ids in self._piece_ids.items()
        }
