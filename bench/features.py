"""Times each kind of analysis, from its submission to its last result row, through each interface.

Run `python -m bench.features`. The console needs Chromium.
"""

import shutil
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec
import pyarrow.csv
import pyarrow.ipc
import pyarrow.parquet
import yaml
from playwright.sync_api import Browser, sync_playwright

from bench.queries import LARGE_JOIN
from consentry.client.profile import load_profile
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import DEFAULT_POLICY

MEMBER = "bank_01"
EXAMPLES_DIRECTORY = Path(__file__).parents[1] / "examples"
TIMEOUT_SECONDS = 300
PARTITION_BYTES = 128 << 20
_FUNCTION_SOURCE = """
import consentry

@consentry.contract_function
def summarize(context):
    return context.read().group_by("channel").aggregate([("amount", "sum")])
"""

Draft = dict[str, Any]


def create_drafts() -> dict[str, Draft]:
    def load_example(name: str) -> Draft:
        draft: Draft = yaml.safe_load((EXAMPLES_DIRECTORY / f"{name}.yaml").read_text())
        return draft

    drafts: dict[str, Draft] = {
        "Join with a watchlist": load_example("fraud/watchlist_payments"),
        "The same with shared join keys": load_example("join_keys/watchlist_payments"),
        "Reuse of a saved join": load_example("fraud/fan_out"),
        "Self-join, partitioned if large": LARGE_JOIN,
        "Python function": {
            "sql": "SELECT channel, amount FROM alliance.transactions",
            "function": {"name": "summarize", "source": _FUNCTION_SOURCE},
        },
        "All payments of one bank": {
            "sql": "SELECT * FROM bank_02.transactions",
            "owners": ["bank_02"],
        },
    }
    terms = {"purpose": "fraud_investigation", "owners": ["bank_01", "bank_02", "bank_03"]}
    return {name: terms | draft for name, draft in drafts.items()}


class Interfaces:
    """Each `run_*` method submits `draft`, and returns the whole result or its file."""

    def __init__(self, alliance: LocalAlliance, browser: Browser) -> None:
        self._directory = alliance.directory
        self._client = alliance.connect(MEMBER)
        self._profile_path = alliance.get_profile_path(MEMBER)
        self._profile = load_profile(self._profile_path)
        self._page = browser.new_context(ignore_https_errors=True).new_page()
        self._page.set_default_timeout(1000 * TIMEOUT_SECONDS)
        self._page.goto(self._profile.urls[0])
        self._page.get_by_label("API token").fill(self._profile.token)
        self._page.keyboard.press("Enter")
        self._page.get_by_role("link", name="Runs").wait_for()

    def run_client(self, draft: Draft) -> pyarrow.Table:
        return self._client.submit(draft).fetch_result(TIMEOUT_SECONDS)

    def run_http(self, draft: Draft) -> pyarrow.Table:
        run = msgspec.json.decode(self._request("runs", msgspec.json.encode(draft)))
        result = self._request(f"runs/{run['run_id']}/result?wait_seconds=60")
        return pyarrow.ipc.open_stream(result).read_all()

    def _request(self, path: str, body: bytes | None = None) -> bytes:
        headers = {"Authorization": f"Bearer {self._profile.token}"}
        request = urllib.request.Request(f"{self._profile.urls[0]}/v1/{path}", body, headers)
        context = ssl.create_default_context(cadata=self._profile.ca_certificate)
        with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS, context=context) as response:
            content: bytes = response.read()
        return content

    def run_command(self, draft: Draft, suffix: str) -> Path:
        draft_path, result_path = (
            self._directory / "draft.yaml",
            self._directory / f"result{suffix}",
        )
        draft_path.write_text(yaml.safe_dump(draft))
        program = Path(sys.executable).with_name("consentry")
        subprocess.run(
            [program, "run", draft_path, "--output", result_path, "--profile", self._profile_path],
            check=True,
            capture_output=True,
            timeout=TIMEOUT_SECONDS,
        )
        return result_path

    def run_console(self, draft: Draft) -> Path:
        """Open the run's page while the run is in progress, and download the result as CSV."""
        self._page.goto(f"{self._profile.urls[0]}/#/runs")
        self._page.locator(".result").wait_for(state="detached")
        self._page.goto(f"{self._profile.urls[0]}/#/runs/{self._client.submit(draft).run_id}")
        with self._page.expect_download() as event:
            self._page.get_by_role("button", name="Download CSV").click()
        return event.value.path()


def _count_rows(result: pyarrow.Table | Path) -> int:
    if isinstance(result, Path):
        is_parquet = result.suffix == ".parquet"
        result = (pyarrow.parquet.read_table if is_parquet else pyarrow.csv.read_csv)(result)
    return len(result)


def measure_features(row_count: int, repeat_count: int) -> None:
    """Print one row per kind of analysis. The first run, which is cold, has its own column."""
    drafts = create_drafts()
    with (
        tempfile.TemporaryDirectory(prefix="consentry-bench-") as directory,
        LocalAlliance.create(
            directory,
            bank_count=4,
            synthetic_row_count=row_count,
            node_partition_bytes=PARTITION_BYTES,
        ) as alliance,
        sync_playwright() as playwright,
    ):
        _approve_drafts(alliance, drafts)
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        interfaces = Interfaces(alliance, browser)
        runners = [
            interfaces.run_client,
            interfaces.run_http,
            partial(interfaces.run_command, suffix=".parquet"),
            partial(interfaces.run_command, suffix=".csv"),
            interfaces.run_console,
        ]
        for name, draft in drafts.items():
            started_at = time.monotonic()
            expected_count = len(interfaces.run_client(draft))
            columns = [time.monotonic() - started_at]
            for run in runners:
                samples = []
                for _ in range(repeat_count):
                    started_at = time.monotonic()
                    result = run(draft)
                    samples.append(time.monotonic() - started_at)
                    if _count_rows(result) != expected_count:
                        raise click.ClickException(f"{name}: {run} has another row count")
                columns.append(statistics.median(samples))
            cells = " | ".join(f"{1000 * seconds:,.0f}" for seconds in columns)
            click.echo(f"| {name} | {row_count:,} | {expected_count:,} | {cells} |")


def _approve_drafts(alliance: LocalAlliance, drafts: dict[str, Draft]) -> None:
    explanation = alliance.connect(MEMBER).explain(drafts["Python function"])
    rule = {"when": "true", "action": "approve"}
    rules = [
        rule | {"name": "sql", "allow_join_keys": True},
        rule | {"name": "function", "function_hashes": [explanation.function_hash]},
    ]
    for bank in alliance.banks:
        alliance.connect(bank, "officer").apply_policy(DEFAULT_POLICY | {"rules": rules})


@click.command(context_settings={"show_default": True})
@click.option(
    "--rows", "row_counts", multiple=True, default=[10_000, 3_000_000], help="Mean per bank."
)
@click.option("--repeats", "repeat_count", default=3)
def main(row_counts: tuple[int, ...], repeat_count: int) -> None:
    """Print a Markdown table of median milliseconds."""
    headings = ["First run", "Client", "HTTP", "Command, Parquet", "Command, CSV", "Console, CSV"]
    click.echo(f"| Analysis | Rows per bank | Result rows | {' | '.join(headings)} |")
    click.echo(f"|---{'|--:' * (len(headings) + 2)}|")
    for row_count in row_counts:
        measure_features(row_count, repeat_count)


if __name__ == "__main__":
    main()
