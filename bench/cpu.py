"""Attributes the CPU time of a local alliance to the roles of its processes."""

import asyncio
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import psutil

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.processes import find_processes

_SETTLE_SECONDS = 1.0


class ProcessTime(NamedTuple):
    role: str
    name: str
    seconds: float


@dataclass(frozen=True)
class CpuSample:
    processes: dict[int, ProcessTime]  # By pid
    total_seconds: float  # Includes the processes that have exited


def sample_cpu(alliance: LocalAlliance) -> CpuSample:
    """Read every process's counters. A worker's role, such as `sender`, is its process name."""
    node_names = {node.pid: str(node) for node in alliance.nodes}
    processes = {}
    total_seconds = 0.0
    for process in find_processes(alliance.directory):
        with suppress(psutil.NoSuchProcess, FileNotFoundError), process.oneshot():
            name, times = process.name(), process.cpu_times()
            seconds = times.user + times.system
            if process.pid in node_names:
                processes[process.pid] = ProcessTime("node", node_names[process.pid], seconds)
            else:
                role = "fork_server" if name.startswith("python") else name
                processes[process.pid] = ProcessTime(role, f"{name}/{process.pid}", seconds)
            total_seconds += seconds + times.children_user + times.children_system
    return CpuSample(processes, total_seconds)


async def sample_settled_cpu(alliance: LocalAlliance) -> CpuSample:
    """Sample once the work that follows the last delivery, such as closing permits, is done."""
    await asyncio.sleep(_SETTLE_SECONDS)
    return sample_cpu(alliance)


def compute_ms_per_analysis(before: CpuSample, after: CpuSample, count: int) -> dict[str, float]:
    """Return CPU time per role. A worker that is gone in `after` counts as `exited`."""
    seconds: Counter[str] = Counter()
    for increase in compute_increases(before, after):
        seconds[increase.role] += increase.seconds
    seconds["exited"] = after.total_seconds - before.total_seconds - seconds.total()
    return {role: round(1000 * total / count, 1) for role, total in seconds.most_common()}


def find_busiest_processes(before: CpuSample, after: CpuSample, count: int) -> dict[str, float]:
    """Return the CPU seconds of the `count` processes that used the most."""
    seconds = Counter({item.name: item.seconds for item in compute_increases(before, after)})
    return dict(seconds.most_common(count))


def compute_increases(before: CpuSample, after: CpuSample) -> list[ProcessTime]:
    earlier_seconds = {pid: process.seconds for pid, process in before.processes.items()}
    return [
        process._replace(seconds=process.seconds - earlier_seconds.get(pid, 0))
        for pid, process in after.processes.items()
    ]
