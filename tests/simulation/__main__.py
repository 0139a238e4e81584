"""Run simulated fault schedules: `python -m tests.simulation --help`."""

import multiprocessing
import os
import sys
import time
from functools import partial

import click

from tests.support.simulator.mutation import Mutation, apply_mutation
from tests.support.simulator.runner import (
    LEVELS,
    Summary,
    find_violation,
    get_mutations,
    get_schedule,
    run_seeds,
    run_simulation,
)

_CHUNK_SIZE = 10
_FAILURE_COUNT_MAX = 30
_PROGRESS_INTERVAL = 5000

level_option = click.option(
    "--level", type=click.Choice(LEVELS), default=LEVELS[0], show_default=True
)
count_option = click.option("--count", default=1000, show_default=True, help="Number of schedules.")
jobs_option = click.option("--jobs", default=min(12, os.cpu_count()), help="Number of processes.")


def _map_seeds(function, seeds, jobs):
    chunks = [seeds[start : start + _CHUNK_SIZE] for start in range(0, len(seeds), _CHUNK_SIZE)]
    with multiprocessing.Pool(jobs) as pool:
        yield from pool.imap(function, chunks)


@click.group()
def main():
    """Run production code on a simulated clock, network and disk."""


@main.command()
@level_option
@count_option
@jobs_option
@click.option("--first-seed", default=0)
def run(level, count, jobs, first_seed):
    """Run COUNT schedules, and print the seeds of the first failing ones."""
    total = Summary()
    start_time = time.monotonic()
    for summary in _map_seeds(
        partial(run_seeds, level), range(first_seed, first_seed + count), jobs
    ):
        total.counts.update(summary.counts)
        total.failures.update(summary.failures)
        for seed, message in summary.failures.items():
            click.echo(f"seed {seed}: {message}")
        if total.counts["schedules"] % _PROGRESS_INTERVAL == 0:
            click.echo(f"{total.counts['schedules']:,} of {count:,} schedules", err=True)
        if len(total.failures) >= _FAILURE_COUNT_MAX:
            break
    for name, value in sorted(total.counts.items()):
        click.echo(f"{value:>14,} {name}")
    click.echo(f"{len(total.failures):>14,} failures in {time.monotonic() - start_time:.0f} s")
    sys.exit(bool(total.failures))


@main.command()
@level_option
@click.option("--mutation", help="Remove this safety rule, and run its scenario.")
@click.argument("seed", type=int)
def replay(level, mutation, seed):
    """Run the schedule SEED with a trace of its events."""
    selected = get_mutations(level)[mutation] if mutation else Mutation([])
    schedule = selected.scenario or get_schedule(level)
    with apply_mutation(selected.edits):
        click.echo(run_simulation(schedule(seed), is_tracing=True))


@main.command()
@level_option
@count_option
@jobs_option
@click.option("--random", "is_random", is_flag=True, help="Use no scenario, only random schedules.")
@click.argument("names", nargs=-1)
def mutate(level, count, jobs, is_random, names):
    """Remove each safety rule in turn, and print the first schedule that detects it."""
    is_any_undetected = False
    for name in names or get_mutations(level):
        violations = _map_seeds(
            partial(find_violation, level, name, is_random=is_random), range(count), jobs
        )
        violation = next(filter(None, violations), None)
        violations.close()
        click.echo(f"{name:<40} {violation or f'not detected by {count} schedules'}")
        is_any_undetected |= violation is None
    sys.exit(is_any_undetected)


if __name__ == "__main__":
    main()
