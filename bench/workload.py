"""The reference workload: which analyses are proposed, by whom, and over how much data."""

import random
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import timedelta
from functools import cache
from pathlib import Path
from typing import Any

import yaml

from consentry.devtools.synthetic.dataset import PERIOD_DAYS, PERIOD_START, Dataset, get_bank_name
from consentry.devtools.synthetic.generator import ARROW_BYTES_PER_TRANSACTION, TABLE_NAMES

CONTRACT_DIRECTORY = Path(__file__).parent.parent / "examples" / "fraud"
OWNER_COUNT_MIN = 3
OWNER_COUNT_MAX = 25
OWNER_ZIPF_EXPONENT = 1.0

Contract = dict[str, Any]


@dataclass(frozen=True)
class SizeClass:
    name: str
    input_bytes_max: float  # Arrow size of the owners' tables, at scale 1
    share: float  # Of all analyses


SIZE_CLASSES = (
    SizeClass("small", 250e6, 0.80),
    SizeClass("medium", 5e9, 0.18),
    SizeClass("large", 50e9, 0.02),
)


@dataclass(frozen=True)
class TableSet:
    """One synthetic data set, loaded under the table names `<table><suffix>`."""

    name: str
    dataset: Dataset
    suffix: str

    def get_input_bytes(self, owners: list[str]) -> int:
        row_counts = self.dataset.row_counts
        row_count = sum(row_counts[int(owner.removeprefix("bank_")) - 1] for owner in owners)
        return row_count * ARROW_BYTES_PER_TRANSACTION


@dataclass(frozen=True)
class Analysis:
    requester: str
    contract: Contract
    table_set: TableSet

    @property
    def input_bytes(self) -> int:
        return self.table_set.get_input_bytes(self.contract["owners"])


Arrivals = list[tuple[float, Analysis]]  # With seconds from the start


def create_dataset(bank_count: int, input_bytes: float, seed: int) -> Dataset:
    """Return a data set in which the 25 largest banks hold `input_bytes` of Arrow together."""
    share = sum(Dataset(bank_count, 1).bank_weights[:OWNER_COUNT_MAX])
    row_count = input_bytes / ARROW_BYTES_PER_TRANSACTION / share
    return Dataset(bank_count, max(1, round(row_count / bank_count)), seed)


def get_largest_banks(table_set: TableSet, count: int = OWNER_COUNT_MAX) -> list[str]:
    return [get_bank_name(number) for number in table_set.dataset.bank_numbers[:count]]


@cache
def load_examples() -> dict[str, Contract]:
    paths = sorted(CONTRACT_DIRECTORY.glob("*.yaml"))
    return {path.stem: yaml.safe_load(path.read_text()) for path in paths}


def create_analysis(
    template: Contract, table_set: TableSet, owners: list[str], *, is_reuse_allowed: bool = False
) -> Analysis:
    """Return `template` over the tables of `table_set`, proposed by the first of `owners`."""
    sql = template["sql"]
    for table in TABLE_NAMES:
        sql = sql.replace(f"alliance.{table}", f"alliance.{table}{table_set.suffix}")
    contract = {"purpose": "fraud_investigation", **template, "owners": sorted(owners), "sql": sql}
    if not is_reuse_allowed:
        contract.pop("reuse", None)
    return Analysis(owners[0], contract, table_set)


def create_variant(analysis: Analysis) -> Analysis:
    """Return an analysis of nearly the same cost, with another amount threshold if it has one."""
    parameters = dict(analysis.contract["parameters"])
    if "min_amount" in parameters:
        parameters["min_amount"] += 1
    return replace(analysis, contract={**analysis.contract, "parameters": parameters})


class Workload:
    """An endless, seeded sequence of analyses."""

    def __init__(self, table_sets: dict[str, TableSet], seed: int, is_reuse_allowed: bool) -> None:
        self.table_sets = table_sets
        self._random = random.Random(seed)
        self._is_reuse_allowed = is_reuse_allowed
        self._class_names = self._deal_class_names()

    def draw_analysis(self, class_name: str | None = None) -> Analysis:
        table_set = self.table_sets[class_name or next(self._class_names)]
        template = self._random.choice(list(load_examples().values()))
        return create_analysis(
            {**template, "parameters": self._vary_parameters(template["parameters"])},
            table_set,
            self._draw_owners(table_set.dataset),
            is_reuse_allowed=self._is_reuse_allowed,
        )

    def draw_analyses(self, count: int, class_name: str | None = None) -> list[Analysis]:
        return [self.draw_analysis(class_name) for _ in range(count)]

    def draw_arrivals(self, rate: float, duration_seconds: float) -> Arrivals:
        """Return the arrivals of a Poisson process."""
        arrivals = []
        offset_seconds = 0.0
        while (
            offset_seconds := offset_seconds + self._random.expovariate(rate)
        ) < duration_seconds:
            arrivals.append((offset_seconds, self.draw_analysis()))
        return arrivals

    def _deal_class_names(self) -> Iterator[str]:
        """Yield shuffled blocks of 50 in the exact shares, so that short runs are comparable."""
        names = [
            size_class.name
            for size_class in SIZE_CLASSES
            if size_class.name in self.table_sets
            for _ in range(round(size_class.share * 50))
        ]
        while True:
            yield from self._random.sample(names, len(names))

    def _draw_owners(self, dataset: Dataset) -> list[str]:
        """Sample banks without replacement, with Zipf weights."""
        owner_count = self._random.randint(
            OWNER_COUNT_MIN, min(OWNER_COUNT_MAX, dataset.bank_count)
        )
        numbers = sorted(
            dataset.bank_numbers, key=lambda n: self._random.expovariate(n**-OWNER_ZIPF_EXPONENT)
        )
        return [get_bank_name(number) for number in numbers[:owner_count]]

    def _vary_parameters(self, parameters: dict[str, Any]) -> dict[str, Any]:
        varied = dict(parameters)
        if "min_amount" in varied:
            varied["min_amount"] = round(varied["min_amount"] * self._random.uniform(0.7, 1.05))
        if "start_date" in varied:
            day_count = self._random.choice([30, 60, PERIOD_DAYS])
            start = PERIOD_START + timedelta(days=self._random.randint(0, PERIOD_DAYS - day_count))
            varied["start_date"] = str(start.date())
            varied["end_date"] = str((start + timedelta(days=day_count)).date())
        return varied
