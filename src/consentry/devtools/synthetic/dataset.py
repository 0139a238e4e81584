"""The parameters of a synthetic data set, and the identifiers that follow from them."""

from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cached_property

PERIOD_START = datetime(2026, 10, 1)
PERIOD_DAYS = 90
PERIOD_END = PERIOD_START + timedelta(days=PERIOD_DAYS)

# An account id is `bank_number * ACCOUNT_ID_STRIDE + index`; likewise a transaction id.
ACCOUNT_ID_STRIDE = 10**9
TRANSACTION_ID_STRIDE = 10**12
TRANSACTIONS_PER_ACCOUNT = 20


def get_bank_name(bank_number: int) -> str:
    """Return the member name of a bank. `bank_number` starts at 1."""
    return f"bank_{bank_number:02d}"


@dataclass(frozen=True)
class Dataset:
    """Equal parameters give equal rows, whichever host generates a bank's share."""

    bank_count: int
    mean_row_count: int  # Background transactions per bank
    seed: int = 0
    bank_size_exponent: float = 0.8  # Zipf exponent; 0 gives every bank `mean_row_count` rows

    @property
    def bank_numbers(self) -> range:
        return range(1, self.bank_count + 1)

    @cached_property
    def bank_weights(self) -> list[float]:
        """The share of each bank in all transactions, largest first."""
        weights = [number**-self.bank_size_exponent for number in self.bank_numbers]
        total_weight = sum(weights)
        return [weight / total_weight for weight in weights]

    @cached_property
    def row_counts(self) -> list[int]:
        total_row_count = self.mean_row_count * self.bank_count
        return [max(1, round(weight * total_row_count)) for weight in self.bank_weights]

    @cached_property
    def account_counts(self) -> list[int]:
        return [max(10, count // TRANSACTIONS_PER_ACCOUNT) for count in self.row_counts]
