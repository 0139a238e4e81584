"""The plan that this member derives for a contract. Every role obtains what it runs from here."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from msgspec.structs import replace

from consentry.consent.refusals import create_unsafe_form_error
from consentry.consent.resources.data import EngineResources
from consentry.contracts.draft_checks import DraftChecks
from consentry.contracts.shapes import Shape, ShapePlan
from consentry.contracts.standing import PARENT_REFUSAL_SUFFIX
from consentry.ir.plan import ColumnUsage, ContainedPlan, FormRequest, Plan, PlanRequest
from consentry.ir.plan_digest import compute_plan_digest
from consentry.model.encoding import compute_digest, decode, encode
from consentry.model.errors import InvalidContractError, OverloadedError
from consentry.model.version import VERSION
from consentry.policy.guards import find_unmeasured_size
from consentry.protocol.containment import find_excess, find_new_uses, is_fragment_declared
from consentry.runtime.cache import LruCache
from consentry.runtime.priority import attribute_work
from consentry.wire.contract import Contract
from consentry.wire.flows import create_flows

_CACHE_SIZE = 512
_DRAFT_CACHE_BYTES = 2 << 20
_PLANS_PER_REQUESTER_MAX = 4  # At once, so that one member cannot fill the planners' queue
_RECORD_BYTES_MAX = 1 << 20  # Each node derives a larger plan itself


class Plans:
    def __init__(self, resources: EngineResources) -> None:
        self._resources = resources
        self._cache: LruCache[str, ContainedPlan] = LruCache(_CACHE_SIZE)  # By contract id
        self._drafts: LruCache[str, ShapePlan] = LruCache(_DRAFT_CACHE_BYTES)  # By record key
        self._planning_slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_PLANS_PER_REQUESTER_MAX)
        )

    async def get_plan(self, contract_id: str, contract: Contract) -> ContainedPlan:
        """Return the plan for a new run. Raises `InvalidContractError` if it exceeds the flows."""
        if (contained := self._cache.get(contract_id)) is None:
            plan = await self._derive_plan(contract)
            if excess := find_excess(contract.computation, contract.flows, plan):
                raise InvalidContractError(
                    f"the plan that {self._resources.member} derives with Consentry {VERSION} "
                    f"exceeds the contract's flows: {excess}. Submit a new contract; if this one "
                    "is new, check that all members run the same version"
                )
            names = set(plan.checked_parameters)
            if plan.tokens is not None and self._resources.member not in contract.approvers:
                names -= plan.tokens.parameters.keys()  # Each approver checks the clear values
            if checked := tuple(p for p in contract.parameters if p.name.lower() in names):
                await self._resources.engine.check_parameter_values(contract.computation, checked)
            await self.check_own_group_size(contract)
            contained = ContainedPlan(plan, compute_plan_digest(plan))
            self._cache.put(contract_id, contained)
        return contained

    async def check_own_group_size(self, contract: Contract) -> None:
        """Raise `InvalidContractError` if the contract's `min_group_size` cannot be enforced."""
        if not contract.conditions.allows_single_values:
            request = FormRequest(contract.computation, contract.parameters, (), ())
            if violation := await self._resources.engine.find_aggregation_violation(request):
                raise create_unsafe_form_error(contract.conditions, violation)
            if cause := find_unmeasured_size(contract, None, contract.conditions.min_group_size):
                # Each window has the parent's group check, so the suffix ends the schedule.
                is_window = contract.parent is not None and contract.parent.is_scheduled
                suffix = f".{PARENT_REFUSAL_SUFFIX}" if is_window else ""
                raise InvalidContractError(f"conditions: {cause}{suffix}")

    async def find_widened_table(self, contract: Contract, computation: PlanRequest) -> str | None:
        """Return a table of which this member would release less under `computation`."""
        if computation == contract.computation:
            return None
        if not (approved := contract.get_fragments(self._resources.member)):
            return None
        try:
            flows = create_flows(
                await self._derive_plan(replace(contract, computation=computation))
            )
        except InvalidContractError:
            return approved[0].table
        fragments = (await self._derive_plan(contract)).get_fragments(self._resources.member)
        widened = (item.table for item in fragments if not is_fragment_declared(flows, item))
        return next(widened, None)

    async def add_current_uses(self, contract_id: str, contract: Contract) -> Contract:
        """Return `contract` with the uses that an earlier planner missed, or else `contract`.

        A stored result may derive from such a use. If the planner now refuses the SQL, every
        released column counts as `output`.
        """
        if self._resources.member not in contract.owners:
            return contract
        with suppress(InvalidContractError):
            await self.get_plan(contract_id, contract)
            return contract
        flows = contract.flows
        try:
            added = find_new_uses(flows, await self._derive_plan(contract))
        except InvalidContractError:
            added = [
                ColumnUsage(fragment.owner, fragment.table, column, ("output",))
                for fragment in flows.fragments
                for column in fragment.source_columns
            ]
        if not added:
            return contract
        return replace(contract, flows=replace(flows, column_usage=(*flows.column_usage, *added)))

    async def plan_draft(self, request: PlanRequest) -> tuple[Plan, DraftChecks]:
        """Also check the literals. Nothing is stored, since a draft may never be proposed."""
        shape = Shape(request)
        while True:
            key = _get_record_key(shape)
            shape_plan = self._drafts.get(key) or self._read_record(key)
            if shape_plan is None or shape_plan.draft_checks_json is None:
                engine = self._resources.engine
                shape_plan = await engine.plan_shape(shape.request, has_draft_checks=True)
                self._drafts.put(key, shape_plan, len(key) + len(encode(shape_plan)))
            if shape.accept_plan(shape_plan):
                return shape.create_plan(shape_plan), shape.create_draft_checks(shape_plan)

    async def _derive_plan(self, contract: Contract) -> Plan:
        shape = Shape(contract.computation)
        while True:
            shape_plan = await self._get_shape_plan(shape, contract.requester)
            if shape.accept_plan(shape_plan):
                return shape.create_plan(shape_plan)

    async def _get_shape_plan(self, shape: Shape, requester: str) -> ShapePlan:
        """The member's other nodes receive the plan, so that they start no planner for it."""
        resources, key = self._resources, _get_record_key(shape)
        if (shape_plan := self._read_record(key)) is not None:
            return shape_plan
        if (shape_plan := self._drafts.get(key)) is None:
            async with self._planning_slots[requester]:
                with attribute_work(requester):
                    shape_plan = self._read_record(key) or await resources.engine.plan_shape(
                        shape.request, has_draft_checks=False
                    )
        record = resources.create_record(key, shape_plan)
        if len(record.value) <= _RECORD_BYTES_MAX and resources.ledger.get_local(key) is None:
            with suppress(OverloadedError):  # Without the record, a node only plans again.
                resources.charge_records([requester], [record])
                resources.ledger.publish([record])
        return shape_plan

    def _read_record(self, key: str) -> ShapePlan | None:
        record = self._resources.ledger.get_local(key)
        return None if record is None else decode(record.value, ShapePlan)


def _get_record_key(shape: Shape) -> str:
    return f"plan/{compute_digest((VERSION, shape.request))}"
