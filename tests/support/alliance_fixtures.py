import pytest

from consentry.devtools.pooled import PooledDatabase
from tests.support.alliances import apply_as_both_officers, create_policy


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=5, nodes_per_bank=3, policy=create_policy())


@pytest.fixture(scope="module")
def pooled(alliance):
    with PooledDatabase(alliance.data_directory) as database:
        yield database


@pytest.fixture
def analyst(alliance):
    return alliance.connect("bank_01")


@pytest.fixture
def apply_policy(alliance):
    """Return a function that changes one bank's policy for the duration of a test."""
    changed_banks = []

    def apply(bank, **fields):
        changed_banks.append(bank)
        apply_as_both_officers(alliance, bank, create_policy(**fields))

    yield apply
    for bank in changed_banks:
        apply_as_both_officers(alliance, bank, create_policy())
