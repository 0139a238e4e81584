"""Times a node's return to service with a short and a long history: `python -m bench.catch_up`."""

import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import click

from bench.interfaces import MEMBER, TIMEOUT_SECONDS, Placeholders, create_alliance
from bench.testbed import log_progress
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.health import wait_for_nodes
from consentry.node.config import LEDGER_FILE_NAME

_NODE_INDEX = 2
_MISSED_ANALYSIS_COUNT = 50
_REPEAT_COUNT = 3


def _time_start(alliance: LocalAlliance, *indexes: int) -> float:
    """Kill the nodes if they run, and return the seconds from their launch until they serve."""
    for index in indexes:
        alliance.kill_node(MEMBER, index)
    started_at = time.monotonic()
    with suppress(TimeoutError):  # Copying a whole ledger takes longer than the launcher waits.
        alliance.start_nodes([(MEMBER, index) for index in indexes])
    nodes = [alliance.get_node(MEMBER, index) for index in indexes]
    wait_for_nodes(alliance.directory, nodes, ["serving"], TIMEOUT_SECONDS)
    return time.monotonic() - started_at


def _iter_timings(alliance: LocalAlliance, backup_directory: Path) -> Iterator[tuple[str, float]]:
    node_directory = Path(alliance.get_node(MEMBER, _NODE_INDEX).data_directory)

    def list_ledger_files(directory: Path) -> list[Path]:
        return list(directory.glob(f"{LEDGER_FILE_NAME}*"))

    for _ in range(_REPEAT_COUNT):
        yield "One node was killed", _time_start(alliance, _NODE_INDEX)
        yield "All nodes were killed", _time_start(alliance, 0, 1, 2)
    alliance.kill_node(MEMBER, _NODE_INDEX)
    for path in list_ledger_files(node_directory):
        shutil.copy(path, backup_directory)
    for _ in range(_REPEAT_COUNT):
        alliance.kill_node(MEMBER, _NODE_INDEX)
        for _ in range(_MISSED_ANALYSIS_COUNT):
            Placeholders(alliance).get_run()
        yield f"It missed {_MISSED_ANALYSIS_COUNT} analyses", _time_start(alliance, _NODE_INDEX)
    for name in ("an old disk", "an empty disk"):
        alliance.kill_node(MEMBER, _NODE_INDEX)
        for path in list_ledger_files(node_directory):
            path.unlink()
        for path in list_ledger_files(backup_directory):
            shutil.move(path, node_directory)
        yield f"It has {name}", _time_start(alliance, _NODE_INDEX)
        yield f"A peer restarts right after one with {name}", _time_start(alliance, 1)


@click.command(context_settings={"show_default": True})
@click.option("--contracts-per-day", default=3000, help="At one bank.")
@click.option("--days", "day_count", default=30)
def main(contracts_per_day: int, day_count: int) -> None:
    """Print the seconds from a node's launch until it serves."""
    for counts in ((200, 200, 10), (contracts_per_day * day_count, contracts_per_day, 10)):
        log_progress(f"Storing {counts[0]:,} contracts")
        with (
            tempfile.TemporaryDirectory(prefix="consentry-bench-") as directory,
            tempfile.TemporaryDirectory(prefix="consentry-bench-") as backup_directory,
            create_alliance(Path(directory), counts) as alliance,
        ):
            for name, seconds in _iter_timings(alliance, Path(backup_directory)):
                click.echo(f"{counts[0]:>9,} contracts  {name:<52}{seconds:7.2f} s")


if __name__ == "__main__":
    main()
