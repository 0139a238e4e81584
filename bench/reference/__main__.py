"""The command line: `python -m bench.reference COMMAND`.

The interpreter selects the release under test: nodes and clients come from its `consentry`.
"""

import asyncio
import fcntl
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import fields
from pathlib import Path
from typing import Any, get_args

import click
import yaml

from bench.process import prepare_process, run_unless_terminated
from bench.reference import host
from bench.reference.check import check_pass
from bench.reference.comparison import compare_passes
from bench.reference.dataset import Dataset, IdForm
from bench.reference.driver import PASS_KINDS, Load, run_pass
from bench.reference.faults import FAULT_KINDS
from bench.reference.records import list_pass_paths, read_pass, read_usage
from bench.reference.report import BANK_MBIT_S, summarize_pass, summarize_revocations
from bench.reference.trino_replay import replay_passes
from bench.reference.workload import select_templates
from bench.report import Report, format_report, log_progress
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import LOCAL_HOST

Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]

_NAMESPACE_VARIABLE = "CONSENTRY_BENCH_NAMESPACE"
_NODE_MEMORY_MIB = 4096  # At scale 1
_NODE_MEMORY_MIB_MIN = 400
_path = click.Path(resolve_path=True, path_type=Path)


def _combine(*decorators: Decorator) -> Decorator:
    def apply(command: Callable[..., Any]) -> Callable[..., Any]:
        for decorator in reversed(decorators):
            command = decorator(command)
        return command

    return apply


def _describe(descriptions: dict[str, str]) -> str:
    return "; ".join(f"{name}: {text}" for name, text in descriptions.items())


def _parse_list(choices: Sequence[str]) -> Callable[[click.Context, click.Parameter, str], Any]:
    choice = click.Choice(choices)
    return lambda context, option, text: [choice(x, option, context) for x in text.split(",")]


def _parse_templates(_context: click.Context, _option: click.Parameter, text: str) -> Any:
    try:
        return select_templates(text.split(","))
    except ValueError as error:
        raise click.BadParameter(str(error)) from None


def _parse_node_faults(_context: click.Context, _option: click.Parameter, texts: list[str]) -> Any:
    kinds = click.Choice([*FAULT_KINDS, "killed", "crashing"])
    try:
        triples = [text.split(":") for text in texts]
        return [host.NodeFault(node, kinds(kind), float(delay)) for node, kind, delay in triples]
    except ValueError:
        raise click.BadParameter("expected BANK/INDEX:KIND:SECONDS") from None


def _create_dataset_options(scale: float) -> Decorator:
    return _combine(
        click.option("--scale", default=scale, help="1 is 360 million transactions."),
        click.option("--id-form", type=click.Choice(get_args(IdForm)), default="integer"),
        click.option("--banks", "bank_count", type=click.IntRange(3, 99), default=40),
        click.option("--nodes-per-bank", type=click.Choice([1, 3, 5]), default=5),
    )


def _create_load_options(analyses: str) -> Decorator:
    return _combine(
        click.option(
            "--passes",
            "kinds",
            default="warm_up,wave",
            callback=_parse_list(list(PASS_KINDS)),
            help=f"In order, with commas. {_describe(PASS_KINDS)}.",
        ),
        click.option(
            "--analyses",
            "templates",
            default=analyses,
            callback=_parse_templates,
            help="Names or size classes, and `tuning`, `held_out` or `all`, with commas.",
        ),
        click.option("--seed", default=1, help="Of the analyses, and of `local`'s faults."),
        click.option("--wave", "wave_size", default=300),
        click.option("--revocations", "revocation_count", default=5, help="Per `revocation` pass."),
        click.option("--rate", default=1.0, help="Steady arrivals per second."),
        click.option("--steady-seconds", default=100.0),
        click.option("--timeout-seconds", default=300.0, help="Of one analysis."),
        click.option("--policy-fields", type=yaml.safe_load, default="{}", help="YAML mapping."),
        click.option("--contract-fields", type=yaml.safe_load, default="{}", help="YAML mapping."),
    )


