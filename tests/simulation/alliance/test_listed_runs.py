"""A run that one node lists exists at every other node."""

import asyncio

from consentry.model.encoding import decode
from consentry.wire.contract import ScheduleDraft
from consentry.wire.records import SlotRecord
from consentry.wire.runs import get_run_key
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.runner import run_simulation


def delay_run_records(ledger):
    """Lose the background copies of each run's record, and delay the submission's own append."""
    append, distribute_copies = ledger.append, ledger._quorum.distribute_copies

    def is_run(record):
        return record.key.startswith(get_run_key(""))

    async def append_late(records, *arguments, **options):
        await asyncio.sleep(0.5 * any(map(is_run, records)))
        await append(records, *arguments, **options)

    def distribute_other_copies(records, *arguments, **options):
        ledger._store.store_records(list(filter(is_run, records)))
        distribute_copies([item for item in records if not is_run(item)], *arguments, **options)

    ledger.append, ledger._quorum.distribute_copies = append_late, distribute_other_copies


def test_run_is_on_a_majority_before_any_node_has_its_slot():
    async def run_scenario():
        async with start_workload(0, (REQUESTER,)) as workload:
            machines, shares = workload.world.list_machines(REQUESTER), []

            def observe_slot(record):
                key = get_run_key(decode(record.value, SlotRecord).run_id)
                shares.append(sum(bool(m.ledger.get_local(key)) for m in machines) / len(machines))

            for machine in machines:
                machine.ledger.add_listener("slot/", observe_slot)
                delay_run_records(machine.ledger)
            draft = workload.create_draft(schedule=ScheduleDraft("1s"), max_runs=4)
            await Analyst(workload.world, REQUESTER).submit(draft)
            await asyncio.sleep(10)
            assert len(shares) >= 4
            assert min(shares) > 0.5

    run_simulation(run_scenario())
