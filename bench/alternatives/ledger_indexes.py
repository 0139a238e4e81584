"""Times checkpoints of approvals under alternative key indexes. See journal/key-index.md.

Run `python -m bench.alternatives.ledger_indexes`. Each layout runs in a process of its own.
"""

import random
import sqlite3
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass

import click

from consentry.ledger.storage.locators import compute_locator, find_tag
from consentry.ledger.storage.schema import KIND_EXPRESSION, SHORT_SUBJECT_EXPRESSION

_APPROVALS_PER_CHECKPOINT = 250
_APPROVALS_PER_SAMPLE = 10_000
_TIME_INDEXES = (
    "(topic, time) WHERE topic != ''",
    f"({KIND_EXPRESSION.format('key')}, topic, time) WHERE topic != ''",
)
_SUBJECT_INDEX = f"({SHORT_SUBJECT_EXPRESSION.format('subject')}, topic, time) WHERE subject != ''"
_VERSION_2_INDEXES = (
    "(key)",
    "(topic, time, key) WHERE topic != ''",
    "(subject, topic, time, key) WHERE subject != ''",
)


@dataclass(frozen=True)
class Layout:
    name: str
    page_bytes: int
    indexes: tuple[str, ...]
    locate: Callable[[str], object] = len  # The value of the column `locator`


LAYOUTS = (
    Layout("Key order (schema 2)", 2048, _VERSION_2_INDEXES),
    Layout("Digest order", 4096, ("(locator)", _SUBJECT_INDEX, *_TIME_INDEXES), compute_locator),
    Layout("32-bit digests only", 4096, ("(locator)", *_TIME_INDEXES), find_tag),
    Layout("No index in random order", 4096, _TIME_INDEXES),
)


def _iter_rows(layout: Layout) -> Iterator[tuple[object, ...]]:
    for _ in range(_APPROVALS_PER_CHECKPOINT):
        digest = random.randbytes(32).hex()
        for key, topic, subject, value_bytes in (
            (f"contract/{digest}", "contract", "", 1300),
            (f"coverage/{digest}/00000000", "coverage", digest, 300),
            (f"decision/{digest}/00000000", "audit", digest, 280),
            (f"slot/{digest}/00000000", "", "", 130),
        ):
            yield key, time.time(), topic, subject, layout.locate(key), bytes(value_bytes)


def measure_layout(layout: Layout, sample_count: int = 11) -> list[int]:
    """Return the CPU microseconds per approval, for each successive 10,000 approvals."""
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(sqlite3.connect(f"{directory}/ledger.db")) as connection,
    ):
        connection.executescript(
            f"PRAGMA page_size = {layout.page_bytes}; PRAGMA journal_mode = WAL;"
            "PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 2000;"
            "CREATE TABLE records (key, time, topic, subject, locator, value);"
        )
        for number, index in enumerate(layout.indexes):
            connection.execute(f"CREATE INDEX index_{number} ON records {index}")
        samples = []
        for _ in range(sample_count):
            started_at = time.process_time()
            for _ in range(_APPROVALS_PER_SAMPLE // _APPROVALS_PER_CHECKPOINT):
                with connection:
                    statement = "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?)"
                    connection.executemany(statement, _iter_rows(layout))
            samples.append(round((time.process_time() - started_at) / _APPROVALS_PER_SAMPLE * 1e6))
        return samples


@click.command(help=__doc__)
def main() -> None:
    with ProcessPoolExecutor(len(LAYOUTS)) as executor:
        for layout, samples in zip(LAYOUTS, executor.map(measure_layout, LAYOUTS), strict=True):
            click.echo(f"{layout.name:<28}{samples}")


if __name__ == "__main__":
    main()
