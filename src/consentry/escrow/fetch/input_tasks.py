"""Runs the tasks of a graph that exchange data with owners."""

from collections.abc import Sequence
from itertools import groupby

import msgspec

from consentry.escrow.fetch.attachments import AttachedInputs
from consentry.escrow.fetch.input_fetcher import InputFetcher
from consentry.escrow.fetch.join_keys import KeySet
from consentry.escrow.task_jobs import create_job
from consentry.ir.graph import Attach, CheckKeys, Compute, Fetch, Iterate, SendKeys, TaskGraph
from consentry.model.errors import RefusedError
from consentry.model.thresholds import get_thresholds
from consentry.runtime.tasks import gather_or_cancel
from consentry.runtime.timings import enter_phase
from consentry.workers.interface import JoinKeys


class InputTasks:
    def __init__(
        self, graph: TaskGraph, fetcher: InputFetcher, attached: AttachedInputs, memory_bytes: int
    ) -> None:
        self._graph = graph
        self._fetcher = fetcher
        self._attached = attached
        self._memory_bytes = memory_bytes
        # Both by the name of the `Fetch` that they narrow
        self._key_sets: dict[str, KeySet] = {}
        self._check_outcomes: dict[str, bool] = {}

    async def run_tasks(self) -> None:
        """Large inputs of the last round stay pending, so that they can be pulled by bucket."""
        for _, group in groupby(self._graph.input_tasks, type):
            fetches = []  # Consecutive ones share one request to each owner.
            for task in group:
                match task:
                    case Attach():
                        parts = await self._attached.stage_fragment(task, self._memory_bytes)
                        self._fetcher.add_parts(task.name, parts)
                    case Fetch():
                        fetches.append(task)
                    case SendKeys():
                        if (keys := await self._collect_keys(task.compute)) is not None:
                            self._key_sets[task.target_name] = KeySet(task.flows, keys)
                    case CheckKeys():
                        self._check_outcomes[task.target_name] = await self._check_keys(task)
                    case Iterate():
                        await self._iterate_hops(task)
            if fetches:
                await self._fetch_rows(fetches)

    async def _fetch_rows(self, fetches: Sequence[Fetch]) -> None:
        fetcher, fragments = self._fetcher, [task.fragment for task in fetches]
        names = [task.name for task in fetches if task.narrowed_by is not None]
        key_sets = {name: self._key_sets.pop(name) for name in names if name in self._key_sets}
        checked = [name for name in names if name in self._check_outcomes]
        matched = [name for name in checked if self._check_outcomes[name]] if checked else None
        # The request for a proof tells its owner that there is a check.
        joins = [task.join for task in self._graph.list_tasks(CheckKeys)]
        joins = [join for join in joins if join.check and join.check.proof in fragments]
        await gather_or_cancel(
            [
                fetcher.stage_small_inputs(fragments, key_sets, matched),
                fetcher.log_key_checks(joins),
            ]
        )
        if key_sets:  # Only the actual size of these rows may start stages.
            await fetcher.stage_large_inputs()

    async def _collect_keys(self, task: Compute) -> JoinKeys | None:
        """Return None if the keys are too many or their job fails."""
        fetcher, names = self._fetcher, [item.name for item in task.inputs]
        await fetcher.stage_large_inputs()
        inputs = [item for item in fetcher.list_inputs() if item.fragment_name in names]
        job = create_job(fetcher.execution, self._graph, task, inputs, self._memory_bytes)
        try:
            return await fetcher.execution.workspace.collect_keys(job)
        except RefusedError:  # As for lack of memory. The result does not depend on these keys.
            return None
        finally:
            enter_phase("transfer")

    async def _check_keys(self, task: CheckKeys) -> bool:
        """A check that would need large inputs on this node does not pass."""
        fetcher, (source, proof), found = self._fetcher, task.compute.inputs, None
        is_moderate = await fetcher.stage_moderate_inputs()
        source_bytes = fetcher.sum_fragment_bytes()[source.name]
        if is_moderate and source_bytes <= get_thresholds().checked_source_bytes_max:
            found = await self._collect_keys(task.compute)
        fetcher.discard_fragments([self._graph.get_fragment(proof.name)])
        return found is not None and found.count == 0

    async def _iterate_hops(self, task: Iterate) -> None:
        sent: set[str] = set()
        for hop in range(task.count_max):
            frontier = await self._collect_keys(task.keys.compute)
            if frontier is None or frontier.count > get_thresholds().traced_key_count_max:
                break
            added = [key for key in msgspec.json.decode(frontier.data) if key not in sent]
            if hop and not added:
                return
            sent.update(added)
            keys = JoinKeys(msgspec.json.encode(added), len(added))
            self._key_sets[task.fetch.name] = KeySet(task.keys.flows, keys, is_first_hop=not hop)
            await self._fetch_rows([task.fetch])
        self._fetcher.discard_fragments([task.fetch.fragment])
        await self._fetch_rows([task.fetch])
