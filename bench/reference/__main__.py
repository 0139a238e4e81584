"""The command line: `python -m bench.reference COMMAND`.

The interpreter selects the release under test: nodes and clients come from its `consentry`.
"""

import asyncio
import json
import os
from collections.abc import Callable, Sequence
from dataclasses import fields, replace
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import click
import msgspec
import yaml

from bench.process import prepare_process
from bench.reference import host
from bench.reference.check import MissingResultsError, check_pass
from bench.reference.comparison import compare_passes
from bench.reference.dataset import Dataset, IdForm
from bench.reference.driver import PASS_KINDS, Load
from bench.reference.faults import FAULT_KINDS
from bench.reference.local import Scenario, run_and_log_pass, run_scenario
from bench.reference.measurements import MEASUREMENTS, CheckedPass
from bench.reference.records import list_pass_paths, read_pass, read_usage
from bench.reference.report import BANK_MBIT_S, summarize_pass, summarize_revocations
from bench.reference.time_table import format_time_table
from bench.reference.trino_replay import replay_passes
from bench.reference.workload import select_templates
from bench.report import Report, format_report
from consentry.devtools.alliance import LocalAlliance

Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]
_Stride = Annotated[int, msgspec.Meta(ge=0)]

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


def _parse_class_strides(_context: click.Context, _option: click.Parameter, text: str) -> Any:
    try:
        return msgspec.yaml.decode(text, type=dict[Literal["small", "medium", "large"], _Stride])
    except msgspec.DecodeError as error:
        raise click.BadParameter(str(error)) from None


