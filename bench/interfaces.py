"""Times commands, HTTP routes and console pages with a short and a long history of contracts.

Run `python -m bench.interfaces`. Console pages need Chromium.
"""

import http.client
import shutil
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from string import Formatter
from urllib.parse import urlsplit

import click
import pyarrow
import yaml
from playwright.sync_api import Browser, Error, sync_playwright

from bench.history import History, write_history
from bench.testbed import log_progress
from consentry.client.profile import load_profile
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import DEFAULT_POLICY
from consentry.devtools.processes import wait_until

MEMBER, ESCROW = "bank_01", "bank_04"
EXAMPLES_DIRECTORY = Path(__file__).parents[1] / "examples" / "fraud"
TIMEOUT_SECONDS = 600
REPEAT_SECONDS_MAX = 10  # An operation is not repeated once it has taken this long in total
_REPLICATION_SECONDS = 5  # Until the last run's permits are closed on every replica
_APPROVE_ALL_RULE = {"name": "all", "when": "true", "action": "approve"}


@dataclass(frozen=True)
class Operation:
    """`{name}` in a field is the value of `Placeholders.get_<name>`, which is not timed."""

    role: str
    command: str
    request: str = ""  # Method, path under /v1 and body
    page: str = ""


OPERATIONS = (
    Operation("analyst", "whoami", "GET user"),
    Operation("analyst", "console"),
    Operation("analyst", "catalog", "GET catalogs", "catalog"),
    Operation("analyst", "explain {draft_path}", "POST explanations {draft}", "analysis"),
    Operation("analyst", "submit {draft_path}", "POST runs {draft}"),
    Operation("analyst", "run {draft_path}", "POST runs?wait_seconds=60 {draft}"),
    Operation("analyst", "start {contract}", "POST contracts/{contract}/runs"),
    Operation("analyst", "status {run}", "GET runs/{run}"),
    Operation("analyst", "fetch {run}", "GET runs/{run}/result", "runs/{run}"),
    Operation("analyst", "cancel {waiting_run}", "POST runs/{waiting_run}/cancel"),
    Operation("analyst", "runs", "GET runs", "runs"),
    Operation("analyst", "runs --search absent", "GET runs?search=absent", "runs?search=absent"),
    Operation("analyst", "rerun {run}"),
    Operation("officer", "policy preview {policy_path}"),
    Operation("officer", "pending", "GET pending", "inbox"),
    Operation("officer", "contracts", "GET contracts", "contracts"),
    Operation("officer", "show {contract}", "GET contracts/{contract}", "contracts/{contract}"),
    Operation("officer", "approve {pending}", "POST contracts/{pending}/approve"),
    Operation("officer", "reject {pending} --reason no", "POST contracts/{pending}/reject"),
    Operation("officer", "policy show", "GET policy", "policy"),
    Operation("officer", "holdings", "GET holdings", "holdings"),
    Operation("officer", "revocations", "GET revocations", "revocations"),
    Operation(
        "officer",
        "revoke --table transactions --preview",
        "GET revocations/preview?kind=table&name=transactions",
        "revocations?kind=table&name=transactions",
    ),
    Operation("auditor", "audit list", "GET audit?order=desc", "audit"),
    *(
        Operation(
            "auditor",
            f"audit list --{name.removesuffix('_id')} {value}",
            f"GET audit?order=desc&{name}={value}",
            f"audit?{name}={value}",
        )
        for name, value in (
            ("contract_id", "{contract}"),
            ("kind", "release"),
            ("kind", "policy"),
            ("kind", "rejection"),
            ("table", "transactions"),
            ("table", "unreleased"),
            ("destination", "bank_03"),
        )
    ),
    Operation("auditor", "audit export {directory}/export", "GET audit/export"),
    Operation(
        "auditor",
        "audit export {directory}/period --since {last_minute}",
        "GET audit/export?since={last_minute_seconds}",
    ),
    Operation("auditor", "audit verify {directory}/export {member_files}"),
    Operation("admin", "table list", "GET tables", "tables"),
    Operation("admin", "table load copy {directory}/data/bank_01/accounts.parquet"),
    Operation("admin", "token list", "GET tokens"),
    Operation("admin", "token create user --role analyst"),
    Operation("admin", "roster list", "GET roster"),
    Operation("admin", "health", "GET health", "health"),
    Operation(
        "officer",
        "revoke --contract {contract}",
        "POST revocations kind: contract\nname: {contract}",
    ),
    Operation("officer", "policy apply --yes {policy_path}"),
)


