"""Scenarios in which an owner purges a snapshot, and the mutations that they detect.

The fake tables keep their parts, as a scan does that has already opened the files.
"""

from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import OWNERS
from tests.support.simulator.mutation import Edit

OWNER = OWNERS[0]


async def purge_during_execution(seed):
    """The purge races with permits and streams, while one node that takes part is disturbed."""
    async with start_workload(seed, OWNERS[: seed % 3], has_stages=seed % 4 == 3) as workload:
        random, purges = workload.random, []

        def start_purge(machines):
            workload.disturb(machines)
            purges.append(workload.start(workload.purge_table(OWNER, TABLES[0])))

        workload.add_trigger(
            random.choice(["Approval", "Permit", "send"]), random.randint(1, 2), start_purge
        )
        await workload.run_analysis(workload.create_draft(TABLES))
        await purges[0]
        analyst = await workload.run_analysis(workload.create_draft(TABLES))
        assert analyst.status.state == "ready"


PURGE_SCENARIOS = (purge_during_execution,)

MUTATIONS = group_mutations(
    purge_during_execution,
    purge_closes_no_permit=[
        Edit(
            "consent.invalidation.dependents:DependentPermits.select_permits",
            "self._may_read(item.attempt, invalidated)",
            "False",
        )
    ],
    permit_not_guarded_by_purge=[
        Edit("protocol.issuing:guard_permit", "map(get_purge_key, snapshot_ids)", "[]")
    ],
)
