"""One host's share of the alliance: loading it once, and starting it from that state each time.

A *store* is a stopped alliance. Its table parts are immutable, so a start links to them and copies
only the ledgers. A release can start from the store of an earlier one.
"""

import asyncio
import os
import shutil
import signal
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import patch

import msgspec

from bench.reference import faults
from bench.reference.dataset import Dataset, write_tables
from bench.reference.records import SAMPLE_INTERVAL_SECONDS
from bench.reference.usage import UsageSampler
from consentry.devtools import layout
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import AllianceOptions, prepare_alliance

_DATASET_FILE_NAME = "dataset.json"
_HOOK_DIRECTORY = Path(__file__).parent / "baseline_hook"
_NODE_MEMORY_MIB = 4096  # At scale 1
_NODE_MEMORY_MIB_MIN = 400
NODE_THREAD_COUNT = 8
NODE_JOB_COUNT = 2


def assign_hosts(hosts: Sequence[str], bank_count: int, nodes_per_bank: int) -> list[str]:
    """Return each node's host. Consecutive hosts form a site, and banks rotate over the sites.

    The banks of a site have their node 0 on different hosts.
    """
    site_count = len(hosts) // nodes_per_bank
    return [
        hosts[bank % site_count * nodes_per_bank + (bank // site_count + index) % nodes_per_bank]
        for bank in range(bank_count)
        for index in range(nodes_per_bank)
    ]


def prepare(directory: Path, dataset: Dataset, nodes_per_bank: int, hosts: Sequence[str]) -> None:
    """Write the keys and addresses of an alliance. Without `hosts`, it is for this machine."""
    options = AllianceOptions(
        bank_count=dataset.bank_count,
        nodes_per_bank=nodes_per_bank,
        synthetic_row_count=0,
        hosts=hosts and assign_hosts(hosts, dataset.bank_count, nodes_per_bank),
    )
    prepare_alliance(directory, options)
    (directory / _DATASET_FILE_NAME).write_bytes(msgspec.json.encode(dataset))


def read_dataset(directory: Path) -> Dataset:
    return msgspec.json.decode((directory / _DATASET_FILE_NAME).read_bytes(), type=Dataset)


def load_tables(directory: Path, host: str, cache_directory: Path, thread_count: int) -> None:
    """Start the nodes of `host`, and generate and load the banks whose node 0 is among them."""
    alliance = LocalAlliance(directory)
    banks = [node.member for node in alliance.nodes if node.host == host and node.index == 0]
    tables = write_tables(read_dataset(directory), cache_directory, banks, thread_count)
    alliance.data_directory.symlink_to(tables)
    alliance.start(host)
    alliance.data_directory.unlink()


def save_store(directory: Path, store: Path) -> None:
    """Move a stopped alliance to `store`, with one copy of each bank's parts."""
    for path in directory.glob("nodes/*/*/blobs/*"):
        parts = directory / "parts" / path.parents[2].name
        parts.mkdir(parents=True, exist_ok=True)
        path.replace(parts / path.name)
    for path in directory.glob("nodes/*/*/node.toml"):  # Each start sets its own limits.
        path.write_text(path.read_text().partition("\n[limits]\n")[0])
    directory.rename(store)


def create_limits(
    dataset: Dataset,
    memory_mib: int | None = None,
    thread_count: int = NODE_THREAD_COUNT,
    job_count: int = NODE_JOB_COUNT,
) -> dict[str, int]:
    memory_mib = memory_mib or max(_NODE_MEMORY_MIB_MIN, round(_NODE_MEMORY_MIB * dataset.scale))
    return {"memory_bytes": memory_mib << 20, "thread_count": thread_count, "job_count": job_count}


def restore_store(store: Path, directory: Path, host: str, limits: dict[str, int]) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(store, directory, ignore=shutil.ignore_patterns("parts", "*.log"))
    with layout.update_cluster_file(directory) as cluster:
        cluster.node_limits = limits
    for node in cluster.nodes:
        if node.host == host:
            for part in (store / "parts" / node.member).iterdir():
                Path(node.data_directory, "blobs", part.name).symlink_to(part)


def start_nodes(directory: Path, host: str) -> None:
    search_path = filter(None, [str(_HOOK_DIRECTORY), os.environ.get("PYTHONPATH")])
    with patch.dict(os.environ, PYTHONPATH=os.pathsep.join(search_path)):
        LocalAlliance(directory).start(host)


@dataclass(frozen=True)
class NodeFault:
    node: str  # "<bank>/<index>"
    kind: str
    delay_seconds: float


async def observe(
    directory: Path,
    usage_path: Path,
    fault_share: float,
    fault_kinds: Sequence[str],
    fault_seed: int,
    node_faults: Sequence[NodeFault],
) -> None:
    """Inject this host's faults and append its counters to `usage_path`, until SIGTERM."""
    nodes = LocalAlliance(directory).nodes
    sampler = UsageSampler(directory, read_dataset(directory).banks[0])
    is_stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_stopped.set)

    async def inject_later(fault: NodeFault) -> None:
        node = {str(node): node for node in nodes}[fault.node]
        await asyncio.sleep(fault.delay_seconds)
        if node.is_running and fault.kind == "crashing":
            await faults.crash_busy_node(LocalAlliance(directory), node.member, node.index)
        elif node.is_running:
            await faults.inject_fault(nodes, node, fault.kind)

    with open(usage_path, "ab", buffering=0) as file:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(inject_later(fault)) for fault in node_faults]
            schedule = faults.inject_faults(nodes, fault_share, fault_kinds, fault_seed)
            tasks.append(group.create_task(schedule))
            while not is_stopped.is_set():
                sample = await asyncio.to_thread(sampler.sample_usage)
                file.write(msgspec.json.encode(sample) + b"\n")
                with suppress(TimeoutError):
                    await asyncio.wait_for(is_stopped.wait(), SAMPLE_INTERVAL_SECONDS)
            for task in tasks:
                task.cancel()
