"""The proposer of single-decree Fast Paxos, whose fast quorum is all replicas.

A smaller fast quorum would be ambiguous after disk rollbacks: see journal/ledger.md.
"""

import itertools
from collections import Counter
from collections.abc import Iterable

from consentry.ledger.backoff import wait_before_retry
from consentry.ledger.interface import Record
from consentry.ledger.messages import FAST_BALLOT, Accept, Prepare, Promise, Register, Rejection
from consentry.ledger.quorum import Quorum
from consentry.ledger.rounds import Failure, Round, RoundResult, create_unavailable_error
from consentry.model.environment import Environment


def merge_registers(registers: Iterable[Register]) -> Register:
    """Return the highest promise, with the most frequent proposal of the highest ballot.

    Only `FAST_BALLOT` can have several proposals. If one of them was chosen, every replica that
    was not rolled back holds it, and those are a majority.
    """
    registers = list(registers)
    promised = max(register.promised for register in registers)
    votes = Counter((item.accepted, item.proposal) for item in registers if item.proposal)
    if not votes:
        return Register(promised)
    accepted, proposal = max(votes, key=lambda vote: (vote[0], votes[vote]))
    return Register(promised, accepted, proposal)


class Proposer:
    def __init__(self, environment: Environment, quorum: Quorum) -> None:
        self._environment = environment
        self._quorum = quorum
        self._counter = itertools.count()

    def start_fast_round(self, proposal: Record) -> Round:
        return self._quorum.start_write(Accept(proposal, FAST_BALLOT), needs_all=True)

    def learn_result(self, proposal: Record, result: RoundResult) -> Record | None:
        """Return the chosen record, if the `result` of an accept round for `proposal` shows it."""
        if isinstance(result, list):
            chosen = proposal
        elif isinstance(result, Rejection) and result.records:
            chosen = result.records[0]
        else:
            return None
        self._quorum.distribute_copies((chosen,))
        return chosen

    async def run_classic_rounds(self, own_proposal: Record) -> Record:
        round_number = 1
        retry_count = 0
        while True:
            ballot = (round_number, self._environment.boot_id, next(self._counter))
            proposal = own_proposal
            result = await self._quorum.start_write(Prepare(proposal.key, ballot)).future
            if isinstance(result, list):
                promises = [item.register for item in result if isinstance(item, Promise)]
                proposal = merge_registers(promises).proposal or own_proposal
                result = await self._quorum.start_write(Accept(proposal, ballot)).future
            if (chosen := self.learn_result(proposal, result)) is not None:
                return chosen
            if result is Failure.UNAVAILABLE:
                raise create_unavailable_error()
            if isinstance(result, Rejection):
                round_number = max(round_number, result.promised[0]) + 1
            await wait_before_retry(
                self._environment, retry_count, f"contention for key {proposal.key!r}"
            )
            retry_count += 1
