"""Measures fixed costs on small tables: `python -m bench COMMAND`."""

import json
import os
import random
import subprocess
from collections.abc import Callable, Coroutine
from dataclasses import asdict, fields, replace
from pathlib import Path
from typing import Any

import click

from bench import alliance_size, consent, fixed_cost
from bench.process import prepare_process, run_unless_terminated
from bench.report import Report, format_report
from bench.testbed import CORE_COUNT, Settings
from bench.workload import SIZE_CLASSES
from consentry.devtools.alliance import LocalAlliance

Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]
_CLASS_NAMES = [size_class.name for size_class in SIZE_CLASSES]
_directory = click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path)

_COMMON_OPTIONS = (
    click.option(
        "--alliance",
        "alliance_directory",
        type=_directory,
        help="Use this running alliance, replacing its policies. Default: start a temporary one.",
    ),
    click.option("--banks", "bank_count", type=click.IntRange(min=3), default=40),
    click.option("--nodes-per-bank", type=click.Choice([1, 3, 5]), default=5),
    click.option("--scale", default=0.02, help="Factor on the class limits: 0.25, 5 and 50 GB."),
    click.option(
        "--size-class",
        "class_names",
        type=click.Choice(_CLASS_NAMES),
        multiple=True,
        default=_CLASS_NAMES,
    ),
    click.option("--seed", type=int, default=lambda: random.randrange(2**31), help="Default: new."),
    click.option("--warm-up", "warm_up_count", default=300, help="Untimed analyses, run first."),
    click.option("--json", "is_json", is_flag=True),
)
_rate = click.option("--rate", type=float, help="Analyses per second. Default: half of capacity.")
_duration = click.option("--seconds", "duration_seconds", default=60.0, help="Of arrivals.")


def _create_repeats_option(default: int) -> Decorator:
    return click.option("--repeats", "repeat_count", type=click.IntRange(min=1), default=default)


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Measure Consentry through its public client. Every result is checked."""
    prepare_process()


def _add_measurement(
    name: str, measure: Callable[..., Coroutine[Any, Any, Report]], *options: Decorator
) -> None:
    def run_measurement(is_json: bool, **arguments: Any) -> None:
        settings = Settings(**{field.name: arguments.pop(field.name) for field in fields(Settings)})
        if settings.alliance_directory is not None:
            alliance = LocalAlliance(settings.alliance_directory)
            bank_count = len(alliance.banks)
            nodes_per_bank = len(alliance.nodes) // bank_count
            settings = replace(settings, bank_count=bank_count, nodes_per_bank=nodes_per_bank)
        conditions = {
            "commit": _describe_commit(),
            "cores": CORE_COUNT,
            "load_average_before": os.getloadavg()[0],
            **asdict(settings),
        }
        report = {"conditions": conditions, **run_unless_terminated(measure(settings, **arguments))}
        click.echo(json.dumps(report, default=str) if is_json else format_report(report))

    command = run_measurement
    for option in reversed((*options, *_COMMON_OPTIONS)):
        command = option(command)
    main.command(name, help=measure.__doc__)(command)


def _describe_commit() -> str:
    command = ["git", "describe", "--always", "--dirty", "--exclude=*"]
    directory = Path(__file__).parent
    return subprocess.run(command, cwd=directory, capture_output=True, text=True).stdout.strip()


_add_measurement("fixed-cost", fixed_cost.measure_fixed_cost, _create_repeats_option(30))
_add_measurement(
    "hot-owner",
    consent.measure_hot_owner,
    click.option("--proposals", "proposal_count", default=2000),
    click.option("--stored-contracts", "stored_count", default=100_000),
    _create_repeats_option(3),
)
_add_measurement(
    "alliance-size",
    alliance_size.measure_alliance_size,
    _rate,
    _duration,
    _create_repeats_option(3),
    click.option("--larger-banks", "large_bank_count", default=200),
    click.option("--idle-seconds", default=128.0, help="Above the workers' timeout, or 0."),
)

main()
