"""Follows a JSON Lines log, and loads each of its lines exactly once, even across crashes.

    python examples/streaming.py LOADER_PROFILE TABLE LOG_FILE

The log stands for any source with offsets, such as a Kafka partition. Run this again, or in a loop,
to load the lines that have been added since.
"""

import json
import os
import sys
import tempfile
from pathlib import Path

import consentry

BATCH_BYTES_MAX = 8 << 20


def load_next_batch(client: consentry.Client, table: str, log_path: Path) -> bool:
    """Return whether there was a batch. Its range is saved first, so that a retry is identical."""
    state_path = log_path.with_suffix(".offsets")
    start, end = json.loads(state_path.read_text()) if state_path.exists() else (0, 0)
    with log_path.open("rb") as log:
        log.seek(start)
        data = log.read(end - start or BATCH_BYTES_MAX)
    data = data[: data.rfind(b"\n") + 1]  # The writer may be within a line.
    if not data:
        return False
    end = start + len(data)
    save_offsets(state_path, start, end)
    with tempfile.NamedTemporaryFile(suffix=".jsonl") as batch:
        Path(batch.name).write_bytes(data)
        client.load_table(table, batch.name, idempotency_key=f"{log_path.name}:{start}:{end}")
    save_offsets(state_path, end, end)
    return True


def save_offsets(path: Path, start: int, end: int) -> None:
    with path.with_suffix(".new").open("w") as file:
        json.dump([start, end], file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, path)
    directory = os.open(path.parent, os.O_RDONLY)
    os.fsync(directory)
    os.close(directory)


if __name__ == "__main__":
    with consentry.connect(sys.argv[1]) as client:
        while load_next_batch(client, sys.argv[2], Path(sys.argv[3])):
            pass
