"""Numbers the boots of the nodes that cast fast votes, so that their ballots only increase.

A restored backup can hold a vote that its node lost, and contradicted, in a later boot. The ballot
of the later vote is higher, so recovery prefers it. See journal/fast-quorum.md.
"""

from consentry.ledger.interface import Ledger, Record
from consentry.ledger.storage.store import Store
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import retry_while_unavailable
from consentry.wire.records import get_sequence_key, get_sequence_number

GENERATION_PREFIX = "generation/"


def _get_prefix(node_index: int) -> str:
    return f"{GENERATION_PREFIX}{node_index}/"


def read_generations(store: Store, voter_count: int) -> tuple[int, ...]:
    """Return the latest generation of each voter that the local replica knows, or 0."""
    records = [store.get_last_record(_get_prefix(index)) for index in range(voter_count)]
    return tuple(get_sequence_number(record.key) if record else 0 for record in records)


async def claim_generation(environment: Environment, ledger: Ledger) -> int:
    """Return a number above that of every earlier boot of this node that has cast a fast vote."""
    prefix = _get_prefix(environment.node.index)

    async def append_successor() -> int:
        last = (await ledger.read_last([prefix])).get(prefix)
        generation = get_sequence_number(last.key) + 1 if last else 1
        await ledger.append([Record(get_sequence_key(prefix, generation), b"", 0.0)])
        return generation

    return await retry_while_unavailable(environment.random, append_successor)
