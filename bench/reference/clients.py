"""The users of every bank, and what auditors and administrators can read after a pass."""

import asyncio
import ssl
from collections import Counter
from collections.abc import Mapping
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

import consentry
from bench.reference.records import Outcome
from consentry import AsyncClient
from consentry.client.profile import load_profile
from consentry.devtools.layout import get_profile_path

_SCRAPE_TIMEOUT = aiohttp.ClientTimeout(total=5)
_COUNTER_NAMES = ("consentry_queue_wait_seconds", "consentry_peer_calls", "consentry_final_jobs")

MetricSamples = dict[
    tuple[str, str], float
]  # By node URL and series: `peer_calls/<scope>/<request>`


class Clients(AsyncExitStack):
    def __init__(self, alliance_directory: Path, banks: list[str]) -> None:
        super().__init__()
        self.banks = banks
        self._directory = alliance_directory
        self._clients: dict[tuple[str, str], AsyncClient] = {}

    def get_client(self, bank: str, role: str = "analyst") -> AsyncClient:
        if (bank, role) not in self._clients:
            client = consentry.connect_async(get_profile_path(self._directory, bank, role))
            self._clients[bank, role] = client
            self.push_async_callback(client.close)
        return self._clients[bank, role]

    async def add_releases(self, outcomes: Mapping[str, Outcome], since: float) -> None:
        """Add the releases in the owners' audit logs to `outcomes`, by contract id."""

        async def add_bank(bank: str) -> None:
            auditor = self.get_client(bank, "auditor")
            async for record in auditor.iter_audit_records(kind="release", since=since):
                if outcome := outcomes.get(record.contract_id):
                    outcome.released_bytes += record.byte_count or 0
                    outcome.release_count += 1
                    if bank == self.banks[0]:
                        outcome.largest_bank_bytes += record.byte_count or 0

        await asyncio.gather(*map(add_bank, self.banks))

    async def scrape_metrics(self) -> MetricSamples:
        """Return the counters of queues, calls and jobs, of the nodes that answer."""
        samples: MetricSamples = {}

        async def scrape_node(url: str, token: str, context: ssl.SSLContext) -> None:
            headers = {"Authorization": f"Bearer {token}"}
            with suppress(aiohttp.ClientError, TimeoutError):
                response = await session.get(f"{url}/v1/metrics", headers=headers, ssl=context)
                response.raise_for_status()
                for family in text_string_to_metric_families(await response.text()):
                    if family.name in _COUNTER_NAMES:
                        for sample in family.samples:
                            labels = [value for _, value in sorted(sample.labels.items())]
                            name = family.name.removeprefix("consentry_")
                            samples[url, "/".join([name, *reversed(labels)])] = sample.value

        profiles = [load_profile(get_profile_path(self._directory, b, "admin")) for b in self.banks]
        async with aiohttp.ClientSession(timeout=_SCRAPE_TIMEOUT) as session:
            await asyncio.gather(
                *(
                    scrape_node(url, item.token, context)
                    for item in profiles
                    for context in [ssl.create_default_context(cadata=item.ca_certificate)]
                    for url in item.urls
                )
            )
        return samples


def sum_increases(before: MetricSamples, after: MetricSamples) -> dict[str, float]:
    """Return each series' increase, over the nodes that answered both scrapes."""
    urls = {url for url, _ in before}
    totals: Counter[str] = Counter()
    for (url, series), value in after.items():
        if url in urls:
            totals[series] += max(0, value - before.get((url, series), 0))
    return dict(+totals)
