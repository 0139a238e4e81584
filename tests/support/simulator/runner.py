"""Runs seeded schedules, with or without a mutation."""

import importlib
from collections import Counter
from dataclasses import dataclass, field

from tests.support.simulator.loop import SimulatedLoop, Violation
from tests.support.simulator.mutation import apply_mutation
from tests.support.thresholds import override_thresholds

LEVELS = ("alliance", "ledger")
_OTHER_PROPERTIES = ("liveness", "idleness", "refusal")


@dataclass
class Summary:
    counts: Counter = field(default_factory=Counter)
    failures: dict[int, str] = field(default_factory=dict)  # By seed


def get_mutations(level):
    return importlib.import_module(f"tests.support.simulator.{level}.mutations").MUTATIONS


def run_simulation(coroutine, is_tracing=False):
    loop = SimulatedLoop()
    loop.is_tracing = is_tracing
    # The simulated tables then have several part ranges, and several requests for each.
    override_thresholds(bucket_request_bytes=16 << 20, bucketed_part_range_bytes_min=1)
    return loop.run(coroutine)


def get_schedule(level):
    return importlib.import_module(f"tests.support.simulator.{level}.schedule").run_schedule


def run_seed(level, seed):
    """Return the schedule's event counts, or raise its first violation or unexpected error."""
    return run_simulation(get_schedule(level)(seed))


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


def find_violation(level, name, seeds, is_random=False):
    """Return the first safety violation that the mutation `name` causes, or None.

    Other failures do not count: they would show only that the mutation breaks something.
    """
    mutation = get_mutations(level)[name]
    schedule = (not is_random and mutation.scenario) or get_schedule(level)
    with apply_mutation(mutation.edits):
        for seed in seeds:
            try:
                run_simulation(schedule(seed))
            except Violation as violation:
                if violation.name not in _OTHER_PROPERTIES:
                    return f"seed {seed}: {violation}"
            except Exception:
                continue
    return None
