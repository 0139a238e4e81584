"""Samples one host's counters, and attributes the alliance's CPU time to process roles."""

import socket
import time
from collections import Counter
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import msgspec
import psutil

from bench.cpu import CpuSample, compute_increases, sample_cpu
from bench.reference import faults
from bench.reference.records import LogEvent, UsageSample
from consentry.devtools.alliance import LocalAlliance

_RETRY_MESSAGES = ("attempt stalled", "no escrow node ran the job")  # Logged at the level `info`
_MESSAGE_LENGTH_MAX = 200


class _LogLine(msgspec.Struct):
    time: datetime
    level: str
    node: str
    message: str
    run_id: str | None = None


class LogReader:
    """Reads the warnings, errors and retries that are appended to a node's log."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = path.stat().st_size

    def read_events(self) -> list[LogEvent]:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            *lines, partial_line = file.read().split(b"\n")
            self._offset = file.tell() - len(partial_line)
        events = []
        for text in lines:
            with suppress(msgspec.DecodeError):  # Workers and libraries write plain text.
                line = msgspec.json.decode(text, type=_LogLine)
                if line.level != "info" or line.message.startswith(_RETRY_MESSAGES):
                    message = line.message[:_MESSAGE_LENGTH_MAX]
                    events.append(LogEvent(line.time.timestamp(), line.node, line.run_id, message))
        return events


def _read_tcp_counters() -> dict[str, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values), strict=True))


class UsageSampler:
    def __init__(self, directory: Path, largest_bank: str) -> None:
        self._alliance = LocalAlliance(directory)
        self._bank_nodes = [
            node for node in self._alliance.nodes if node.member == largest_bank and node.is_running
        ]
        self._logs = [
            LogReader(Path(node.data_directory, "node.log"))
            for node in self._alliance.nodes
            if node.is_running
        ]
        self._previous_cpu = CpuSample({}, 0)
        self._role_seconds: Counter[str] = Counter()
        self._bank_seconds: dict[psutil.Process, float] = {}

    def sample_usage(self) -> UsageSample:
        """A worker's time stays with its role after it exits, up to its last sample."""
        cpu = sample_cpu(self._alliance)
        for increase in compute_increases(self._previous_cpu, cpu):
            self._role_seconds[increase.role] += increase.seconds
        self._previous_cpu = cpu
        times = psutil.cpu_times()
        interfaces = [v for k, v in psutil.net_io_counters(pernic=True).items() if k != "lo"]
        tcp = _read_tcp_counters()
        return UsageSample(
            time.time(),
            cpu.total_seconds,
            times.user + times.nice + times.system + times.irq + times.softirq,
            psutil.cpu_count(),
            # The busiest interface, because a tunnel's bytes are counted on two.
            max((item.bytes_sent for item in interfaces), default=0),
            self._sample_bank_seconds() if self._bank_nodes else None,
            list(faults.active_faults),
            dict(self._role_seconds),
            host_name=socket.gethostname(),
            steal_seconds=times.steal,
            iowait_seconds=times.iowait,
            idle_seconds=times.idle,
            received_bytes=max((item.bytes_recv for item in interfaces), default=0),
            sent_segment_count=tcp["OutSegs"],
            retransmitted_segment_count=tcp["RetransSegs"],
            log_events=[event for log in self._logs for event in log.read_events()],
        )

    def _sample_bank_seconds(self) -> float:
        """Keep the last sample of each process, since a shared fork server reaps the workers."""
        for node in self._bank_nodes:
            for process in faults.list_node_processes(node):
                with suppress(psutil.NoSuchProcess):
                    self._bank_seconds[process] = sum(process.cpu_times()[:2])
        return sum(self._bank_seconds.values())
