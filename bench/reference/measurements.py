"""The standard measurements on one machine: a fixed scenario without faults, and its figures."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from statistics import mean, median

from bench.reference.dataset import Dataset
from bench.reference.driver import Load
from bench.reference.local import Scenario
from bench.reference.records import Pass
from bench.reference.workload import select_templates
from bench.report import Report

CheckedPass = tuple[Pass, Report]

_ALL_ANALYSES = Load(templates=select_templates(["all"]))
_SMALL_OWNER_COUNT = 14
_ROUND_TRIP_ANALYSES = (
    "lookup",
    "payment_by_reference",
    "watchlist_payments",
    "account_counterparties",
    "large_foreign_payments",
)
_SHORT_ROUND_TRIP_SECONDS, _LONG_ROUND_TRIP_SECONDS = 0.05, 0.2
_ROUND_TRIP_REPEAT_COUNT = 5


@dataclass(frozen=True)
class Measurement:
    description: str
    scenario: Scenario
    compute_figures: Callable[[Sequence[CheckedPass]], Report]  # From all but the warm-up
    core_count_max: int | None = None


def _create_dataset(bank_count: int) -> Dataset:
    """Return the `bank_count` largest banks, with about the sizes that they have at scale 0.01."""
    share = Dataset(bank_count=bank_count).harmonic_number / Dataset().harmonic_number
    return Dataset(scale=round(0.01 * share, 4), bank_count=bank_count)


def _create_load_scenario(dataset: Dataset, kind: str, load: Load) -> Scenario:
    return Scenario(dataset=dataset, passes=[("warm_up", load), (kind, load)])


def _compute_load_figures(passes: Sequence[CheckedPass]) -> Report:
    _, report = passes[-1]
    return {
        **report["per_analysis"],
        **{
            f"{name}_{percentile}_seconds": summary[percentile]
            for name, summary in report["classes"].items()
            for percentile in ("p50", "p99")
        },
        **{
            name: report["cost"].get(name)
            for name in ("wall_seconds", "pooled_cpu_seconds", "node_cpu_seconds")
        },
    }


def _create_small_cost_scenario() -> Scenario:
    """After two passes that warm the nodes up, passes with parameters and literals alternate."""
    load = Load(
        templates=select_templates(["small", "tuning"]),
        owner_count=_SMALL_OWNER_COUNT,
        has_background=False,
    )
    passes = [("each", replace(load, literal_share=share)) for share in (0, 0, 0, 1, 0, 1)]
    return Scenario(dataset=_create_dataset(_SMALL_OWNER_COUNT), passes=passes)


def _compute_small_cost_figures(passes: Sequence[CheckedPass]) -> Report:
    figures: Report = {}
    for form, selected in (("parameters", passes[2::2]), ("literals", passes[3::2])):
        seconds = [outcome.seconds for record, _ in selected for outcome in record.outcomes]
        figures[f"{form}_p50_seconds"] = median(seconds)
        for name in ("calls_between_members", "ledger_batches", "cpu_seconds"):
            figures[f"{form}_{name}"] = mean(report["per_analysis"][name] for _, report in selected)
    ratio = figures["literals_cpu_seconds"] / figures["parameters_cpu_seconds"]
    return {**figures, "literals_over_parameters": ratio}


def _create_round_trip_scenario() -> Scenario:
    """The escrow is not an owner, so all its calls cross members. The first pass connects."""
    dataset = _create_dataset(5)
    load = Load(
        templates=select_templates(_ROUND_TRIP_ANALYSES) * _ROUND_TRIP_REPEAT_COUNT,
        owner_count=dataset.bank_count - 1,
        contract_fields={"escrows": dataset.banks[-1:]},
        literal_share=0,
        has_background=False,
    )
    delays = (0, _SHORT_ROUND_TRIP_SECONDS, _LONG_ROUND_TRIP_SECONDS)
    passes = [("each", replace(load, round_trip_seconds=seconds)) for seconds in delays]
    return Scenario(dataset=dataset, passes=passes)


def compute_round_trips(passes: Sequence[CheckedPass]) -> Report:
    """Return the slope of each analysis's median time over the last two passes' round trips."""
    (short, _), (long, _) = passes[-2:]

    def compute_slope(name: str) -> float:
        short_seconds, long_seconds = (
            median(outcome.seconds for outcome in record.outcomes if outcome.name == name)
            for record in (short, long)
        )
        return (long_seconds - short_seconds) / (long.round_trip_seconds - short.round_trip_seconds)

    return {
        f"{item.name}_round_trips": round(compute_slope(item.name), 1) for item in long.outcomes
    }


MEASUREMENTS = {
    "wave-cost": Measurement(
        "a wave at scale 0.01",
        _create_load_scenario(Dataset(0.01), "wave", _ALL_ANALYSES),
        _compute_load_figures,
    ),
    "wave": Measurement(
        "a wave at scale 0.1",
        _create_load_scenario(Dataset(0.1), "wave", _ALL_ANALYSES),
        _compute_load_figures,
    ),
    "small-cost": Measurement(
        "the CPU time of one small analysis of 14 owners, with parameters and with literals",
        _create_small_cost_scenario(),
        _compute_small_cost_figures,
    ),
    "round-trips": Measurement(
        "the serial round trips between members, of lookups and small joins",
        _create_round_trip_scenario(),
        compute_round_trips,
    ),
    "final-jobs": Measurement(
        "the final jobs per analysis, when 100 analyses of 14 banks saturate four cores",
        _create_load_scenario(
            _create_dataset(_SMALL_OWNER_COUNT),
            "wave",
            replace(_ALL_ANALYSES, wave_size=100, has_background=False),
        ),
        _compute_load_figures,
        core_count_max=4,
    ),
    "lookups": Measurement(
        "lookups over 25 banks at scale 0.01",
        _create_load_scenario(
            Dataset(0.01),
            "lookup",
            Load(templates=select_templates(["lookup"]), rate=5, duration_seconds=30),
        ),
        _compute_load_figures,
    ),
}
