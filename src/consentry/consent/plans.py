"""The plan that this member derives for a contract. Every role obtains what it runs from here."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from msgspec.structs import replace

from consentry.consent.refusals import create_unsafe_form_error
from consentry.consent.resources import Resources
from consentry.ir.plan import ColumnUsage, ContainedPlan, FormRequest, Plan
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import InvalidContractError, OverloadedError
from consentry.model.version import VERSION
from consentry.protocol.containment import find_excess, find_new_uses
from consentry.runtime.cache import LruCache
from consentry.runtime.priority import attribute_work
from consentry.wire.contract import Contract

_CACHE_SIZE = 512
_PLANS_PER_REQUESTER_MAX = 4  # At once, so that one member cannot fill the planners' queue
_RECORD_BYTES_MAX = 1 << 20  # Each node derives a larger plan itself


class Plans:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._cache: LruCache[str, ContainedPlan] = LruCache(_CACHE_SIZE)  # By contract id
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
            names = plan.checked_parameters
            if checked := tuple(p for p in contract.parameters if p.name.lower() in names):
                await self._resources.engine.check_parameter_values(contract.computation, checked)
            await self.check_own_group_size(contract)
            contained = ContainedPlan(plan, compute_digest(plan))
            self._cache.put(contract_id, contained)
        return contained

    async def check_own_group_size(self, contract: Contract) -> None:
        """Raise `InvalidContractError` if the contract's `min_group_size` cannot be enforced."""
        if not contract.conditions.allows_single_values:
            request = FormRequest(contract.computation, contract.parameters, (), ())
            if violation := await self._resources.engine.find_aggregation_violation(request):
                raise create_unsafe_form_error(contract.conditions, violation)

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

    async def _derive_plan(self, contract: Contract) -> Plan:
        """The member's other nodes receive the plan, so that they start no planner for it."""
        resources = self._resources
        key = f"plan/{compute_digest((VERSION, contract.computation))}"
        if (record := resources.ledger.get_local(key)) is not None:
            return decode(record.value, Plan)
        async with self._planning_slots[contract.requester]:
            with attribute_work(contract.requester):
                plan = await resources.engine.create_plan(contract.computation)
        record = resources.create_record(key, plan)
        if len(record.value) <= _RECORD_BYTES_MAX:
            with suppress(OverloadedError):  # Without the record, a node only plans again.
                resources.charge_records([contract.requester], [record])
                resources.ledger.publish([record])
        return plan
