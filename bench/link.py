"""Measures goodput, small analyses, appends and revocations while an owner's links are full.

Usage, as root: python -m bench.link DIRECTORY --megabits 300 --congestion-control reno
"""

import argparse
import json
import select
import shutil
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

import numpy
import pyarrow

from bench.emulated_network import EmulatedNetwork, Host, NetworkOptions
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import AllianceOptions, prepare_alliance

_CLIENT_ADDRESS = "10.0.0.1"
_UNLIMITED_MEGABITS = 100_000
_COLUMNS = "abcd"  # Random 64-bit integers, which do not compress
_ROW_BYTES = 8 * len(_COLUMNS)


@dataclass(frozen=True, kw_only=True)
class LinkScenario:
    megabits: float = 300
    # "out": each owner's node has a limited link. "shared": all of them share one. "in": only the
    # escrows' links are limited.
    bottleneck: str = "out"
    owner_count: int = 1
    escrow_count: int = 1
    nodes_per_bank: int = 3
    large_count: int = 16  # Of analyses in flight
    large_megabytes: float = 24  # From each owner
    small_megabytes: float = 1.5
    foreign_flow_count: int = 0  # Of unpaced TCP flows from the first host to the last
    warm_up_seconds: float = 5
    seconds: float = 15


class LinkBenchmark(ExitStack):
    """The calling thread is on the clients' host until the context exits."""

    def __init__(self, directory: Path, scenario: LinkScenario, options: NetworkOptions) -> None:
        super().__init__()
        self._scenario = scenario
        bank_count = scenario.owner_count + scenario.escrow_count
        self._hosts = [
            self._create_host(bank_index, node_index)
            for bank_index in range(bank_count)
            for node_index in range(scenario.nodes_per_bank)
        ]
        client_host = Host(_CLIENT_ADDRESS, self._hosts[0].site, _UNLIMITED_MEGABITS)
        self._network = self.enter_context(
            EmulatedNetwork([client_host, *dict.fromkeys(self._hosts)], options)
        )
        self.enter_context(self._network.enter_host(_CLIENT_ADDRESS))
        self._alliance = self.enter_context(LocalAlliance(directory))
        self._options = AllianceOptions(
            bank_count=bank_count,
            nodes_per_bank=scenario.nodes_per_bank,
            synthetic_row_count=0,
            hosts=[host.address for host in self._hosts],
            node_memory_bytes=8 << 30,
            node_thread_count=2,
            node_job_count=64,
        )
        self._owners = self._options.banks[: scenario.owner_count]
        self._escrows = self._options.banks[scenario.owner_count :]
        self._expected_values: dict[str, list[int]] = {}  # By table
        self._foreign_bytes = 0

    def start_nodes(self) -> None:
        def start_host(address: str) -> None:
            with self._network.enter_host(address):
                self._alliance.start(address)

        prepare_alliance(self._alliance.directory, self._options)
        addresses = set(self._options.hosts)
        with ThreadPoolExecutor(len(addresses)) as executor:
            list(executor.map(start_host, addresses))
        self._load_table("large", self._scenario.large_megabytes)
        self._load_table("small", self._scenario.small_megabytes)

    def measure_load(self) -> dict[str, Any]:
        """Return the figures without load, and under it. Every result is checked."""
        self._run_analysis("small"), self._run_analysis("large"), self._append_row()
        report: dict[str, Any] = {"idle": self._measure_requests(2)}
        stop, large_durations = threading.Event(), []

        def run_large_analyses(index: int) -> None:
            while not stop.is_set():
                start_time = time.monotonic()
                self._run_analysis("large", index)
                large_durations.append(time.monotonic() - start_time)

        flow_count = self._scenario.foreign_flow_count
        with ThreadPoolExecutor(self._scenario.large_count + flow_count) as executor:
            flows = [executor.submit(self._run_foreign_flow, stop) for _ in range(flow_count)]
            results = executor.map(run_large_analyses, range(self._scenario.large_count))
            try:
                time.sleep(self._scenario.warm_up_seconds)
                self._network.collect_statistics()
                self._foreign_bytes = 0
                start_time, start_count = time.monotonic(), self._count_retransmissions()
                report["loaded"] = self._measure_requests(self._scenario.seconds)
                report |= self._summarize_links(time.monotonic() - start_time)
                report["retransmissions"] = self._count_retransmissions() - start_count
            finally:
                stop.set()
            list(results)
            for flow in flows:
                flow.result()
        report["loaded"]["large"] = _get_milliseconds(large_durations, [50, 100])
        return report

    def _create_host(self, bank_index: int, node_index: int) -> Host:
        scenario = self._scenario
        is_owner = bank_index < scenario.owner_count
        if is_owner and scenario.bottleneck == "shared":
            bank_index = node_index = 0
        is_limited = is_owner != (scenario.bottleneck == "in")
        megabits = scenario.megabits if is_limited else _UNLIMITED_MEGABITS
        return Host(f"10.1.{bank_index}.{node_index + 1}", str(bank_index), megabits)

    def _load_table(self, name: str, megabytes: float) -> None:
        shape = (len(_COLUMNS), int(megabytes * 1e6 / _ROW_BYTES) | 1)
        values = numpy.random.default_rng(0).integers(-(1 << 62), 1 << 62, shape)
        self._expected_values[name] = numpy.sort(values)[:, shape[1] // 2].tolist()
        for owner in self._owners:
            for part in numpy.array_split(values, 6, axis=1):
                table = pyarrow.table(dict(zip(_COLUMNS, part, strict=True)))
                self._alliance.connect(owner, "admin").load_table(name, table)

    def _run_analysis(self, table: str, index: int = 0) -> Any:
        medians = ", ".join(f"quantile_disc({name}, 0.5) AS {name}" for name in _COLUMNS)
        escrow = self._escrows[index % len(self._escrows)]
        contract = {
            "title": f"Medians at {time.monotonic()}",
            "purpose": "fraud_investigation",
            "owners": self._owners,
            "escrows": [escrow],
            "sql": f"SELECT {medians} FROM alliance.{table}",
        }
        run = self._alliance.connect(escrow).submit(contract)
        [row] = run.fetch_result(timeout_seconds=300).to_pylist()
        if list(row.values()) != self._expected_values[table]:
            raise AssertionError(f"wrong medians of table={table}: {row}")
        return run

    def _run_foreign_flow(self, stop: threading.Event) -> None:
        with self._network.enter_host(self._hosts[-1].address):
            listener = socket.create_server((self._hosts[-1].address, 0))
        with self._network.enter_host(self._hosts[0].address):
            sender = socket.create_connection(listener.getsockname())
        with listener, sender, listener.accept()[0] as receiver:
            sender.setblocking(False)
            data = bytes(1 << 20)
            while not stop.is_set():
                readable, writable, _ = select.select([receiver], [sender], [], 1)
                if readable:
                    self._foreign_bytes += len(receiver.recv(len(data)))
                if writable:
                    sender.send(data)

    def _append_row(self) -> None:
        banks = self._escrows if self._scenario.bottleneck == "in" else self._owners
        self._alliance.connect(banks[0], "admin").load_table("live", pyarrow.table({"n": [1]}))

    def _measure_requests(self, seconds: float) -> dict[str, list[int]]:
        """Return the median and the maximum of each kind of request, in milliseconds."""
        deadline = time.monotonic() + seconds
        durations: dict[str, list[float]] = {"append": [], "small": [], "revocation": []}
        officer = self._alliance.connect(self._owners[0], "officer")

        def time_call(kind: str, function: Callable[[], Any]) -> Any:
            start_time = time.monotonic()
            result = function()
            durations[kind].append(time.monotonic() - start_time)
            return result

        def append_rows() -> None:
            while time.monotonic() < deadline:
                time_call("append", self._append_row)
                time.sleep(0.2)

        with ThreadPoolExecutor(1) as executor:
            appends = executor.submit(append_rows)
            while time.monotonic() < deadline:
                run = time_call("small", lambda: self._run_analysis("small"))
                time_call("revocation", lambda: officer.revoke(contract_id=run.contract_id))  # noqa: B023
            appends.result()
        return {kind: _get_milliseconds(values, [50, 100]) for kind, values in durations.items()}

    def _summarize_links(self, seconds: float) -> dict[str, Any]:
        statistics = self._network.collect_statistics()
        direction = "in" if self._scenario.bottleneck == "in" else "out"
        links = [
            statistics[host.address, direction]
            for host in set(self._hosts)
            if host.megabits_per_second != _UNLIMITED_MEGABITS
        ]
        capacity_bytes = self._scenario.megabits * 125_000 * seconds
        delays = [delay for link in links for delay in link.queue_delays]
        return {
            "utilization": sorted(round(link.byte_count / capacity_bytes, 2) for link in links),
            "foreign_utilization": round(self._foreign_bytes / capacity_bytes, 2),
            "queue_p50_p99_ms": _get_milliseconds(delays, [50, 99]),
            "drops": sum(link.drop_count for link in links),
        }

    def _count_retransmissions(self) -> int:
        count = 0
        for address in set(self._options.hosts):
            with self._network.enter_host(address):
                lines = Path("/proc/thread-self/net/snmp").read_text().splitlines()
            names, values = (line.split() for line in lines if line.startswith("Tcp:"))
            count += int(values[names.index("RetransSegs")])
        return count


def _get_milliseconds(seconds: list[float], percentiles: list[int]) -> list[int]:
    return [round(1000 * value) for value in numpy.percentile(seconds, percentiles)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="is created, and deleted afterwards")
    for item in [*fields(LinkScenario), *fields(NetworkOptions)]:
        parser.add_argument(
            f"--{item.name.replace('_', '-')}", type=item.type, default=item.default
        )  # type: ignore[arg-type]
    values = vars(parser.parse_args())
    scenario = LinkScenario(**{item.name: values[item.name] for item in fields(LinkScenario)})
    options = NetworkOptions(**{item.name: values[item.name] for item in fields(NetworkOptions)})
    values["directory"].mkdir(parents=True)
    try:
        with LinkBenchmark(values["directory"], scenario, options) as benchmark:
            benchmark.start_nodes()
            print(json.dumps(benchmark.measure_load()), flush=True)
    finally:
        shutil.rmtree(values["directory"])


if __name__ == "__main__":
    main()
