"""The lifecycle of one execution attempt: its workspace, its permits and its end."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.messages import ReleaseRequest
from consentry.consent.permits.attempts import Attempts, HeldAttempt
from consentry.consent.resources.data import EngineResources
from consentry.contracts.tokens import list_token_indexes
from consentry.escrow.messages import EXECUTION_TIMEOUT_SECONDS, ExecuteRun
from consentry.escrow.store.retained_inputs import ReleasePull, RetainedInputs
from consentry.ir.plan import ContainedPlan
from consentry.model.errors import UnavailableError
from consentry.protocol.constraints import (
    Constraints,
    check_observer_conditions,
    merge_constraints,
)
from consentry.protocol.releasing import check_plan_ids
from consentry.runtime.tasks import gather_or_cancel
from consentry.wire.consent import Snapshots
from consentry.wire.contract import Conditions
from consentry.workers.interface import StagedStream, Workspace

ResultT = TypeVar("ResultT")


class AttemptStoppedError(UnavailableError):
    """The attempt ended without a result, and the driver must ask the approvers again."""


@dataclass(frozen=True, slots=True)
class Execution:
    """An attempt that holds the permits of all approvers."""

    entry: SignedContract
    held: HeldAttempt
    workspace: Workspace
    plan: ContainedPlan  # Stages and reuse are variants of it, over the same fragments
    constraints: Constraints
    retained: RetainedInputs

    async def pull_release(
        self, owner: str, request: ReleaseRequest, pull: ReleasePull
    ) -> StagedStream:
        """Return the rows of `pull(request)`, of which retained inputs may supply some."""
        return await self.retained.pull_stream(self, owner, request, pull)

    @property
    def conditions(self) -> Conditions:
        return self.constraints.conditions

    @property
    def snapshots(self) -> Snapshots:
        contract = self.entry.contract
        return self.held.get_snapshots(
            contract.approvers if contract.attached_runs else contract.owners
        )


class AttemptRunner:
    def __init__(
        self,
        resources: EngineResources,
        contracts: Contracts,
        attempts: Attempts,
        retained: RetainedInputs,
    ) -> None:
        self._retained = retained
        self._resources = resources
        self._contracts = contracts
        self._attempts = attempts

    async def run_attempt(
        self,
        entry: SignedContract,
        request: ExecuteRun,
        operation: Callable[[Execution], Awaitable[ResultT]],
        *,
        origin_ids: Sequence[str] = (),
    ) -> ResultT:
        """Run `operation` under fresh permits, then wipe its workspace and return the permits."""
        resources = self._resources
        await resources.hold.check_not_held()
        workspace = resources.engine.create_workspace()

        async def execute() -> ResultT:
            permits = (
                self._attempts.acquire_permits(held)
                if request.delegation is None
                else self._attempts.propose_attempt(held, entry.signed, request.delegation)
            )
            get_plan = partial(self._contracts.plans.get_plan, entry.contract_id, entry.contract)
            await gather_or_cancel([permits, get_plan()])
            plan, constraints = await get_plan(), merge_constraints(entry.contract, held.permits)
            check_plan_ids(resources.member, plan, held.permits)
            # P1: a statement that read tokens could hold although it fails on the clear values.
            token_indexes = list_token_indexes(entry.contract)
            columns = entry.contract.flows.queries[0].columns if token_indexes else None
            post = constraints.conditions.post
            await resources.engine.check_postconditions(post, columns, token_indexes)
            await self._attempts.confirm_preconditions(held, EXECUTION_TIMEOUT_SECONDS)
            omitted = (name for grant in held.grants.values() for name in grant.omitted_members)
            constraints = merge_constraints(entry.contract, held.permits, omitted)  # Now final
            check_observer_conditions(entry.contract, held.permits)
            return await operation(
                Execution(entry, held, workspace, plan, constraints, self._retained)
            )

        async def stop_attempt() -> None:
            task.cancel()
            self._attempts.discard_outcomes(held)
            await workspace.stop()  # A worker has no network, so its exit need not be awaited.

        async def end_attempt() -> None:
            task.cancel()
            await workspace.close()
            self._attempts.discard_outcomes(held)
            self._attempts.remove_attempt(held)
            self._attempts.return_permits(held.attempt_id, held.list_variants())

        held = self._attempts.register_attempt(
            [request.get_first_node(name) for name in entry.contract.approvers],
            stop_attempt,
            kind="execution",
            contract_id=entry.contract_id,
            run_id=request.run_id,
            slot=request.slot,
            escrow=resources.member,
            origin_ids=(*entry.contract.attached_origin_ids, *origin_ids),
            snapshots=request.snapshots,
        )
        task = resources.tasks.start(execute())
        try:
            await asyncio.wait([task])
            if task.cancelled():
                raise AttemptStoppedError(f"attempt {held.attempt_id} was stopped")
            return task.result()
        finally:
            resources.tasks.start(end_attempt())
