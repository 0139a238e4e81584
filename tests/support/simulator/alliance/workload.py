"""Random analyses, and the revocations and policy changes that race with them."""

import asyncio
from dataclasses import replace
from functools import partial

from consentry.contracts.table_rules import TableChange
from consentry.wire.consent import Scope
from consentry.wire.contract import Conditions, ContractDraft, Function, ReuseDraft
from consentry.wire.storage import TableInfo
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.consents import RULE_NAME, PolicyTerms
from tests.support.simulator.alliance.data import FAILING_FUNCTION, TABLES
from tests.support.simulator.alliance.planner import create_sql
from tests.support.simulator.alliance.users import Analyst, Officer
from tests.support.simulator.loop import NO_PROCESS

REQUESTER, OWNERS, ESCROW = "requester", ("owner_1", "owner_2"), "escrow"
MEMBERS = (REQUESTER, *OWNERS, ESCROW)
INITIAL_POLICY = PolicyTerms(("fraud", "audit"), MEMBERS)
RETAINING_POLICY = replace(INITIAL_POLICY, retaining_escrows=(ESCROW,))
_FUNCTION = Function("train", "def train(context): return context.read('rows')")
_RACE_EVENTS = ("Approval", "Permit", "send", "batch", "keys", "compute", "read", "write")


