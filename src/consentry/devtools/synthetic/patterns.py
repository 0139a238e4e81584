"""Fraud patterns that are planted among the background rows, with their ground truth."""

import random
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from decimal import Decimal
from itertools import count
from typing import Any

from consentry.devtools.synthetic.dataset import (
    ACCOUNT_ID_STRIDE,
    PERIOD_DAYS,
    PERIOD_START,
    TRANSACTION_ID_STRIDE,
    Dataset,
)

ROWS_PER_PATTERN = 100_000
PATTERN_COUNT_MIN = 2
PATTERN_COUNT_MAX = 500
MULES_PER_RING = 3
VICTIM_BANKS_PER_MULE = 3
# Planted account, customer and device indexes lie above every background index.
FIRST_PLANTED_INDEX = 900_000_000
_ESTABLISHED_AT = PERIOD_START - timedelta(days=1000)  # Only a ring's own accounts are new

Row = dict[str, Any]


@dataclass
class PlantedPatterns:
    mule_account_ids: list[int] = field(default_factory=list)
    cycles: list[list[int]] = field(default_factory=list)  # Account ids in payment order
    structuring_customer_ids: list[int] = field(default_factory=list)
    # (bank number, table) -> rows
    rows: defaultdict[tuple[int, str], list[Row]] = field(default_factory=lambda: defaultdict(list))


def plant_patterns(dataset: Dataset) -> PlantedPatterns:
    """Return mule rings, payment cycles and structured payments, in proportion to the data size."""
    planter = _Planter(dataset)
    pattern_count = sum(dataset.row_counts) // ROWS_PER_PATTERN
    for pattern_index in range(min(max(pattern_count, PATTERN_COUNT_MIN), PATTERN_COUNT_MAX)):
        for plant in (planter.plant_mule_ring, planter.plant_cycle, planter.plant_structuring):
            # The first pattern of each kind lies in the three largest banks, which the example
            # contracts name.
            bank_numbers = dataset.bank_numbers[:3] if pattern_index == 0 else dataset.bank_numbers
            plant(planter.sample_banks(bank_numbers))
    return planter.patterns


class _Planter:
    def __init__(self, dataset: Dataset) -> None:
        self.patterns = PlantedPatterns()
        self._dataset = dataset
        self._random = random.Random(dataset.seed)
        self._indexes = count(FIRST_PLANTED_INDEX)

    def sample_banks(self, bank_numbers: range) -> list[int]:
        """Return 3 to 5 banks, weighted by size, and distinct if `bank_numbers` has that many."""
        weights = self._dataset.bank_weights
        ranked = sorted(bank_numbers, key=lambda n: self._random.expovariate(weights[n - 1]))
        sample_size = max(3, min(self._random.randint(3, 5), len(ranked)))
        return [ranked[index % len(ranked)] for index in range(sample_size)]

    def plant_mule_ring(self, bank_numbers: list[int]) -> None:
        """Victims pay new accounts that share a device and forward the money to one collector."""
        start_time = self._draw_start_time()
        device_id = next(self._indexes)
        collector = self._open_account(bank_numbers[0], start_time)
        self._add_row(
            collector,
            "watchlist",
            customer_name=collector["customer_name"],
            category="money_laundering",
            listed_on=start_time.date(),
        )
        for bank_number in bank_numbers[:MULES_PER_RING]:
            mule = self._open_account(bank_number, start_time, device_id=device_id)
            self.patterns.mule_account_ids.append(mule["account_id"])
            received_cents = 0
            for victim_bank in self._random.sample(bank_numbers, VICTIM_BANKS_PER_MULE):
                victim = self._open_account(victim_bank, _ESTABLISHED_AT)
                cents = self._random.randint(200_000, 480_000)
                received_cents += cents
                paid_at = start_time + timedelta(minutes=self._random.randint(0, 300))
                self._pay(victim, mule, cents, paid_at)
            self._pay(mule, collector, received_cents * 95 // 100, start_time + timedelta(hours=7))

    def plant_cycle(self, bank_numbers: list[int]) -> None:
        """Money passes through one account per bank and returns, less 2% per hop."""
        paid_at = self._draw_start_time()
        accounts = [self._open_account(number, _ESTABLISHED_AT) for number in bank_numbers]
        self.patterns.cycles.append([account["account_id"] for account in accounts])
        cents = self._random.randint(2_000_000, 5_000_000)
        for payer, payee in zip(accounts, accounts[1:] + accounts[:1], strict=True):
            self._pay(payer, payee, cents, paid_at)
            paid_at += timedelta(hours=self._random.randint(1, 12))
            cents = cents * 98 // 100

    def plant_structuring(self, bank_numbers: list[int]) -> None:
        """One customer pays just under 10,000 several times from each of several banks."""
        start_time = self._draw_start_time()
        customer_id = next(self._indexes)
        self.patterns.structuring_customer_ids.append(customer_id)
        payee = self._open_account(bank_numbers[0], _ESTABLISHED_AT)
        for bank_number in bank_numbers:
            payer = self._open_account(bank_number, start_time, customer_id=customer_id)
            for day in range(2):
                cents = self._random.randint(900_000, 999_999)
                self._pay(payer, payee, cents, start_time + timedelta(days=day))

    def _draw_start_time(self) -> datetime:
        return PERIOD_START + timedelta(hours=self._random.randint(240, (PERIOD_DAYS - 5) * 24))

    def _open_account(
        self,
        bank_number: int,
        first_used_at: datetime,
        customer_id: int | None = None,
        device_id: int | None = None,
    ) -> Row:
        index = next(self._indexes)
        customer_id = customer_id or index
        account = {
            "account_id": bank_number * ACCOUNT_ID_STRIDE + index,
            "customer_name": f"customer_{customer_id}",
            "device_id": device_id or index,
        }
        self._add_row(
            account,
            "accounts",
            customer_id=customer_id,
            customer_name=account["customer_name"],
            account_type="personal",
            country="US",
            opened_on=(first_used_at - timedelta(days=self._random.randint(1, 9))).date(),
            risk_score=self._random.randint(40, 99),
        )
        self._add_row(
            account, "devices", device_id=account["device_id"], first_seen_at=first_used_at
        )
        return account

    def _pay(self, payer: Row, payee: Row, cents: int, booked_at: datetime) -> None:
        bank_number = payer["account_id"] // ACCOUNT_ID_STRIDE
        self._add_row(
            payer,
            "transactions",
            transaction_id=(bank_number + 1) * TRANSACTION_ID_STRIDE - next(self._indexes),
            counterparty_account_id=payee["account_id"],
            amount=Decimal(cents).scaleb(-2),
            booked_at=booked_at,
            channel="instant",
            device_id=payer["device_id"],
            customer_name=payer["customer_name"],
        )

    def _add_row(self, account: Row, table: str, **columns: Any) -> None:
        account_id = account["account_id"]
        rows = self.patterns.rows[account_id // ACCOUNT_ID_STRIDE, table]
        rows.append({"account_id": account_id, **columns})
