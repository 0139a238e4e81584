"""Runs the tasks of a graph that exchange data with owners."""

from collections.abc import Sequence
from itertools import groupby

import msgspec

from consentry.escrow.fetch.attachments import AttachedInputs
from consentry.escrow.fetch.encrypted_requests import prefetch_request_keys
from consentry.escrow.fetch.input_fetcher import InputFetcher
from consentry.escrow.fetch.join_keys import KeySender, KeySet
from consentry.escrow.fetch.requests import CheckedRequests, KeyedRequests, Requests
from consentry.escrow.task_jobs import create_job
from consentry.ir.graph import (
    Attach,
    CheckKeys,
    Compute,
    Fetch,
    InputTask,
    Iterate,
    SendKeys,
    TaskGraph,
)
from consentry.ir.plan import Fragment
from consentry.model.errors import RefusedError
from consentry.model.thresholds import get_thresholds
from consentry.runtime.tasks import gather_or_cancel
from consentry.runtime.timings import enter_phase
from consentry.transport.interface import Transport
from consentry.workers.interface import JoinKeys


class InputTasks:
    def __init__(
        self,
        graph: TaskGraph,
        transport: Transport,
        key_sender: KeySender,
        fetcher: InputFetcher,
        attached: AttachedInputs,
        memory_bytes: int,
    ) -> None:
        self._graph = graph
        self._transport = transport
        self._key_sender = key_sender
        self._fetcher = fetcher
        self._execution = fetcher.execution
        self._attached = attached
        self._memory_bytes = memory_bytes
        # Both by the name of the `Fetch` that they narrow
        self._key_sets: dict[str, KeySet] = {}
        self._check_outcomes: dict[str, bool] = {}

    async def run_tasks(self) -> None:
        """Large inputs of the last round stay pending, so that they can be pulled by bucket."""
        for _, group in groupby(self._graph.input_tasks, self._get_round_key):
            fragments = []  # Those of one round share one request to each owner.
            for task in group:
                match task:
                    case Attach():
                        parts = await self._attached.stage_fragment(task, self._memory_bytes)
                        self._fetcher.add_parts(task.name, parts)
                    case Fetch():
                        fragments.append(task.fragment)
                    case SendKeys():
                        if (keys := await self._collect_keys(task.compute)) is not None:
                            self._key_sets[task.target_name] = KeySet(task.flows, keys)
                    case CheckKeys():
                        self._check_outcomes[task.target_name] = await self._check_keys(task)
                    case Iterate():
                        await self._iterate_hops(task)
            if fragments:
                await self._fetch_rows(fragments)

    def _get_round_key(self, task: InputTask) -> object:
        """Consecutive fetches share a round if nothing narrows them, or if key checks do."""
        if not isinstance(task, Fetch):
            return task.name
        is_checked = isinstance(
            task.narrowed_by and self._graph.get_task(task.narrowed_by), CheckKeys
        )
        return type(task), is_checked or task.narrowed_by

    async def _fetch_rows(self, fragments: Sequence[Fragment]) -> None:
        fetcher, name = self._fetcher, fragments[0].name
        if name in self._key_sets:
            await self._fetch_by_keys(fragments[0], self._key_sets.pop(name))
        elif name in self._check_outcomes:
            requests = CheckedRequests(self._transport, self._execution.held, self._check_outcomes)
            await fetcher.stage_small_inputs(fragments, requests)
        else:
            await gather_or_cancel(
                [fetcher.stage_small_inputs(fragments, Requests()), self._log_checks(fragments)]
            )

    async def _fetch_by_keys(self, fragment: Fragment, key_set: KeySet) -> None:
        requests = KeyedRequests(self._key_sender, self._execution, key_set)
        await self._fetcher.stage_small_inputs([fragment], requests)
        await self._fetcher.stage_large_inputs()  # Only their actual size may start stages.

    async def _log_checks(self, fragments: Sequence[Fragment]) -> None:
        """The request for a proof tells its owner that there is a check."""
        execution, joins = self._execution, (t.join for t in self._graph.list_tasks(CheckKeys))
        if checked := [join for join in joins if join.check and join.check.proof in fragments]:
            prefetch_request_keys(self._transport, execution.held, execution.entry.contract.owners)
            await self._key_sender.log_checks(execution, checked)

    async def _collect_keys(self, task: Compute) -> JoinKeys | None:
        """Return None if the keys are too many or their job fails."""
        fetcher, names = self._fetcher, [item.name for item in task.inputs]
        await fetcher.stage_large_inputs()
        inputs = [item for item in fetcher.list_inputs() if item.fragment_name in names]
        job = create_job(self._execution, self._graph, task, inputs, self._memory_bytes)
        try:
            return await self._execution.workspace.collect_keys(job)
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
        fragment, sent = task.fetch.fragment, set[str]()
        for hop in range(task.count_max):
            frontier = await self._collect_keys(task.keys.compute)
            if frontier is None or frontier.count > get_thresholds().traced_key_count_max:
                break
            added = [key for key in msgspec.json.decode(frontier.data) if key not in sent]
            if hop and not added:
                return
            sent.update(added)
            keys = JoinKeys(msgspec.json.encode(added), len(added))
            await self._fetch_by_keys(fragment, KeySet(task.keys.flows, keys, is_first_hop=not hop))
        self._fetcher.discard_fragments([fragment])
        await self._fetch_rows([fragment])