class Workload:
    def __init__(self, world):
        self.world = world
        self.random = world.random
        self.officers = {member: Officer(world, member) for member in MEMBERS}
        self.analysts = []
        self.tasks = []
        self.is_stopped = False
        self.may_reject = True
        self.row_limits = (None, None, 5)  # An officer's approval adds one of these
        self._triggers = []  # [event name, remaining count, action]
        self._draft_count = 0
        world.event_listeners.append(self._handle_event)

    async def set_up(self):
        await self.world.boot_all()
        await asyncio.gather(
            *[item.apply_policy(INITIAL_POLICY) for item in self.officers.values()]
        )

    def start(self, coroutine):
        """Run a user's action outside the node processes. The schedule waits for it."""
        task = self.world.loop.create_task(coroutine, context=NO_PROCESS.copy())
        self.tasks.append(task)
        return task

    def add_trigger(self, event, count, action):
        """Call `action(machines)` at the `count`-th event named `event`."""
        self._triggers.append([event, count, action])

    def create_draft(self, tables=TABLES[:1], row_count=3, **fields):
        # The parameter lets the checker attribute a job to its contract.
        self._draft_count += 1
        sql = create_sql(tables, row_count)
        query = {"inputs": {"rows": sql}} if fields.get("function") else {"sql": sql}
        defaults = {"purpose": "fraud", "owners": OWNERS, "escrows": (ESCROW,)}
        return ContractDraft(parameters={"number": self._draft_count}, **query, **defaults | fields)

    def create_key_draft(self, **fields):
        return self.create_draft(TABLES, share_join_keys=(f"{TABLES[1]}.account_id",), **fields)

    def start_random_actions(self):
        random = self.random
        is_reusing = random.random() < 0.5
        self.start(
            self._run_analyses(
                random.randint(2, 4) if is_reusing else random.randint(1, 2), is_reusing
            )
        )
        for _ in range(random.choice([0, 1, 1, 2, 3])):
            action = random.choice(
                [self._revoke] * 4
                + [self._change_policy, self.load_table, self._purge_random_table]
            )
            count = 1 + int(random.expovariate(0.15 if is_reusing else 0.4))
            self.add_trigger(random.choice(_RACE_EVENTS), count, action)

    async def run_analysis(self, draft, fetch_count=1):
        analyst = Analyst(self.world, REQUESTER)
        self.analysts.append(analyst)
        copy_count = self.random.choice([1, 1, 2])  # A hedged submission starts two drivers.
        await asyncio.gather(*[analyst.submit(draft) for _ in range(copy_count)])
        if fetch_count and self.random.random() < 0.5:  # It overlaps the run's commit.
            self.start(analyst.fetch_result(REQUESTER))
        await self.follow_run(analyst, fetch_count)
        return analyst

    async def repeat_run(self, contract_id):
        self.world.counts["repeated runs"] += 1
        analyst = Analyst(self.world, REQUESTER)
        self.analysts.append(analyst)
        await analyst.start_run(contract_id)
        await self.follow_run(analyst, 1)

    async def follow_run(self, analyst, fetch_count):
        contract_id = analyst.status.contract_id
        contract = self.world.checker.contracts[contract_id]
        wait_seconds = 0.2
        while not analyst.status.is_finished:
            await analyst.refresh_status(wait_seconds)
            wait_seconds = min(2 * wait_seconds, 3.0)
            for member in analyst.status.waiting_for:
                officer = self.officers[member]
                if (
                    member in contract.approvers
                    and await officer.get_state(contract_id) == "pending"
                ):
                    self._review(officer, contract_id)
        self.world.counts[f"runs {analyst.status.reason or 'ready'}"] += 1
        for index in range(fetch_count if analyst.status.state == "ready" else 0):
            await asyncio.sleep(index * self.random.random())
            await analyst.fetch_result(self.random.choice(contract.recipient_members))

    def _review(self, officer, contract_id):
        draw = self.random.random() if self.may_reject else 0.0
        if draw < 0.9:
            self.start(officer.approve(contract_id, self.random.choice(self.row_limits)))
        if draw > 0.8:
            self.start(officer.reject(contract_id))

    async def _run_analyses(self, count, is_reusing):
        random = self.random
        shared = {
            "owners": random.choice([OWNERS, OWNERS, (REQUESTER, OWNERS[0])]),
            "escrows": random.choice(
                [(ESCROW,), (ESCROW,), (ESCROW, OWNERS[0]), (ESCROW, REQUESTER)]
            ),
        }
        for index in range(count):
            draft = self._draw_draft(shared, is_reusing, index)
            task = self.start(self._run_random_analysis(draft))
            await asyncio.wait([task], timeout=random.choice([0.01, 0.3, 3.0, 3.0]))

    def _draw_draft(self, shared, is_reusing, index):
        """Each term differs rarely, so that later contracts can often reuse earlier ones."""

        def vary(usual, *unusual):
            return self.random.choice(unusual) if self.random.random() < 0.12 else usual

        reuse = ReuseDraft(
            ("joined",),
            vary("1h", "1s"),
            vary((), ("fraud", "audit")),
            vary((), (REQUESTER, OWNERS[1])),
        )
        create_draft = partial(
            self.create_draft,
            TABLES[: 1 + (index > 0 and self.random.random() < 0.6)],
            reuse=reuse if is_reusing and self.random.random() < 0.8 else None,
        )
        return (self.create_key_draft if self.random.random() < 0.15 else create_draft)(
            row_count=vary(3, 10),
            purpose=vary("fraud", "audit", "research"),
            owners=vary(shared["owners"], OWNERS[:1]),
            escrows=shared["escrows"],
            approvers=vary((), (ESCROW,)),
            recipients=vary((), (REQUESTER, OWNERS[1])),
            valid_for=vary("24h", "1s", "5s"),
            max_runs=vary(1, 2),
            function=vary(None, _FUNCTION, _FUNCTION, FAILING_FUNCTION),
            conditions=vary(Conditions(), Conditions(max_result_rows=5)),
        )

    async def _run_random_analysis(self, draft):
        random = self.random
        if random.random() < 0.08:
            self.add_trigger(random.choice(_RACE_EVENTS), 1, self.cancel_run)
        analyst = await self.run_analysis(draft, random.choice([1, 1, 2]))
        if draft.max_runs > 1 or random.random() < 0.1:
            for _ in range(random.randint(1, 2)):
                self.start(self.repeat_run(analyst.status.contract_id))

    def _handle_event(self, name, machines):
        for trigger in self._triggers:
            if trigger[0] == name:
                trigger[1] -= 1
                if trigger[1] == 0 and not self.is_stopped:
                    trigger[2](machines)

    def disturb(self, machines):
        """Pause or cut off a node that is between its permit and its next send."""
        machine, loop = self.random.choice(machines), self.world.loop
        seconds = self.random.choice([0.3, 1.0, 3.0])
        draw = self.random.random()
        if draw < 0.5:
            machine.pause()
            loop.call_later(seconds, machine.resume, context=NO_PROCESS)
        elif draw < 0.7:
            others = self.world.list_machines(self.random.choice(MEMBERS))
            links = [(item.node, machine.node) for item in others if item is not machine]
            self.world.network.cut_links.update(links)
            self.world.network.report_change()
            heal = self.world.network.cut_links.difference_update
            loop.call_later(seconds, heal, links, context=NO_PROCESS)

    def _revoke(self, machines):
        random = self.random
        contract_id, contract = random.choice(list(self.world.checker.contracts.items()))
        member = random.choice(contract.approvers)
        scope = random.choice(
            [
                Scope("contract", contract_id),
                Scope("contract", contract_id),
                Scope("purpose", contract.purpose),
                Scope("table", TABLES[0]),
                Scope("counterparty", random.choice([name for name in MEMBERS if name != member])),
                Scope("escrow", contract.escrows[0]),
                Scope("rule", RULE_NAME),
                Scope("retention", TABLES[0]),
            ]
        )
        self.disturb(machines)
        self.start(self._revoke_and_follow_up(self.officers[member], scope))

    async def _revoke_and_follow_up(self, officer, scope):
        generation = await officer.revoke(scope)
        if self.random.random() < 0.4:
            await officer.reinstate(scope, generation)
            if self.random.random() < 0.4:
                await officer.apply_policy(INITIAL_POLICY)  # Forces a re-evaluation
        self._fetch_again()

    def _change_policy(self, machines):
        changes = [{"purposes": ("audit",)}, {"max_result_rows": 5}, {"max_result_rows": 100}]
        changes.append({"trusted_escrows": (REQUESTER, *OWNERS)})
        terms = replace(INITIAL_POLICY, **self.random.choice(changes))

        async def apply_policy(officer):
            await officer.apply_policy(terms)
            self._fetch_again()
            if self.random.random() < 0.4:
                await asyncio.sleep(self.random.random())
                await officer.apply_policy(INITIAL_POLICY)
                self._fetch_again()

        self.disturb(machines)
        self.start(apply_policy(self.officers[self.random.choice(MEMBERS[:3])]))

    def _fetch_again(self):
        for analyst in self.analysts:
            if analyst.status is not None and analyst.status.state == "ready":
                self.start(analyst.fetch_result(REQUESTER))

    def load_table(self, machines):
        storage = self.world.storages[self.random.choice(OWNERS)]
        storage.snapshot_numbers[self.random.choice(TABLES)] += 1

    async def purge_table(self, owner, table, timeout_seconds=10.0):
        """Return once the owner reports that no attempt reads the table's current snapshot."""
        world, numbers = self.world, self.world.storages[owner].snapshot_numbers
        snapshot_id = f"{table}.{numbers[table]}"
        numbers[table] += 1
        world.counts["purges"] += 1
        world.checker.purged_snapshots.add((owner, snapshot_id))
        change = TableChange(TableInfo(table, (), f"{table}.{numbers[table]}", 1, 1, 0.0, ""), 1)

        async def purge_at_node(machine):
            return await machine.services.erasures.complete_purge(change, [snapshot_id])

        while (await call_any_node(world, owner, purge_at_node, timeout_seconds)).waiting_for:
            await asyncio.sleep(0.5)
        world.checker.purge_steps[owner, snapshot_id] = world.loop.step_count

    def _purge_random_table(self, machines):
        self.disturb(machines)
        self.start(self.purge_table(self.random.choice(OWNERS), self.random.choice(TABLES)))

    def cancel_run(self, machines):
        analyst = self.random.choice(self.analysts)
        if analyst.status is not None:
            self.start(analyst.cancel())
