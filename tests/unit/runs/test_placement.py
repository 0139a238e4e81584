"""Which escrows a driver probes, and which it chooses."""

import asyncio
from types import SimpleNamespace

import pytest

from consentry.escrow.messages import Level, Offer
from consentry.runs import placement
from consentry.runs.escrow_levels import EscrowLevels

ESCROWS = ["first", "second", "third", "fourth"]


@pytest.mark.parametrize(
    ("levels", "chosen_index"),
    [
        ([Level.LIGHT], 0),
        ([Level.FULL, Level.BUSY], 1),
        ([Level.SATURATED, Level.FULL], 1),
        ([Level.SATURATED, Level.SATURATED, Level.FULL], 2),
        ([Level.SATURATED] * 3, 0),
    ],
)
def test_driver_probes_until_a_machine_has_spare_cpu_time(monkeypatch, levels, chosen_index):
    probed = []

    async def probe_escrow(resources, outages, escrow, probe):
        probed.append(escrow)
        return Offer(levels[len(probed) - 1], 0)

    monkeypatch.setattr(placement, "_probe_escrow", probe_escrow)
    entry = SimpleNamespace(contract_id="id", contract=SimpleNamespace(approvers=(), reuse=None))
    chosen = asyncio.run(
        placement.place_run(None, EscrowLevels(), None, entry, ESCROWS, "bank_01.run", False)
    )
    assert probed[0] == "first"
    assert len(set(probed)) == len(levels)
    assert chosen.node.member == probed[chosen_index]
