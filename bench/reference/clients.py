"""The users of every bank, and what administrators can read after a pass."""

import asyncio
import ssl
from collections import Counter
from collections.abc import Mapping
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

import consentry
from consentry import AsyncClient
from consentry.client.profile import Profile, load_profile
from consentry.devtools.layout import get_profile_path

_REQUEST_TIMEOUT_SECONDS = 120.0  # A slow append is measured instead of failed
_SCRAPE_TIMEOUT = aiohttp.ClientTimeout(total=10)
_COUNTER_NAMES = ("consentry_queue_wait_seconds", "consentry_peer_calls", "consentry_final_jobs")

MetricPages = dict[tuple[str, str], str]  # By bank and node URL


class Clients(AsyncExitStack):
    def __init__(self, alliance_directory: Path, banks: list[str]) -> None:
        super().__init__()
        self.banks = banks
        self._directory = alliance_directory
        self._clients: dict[tuple[str, str], AsyncClient] = {}
        self._open_clients: list[AsyncClient] = []
        self.push_async_callback(self._close_clients)

    def get_client(self, bank: str, role: str = "analyst") -> AsyncClient:
        if (bank, role) not in self._clients:
            profile = load_profile(get_profile_path(self._directory, bank, role))
            self._clients[bank, role] = self.create_client(profile)
        return self._clients[bank, role]

    def create_client(self, profile: Profile) -> AsyncClient:
        client = consentry.connect_async(profile, timeout_seconds=_REQUEST_TIMEOUT_SECONDS)
        self._open_clients.append(client)
        return client

    async def _close_clients(self) -> None:
        await asyncio.gather(*(client.close() for client in self._open_clients))

    async def scrape_metrics(self) -> MetricPages:
        """Return the pages of the nodes that answer. Parsing them would delay other clients."""
        pages: MetricPages = {}

        async def scrape_node(profile: Profile, url: str, context: ssl.SSLContext) -> None:
            headers = {"Authorization": f"Bearer {profile.token}"}
            with suppress(aiohttp.ClientError, TimeoutError):
                response = await session.get(f"{url}/v1/metrics", headers=headers, ssl=context)
                response.raise_for_status()
                pages[profile.member, url] = await response.text()

        profiles = [self.get_client(bank, "admin").profile for bank in self.banks]
        connector = aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(connector=connector, timeout=_SCRAPE_TIMEOUT) as session:
            await asyncio.gather(
                *(
                    scrape_node(item, url, context)
                    for item in profiles
                    for context in [ssl.create_default_context(cadata=item.ca_certificate)]
                    for url in item.urls
                )
            )
        return pages


def _parse_counters(page: str) -> Counter[str]:
    """Return the counters of queues, calls and jobs, by series: `peer_calls/<scope>/<request>`."""
    counters: Counter[str] = Counter()
    lines = "\n".join(line for line in page.splitlines() if line.startswith(_COUNTER_NAMES))
    for family in text_string_to_metric_families(lines):
        for sample in family.samples:
            labels = [value for _, value in sorted(sample.labels.items())]
            name = sample.name.removeprefix("consentry_").removesuffix("_total")
            counters.update({"/".join([name, *reversed(labels)]): sample.value})
    return counters


def select_series(counters: Mapping[str, float], prefix: str) -> dict[str, float]:
    """Return the series under `prefix` by their last label, largest first."""
    return {
        series.removeprefix(f"{prefix}/"): value
        for series, value in Counter(counters).most_common()
        if series.startswith(f"{prefix}/")
    }


def sum_increases(before: MetricPages, after: MetricPages) -> dict[str, Counter[str]]:
    """Return each series' increase by bank, over the nodes that answered both scrapes."""
    totals: dict[str, Counter[str]] = {}
    for bank, url in before.keys() & after.keys():
        increases = _parse_counters(after[bank, url]) - _parse_counters(before[bank, url])
        totals.setdefault(bank, Counter()).update(increases)
    return totals
