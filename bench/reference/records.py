"""What a pass leaves on disk, so that it can be checked and reported after the nodes are gone."""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
import pyarrow as pa
import yaml
from msgspec import Struct
from msgspec.structs import replace

from bench.literals import inline_parameters
from bench.reference.dataset import Dataset

ValueT = TypeVar("ValueT")

SAMPLE_INTERVAL_SECONDS = 1.0
OMITTED_RESULT = b"omitted"  # Delivered, but the file of the pass's results is absent


class Outcome(Struct, kw_only=True):
    name: str  # Of the template
    contract_yaml: str  # With parameters
    has_literals: bool = False  # It was proposed with their values in the SQL
    offset_seconds: float  # Of the scheduled start, from the start of the pass
    seconds: float = math.inf  # From the scheduled start to the delivered result
    is_revoked: bool = False  # A refusal is then expected
    requester: str | None = None
    run_id: str | None = None
    contract_id: str | None = None
    escrow: str | None = None
    error: str | None = None
    result: bytes | None = None  # See `encode_table`
    phase_seconds: dict[str, float] = {}  # From the client's clock and the run's events
    timings: dict[str, float] = {}  # As the run's status reports them
    released_bytes: int = 0
    largest_bank_bytes: int = 0  # Its part of `released_bytes`
    release_count: int = 0
    event_offsets: dict[str, float] = {}  # Of the run's events, from the start of the pass

    @property
    def contract(self) -> dict[str, Any]:
        return yaml.safe_load(self.contract_yaml)

    @property
    def proposed_contract(self) -> dict[str, Any]:
        contract = self.contract
        if self.has_literals:
            sql = inline_parameters(contract["sql"], contract["parameters"])
            contract |= {"sql": sql, "parameters": {}}
        return contract


class Pass(Struct, kw_only=True):
    kind: str
    source: str  # The directory of the package under test
    dataset: Dataset
    appended_hours: int
    started_at: float = 0.0  # Unix seconds
    ended_at: float = 0.0
    settled_at: float = 0.0  # The work that follows the last delivery is counted until then
    round_trip_seconds: float = 0.0  # Added between members
    outcomes: list[Outcome] = []
    background_seconds: dict[str, list[float]] = {}  # Infinite for a failed operation
    revoked_open_counts: list[int] = []  # Unfinished runs that each revocation of a purpose covered
    violations: list[str] = []
    metrics: dict[str, float] = {}  # Increases of the counters, summed over the nodes
    duration_seconds: float = 0.0  # In which a `sustained` pass started analyses
    tail_started_at: float = 0.0  # When 90% of a wave had ended, or `duration_seconds` had passed
    # By period (`whole`, `before_tail`), bank and queue
    queue_wait_seconds: dict[str, dict[str, dict[str, float]]] = {}
    background_offsets: dict[str, list[float]] = {}  # The starts of `background_seconds`
    releases: bytes | None = None  # An encoded table with `releases.RELEASE_SCHEMA`
    driver: dict[str, float] = {}  # The load on the clients' own process

    @property
    def wall_seconds(self) -> float:
        return self.ended_at - self.started_at


class LogEvent(Struct, array_like=True):
    time: float
    node: str
    run_id: str | None
    message: str


class UsageSample(Struct):
    """One host's counters."""

    time: float
    node_cpu_seconds: float  # Of the alliance's processes
    host_cpu_seconds: float  # Of everything, including the network stack
    core_count: int
    sent_bytes: int
    largest_bank_cpu_seconds: float | None = None  # None if the host has no node of that bank
    faults: list[tuple[str, str]] = []  # The node and kind of each fault in force
    role_cpu_seconds: dict[str, float] = {}  # The part of `node_cpu_seconds` that was sampled
    host_name: str = ""
    steal_seconds: float = 0.0
    iowait_seconds: float = 0.0
    idle_seconds: float = 0.0
    received_bytes: int = 0
    sent_segment_count: int = 0  # Of TCP, without retransmissions
    retransmitted_segment_count: int = 0
    log_events: list[LogEvent] = []  # Since the previous sample


class UsageSpan(NamedTuple):
    """One host's last sample before a pass, and its first after it."""

    start: UsageSample
    end: UsageSample


def find_spans(record: Pass, usage: Sequence[Sequence[UsageSample]]) -> list[UsageSpan]:
    spans, ended_at = [], max(record.ended_at, record.settled_at)
    for samples in usage:
        before = [sample for sample in samples if sample.time <= record.started_at]
        after = [sample for sample in samples if sample.time >= ended_at]
        if before and after:
            spans.append(UsageSpan(before[-1], after[0]))
    return spans


def encode_table(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def decode_table(data: bytes) -> pa.Table:
    return pa.ipc.open_stream(data).read_all()


def list_pass_paths(directory: Path) -> list[Path]:
    return sorted(directory.glob("*.pass"))


def write_pass(path: Path, record: Pass) -> None:
    """Write the results to a file of their own, which only their check needs."""
    _write_compressed(path.with_suffix(".results"), [item.result for item in record.outcomes])
    outcomes = [replace(item, result=item.result and OMITTED_RESULT) for item in record.outcomes]
    _write_compressed(path, replace(record, outcomes=outcomes))


def read_pass(path: Path) -> Pass:
    record = _read_compressed(path, Pass)
    if (results_path := path.with_suffix(".results")).exists():
        results = _read_compressed(results_path, list[bytes | None])
        for outcome, result in zip(record.outcomes, results, strict=True):
            outcome.result = result
    return record


def _write_compressed(path: Path, value: object) -> None:
    with pa.output_stream(path, compression="zstd") as stream:
        stream.write(msgspec.msgpack.encode(value))


def _read_compressed(path: Path, value_type: type[ValueT]) -> ValueT:
    with pa.input_stream(path, compression="zstd") as stream:
        return msgspec.msgpack.decode(stream.read(), type=value_type)


def read_usage(directory: Path) -> list[list[UsageSample]]:
    """Return each host's samples from the `*.usage` files under `directory`."""
    decoder = msgspec.json.Decoder(UsageSample)
    return [decoder.decode_lines(path.read_bytes()) for path in directory.rglob("*.usage")]
