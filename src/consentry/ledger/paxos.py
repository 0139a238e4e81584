"""The proposer of single-decree Fast Paxos, whose fast quorum is all replicas.

A smaller fast quorum would be ambiguous after disk rollbacks: see journal/ledger.md.
"""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence

from msgspec.structs import replace

from consentry.ledger.backoff import wait_before_retry
from consentry.ledger.interface import Record
from consentry.ledger.messages import (
    FAST_BALLOT,
    Accept,
    Append,
    Outcome,
    Prepare,
    Promise,
    Register,
    Rejection,
)
from consentry.ledger.quorum import Quorum
from consentry.ledger.rounds import Failure, Round, RoundResult, create_unavailable_error
from consentry.ledger.store import Store
from consentry.model.environment import Environment
from consentry.model.errors import UnavailableError

# A vote that has not been followed by its record for this long has lost its coordinator.
ABANDONED_SECONDS = 3.0


def merge_registers(registers: Iterable[Register]) -> Register:
    """Return the highest promise, with the most frequent proposal of the highest ballot.

    Only `FAST_BALLOT` can have several proposals. If one of them was chosen, every replica that
    was not rolled back holds it, and those are a majority.
    """
    registers = list(registers)
    votes = Counter(replace(item, promised=FAST_BALLOT) for item in registers if item.proposal)
    winner = max(votes, key=lambda vote: (vote.accepted, votes[vote]), default=Register())
    return replace(winner, promised=max(register.promised for register in registers))


class Proposer:
    def __init__(
        self,
        environment: Environment,
        quorum: Quorum,
        store: Store,
        append: Callable[[Sequence[Record]], Awaitable[None]],
    ) -> None:
        self._environment = environment
        self._quorum = quorum
        self._store = store
        self._append = append
        self._counter = itertools.count()

    async def decide(self, proposals: Sequence[Record], appends: Sequence[Record]) -> list[Record]:
        chosen = {
            record.key: record for record in self._store.get_records([p.key for p in proposals])
        }
        undecided = [proposal for proposal in proposals if proposal.key not in chosen]
        are_appends_stored = not appends
        if undecided and self._quorum.are_all_peers_responsive():
            append_round, rounds = self._start_fast_rounds(undecided, appends)
            if append_round is not None:
                are_appends_stored = isinstance(await append_round.future, list)
            for proposal, round_ in zip(undecided, rounds, strict=True):
                if (record := self._learn_result(proposal, await round_.future)) is not None:
                    chosen[record.key] = record
            undecided = [proposal for proposal in undecided if proposal.key not in chosen]
        if not are_appends_stored:
            await self._append(appends)
        if undecided:
            for record in await asyncio.gather(*map(self._run_classic_rounds, undecided)):
                chosen[record.key] = record
        return [chosen[proposal.key] for proposal in proposals]

    async def complete_abandoned_decisions(self) -> None:
        """Finish decisions whose coordinator failed, so that every chosen record is stored."""
        store = self._store
        while True:
            store.may_have_registers.clear()
            keys = [key for key, register in store.registers.items() if register.proposal]
            if not keys:
                await store.may_have_registers.wait()
                continue
            await asyncio.sleep(ABANDONED_SECONDS * self._environment.random.uniform(1, 2))
            for key in keys:
                register = store.registers.get(key)
                if register is not None and register.proposal is not None:
                    with contextlib.suppress(UnavailableError):
                        await self._append(store.get_records(register.dependency_keys))
                        await self._run_classic_rounds(register.proposal)

    def _start_fast_rounds(
        self, proposals: list[Record], appends: Sequence[Record]
    ) -> tuple[Round | None, list[Round]]:
        start_write = self._quorum.start_write
        append_round = start_write(Append(list(appends)), needs_all=True) if appends else None
        keys = tuple([record.key for record in appends])
        operations = [Accept(proposal, FAST_BALLOT, keys) for proposal in proposals]
        return append_round, [start_write(operation, needs_all=True) for operation in operations]

    async def _run_classic_rounds(self, own_proposal: Record) -> Record:
        """Return the chosen record. The dependencies of `own_proposal` are on a majority."""
        round_number = 1
        retry_count = 0
        while True:
            ballot = (round_number, self._environment.boot_id, next(self._counter))
            proposal = own_proposal
            result = await self._quorum.start_write(Prepare(proposal.key, ballot)).future
            if isinstance(result, list):
                proposal = await self._adopt_proposal(result, own_proposal)
                result = await self._quorum.start_write(Accept(proposal, ballot)).future
            if (chosen := self._learn_result(proposal, result)) is not None:
                return chosen
            if result is Failure.UNAVAILABLE:
                raise create_unavailable_error()
            if isinstance(result, Rejection):
                round_number = max(round_number, result.promised[0]) + 1
            cause = f"contention for key {proposal.key!r}"
            await wait_before_retry(self._environment, retry_count, cause)
            retry_count += 1

    async def _adopt_proposal(self, outcomes: list[Outcome], own_proposal: Record) -> Record:
        """Return the proposal that a quorum's promises allow, with its dependencies stored."""
        promises = [outcome for outcome in outcomes if isinstance(outcome, Promise)]
        proposal = merge_registers(promise.register for promise in promises).proposal
        if proposal is None or proposal == own_proposal:
            return own_proposal
        dependencies = next(p.dependencies for p in promises if p.register.proposal == proposal)
        await self._append(dependencies)
        return proposal

    def _learn_result(self, proposal: Record, result: RoundResult) -> Record | None:
        """Return the chosen record, if the `result` of an accept round for `proposal` shows it."""
        if isinstance(result, list):
            chosen = proposal
        elif isinstance(result, Rejection) and result.records:
            chosen = result.records[0]
        else:
            return None
        self._quorum.distribute_copies((chosen,))
        return chosen
