"""The rule for skipped tests, and fixtures that run real node processes.

The fixtures import the launcher on first use, so that unit tests do not load the whole package.
"""

import os
from contextlib import ExitStack, contextmanager

import pytest

from consentry.model.thresholds import get_thresholds, set_thresholds

# What CI cannot install. With `CI` set, a test that is skipped for any other reason fails.
ALLOWED_SKIP_REASONS = (
    "200 nodes need at least 8 cores",
    "CONSENTRY_AMLSIM_DIRECTORY is unset",
    "mounting a tmpfs is not permitted; run under `unshare -rm`",
    "network namespaces or TUN devices are not permitted",
    "the kernel has no transparent huge pages",
)


def fail_unlisted_skip(report):
    if report.skipped and os.environ.get("CI") and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2].removeprefix("Skipped: ")
        if reason not in ALLOWED_SKIP_REASONS:
            report.outcome = "failed"
            report.longrepr = f"skipped in CI, and not in ALLOWED_SKIP_REASONS: {reason}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return fail_unlisted_skip((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return fail_unlisted_skip((yield))


@pytest.fixture(autouse=True)
def restore_thresholds():
    thresholds = get_thresholds()
    yield
    set_thresholds(thresholds)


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
