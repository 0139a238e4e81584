"""The proposer of single-decree Fast Paxos, with one fast quorum: the lowest-numbered majority.

Every majority includes a member of it, so a classic round finds any value that a fast one chose.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable, Sequence

from msgspec.structs import replace

from consentry.ledger.interface import Record
from consentry.ledger.messages import (
    FAST_ROUND_NUMBER,
    Accept,
    Append,
    Outcome,
    Prepare,
    Promise,
    Register,
    Rejection,
)
from consentry.ledger.replication.generations import read_generations
from consentry.ledger.replication.quorum import Quorum
from consentry.ledger.replication.rounds import (
    ATTEMPT_COUNT_MAX,
    Failure,
    Round,
    RoundResult,
    create_backoff,
    create_unavailable_error,
)
from consentry.ledger.storage.store import Store
from consentry.model.errors import UnavailableError
from consentry.runtime.environment import Environment

# A vote that has not been followed by its record for this long has lost its coordinator.
ABANDONED_SECONDS = 3.0
# A proposer waits this many rounds for a competing proposer, however slow the disks are.
CONTENTION_ROUND_COUNT = 5
# One lost message makes a round slow too, so the limit of that wait starts low and doubles.
_FIRST_CONTENTION_WAIT_SECONDS_MAX = 1.0
CONTENTION_WAIT_SECONDS_MAX = 15.0
_CONTENTION_POLL_SECONDS = 0.02


def merge_registers(registers: Iterable[Register]) -> Register:
    """Return the highest promise, with a proposal of the highest ballot.

    Only a fast ballot can have several proposals, and then it has chosen none of them.
    """
    registers = list(registers)
    votes = [register for register in registers if register.proposal is not None]
    winner = max(votes, key=lambda vote: vote.accepted, default=Register())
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
        self._active_keys: list[str] = []  # Of the calls of `decide` that are running
        self._generations = (0,) * quorum.majority

    def refresh_generations(self) -> None:
        self._generations = read_generations(self._store, self._quorum.majority)

    async def decide(self, proposals: Sequence[Record], appends: Sequence[Record]) -> list[Record]:
        self._active_keys += (proposal.key for proposal in proposals)
        try:
            return await self._run_rounds(proposals, appends)
        finally:
            for proposal in proposals:
                self._active_keys.remove(proposal.key)

    async def _run_rounds(
        self, proposals: Sequence[Record], appends: Sequence[Record]
    ) -> list[Record]:
        chosen = {
            record.key: record for record in self._store.get_records([p.key for p in proposals])
        }
        undecided = [proposal for proposal in proposals if proposal.key not in chosen]
        are_appends_stored = not appends
        if undecided and self._quorum.are_fast_voters_responsive():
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
            results = (self._run_classic_rounds(item.key, item) for item in undecided)
            for record in filter(None, await asyncio.gather(*results)):
                chosen[record.key] = record
        return [chosen[proposal.key] for proposal in proposals]

    async def find_chosen_record(self, key: str) -> Record | None:
        """Return the record that is chosen for `key`. This proposes none, but may complete one."""
        return self._store.get_record(key) or await self._run_classic_rounds(key, None)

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
                if key not in self._active_keys:
                    with contextlib.suppress(UnavailableError):
                        await self._complete_decision(key)

    async def complete_decisions(self, prefix: str) -> None:
        for key in [key for key in self._store.registers if key.startswith(prefix)]:
            if (record := await self._complete_decision(key)) is not None:
                await self._append([record])

    async def _complete_decision(self, key: str) -> Record | None:
        """Return the chosen record, or None if this replica holds no vote for `key`."""
        register = self._store.registers.get(key)
        if register is None or register.proposal is None:
            return None
        await self._append(self._store.get_records(register.dependency_keys))
        return await self._run_classic_rounds(key, register.proposal)

    def _start_fast_rounds(
        self, proposals: list[Record], appends: Sequence[Record]
    ) -> tuple[Round | None, list[Round]]:
        start_write = self._quorum.start_write
        append_round = start_write(Append(list(appends))) if appends else None
        keys = tuple([record.key for record in appends])
        generations = self._generations
        ballot = (FAST_ROUND_NUMBER, "", sum(generations))
        operations = [Accept(proposal, ballot, keys, generations) for proposal in proposals]
        return append_round, [start_write(operation) for operation in operations]

    async def _run_classic_rounds(self, key: str, own_proposal: Record | None) -> Record | None:
        """Return the chosen record, or None if there is neither a vote nor `own_proposal`.

        The dependencies of `own_proposal` are on a majority.
        """
        round_number, get_time = 1, asyncio.get_running_loop().time
        backoff = create_backoff(self._environment.random)
        wait_seconds_max = _FIRST_CONTENTION_WAIT_SECONDS_MAX
        for _ in range(ATTEMPT_COUNT_MAX):
            ballot = (round_number, self._environment.boot_id, next(self._counter))
            proposal, started_at = own_proposal, get_time()
            result = await self._quorum.start_write(Prepare(key, ballot)).future
            if isinstance(result, list):
                if (proposal := await self._adopt_proposal(result, own_proposal)) is None:
                    return None
                result = await self._quorum.start_write(Accept(proposal, ballot)).future
            if (chosen := self._learn_result(proposal, result)) is not None:
                return chosen
            if isinstance(result, Failure) and result is not Failure.INCONCLUSIVE:
                raise create_unavailable_error(result)
            if isinstance(result, Rejection):
                round_number = max(round_number, result.promised[0]) + 1
                seconds = get_time() - started_at
                if chosen := await self._wait_for_competing_proposer(
                    key, seconds, wait_seconds_max
                ):
                    return chosen
                wait_seconds_max = min(2 * wait_seconds_max, CONTENTION_WAIT_SECONDS_MAX)
            await backoff.sleep()
        raise UnavailableError(f"no value was chosen for key {key!r} in {ATTEMPT_COUNT_MAX} rounds")

    async def _wait_for_competing_proposer(
        self, key: str, round_seconds: float, wait_seconds_max: float
    ) -> Record | None:
        """Return the chosen record, or None if the competing proposer has not finished in time."""
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + min(CONTENTION_ROUND_COUNT * round_seconds, wait_seconds_max)
        while (record := self._store.get_record(key)) is None and get_time() < deadline:
            await asyncio.sleep(min(round_seconds, _CONTENTION_POLL_SECONDS))
        return record

    async def _adopt_proposal(
        self, outcomes: list[Outcome], own_proposal: Record | None
    ) -> Record | None:
        """Return the proposal that a quorum's promises allow, with its dependencies stored."""
        promises = [outcome for outcome in outcomes if isinstance(outcome, Promise)]
        proposal = merge_registers(promise.register for promise in promises).proposal
        if proposal is None or proposal == own_proposal:
            return own_proposal
        dependencies = next(p.dependencies for p in promises if p.register.proposal == proposal)
        await self._append(dependencies)
        return proposal

    def _learn_result(self, proposal: Record | None, result: RoundResult) -> Record | None:
        """Return the chosen record, if the `result` of an accept round for `proposal` shows it."""
        if isinstance(result, list) and proposal is not None:
            chosen = proposal
        elif isinstance(result, Rejection) and result.records:
            chosen = result.records[0]
        else:
            return None
        self._quorum.distribute_copies((chosen,))
        return chosen
