"""Runs passes on this machine, in a network namespace of their own."""

import fcntl
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import click

from bench.process import run_unless_terminated
from bench.reference import host, link_limits
from bench.reference.dataset import Dataset
from bench.reference.delay_proxy import DelayProxy
from bench.reference.driver import Load, run_pass
from bench.reference.records import list_pass_paths, read_pass
from bench.reference.report import summarize_pass, summarize_revocations
from bench.report import format_report, log_progress
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import LOCAL_HOST
from consentry.devtools.processes import wait_until

_NAMESPACE_VARIABLE = "CONSENTRY_BENCH_NAMESPACE"
_NO_FAULTS = ("--fault-share=0",)
_OBSERVER_TIMEOUT_SECONDS = 60.0


@dataclass(frozen=True, kw_only=True)
class Scenario:
    dataset: Dataset
    passes: Sequence[tuple[str, Load]]  # With their kinds
    limits: dict[str, int] | None = None  # Default: `host.create_limits(dataset)`
    nodes_per_bank: int = 5
    fault_arguments: Sequence[str] = _NO_FAULTS  # Of `observe`
    link_mbit_s: float | None = None  # Of each node

    @property
    def host_name(self) -> str:
        return link_limits.NODE_ADDRESS if self.link_mbit_s else LOCAL_HOST


@contextmanager
def run_scenario(
    scenario: Scenario, cache_directory: Path, store_name: str, output: Path | None, threads: int
) -> Iterator[Path]:
    """Run the passes, stop the nodes, and yield `output` or a temporary directory in its place.

    The first call replaces this process with the same command in a new network namespace.
    """
    _enter_namespace()
    if output and list_pass_paths(output):
        raise click.UsageError(f"--output {output} already holds passes")
    dataset, nodes_per_bank = scenario.dataset, scenario.nodes_per_bank
    with tempfile.TemporaryDirectory(prefix="consentry-bench-") as temporary_name:
        # Port reservations are kept in the temporary directory, and this namespace has its own.
        os.environ["TMPDIR"] = tempfile.tempdir = temporary_name
        output = output or Path(temporary_name, "output")
        (output / "logs").mkdir(parents=True, exist_ok=True)
        if scenario.link_mbit_s:
            link_limits.add_node_address()
            store_name += "-remote"  # A store holds the nodes' addresses.
        store = cache_directory / dataset.name / f"store-{nodes_per_bank}-{store_name}"
        _create_store(store, scenario, threads)
        directory = Path(temporary_name, "alliance")
        log_progress(f"Starting {dataset.bank_count * nodes_per_bank} nodes in {directory}")
        host.restore_store(
            store, directory, scenario.host_name, scenario.limits or host.create_limits(dataset)
        )
        _run_passes(scenario, directory, output)
        for path in directory.glob("nodes/*/*/node.log"):
            shutil.copy(path, output / "logs" / f"{path.parts[-3]}-{path.parts[-2]}.log")
        yield output


def run_and_log_pass(directory: Path, output: Path, kind: str, load: Load) -> None:
    log_progress(f"Running a pass: {kind}")
    path = run_unless_terminated(
        run_pass(directory, host.read_dataset(directory), output, kind, load)
    )
    record = read_pass(path)
    report = summarize_pass(record, None, [], is_detailed=False)
    log_progress(f"Not yet checked:\n{format_report(report.get('classes', {}), '  ')}")
    names = ("throughput", "background", "repetitions", "driver")
    log_progress(format_report({name: report[name] for name in names if name in report}))
    if revocations := summarize_revocations([record]):
        log_progress(format_report({"purpose_revocations": revocations}))
    if kind == "warm_up" and record.outcomes and not any(item.result for item in record.outcomes):
        raise click.ClickException(
            f"the warm-up delivered none of its {len(record.outcomes)} analyses, so no further "
            f"pass was run. The most frequent errors:\n{format_report(report['errors'], '  ')}"
        )


def _enter_namespace() -> None:
    if _NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, {**os.environ, _NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def _create_store(store: Path, scenario: Scenario, threads: int) -> None:
    store.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{store}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not store.exists():
            log_progress(f"Generating and loading the tables, once, into {store}")
            directory = Path(f"{store}.partial")
            shutil.rmtree(directory, ignore_errors=True)
            hosts = [scenario.host_name] * scenario.nodes_per_bank if scenario.link_mbit_s else []
            host.prepare(directory, scenario.dataset, scenario.nodes_per_bank, hosts)
            with LocalAlliance(directory):
                host.load_tables(directory, scenario.host_name, store.parents[1], threads)
            host.save_store(directory, store)


def _run_passes(scenario: Scenario, directory: Path, output: Path) -> None:
    with ExitStack() as stack:
        has_delay = any(load.round_trip_seconds for _, load in scenario.passes)
        proxy = stack.enter_context(DelayProxy(directory)) if has_delay else None
        alliance = stack.enter_context(LocalAlliance(directory))
        host.start_nodes(directory, scenario.host_name)
        if scenario.link_mbit_s:
            link_limits.limit_links(alliance.nodes, scenario.link_mbit_s)
        for number, (kind, load) in enumerate(scenario.passes, 1):
            if proxy:
                proxy.round_trip_seconds = load.round_trip_seconds
            arguments = [*scenario.fault_arguments, f"--fault-seed={1000 * load.seed + number}"]
            with _run_observer(directory, output, _NO_FAULTS if kind == "warm_up" else arguments):
                run_and_log_pass(directory, output, kind, load)


@contextmanager
def _run_observer(directory: Path, output: Path, arguments: Sequence[str]) -> Iterator[None]:
    """Run `observe` in a process of its own, so that it does not delay the clients."""
    usage_path = output / "local.usage"
    usage_path.touch()
    initial_size = usage_path.stat().st_size
    command = [sys.executable, "-m", "bench.reference", "observe", directory, usage_path]
    with (
        (output / "faults.log").open("ab") as log,
        subprocess.Popen([*command, *arguments], stdout=log) as process,
    ):
        try:
            wait_until(
                lambda: usage_path.stat().st_size > initial_size,
                _OBSERVER_TIMEOUT_SECONDS,
                lambda: f"a sample in {usage_path}",
            )
            yield
        finally:
            process.terminate()