_cache = click.option(
    "--cache",
    "cache_directory",
    type=_path,
    required=True,
    help="Holds the generated tables and the expected results. Runs can share it.",
)
_threads = click.option(
    "--threads",
    "thread_count",
    default=len(os.sched_getaffinity(0)),
    help="For generating tables and for pooled DuckDB.",
)
_limit_options = _combine(
    click.option(
        "--node-memory-mib", type=int, help="Default: 4096 times the scale, at least 400."
    ),
    click.option("--node-threads", default=8, help="Threads per job."),
    click.option("--node-jobs", default=2),
)
_fault_options = _combine(
    click.option("--fault-share", default=0.01, help="Of the nodes are faulty at any time."),
    click.option(
        "--fault-kinds",
        default=",".join(FAULT_KINDS),
        callback=_parse_list(list(FAULT_KINDS)),
        help=f"{_describe(FAULT_KINDS)}.",
    ),
    click.option(
        "--node-fault",
        "node_faults",
        multiple=True,
        callback=_parse_node_faults,
        help="A lasting fault after a delay, as in bank_01/0:killed:10. A `crashing` node is "
        "killed and restarted whenever it has begun to scan or compute.",
    ),
)
_report_options = _combine(
    click.option("--check-every", "stride", default=1, help="Check each Nth result; 0 for none."),
    click.option("--by-analysis", "is_detailed", is_flag=True),
    click.option("--json", "is_json", is_flag=True, help="One line per pass."),
    click.option("--require-delivery", is_flag=True, help="Fail if an analysis has no result."),
)


def _pop_load(options: dict[str, Any]) -> Load:
    return Load(**{field.name: options.pop(field.name) for field in fields(Load)})