class Placeholders:
    def __init__(self, alliance: LocalAlliance) -> None:
        self._alliance = alliance

    def fill_text(self, text: str) -> str:
        names = {name for _, name, _, _ in Formatter().parse(text) if name}
        return text.format(**{name: getattr(self, f"get_{name}")() for name in names})

    def get_directory(self) -> Path:
        return self._alliance.directory

    def get_last_minute_seconds(self) -> int:
        return int(time.time()) - 60

    def get_last_minute(self) -> str:
        return datetime.fromtimestamp(self.get_last_minute_seconds(), UTC).isoformat()

    def get_member_files(self) -> str:
        return " ".join(map(str, (self._alliance.directory / "members").iterdir()))

    def get_draft(self, example: str = "mule_fan_in", **fields: object) -> str:
        draft = yaml.safe_load((EXAMPLES_DIRECTORY / f"{example}.yaml").read_text())
        draft.pop("reuse", None)
        return yaml.safe_dump(draft | {"escrows": [ESCROW], "max_runs": 2} | fields)

    def get_draft_path(self, example: str = "mule_fan_in", **fields: object) -> Path:
        return self._write_file("draft.yaml", self.get_draft(example, **fields))

    def get_policy_path(self) -> Path:
        return self._write_file("policy.yaml", yaml.safe_dump(DEFAULT_POLICY))

    def get_run(self, example: str = "mule_fan_in") -> str:
        run = self._alliance.connect(MEMBER).submit(self.get_draft_path(example))
        run.fetch_result(TIMEOUT_SECONDS)
        return run.run_id

    def get_contract(self, example: str = "mule_fan_in") -> str:
        return self._alliance.connect(MEMBER).get_run(self.get_run(example)).contract_id

    def get_waiting_run(self) -> str:
        return self._alliance.connect(MEMBER).submit(self.get_draft_path(purpose="review")).run_id

    def get_pending(self) -> str:
        """Return a contract of another member that waits for an officer."""
        run = self._alliance.connect("bank_02").submit(self.get_draft_path(purpose="review"))
        wait_until(
            lambda: run.get_status().waiting_for == (MEMBER,), 60, lambda: "the other approvals"
        )
        time.sleep(0.2)  # No status tells that the proposal has reached the member.
        return run.contract_id

    def _write_file(self, name: str, text: str) -> Path:
        path = self._alliance.directory / name
        path.write_text(text)
        return path


@contextmanager
def _measure_seconds(samples: list[float]) -> Iterator[None]:
    started_at = time.monotonic()
    yield
    samples.append(time.monotonic() - started_at)


class Timer:
    """Each `time_*` method appends one sample, or raises if the operation fails."""

    def __init__(self, alliance: LocalAlliance, browser: Browser) -> None:
        self._alliance = alliance
        self._browser = browser
        self._url = alliance.get_node(MEMBER, 0).api_url

    def time_command(self, role: str, command: str, samples: list[float]) -> None:
        program = Path(sys.executable).with_name("consentry")
        profile_path = self._alliance.get_profile_path(MEMBER, role)
        with _measure_seconds(samples):
            arguments = [program, *command.split(), "--profile", profile_path]
            subprocess.run(arguments, check=True, capture_output=True, timeout=TIMEOUT_SECONDS)

    def time_request(self, role: str, request: str, samples: list[float]) -> None:
        method, path, *body = request.split(" ", 2)
        profile = load_profile(self._alliance.get_profile_path(MEMBER, role))
        context = ssl.create_default_context(cadata=profile.ca_certificate)
        address, headers = urlsplit(self._url).netloc, {"Authorization": f"Bearer {profile.token}"}
        client = http.client.HTTPSConnection(address, timeout=TIMEOUT_SECONDS, context=context)
        client.connect()
        with closing(client), _measure_seconds(samples):
            client.request(method, f"/v1/{path}", "".join(body), headers)
            response = client.getresponse()
            if response.status != 200:
                raise http.client.HTTPException(f"{response.status} {response.read()!r}")
            while response.read(1 << 20):
                pass

    def time_page(self, role: str, fragment: str, samples: list[float]) -> None:
        """Time from signing in, with an empty cache, until nothing on the page is loading."""
        with self._browser.new_context(ignore_https_errors=True) as context:
            page = context.new_page()
            page.goto(f"{self._url}/#/{fragment}")
            token = load_profile(self._alliance.get_profile_path(MEMBER, role)).token
            page.get_by_label("API token").fill(token)
            with _measure_seconds(samples):
                page.keyboard.press("Enter")
                page.evaluate(
                    """async () => {
                        while (!document.querySelector("main[aria-busy=false]:not(:has(.loading))"))
                            await new Promise(requestAnimationFrame);
                    }"""
                )
            if alerts := page.get_by_role("alert").all_text_contents():
                raise Error(alerts[0])


