"""Attributes the CPU time of a local alliance to the kinds of its processes."""

import asyncio
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass

import psutil

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.processes import find_processes

_SETTLE_SECONDS = 1.0


@dataclass(frozen=True)
class CpuSample:
    seconds: dict[tuple[str, str], float]  # By kind and process name
    total_seconds: float  # Includes the processes that have exited


def sample_cpu(alliance: LocalAlliance) -> CpuSample:
    """Read every process's counters. A worker's kind is its role, such as `sender`."""
    node_names = {node.pid: str(node) for node in alliance.nodes}
    seconds = {}
    total_seconds = 0.0
    for process in find_processes(alliance.directory):
        with suppress(psutil.NoSuchProcess):
            name, times = process.name(), process.cpu_times()
            if process.pid in node_names:
                key = ("node", node_names[process.pid])
            else:
                key = ("template" if name.startswith("python") else name, f"{name}/{process.pid}")
            seconds[key] = times.user + times.system
            total_seconds += seconds[key] + times.children_user + times.children_system
    return CpuSample(seconds, total_seconds)


async def sample_settled_cpu(alliance: LocalAlliance) -> CpuSample:
    """Sample once the work that follows the last delivery, such as closing permits, is done."""
    await asyncio.sleep(_SETTLE_SECONDS)
    return sample_cpu(alliance)


def compute_ms_per_analysis(before: CpuSample, after: CpuSample, count: int) -> dict[str, float]:
    """Return CPU time per kind. A worker that is gone in `after` counts as `exited`."""
    seconds: Counter[str] = Counter()
    for (kind, _), increase in _compute_increases(before, after).items():
        seconds[kind] += increase
    seconds["exited"] = after.total_seconds - before.total_seconds - seconds.total()
    return {kind: round(1000 * total / count, 1) for kind, total in seconds.most_common()}


def find_busiest_processes(before: CpuSample, after: CpuSample, count: int) -> dict[str, float]:
    """Return the CPU seconds of the `count` processes that used the most."""
    increases = _compute_increases(before, after)
    return {name: seconds for (_, name), seconds in increases.most_common(count)}


def _compute_increases(before: CpuSample, after: CpuSample) -> Counter[tuple[str, str]]:
    return Counter({key: now - before.seconds.get(key, 0) for key, now in after.seconds.items()})
