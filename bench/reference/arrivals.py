"""Turns drawn analyses into the outcomes to record and the contracts to propose."""

import asyncio
import multiprocessing
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import count
from typing import Any, NamedTuple

import yaml

from bench.reference.records import Outcome, Pass
from bench.reference.workload import Analysis, Template, Workload

_BATCH_SIZE = 300
_PREFETCHED_BATCH_COUNT = 3


class Arrival(NamedTuple):
    outcome: Outcome
    requester: str
    contract: dict[str, Any]


def create_arrival(
    workload: Workload, analysis: Analysis, literal_share: float, contract_fields: dict[str, Any]
) -> Arrival:
    outcome = Outcome(
        name=analysis.template.name,
        contract_yaml=yaml.safe_dump({**analysis.contract, **contract_fields}),
        has_literals=workload.choose_literals(analysis.template, literal_share),
        offset_seconds=0.0,
        requester=analysis.requester,
    )
    return Arrival(outcome, analysis.requester, outcome.proposed_contract)


def _draw_batch(
    create_workload: Callable[..., Workload],
    literal_share: float,
    contract_fields: dict[str, Any],
    seed: str,
) -> list[Arrival]:
    workload = create_workload(seed=seed)
    return [
        create_arrival(workload, analysis, literal_share, contract_fields)
        for analysis in workload.draw_analyses(_BATCH_SIZE)
    ]


class ArrivalSequence(ExitStack):
    """An endless sequence that depends only on `seed`.

    Another process draws it, since each analysis would block the clients for milliseconds.
    """

    def __init__(
        self,
        record: Pass,
        templates: Sequence[Template],
        seed: str,
        literal_share: float,
        contract_fields: dict[str, Any],
    ) -> None:
        super().__init__()
        executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        self.callback(executor.shutdown, cancel_futures=True)
        create = partial(Workload, record.dataset, templates, appended_hours=record.appended_hours)
        draw_batch = partial(_draw_batch, create, literal_share, contract_fields)
        self._futures = (executor.submit(draw_batch, f"{seed}/{index}") for index in count())
        self._batches = deque(next(self._futures) for _ in range(_PREFETCHED_BATCH_COUNT))
        self._arrivals: deque[Arrival] = deque()
        self._lock = asyncio.Lock()

    async def wait_until_drawn(self) -> None:
        await asyncio.wrap_future(self._batches[0])

    async def pop_arrival(self) -> Arrival:
        async with self._lock:
            if not self._arrivals:
                self._batches.append(next(self._futures))
                self._arrivals += await asyncio.wrap_future(self._batches.popleft())
            return self._arrivals.popleft()