def _pop_limits(options: dict[str, Any], dataset: Dataset) -> dict[str, int]:
    scaled_mib = max(_NODE_MEMORY_MIB_MIN, round(_NODE_MEMORY_MIB * dataset.scale))
    return {
        "memory_bytes": (options.pop("node_memory_mib") or scaled_mib) * 2**20,
        "thread_count": options.pop("node_threads"),
        "job_count": options.pop("node_jobs"),
    }


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Measure Consentry on the reference workload."""
    prepare_process()


@main.command("local")
@_cache
@click.option("--output", type=_path, help="Keep the passes and the nodes' logs in this directory.")
@click.option("--store", "store_name", default="default", help="Another name loads the data anew.")
@_create_dataset_options(0.1)
@_create_load_options("tuning")
@_limit_options
@_fault_options
@_report_options
@_threads
def run_locally(
    cache_directory: Path, output: Path | None, store_name: str, kinds: list[str], **options: Any
) -> None:
    """Run passes on this machine, in a network namespace of their own, and check them.

    Faults start after the warm-up, and the delay of a --node-fault starts with each pass.
    """
    if _NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--map-root-user", "--net", *sys.orig_argv]
        command[3] = sys.executable
        os.execvpe(command[0], command, {**os.environ, _NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    dataset = Dataset(options.pop("scale"), options.pop("id_form"), options.pop("bank_count"))
    load, limits = _pop_load(options), _pop_limits(options, dataset)
    nodes_per_bank = options.pop("nodes_per_bank")
    fault_arguments = [f"--fault-share={options.pop('fault_share')}"]
    fault_arguments.append(f"--fault-kinds={','.join(options.pop('fault_kinds'))}")
    for fault in options.pop("node_faults"):
        fault_arguments.append(f"--node-fault={fault.node}:{fault.kind}:{fault.delay_seconds}")
    if output and list_pass_paths(output):
        raise click.UsageError(f"--output {output} already holds passes")
    with tempfile.TemporaryDirectory(prefix="consentry-bench-") as temporary_name:
        # Port reservations are kept in the temporary directory, and this namespace has its own.
        os.environ["TMPDIR"] = tempfile.tempdir = temporary_name
        output = output or Path(temporary_name, "output")
        output.mkdir(parents=True, exist_ok=True)
        store = cache_directory / dataset.name / f"store-{nodes_per_bank}-{store_name}"
        _create_local_store(store, dataset, nodes_per_bank, options["thread_count"])
        directory = Path(temporary_name, "alliance")
        with LocalAlliance(directory):
            log_progress(f"Starting {dataset.bank_count * nodes_per_bank} nodes in {directory}")
            host.start_from_store(store, directory, LOCAL_HOST, limits)
            for number, kind in enumerate(kinds, 1):
                arguments = [*fault_arguments, f"--fault-seed={1000 * load.seed + number}"]
                if kind == "warm_up":
                    arguments = ["--fault-share=0"]
                with ExitStack() as stack:
                    _start_observer(stack, directory, output, arguments)
                    _run_and_log_pass(directory, output, kind, load)
        (output / "logs").mkdir(exist_ok=True)
        for path in directory.glob("nodes/*/*/node.log"):
            shutil.copy(path, output / "logs" / f"{path.parts[-3]}-{path.parts[-2]}.log")
        _print_reports(output, cache_directory, **options)


def _create_local_store(store: Path, dataset: Dataset, nodes_per_bank: int, threads: int) -> None:
    store.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{store}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not store.exists():
            log_progress(f"Generating and loading the tables, once, into {store}")
            directory = Path(f"{store}.partial")
            shutil.rmtree(directory, ignore_errors=True)
            host.prepare(directory, dataset, nodes_per_bank, ())
            with LocalAlliance(directory):
                host.load_tables(directory, LOCAL_HOST, store.parents[1], threads)
            host.save_store(directory, store)


def _start_observer(stack: ExitStack, directory: Path, output: Path, arguments: list[str]) -> None:
    """Start `observe` in a process of its own, so that it does not delay the clients."""
    command = [sys.executable, "-m", "bench.reference", "observe", str(directory)]
    log = stack.enter_context((output / "faults.log").open("ab"))
    process = subprocess.Popen([*command, str(output / "local.usage"), *arguments], stdout=log)
    stack.enter_context(process)
    stack.callback(process.terminate)


def _run_and_log_pass(directory: Path, output: Path, kind: str, load: Load) -> None:
    log_progress(f"Running a pass: {kind}")
    path = run_unless_terminated(
        run_pass(directory, host.read_dataset(directory), output, kind, load)
    )
    record = read_pass(path)
    report = summarize_pass(record, None, [], is_detailed=False)
    log_progress(f"Not yet checked:\n{format_report(report.get('classes', {}), '  ')}")
    if revocations := summarize_revocations([record]):
        log_progress(format_report({"purpose_revocations": revocations}))
    if kind == "warm_up" and record.outcomes and not any(item.result for item in record.outcomes):
        raise click.ClickException(
            f"the warm-up delivered none of its {len(record.outcomes)} analyses, so no further "
            f"pass was run. The most frequent errors:\n{format_report(report['errors'], '  ')}"
        )


def _print_reports(
    output: Path,
    cache_directory: Path,
    stride: int,
    is_detailed: bool,
    is_json: bool,
    require_delivery: bool,
    thread_count: int,
    usage_directory: Path | None = None,
    baseline_directory: Path | None = None,
    bank_mbit_s: float = BANK_MBIT_S,
) -> None:
    def print_report(report: Report) -> None:
        click.echo(json.dumps(report) if is_json else format_report(report))

    usage, is_valid = read_usage(usage_directory or output), True
    records = {path: read_pass(path) for path in list_pass_paths(output)}
    for path, record in records.items():
        if record.kind == "warm_up" and not record.violations:
            continue
        verdict = check_pass(record, cache_directory, thread_count, stride) if stride else None
        report = summarize_pass(record, verdict, usage, is_detailed, bank_mbit_s)
        if baseline_directory and (baseline_path := baseline_directory / path.name).exists():
            try:
                report["over_baseline"] = compare_passes(record, read_pass(baseline_path), usage)
            except ValueError as error:
                raise click.UsageError(f"cannot compare with {baseline_path}: {error}") from None
        elif baseline_directory:
            report["over_baseline"] = f"{baseline_path} does not exist"
        print_report({path.stem: report})
        is_valid &= not (record.violations or (verdict and verdict.differences))
        is_valid &= not require_delivery or all(item.result for item in record.outcomes)
    if revocations := summarize_revocations(list(records.values())):
        print_report({"purpose_revocations": revocations})
    if not is_valid:
        raise click.ClickException("a result was wrong or missing, or a guarantee was violated")


@main.command("prepare")
@click.argument("directory", type=_path)
@click.option("--hosts", "hosts_file", type=click.File(), required=True, help="One name per line.")
@_create_dataset_options(1.0)
def prepare_hosts(directory: Path, hosts_file: Any, nodes_per_bank: int, **options: Any) -> None:
    """Write an alliance for several hosts. Consecutive hosts, one per node of a bank, form a site.

    Copy DIRECTORY to every host and to the client. It holds the keys of all banks.
    """
    hosts = hosts_file.read().split()
    if not hosts or len(hosts) % nodes_per_bank:
        raise click.UsageError(f"the host count {len(hosts)} is no multiple of {nodes_per_bank=}")
    host.prepare(directory, Dataset(**options), nodes_per_bank, hosts)


@main.command("load")
@click.argument("directory", type=_path)
@click.argument("host_name")
@_cache
@_threads
def load_host(directory: Path, host_name: str, cache_directory: Path, thread_count: int) -> None:
    """Start this host's nodes, and generate and load its banks. Run it on all hosts at once."""
    if (store := Path(f"{directory}.store")).exists():
        raise click.UsageError(f"`start` would restore {store} instead of this load; delete it")
    host.load_tables(directory, host_name, cache_directory, thread_count)