def _create_dataset_options(scale: float) -> Decorator:
    return _combine(
        click.option("--scale", default=scale, help="1 is 360 million transactions."),
        click.option("--id-form", type=click.Choice(get_args(IdForm)), default=Dataset().id_form),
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
        click.option("--rate", default=1.0, help="Arrivals per second, of `steady` and `lookup`."),
        click.option("--duration-seconds", default=100.0, help="Of those, and of `sustained`."),
        click.option(
            "--literal-share",
            type=click.FloatRange(0, 1),
            default=0.5,
            help="Of the analyses have their values in the SQL.",
        ),
        click.option(
            "--owners",
            "owner_count",
            type=click.IntRange(1),
            help="Run lookups and sequential passes over this many of the largest banks.",
        ),
        click.option(
            "--background/--no-background",
            "has_background",
            default=True,
            help="Appends and revocations during each pass.",
        ),
        click.option("--timeout-seconds", default=300.0, help="Of one analysis, or of the drain."),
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
_local_options = _combine(
    _cache,
    click.option("--output", type=_path, help="Keep the passes and the nodes' logs here."),
    click.option("--store", "store_name", default="default", help="Another name loads anew."),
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
    click.option("--node-threads", default=host.NODE_THREAD_COUNT, help="Threads per job."),
    click.option("--node-jobs", default=host.NODE_JOB_COUNT),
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
    click.option(
        "--check-class-every",
        "class_strides",
        default="{}",
        callback=_parse_class_strides,
        help="The same within size classes, as in '{medium: 3, large: 10}'.",
    ),
    click.option(
        "--check-jobs",
        "job_count",
        type=click.IntRange(1),
        default=1,
        help="Expected results to compute at once. They share --threads.",
    ),
    click.option("--check-memory-mib", "memory_mib", type=int, help="DuckDB's limit, per job."),
    click.option("--by-analysis", "is_detailed", is_flag=True),
    click.option(
        "--show-held-out",
        "shows_held_out",
        is_flag=True,
        help="Name the held-out analyses. Not while tuning.",
    ),
    click.option("--json", "is_json", is_flag=True, help="One line per pass."),
    click.option("--require-delivery", is_flag=True, help="Fail if an analysis has no result."),
)


def _pop_load(options: dict[str, Any]) -> Load:
    return Load(
        **{item.name: options.pop(item.name) for item in fields(Load) if item.name in options}
    )


def _pop_limits(options: dict[str, Any], dataset: Dataset) -> dict[str, int]:
    names = ("node_memory_mib", "node_threads", "node_jobs")
    return host.create_limits(dataset, *map(options.pop, names))


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Measure Consentry on the reference workload."""
    prepare_process()


@main.command("local")
@_local_options
@click.option("--round-trip-seconds", default=0.0, help="Added between members, by a proxy.")
@click.option("--link-mbit-s", type=click.FloatRange(0.1), help="Limit what each node sends.")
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
    dataset = Dataset(options.pop("scale"), options.pop("id_form"), options.pop("bank_count"))
    load, limits = _pop_load(options), _pop_limits(options, dataset)
    fault_arguments = [f"--fault-share={options.pop('fault_share')}"]
    fault_arguments.append(f"--fault-kinds={','.join(options.pop('fault_kinds'))}")
    for fault in options.pop("node_faults"):
        fault_arguments.append(f"--node-fault={fault.node}:{fault.kind}:{fault.delay_seconds}")
    scenario = Scenario(
        dataset=dataset,
        passes=[(kind, load) for kind in kinds],
        limits=limits,
        nodes_per_bank=options.pop("nodes_per_bank"),
        fault_arguments=fault_arguments,
        link_mbit_s=options.pop("link_mbit_s"),
    )
    if scenario.link_mbit_s:
        if load.round_trip_seconds:
            raise click.UsageError("--link-mbit-s and --round-trip-seconds exclude each other")
        options["bank_mbit_s"] = scenario.link_mbit_s * scenario.nodes_per_bank
    thread_count = options["thread_count"]
    with run_scenario(scenario, cache_directory, store_name, output, thread_count) as directory:
        _print_reports(directory, cache_directory, **options)


@main.command("measure", epilog=_describe({k: v.description for k, v in MEASUREMENTS.items()}))
@click.argument("name", type=click.Choice(list(MEASUREMENTS)))
@_local_options
@click.option("--seed", type=int, help="Of the analyses.")
@click.option("--rate", type=float, help="Lookups per second. Default: 5.")
@click.option("--duration-seconds", type=float, help="Of their arrivals. Default: 30.")
def run_measurement(
    name: str, cache_directory: Path, output: Path | None, store_name: str, **options: Any
) -> None:
    """Run a standard measurement on this machine, check every result, and end with its figures."""
    measurement = MEASUREMENTS[name]
    cores = sorted(os.sched_getaffinity(0))[: measurement.core_count_max]
    os.sched_setaffinity(0, cores)
    overrides = {option: value for option, value in options.items() if value is not None}
    passes = [(kind, replace(load, **overrides)) for kind, load in measurement.scenario.passes]
    scenario = replace(measurement.scenario, passes=passes)
    with run_scenario(scenario, cache_directory, store_name, output, len(cores)) as directory:
        checked = _print_reports(directory, cache_directory, thread_count=len(cores))
    outcomes = [outcome for record, _ in checked for outcome in record.outcomes]
    undelivered_count = sum(outcome.result is None for outcome in outcomes)
    figures = {
        "checked": sum(report["checked"]["count"] for _, report in checked),
        "undelivered": undelivered_count,
        **measurement.compute_figures(checked),
    }
    click.echo(format_report({name: figures}))
    if undelivered_count:
        raise SystemExit(1)


def _print_reports(
    output: Path,
    cache_directory: Path,
    thread_count: int,
    stride: int = 1,
    class_strides: dict[str, int] | None = None,
    job_count: int = 1,
    memory_mib: int | None = None,
    is_detailed: bool = False,
    shows_held_out: bool = False,
    is_json: bool = False,
    require_delivery: bool = False,
    usage_directory: Path | None = None,
    baseline_directory: Path | None = None,
    bank_mbit_s: float = BANK_MBIT_S,
) -> list[CheckedPass]:
    def print_report(report: Report) -> None:
        click.echo(json.dumps(report) if is_json else format_report(report))

    usage, is_valid = read_usage(usage_directory or output), True
    records = {path: read_pass(path) for path in list_pass_paths(output)}
    checked = []
    for path, record in records.items():
        if record.kind == "warm_up" and not record.violations:
            continue
        try:
            verdict = check_pass(
                record, cache_directory, thread_count, stride, class_strides, job_count, memory_mib
            )
        except MissingResultsError:
            raise click.UsageError(
                f"{path.with_suffix('.results')} does not exist; add it, or use --check-every 0"
            ) from None
        report = summarize_pass(record, verdict, usage, is_detailed, bank_mbit_s, shows_held_out)
        checked.append((record, report))
        if baseline_directory and (baseline_path := baseline_directory / path.name).exists():
            try:
                baseline = read_pass(baseline_path)
                report["over_baseline"] = compare_passes(record, baseline, usage, shows_held_out)
            except ValueError as error:
                raise click.UsageError(f"cannot compare with {baseline_path}: {error}") from None
        elif baseline_directory:
            report["over_baseline"] = f"{baseline_path} does not exist"
        print_report({path.stem: report})
        if record.kind in ("wave", "sustained") and not is_json:
            table = format_time_table(record, usage, bank_mbit_s, shows_held_out)
            click.echo(f"\n### Where the time goes: {path.stem}\n\n{table}\n")
        is_valid &= not (record.violations or verdict.differences)
        is_valid &= not require_delivery or all(item.result for item in record.outcomes)
    if revocations := summarize_revocations(list(records.values())):
        print_report({"purpose_revocations": revocations})
    if not is_valid:
        raise click.ClickException("a result was wrong or missing, or a guarantee was violated")
    return checked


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
    host.restore_store(store, directory, host_name, limits)
    host.start_nodes(directory, host_name)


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
        run_and_log_pass(directory, output, kind, load)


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
