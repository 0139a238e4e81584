"""Runs seeded schedules, with or without a mutation."""

import importlib
from collections import Counter
from dataclasses import dataclass, field

from tests.simulation.loop import SimulatedLoop, Violation
from tests.simulation.mutation import apply_mutation

LEVELS = ("alliance", "ledger")


@dataclass
class Summary:
    counts: Counter = field(default_factory=Counter)
    failures: dict[int, str] = field(default_factory=dict)  # By seed


def get_mutations(level):
    return importlib.import_module(f"tests.simulation.{level}.mutations").MUTATIONS


def run_simulation(coroutine, is_tracing=False):
    loop = SimulatedLoop()
    loop.is_tracing = is_tracing
    return loop.run(coroutine)


def run_seed(level, seed, is_tracing=False):
    """Return the schedule's event counts, or raise its first violation or unexpected error."""
    schedule = importlib.import_module(f"tests.simulation.{level}.schedule")
    return run_simulation(schedule.run_schedule(seed), is_tracing)


def run_seeds(level, seeds):
    summary = Summary()
    for seed in seeds:
        try:
            summary.counts.update(run_seed(level, seed))
        except Violation as violation:
            summary.failures[seed] = str(violation)
        except Exception as error:
            summary.failures[seed] = f"unexpected {error!r}"
        summary.counts["schedules"] += 1
    return summary


def find_violation(level, mutation, seeds):
    """Return the first violation that `mutation` causes, in its scenario if it has one."""
    scenario = importlib.import_module(f"tests.simulation.{level}.scenarios").SCENARIOS.get(
        mutation
    )
    with apply_mutation(get_mutations(level)[mutation]):
        for seed in seeds:
            try:
                run_simulation(scenario(seed)) if scenario else run_seed(level, seed)
            except Violation as violation:
                if violation.name not in ("liveness", "idleness"):
                    return f"{scenario.__name__ + ' ' if scenario else ''}seed {seed}: {violation}"
    return None
