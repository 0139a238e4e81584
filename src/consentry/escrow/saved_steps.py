"""Saved steps: which may serve a contract, their quota, and computing each once."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

from consentry.consent.contracts import SignedContract
from consentry.consent.plans import Plans
from consentry.consent.resources import Resources
from consentry.escrow.objects import SAVED_STEP_GROUP, Origin, SavedStep, get_saved_step_key
from consentry.ledger.interface import Record
from consentry.model.consent import Snapshots
from consentry.model.contract import Contract
from consentry.model.encoding import decode
from consentry.model.errors import InvalidContractError
from consentry.model.identity import NodeId
from consentry.model.plan import Plan, ReuseCandidate, ReuseRequest
from consentry.model.storage import Blob
from consentry.protocol.issuing import ORIGIN_COUNT_MAX

_CANDIDATE_COUNT_MAX = 16


@dataclass(frozen=True, slots=True)
class Reuse:
    """A plan that reads saved steps. It may run only if the permits name all of `origins`."""

    plan: Plan
    saved_steps: dict[str, SavedStep]  # By `ReusedStep.name`
    origins: tuple[Origin, ...]

    @property
    def node(self) -> NodeId:
        return next(iter(self.saved_steps.values())).node

    @property
    def labels(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(item.label for item in self.saved_steps.values()))


def _create_origin(entry: SignedContract) -> Origin:
    contract = entry.contract
    assert contract.reuse is not None
    return Origin(entry.contract_id, contract.approvers, contract.reuse, contract.conditions)


@dataclass(frozen=True, slots=True)
class _Source:
    """What decides whether a saved step, or one being computed, may serve a contract."""

    tables: tuple[tuple[str | None, str], ...]  # As in `Step`
    owners: tuple[str, ...]
    snapshots: Snapshots
    origins: tuple[Origin, ...]

    def is_usable(self, contract: Contract, snapshots: Snapshots) -> bool:
        for owner, table in self.tables:
            if owner is None and set(self.owners) != set(contract.owners):
                return False
            for member in self.owners if owner is None else (owner,):
                saved_id = self.snapshots.get(member, {}).get(table)
                if saved_id is None or snapshots.get(member, {}).get(table) != saved_id:
                    return False
        return all(
            set(origin.approvers) <= set(contract.approvers) and origin.terms.admits(contract)
            for origin in self.origins
        )


@dataclass(slots=True, eq=False)
class _Computation:
    entry: SignedContract
    snapshots: Snapshots
    finished: asyncio.Event = field(default_factory=asyncio.Event)


class SavedSteps:
    def __init__(self, resources: Resources, plans: Plans, quota_bytes: int) -> None:
        self._resources = resources
        self._plans = plans
        self._quota_bytes = quota_bytes
        self._decoded: dict[str, SavedStep] = {}
        self._last_used: dict[str, float] = {}
        self._computations: list[_Computation] = []

    def list_saved_steps(self) -> list[SavedStep]:
        """Return the member's saved steps that the local replica knows, newest first."""
        records = self._resources.ledger.list_open_local(SAVED_STEP_GROUP)
        self._decoded = {
            record.key: self._decoded.get(record.key) or decode(record.value, SavedStep)
            for record in sorted(records, key=lambda record: record.time, reverse=True)
        }
        return list(self._decoded.values())

    def may_reuse(self, contract: Contract) -> bool:
        """Return whether a saved or announced step could serve `contract` at some snapshots."""
        sources = [
            _Source(item.step.tables, item.owners, item.snapshots, item.origins)
            for item in self.list_saved_steps()
        ]
        sources += [  # Their steps may not be planned yet
            _Source((), item.entry.contract.owners, item.snapshots, (_create_origin(item.entry),))
            for item in self._computations
        ]
        return any(source.is_usable(contract, source.snapshots) for source in sources)

    def has_steps(self, requester: str, approvers: Sequence[str]) -> bool:
        """Return whether a saved or announced step could serve a contract with these approvers.

        Ignores a step unless each of its origins names `requester`, who may so learn of it.
        """
        lineages = [item.origins for item in self.list_saved_steps()]
        lineages += [(_create_origin(item.entry),) for item in self._computations]
        return any(
            all(
                set(origin.approvers) <= set(approvers)
                and requester in (name.partition("/")[0] for name in origin.terms.recipients)
                for origin in origins
            )
            for origins in lineages
        )

    async def find_reuse(
        self, contract: Contract, snapshots: Snapshots, *, is_local: bool
    ) -> Reuse | None:
        """Return a plan over the saved steps of one node, preferring this node."""
        environment = self._resources.environment
        by_node: dict[NodeId, list[SavedStep]] = {environment.node: []}
        for item in self.list_saved_steps():
            source = _Source(item.step.tables, item.owners, item.snapshots, item.origins)
            is_present = (
                self._resources.engine.has_saved_step(item.blob)
                if item.node == environment.node
                else not is_local
            )
            if (
                is_present
                and item.expires_at > environment.get_time()
                and source.is_usable(contract, snapshots)
            ):
                by_node.setdefault(item.node, []).append(item)
        for items in by_node.values():
            items = items[:_CANDIDATE_COUNT_MAX]
            plan = await self._match(
                contract, [ReuseCandidate(item.step, item.parameters) for item in items]
            )
            if plan is None:
                continue
            used = {step.name: items[step.candidate_index] for step in plan.reused_steps}
            origins = {
                origin.contract_id: origin for item in used.values() for origin in item.origins
            }
            if len(origins) < ORIGIN_COUNT_MAX:
                for item in used.values():
                    self._last_used[item.blob.blob_id] = environment.get_time()
                return Reuse(plan, used, tuple(origins.values()))
        return None

    @contextmanager
    def register_computation(
        self, entry: SignedContract, snapshots: Snapshots
    ) -> Iterator[Sequence[_Computation]]:
        """Announce the steps that a run will save. Yields the earlier announcements."""
        earlier = list(self._computations)
        computation = _Computation(entry, snapshots)
        if entry.contract.computation.saved_steps:
            self._computations.append(computation)
        try:
            yield earlier
        finally:
            computation.finished.set()
            if computation in self._computations:
                self._computations.remove(computation)

    async def wait_for_shared_step(
        self, contract: Contract, snapshots: Snapshots, earlier: Sequence[_Computation]
    ) -> None:
        """Wait for the first earlier run that is computing a step that `contract` could reuse."""
        for computation in earlier:
            other, origins = computation.entry.contract, (_create_origin(computation.entry),)
            try:
                plan = (await self._plans.get_plan(computation.entry.contract_id, other)).plan
            except InvalidContractError:  # That run is refused
                continue
            candidates = [
                ReuseCandidate(step, other.parameters)
                for step in plan.steps
                if _Source(step.tables, other.owners, computation.snapshots, origins).is_usable(
                    contract, snapshots
                )
            ]
            if await self._match(contract, candidates) is not None:
                await computation.finished.wait()
                return

    def create_records(
        self,
        entry: SignedContract,
        snapshots: Snapshots,
        reuse: Reuse | None,
        plan: Plan,
        blobs: dict[str, Blob],
    ) -> list[Record]:
        """Return the ledger records of the steps that a job has saved."""
        contract, environment = entry.contract, self._resources.environment
        if contract.reuse is None:
            return []
        sources = list(reuse.saved_steps.values()) if reuse else []
        # A derived step neither outlives nor escapes the terms of its sources.
        expires_at = min(
            [environment.get_time() + contract.reuse.retention_seconds]
            + [source.expires_at for source in sources]
        )
        origins = (*(reuse.origins if reuse else ()), _create_origin(entry))
        return [
            self._resources.create_record(
                get_saved_step_key(blobs[step.name].blob_id),
                SavedStep(
                    blob=blobs[step.name],
                    label=step.label,
                    contract_id=entry.contract_id,
                    approvers=contract.approvers,
                    snapshots=snapshots,
                    origins=origins,
                    expires_at=expires_at,
                    node=environment.node,
                    boot_id=environment.boot_id,
                    owners=contract.owners,
                    step=step,
                    parameters=contract.parameters,
                ),
                group=SAVED_STEP_GROUP,
            )
            for step in plan.steps
        ]

    def select_evictions(self) -> list[SavedStep]:
        """Return this node's saved steps that are lost, expired or over the quota."""
        environment = self._resources.environment
        own = [item for item in self.list_saved_steps() if item.node == environment.node]
        now = environment.get_time()
        self._last_used = {
            item.blob.blob_id: self._last_used.get(item.blob.blob_id, now) for item in own
        }
        own.sort(key=lambda item: self._last_used[item.blob.blob_id], reverse=True)
        evictions, kept_bytes = [], 0
        for item in own:
            if (
                item.boot_id != environment.boot_id
                or item.expires_at <= now
                or kept_bytes + item.blob.byte_count > self._quota_bytes
            ):
                evictions.append(item)
            else:
                kept_bytes += item.blob.byte_count
        return evictions

    async def _match(self, contract: Contract, candidates: list[ReuseCandidate]) -> Plan | None:
        if not candidates:
            return None
        return await self._resources.engine.create_reuse_plan(
            ReuseRequest(contract.computation, contract.parameters, tuple(candidates))
        )
