"""Chooses how the inputs of a join meet: by hash, by a broadcast of one, or in one task."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

from consentry.ir.relations import Join
from consentry.planner.distribution.exchanges import Exchanges, Placed
from consentry.planner.distribution.keys import KeyPair, list_key_pairs
from consentry.planner.distribution.partitionings import HashKeys, join_partitionings

_BROADCAST_BYTES_MAX = 128 << 20  # Every task holds it in memory. A join without keys has no limit.
_LEFT_DIVISIBLE_KINDS = ("INNER", "LEFT", "SEMI", "ANTI", "MARK", "SINGLE")

_Inputs = Sequence[Placed]


def place_join(exchanges: Exchanges, join: Join, inputs: _Inputs) -> Placed:
    # A row of such a side has the same output, whichever other rows of that side are present.
    is_divisible = (
        join.kind in _LEFT_DIVISIBLE_KINDS,
        join.kind in ("INNER", "RIGHT") and not join.is_asof,
    )
    pairs = list_key_pairs(join)
    options: list[tuple[float, Callable[[], _Inputs]]] = [
        (sum(map(exchanges.estimate_gather, inputs)), partial(_gather_inputs, exchanges, inputs))
    ]
    for index, other in ((0, inputs[1]), (1, inputs[0])):
        is_small = not pairs or other.byte_count <= _BROADCAST_BYTES_MAX
        if is_divisible[index] and not inputs[index].is_single and is_small:
            create = partial(_broadcast_input, exchanges, inputs, 1 - index)
            options.append((exchanges.estimate_broadcast(other), create))
    if pairs:
        for placed, required in zip(inputs, _list_hash_keys(pairs), strict=True):
            exchanges.propose_hash(placed, required)
        existing = (
            item.match_pairs(pairs, index)
            for index, placed in enumerate(inputs)
            for item in placed.partitionings
        )
        for subset in (pairs, *filter(None, existing)):
            sides = list(zip(inputs, _list_hash_keys(subset), strict=True))
            cost = sum(placed.byte_count for placed, keys in sides if not placed.satisfies(keys))
            options.append((cost, partial(_repartition_inputs, exchanges, sides)))
    left, right = min(options, key=lambda option: option[0])[1]()
    probes = [
        placed
        for placed, is_allowed in zip((left, right), is_divisible, strict=True)
        if is_allowed and not placed.is_single
    ]
    return Placed(
        replace(join, inputs=(left.relation, right.relation)),
        0,
        left.is_single and right.is_single,
        join_partitionings(join, left.partitionings, right.partitionings),
        max(probes, key=lambda placed: placed.byte_count).probe if probes else None,
    )


def _list_hash_keys(pairs: Sequence[KeyPair]) -> tuple[HashKeys, HashKeys]:
    spreads_nulls = not any(pair.matches_nulls for pair in pairs)
    return (
        HashKeys(tuple(pair.left for pair in pairs), spreads_nulls),
        HashKeys(tuple(pair.right for pair in pairs), spreads_nulls),
    )


def _gather_inputs(exchanges: Exchanges, inputs: _Inputs) -> _Inputs:
    return list(map(exchanges.gather, inputs))


def _broadcast_input(exchanges: Exchanges, inputs: _Inputs, broadcast_index: int) -> _Inputs:
    return [exchanges.broadcast(p) if i == broadcast_index else p for i, p in enumerate(inputs)]


def _repartition_inputs(exchanges: Exchanges, sides: list[tuple[Placed, HashKeys]]) -> _Inputs:
    return [exchanges.repartition(placed, required) for placed, required in sides]