def measure_operations(
    alliance: LocalAlliance, repeat_count: int, name_filter: str
) -> dict[str, list[float | None]]:
    """Return the median seconds of each command, route and page. A failure counts as infinite."""
    placeholders = Placeholders(alliance)

    def measure_median(time_once: Callable[..., None], role: str, text: str) -> float | None:
        samples: list[float] = []
        while text and len(samples) < repeat_count and sum(samples) < REPEAT_SECONDS_MAX:
            try:
                time_once(role, placeholders.fill_text(text), samples)
            except (subprocess.SubprocessError, http.client.HTTPException, Error) as error:
                log_progress(f"{text} failed: {getattr(error, 'stderr', error)}")
                return float("inf")
        return statistics.median(samples) if samples else None

    results = {}
    with sync_playwright() as playwright:
        timer = Timer(
            alliance, playwright.chromium.launch(executable_path=shutil.which("chromium"))
        )
        for item in OPERATIONS:
            if name_filter in item.command:
                results[item.command] = [
                    measure_median(timer.time_command, item.role, item.command),
                    measure_median(timer.time_request, item.role, item.request),
                    measure_median(timer.time_page, item.role, item.page),
                ]
                log_progress(_format_row(item.command, results[item.command]))
        samples: list[float] = []
        with _measure_seconds(samples):
            alliance.restart_node(MEMBER, 0)
        # These run once and last, because they withdraw most approvals.
        commands = ["revoke --table transactions", "reinstate --table transactions"]
        for command in commands:
            timer.time_command("officer", command, samples)
    for name, seconds in zip(["restart of a node", *commands], samples, strict=True):
        results[name] = [seconds, None, None]
    return results


def _format_row(name: str, seconds: list[float | None]) -> str:
    cells = ("" if value is None else f"{1000 * value:,.0f}" for value in seconds)
    return f"| `{name}` | {' | '.join(cells)} |"


def create_alliance(directory: Path, counts: tuple[int, int, int]) -> LocalAlliance:
    """Start an alliance whose first bank has `counts` stored, unexpired and pending contracts."""
    with LocalAlliance.create(directory, bank_count=4, nodes_per_bank=3) as alliance:
        for bank in alliance.banks[1:]:
            policy = DEFAULT_POLICY | {"rules": [_APPROVE_ALL_RULE]}
            alliance.connect(bank, "officer").apply_policy(policy)
        alliance.connect(MEMBER, "admin").load_table("unreleased", pyarrow.table({"id": [1]}))
        placeholders = Placeholders(alliance)
        examples = sorted(path.stem for path in EXAMPLES_DIRECTORY.glob("*.yaml"))
        pending_id = placeholders.get_pending()
        finished_ids = [placeholders.get_contract(example) for example in examples]
        history = History(MEMBER, ESCROW, finished_ids, pending_id, *counts)
        time.sleep(_REPLICATION_SECONDS)
    write_history(alliance, history)
    alliance.start()
    return alliance


@click.command(context_settings={"show_default": True})
@click.option("--contracts", "contract_count", default=100_000, help="Stored at one bank.")
@click.option("--unexpired", "unexpired_count", default=15_000, help="Of these.")
@click.option("--pending", "pending_count", default=1000, help="Of the unexpired ones.")
@click.option("--repeats", "repeat_count", default=3)
@click.option("--only", "name_filter", default="", help="Only commands that contain this text.")
def main(
    contract_count: int,
    unexpired_count: int,
    pending_count: int,
    repeat_count: int,
    name_filter: str,
) -> None:
    """Print a Markdown table of median milliseconds."""
    reports = []
    for counts in ((200, 200, 100), (contract_count, unexpired_count, pending_count)):
        log_progress(f"Storing {counts[0]:,} contracts")
        with (
            tempfile.TemporaryDirectory(prefix="consentry-bench-") as directory,
            create_alliance(Path(directory), counts) as alliance,
        ):
            reports.append(measure_operations(alliance, repeat_count, name_filter))
    small, large = reports
    counts = (f"{count:,}" for count in (200, contract_count))
    headings = [f"{kind}, {count}" for count in counts for kind in ("Command", "Route", "Page")]
    click.echo(f"| Operation | {' | '.join(headings)} |\n|---{'|--:' * len(headings)}|")
    for name in small:
        click.echo(_format_row(name, small[name] + large[name]))


if __name__ == "__main__":
    main()
