"""Fixtures that run real node processes.

They import the launcher on first use, so that unit tests do not load the whole package.
"""

from contextlib import ExitStack, contextmanager

import pytest


@contextmanager
def run_alliance(tmp_path_factory, **options):
    from consentry.devtools.alliance import LocalAlliance

    with LocalAlliance.create(tmp_path_factory.mktemp("alliance"), **options) as alliance:
        yield alliance


@pytest.fixture(scope="session")
def alliance(tmp_path_factory):
    """5 banks of 3 nodes with synthetic data, shared by tests that do not disturb each other."""
    with run_alliance(tmp_path_factory) as alliance:
        yield alliance


@pytest.fixture(scope="session")
def pooled(alliance):
    """The reference database over the files that `alliance` loaded."""
    from consentry.devtools.pooled import PooledDatabase

    with PooledDatabase(alliance.data_directory) as database:
        yield database


@pytest.fixture
def create_alliance(tmp_path_factory):
    """Return a function that starts an alliance for one test. See `AllianceOptions`."""
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_alliance(tmp_path_factory, **options))


@pytest.fixture(scope="module")
def create_module_alliance(tmp_path_factory):
    """Like `create_alliance`, for an alliance that the tests of one module share."""
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_alliance(tmp_path_factory, **options))