@main.command("stop")
@click.argument("directory", type=_path)
def stop_host(directory: Path) -> None:
    """Stop this host's nodes. The first stop, after all hosts have loaded, saves their state."""
    LocalAlliance(directory).stop()
    if not (store := Path(f"{directory}.store")).exists():
        host.save_store(directory, store)


@main.command("start")
@click.argument("directory", type=_path)
@click.argument("host_name")
@_limit_options
def start_host(directory: Path, host_name: str, **options: Any) -> None:
    """Start this host's nodes from the saved state. Run it on all hosts, after all have stopped."""
    store = Path(f"{directory}.store")
    limits = _pop_limits(options, host.read_dataset(store))
    host.start_from_store(store, directory, host_name, limits)


@main.command("observe")
@click.argument("directory", type=_path)
@click.argument("usage_path", type=_path)
@_fault_options
@click.option("--fault-seed", default=1, help="The same on all hosts.")
def observe_host(**options: Any) -> None:
    """Inject this host's faults, and append its counters to USAGE_PATH (*.usage), until SIGTERM."""
    asyncio.run(host.observe(**options))


@main.command("drive")
@click.argument("directory", type=_path)
@click.argument("output", type=_path)
@_create_load_options("all")
def drive_passes(directory: Path, output: Path, kinds: list[str], **options: Any) -> None:
    """Run passes from the client's host. Use a new OUTPUT directory after each `start`."""
    load = _pop_load(options)
    for kind in kinds:
        _run_and_log_pass(directory, output, kind, load)


@main.command("report")
@click.argument("output", type=_path)
@click.option("--usage", "usage_directory", type=_path, help="Holds the hosts' *.usage files.")
@click.option(
    "--baseline",
    "baseline_directory",
    type=_path,
    help="The OUTPUT of the same passes without faults, to compare each analysis with.",
)
@click.option("--bank-mbit-s", default=BANK_MBIT_S, help="All links of the largest bank together.")
@_cache
@_report_options
@_threads
def report_passes(**options: Any) -> None:
    """Check the passes in OUTPUT against pooled DuckDB, and summarize them. Needs no node."""
    _print_reports(**options)


@main.command("trino")
@click.argument("pass_paths", type=_path, nargs=-1, required=True)
@click.option("--trino-home", type=_path, required=True, help="Conda environment of trino-server.")
@click.option("--warm-up", "warm_up_count", default=300, help="Untimed analyses, run first.")
@_cache
@_threads
def replay_on_trino(pass_paths: list[Path], **options: Any) -> None:
    """Replay the passes in the files PASS_PATHS on one Trino server, and check its results."""
    reports, is_valid = replay_passes(list(map(read_pass, pass_paths)), **options), True
    for path, report in zip(pass_paths, reports, strict=True):
        click.echo(format_report({path.stem: report}))
        is_valid &= not report["differences"]
    if not is_valid:
        raise click.ClickException("Trino's results differ from pooled DuckDB's")


if __name__ == "__main__":
    main()
