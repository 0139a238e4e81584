"""Samples one host's counters, and attributes the alliance's CPU time to process roles."""

import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from bench.cpu import CpuSample, compute_increases, sample_cpu
from bench.reference import faults
from bench.reference.records import UsageSample
from consentry.devtools.alliance import LocalAlliance


class UsageSampler:
    def __init__(self, directory: Path, largest_bank: str) -> None:
        self._alliance = LocalAlliance(directory)
        self._bank_nodes = [
            node for node in self._alliance.nodes if node.member == largest_bank and node.is_running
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
        interfaces = psutil.net_io_counters(pernic=True)
        return UsageSample(
            time.time(),
            cpu.total_seconds,
            times.user + times.nice + times.system + times.irq + times.softirq,
            psutil.cpu_count(),
            # The busiest interface, because a tunnel's bytes are counted on two.
            max((item.bytes_sent for name, item in interfaces.items() if name != "lo"), default=0),
            self._sample_bank_seconds() if self._bank_nodes else None,
            list(faults.active_faults),
            dict(self._role_seconds),
        )

    def _sample_bank_seconds(self) -> float:
        """Keep the last sample of each process, since a shared fork server reaps the workers."""
        for node in self._bank_nodes:
            for process in faults.list_node_processes(node):
                with suppress(psutil.NoSuchProcess):
                    self._bank_seconds[process] = sum(process.cpu_times()[:2])
        return sum(self._bank_seconds.values())
