"""The alliance under test, with its data, its clients and its resource counters."""

import asyncio
import os
import shutil
import tempfile
from collections.abc import AsyncIterator, Collection
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import astuple, dataclass
from itertools import chain
from pathlib import Path

import consentry
from bench.clients import ClientPool, open_client_pool
from bench.report import log_progress
from bench.workload import SIZE_CLASSES, TableSet, Workload, create_dataset
from consentry.client.asynchronous import AsyncClient
from consentry.devtools import processes
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import DEFAULT_POLICY
from consentry.devtools.synthetic.dataset import Dataset
from consentry.devtools.synthetic.generator import TABLE_NAMES, write_dataset
from consentry.model.encoding import compute_digest
from consentry.wire.views import AuditRecord

CORE_COUNT = len(os.sched_getaffinity(0))
# Revocation measurements use a purpose of their own each, so the rule admits a family of purposes.
APPROVAL_RULE = {
    "name": "fraud",
    "when": 'contract.purpose.startsWith("fraud_")',
    "action": "approve",
}
_LOAD_CONCURRENCY = 16
_CLIENT_PROCESS_COUNT = min(CORE_COUNT, 6)


@dataclass(frozen=True)
class Settings:
    alliance_directory: Path | None  # A running alliance; None starts a temporary one
    bank_count: int
    nodes_per_bank: int
    scale: float
    class_names: tuple[str, ...]
    seed: int
    warm_up_count: int


class Testbed:
    def __init__(
        self,
        alliance: LocalAlliance,
        settings: Settings,
        client_pool: ClientPool,
        stack: AsyncExitStack,
    ) -> None:
        self.alliance = alliance
        self.client_pool = client_pool
        self.settings = settings
        self.banks = alliance.banks
        self.data_directory = alliance.directory / "bench-data"
        self.is_local = all(node.pid is not None for node in alliance.nodes)
        self._stack = stack
        self._clients: dict[tuple[str, str], AsyncClient] = {}

    def get_client(self, bank: str, role: str = "analyst") -> AsyncClient:
        if (bank, role) not in self._clients:
            client = consentry.connect_async(self.alliance.get_profile_path(bank, role))
            self._clients[bank, role] = client
            self._stack.push_async_callback(client.close)
        return self._clients[bank, role]

    async def apply_rules(self, bank: str, rules: list[dict[str, str]]) -> None:
        officer = self.get_client(bank, "officer")
        await officer.apply_policy({**DEFAULT_POLICY, "rules": rules})

    async def load_dataset(self, name: str, dataset: Dataset) -> TableSet:
        """Generate and load `dataset`, unless an earlier run on this alliance has done so."""
        is_preloaded = dataset == self.alliance.dataset
        suffix = "" if is_preloaded else f"_{compute_digest(astuple(dataset))[:8]}"
        marker_path = self.data_directory / f"loaded{suffix}"
        if not marker_path.exists():
            log_progress(f"Generating {sum(dataset.row_counts):,} transactions ({name})")
            await asyncio.to_thread(write_dataset, dataset, self.data_directory, None, suffix)
            if not is_preloaded:
                log_progress("Loading them")
                await self._load_tables(suffix)
            marker_path.touch()
        return TableSet(name, dataset, suffix)

    async def load_size_class(self, name: str) -> TableSet:
        size_class = next(size_class for size_class in SIZE_CLASSES if size_class.name == name)
        input_bytes = size_class.input_bytes_max * self.settings.scale
        dataset = create_dataset(len(self.banks), input_bytes, self.alliance.dataset.seed)
        return await self.load_dataset(name, dataset)

    async def create_workload(self, *, is_reuse_allowed: bool = True) -> Workload:
        table_sets = {name: await self.load_size_class(name) for name in self.settings.class_names}
        return Workload(table_sets, self.settings.seed, is_reuse_allowed)

    def get_cpu_seconds(self) -> float:
        """Return the CPU time of all nodes and workers so far; NaN if some run on other hosts."""
        if not self.is_local:
            return float("nan")
        return processes.get_cpu_seconds(self.alliance.directory)

    async def list_releases(self, contract_ids: Collection[str], since: float) -> list[AuditRecord]:
        """Return the releases that the owners' audit logs attribute to `contract_ids`."""

        async def list_bank(bank: str) -> list[AuditRecord]:
            auditor = self.get_client(bank, "auditor")
            records = auditor.iter_audit_records(kind="release", since=since)
            return [record async for record in records if record.contract_id in contract_ids]

        await asyncio.sleep(2)  # A release gets its byte count when it is closed, asynchronously.
        return list(chain.from_iterable(await asyncio.gather(*map(list_bank, self.banks))))

    async def _load_tables(self, suffix: str) -> None:
        semaphore = asyncio.Semaphore(_LOAD_CONCURRENCY)

        async def load_bank(bank: str) -> None:
            async with semaphore:
                admin = self.get_client(bank, "admin")
                for table in TABLE_NAMES:
                    path = self.data_directory / bank / f"{table}{suffix}.parquet"
                    await admin.load_table(path.stem, path, mode="replace")

        await asyncio.gather(*map(load_bank, self.banks))


@asynccontextmanager
async def open_testbed(settings: Settings) -> AsyncIterator[Testbed]:
    """Yield a testbed. A running alliance keeps the benchmark's tables and policy afterwards."""
    async with AsyncExitStack() as stack:
        if settings.alliance_directory is not None:
            alliance = LocalAlliance(settings.alliance_directory)
        else:
            directory = tempfile.mkdtemp(prefix="consentry-bench-")
            stack.callback(shutil.rmtree, directory)
            log_progress(f"Starting {settings.bank_count} banks in {directory}")
            alliance = LocalAlliance.create(
                directory,
                bank_count=settings.bank_count,
                nodes_per_bank=settings.nodes_per_bank,
                synthetic_row_count=0,
                seed=settings.seed,
            )
            stack.enter_context(alliance)
        client_pool = await stack.enter_async_context(
            open_client_pool(alliance.directory, _CLIENT_PROCESS_COUNT)
        )
        testbed = Testbed(alliance, settings, client_pool, stack)
        await asyncio.gather(*(testbed.apply_rules(b, [APPROVAL_RULE]) for b in testbed.banks))
        yield testbed
