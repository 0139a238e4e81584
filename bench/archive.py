"""Compares a week, a month and a year of history: `python -m bench.archive`."""

import json
import shutil
import sqlite3
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from datetime import datetime
from functools import partial
from pathlib import Path

import click

from bench.interfaces import MEMBER, Placeholders, create_alliance
from bench.testbed import log_progress
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.health import wait_for_nodes
from consentry.devtools.processes import LOG_FILE_NAME, wait_until
from consentry.ledger.archive.files import DIRECTORY_NAME
from consentry.node.config import LEDGER_FILE_NAME

NODE_INDEXES = (0, 1, 2)
_TIMEOUT_SECONDS = 3600
_ARCHIVED_DAY_COUNT_MIN = 38
_REPEAT_COUNT = 3
_APPROVAL_COUNT = 15


def get_node_directory(alliance: LocalAlliance, index: int) -> Path:
    return Path(alliance.get_node(MEMBER, index).data_directory)


def wait_until_archived(alliance: LocalAlliance, timeout_seconds: float) -> None:
    """Wait until each node has deleted the rows of the first node's last segment."""

    def read_log(index: int) -> str:
        return (get_node_directory(alliance, index) / LOG_FILE_NAME).read_text()

    def is_archived() -> bool:
        logs = [read_log(index) for index in NODE_INDEXES]
        marker = f'"segment_count":{logs[0].count("archived a segment")}'
        return "finished archiving" in logs[0] and all(marker in log for log in logs)

    wait_until(is_archived, timeout_seconds, lambda: "the archiving of the old history")


def erase_ledger(alliance: LocalAlliance, index: int) -> None:
    alliance.kill_node(MEMBER, index)
    directory = get_node_directory(alliance, index)
    for path in directory.glob(f"{LEDGER_FILE_NAME}*"):
        path.unlink()
    shutil.rmtree(directory / DIRECTORY_NAME, ignore_errors=True)


def _time_call(function: Callable[[], object]) -> float:
    started_at = time.monotonic()
    function()
    return time.monotonic() - started_at


def _time_start(alliance: LocalAlliance) -> tuple[float, float]:
    """Return the seconds from a node's launch until it votes, and until it is ready."""
    started_at = time.time()
    with suppress(TimeoutError):  # Copying a ledger can take longer than the launcher waits.
        alliance.start_nodes([(MEMBER, 2)])
    wait_for_nodes(
        alliance.directory, [alliance.get_node(MEMBER, 2)], ["serving"], _TIMEOUT_SECONDS
    )
    ready_at = time.time()
    lines = (get_node_directory(alliance, 2) / LOG_FILE_NAME).read_text().splitlines()
    event = json.loads(next(line for line in reversed(lines) if '"message":"serving"' in line))
    return datetime.fromisoformat(event["time"]).timestamp() - started_at, ready_at - started_at


def _iter_figures(alliance: LocalAlliance) -> Iterator[tuple[str, list[float]]]:
    placeholders, officer = Placeholders(alliance), alliance.connect(MEMBER, "officer")
    pending_ids = [placeholders.get_pending() for _ in range(_APPROVAL_COUNT)]
    yield "Approval, ms", [1000 * _time_call(partial(officer.approve, i)) for i in pending_ids]
    yield "Analysis, ms", [1000 * _time_call(placeholders.get_run) for _ in pending_ids]
    for name, stop_node in (
        ("Restart", partial(alliance.kill_node, MEMBER, 2)),
        ("Empty disk", partial(erase_ledger, alliance, 2)),
    ):
        samples = []
        for _ in range(_REPEAT_COUNT):
            stop_node()
            samples.append(_time_start(alliance))
        yield f"{name} until it votes, s", [seconds for seconds, _ in samples]
        yield f"{name} until it is ready, s", [seconds for _, seconds in samples]
    alliance.stop()
    directory = get_node_directory(alliance, 0)
    with closing(sqlite3.connect(directory / LEDGER_FILE_NAME)) as connection:
        (byte_count,) = connection.execute(
            "SELECT (page_count - freelist_count) * page_size"
            " FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
        ).fetchone()
    yield "SQLite pages in use, MB", [byte_count / 1e6]
    yield (
        "Archive, MB",
        [sum(p.stat().st_size for p in directory.glob(f"{DIRECTORY_NAME}/*")) / 1e6],
    )


@click.command(context_settings={"show_default": True})
@click.option("--contracts-per-day", default=100, help="At one bank.")
@click.option("--days", "day_counts", default=[7, 30, 365], multiple=True)
def main(contracts_per_day: int, day_counts: list[int]) -> None:
    """Print the median and the range of each figure."""
    for day_count in day_counts:
        counts = (contracts_per_day * day_count, contracts_per_day, 10)
        log_progress(f"Storing {counts[0]:,} contracts")
        with (
            tempfile.TemporaryDirectory(prefix="consentry-bench-") as directory,
            create_alliance(Path(directory), counts) as alliance,
        ):
            if day_count >= _ARCHIVED_DAY_COUNT_MIN:
                seconds = _time_call(partial(wait_until_archived, alliance, _TIMEOUT_SECONDS))
                log_progress(f"Archived in {seconds:.0f} s")
            for name, samples in _iter_figures(alliance):
                click.echo(
                    f"{day_count:>4} days  {name:<32}{statistics.median(samples):9.2f}"
                    f"  ({min(samples):.2f} to {max(samples):.2f})"
                )


if __name__ == "__main__":
    main()
