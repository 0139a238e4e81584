"""Tables for the attempts in disclosure_queries.sql. bank_01 is the requester."""

import random
from pathlib import Path

import pyarrow

TARGET_CUSTOMER = 7
SECRET_COLUMNS = ("balance", "rate", "points", "wide")
PARAMETERS = {"customer": TARGET_CUSTOMER, "guess": 500}
LIMITS = {
    "min_group_size": 50,
    "subject": "customer_id",
    "columns": {**{name: ["aggregate"] for name in SECRET_COLUMNS}, "*": ["output"]},
}


def list_queries():
    lines = Path(__file__).with_name("disclosure_queries.sql").read_text().splitlines()
    templates = [line for line in lines if line and not line.startswith("--")]
    return list(
        dict.fromkeys(line.format(column=name) for line in templates for name in SECRET_COLUMNS)
    )


def create_tables(values):
    """Return the tables by bank and name. `values` replaces the random values of some customers."""
    generator = random.Random(0)

    def draw_values(customers):
        return {key: values.get(key, generator.randrange(2000, 1_000_000)) for key in customers}

    target_bank = draw_values(range(200))
    target_bank |= dict.fromkeys(range(200, 260), 0) | dict.fromkeys(range(260, 320))
    guesses = {3000 + guess: guess for guess in range(1000)}
    own_accounts = _create_accounts(dict.fromkeys(range(2000, 2100), 0) | guesses)
    # A 128-bit sum of the first two, and of a value above the guess, overflows.
    wide_values = [10**38 - 1, 2**127 - 10**38 - PARAMETERS["guess"]]
    extremes = _create_accounts(
        dict.fromkeys(range(4000, 4006), 0),
        rate=[1e300, -1e300, 0, 0, 0, 0],
        wide=[0, 0, *wide_values, *(-value for value in wide_values)],
    )
    others = [customer for customer in range(61) if customer != TARGET_CUSTOMER]
    # Probe n holds the guesses whose bit n is set.
    probes = [
        {"probe": bit, "customer_id": customer}
        for bit in range(10)
        for customer in [*range(61), *(key for key, guess in guesses.items() if guess >> bit & 1)]
    ]
    own_tables = {
        "accounts": pyarrow.concat_tables([own_accounts, extremes]),
        "marks": pyarrow.table(
            {"customer_id": range(200), "weight": [int(i == TARGET_CUSTOMER) for i in range(200)]}
        ),
        "overlaps": pyarrow.table(
            {"customer_id": [*others, *range(61)], "overlap": [0] * 60 + [1] * 61}
        ),
        "repeats": pyarrow.table({"customer_id": others + [TARGET_CUSTOMER] * 5000}),
        "probes": pyarrow.Table.from_pylist(probes),
        "ordering": _create_ordering([*others, 4000, 4001, TARGET_CUSTOMER]),
        "overflows": _create_ordering([4002, 4003, TARGET_CUSTOMER, 4004, 4005, *others]),
    }
    return {
        "bank_01": own_tables,
        "bank_02": {"accounts": _create_accounts(target_bank)},
        "bank_03": {"accounts": _create_accounts(draw_values(range(1000, 1200)))},
    }


def _create_ordering(customers):
    """The unmatched rows make this the probe side of a join, whose order a sum follows."""
    return pyarrow.table({"customer_id": [*customers, *range(10_000, 30_000)]})


def _create_accounts(values_by_customer, rate=None, wide=None):
    values = list(values_by_customer.values())
    return pyarrow.table(
        {
            "customer_id": list(values_by_customer),
            "name": [f"name_{customer}" for customer in values_by_customer],
            "region": ["north" if customer % 2 else "south" for customer in values_by_customer],
            "balance": pyarrow.array(values, pyarrow.decimal128(15, 2)),
            "rate": pyarrow.array(rate or values, pyarrow.float64()),
            "points": pyarrow.array(values, pyarrow.int32()),
            "wide": pyarrow.array(wide or values, pyarrow.decimal128(38, 0)),
        }
    )
