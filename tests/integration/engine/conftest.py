import asyncio
import contextlib

import psutil
import pytest
import uvloop

from consentry.workers.fork_server import start_fork_server
from tests.support.engine import run_members


@pytest.fixture(scope="session")
def fork_server():
    fork_server = start_fork_server()
    yield fork_server
    fork_server.close()
    fork_server.process.wait()


@pytest.fixture
def list_workers(fork_server):
    """Return a function that lists the fork server's live workers with the given role."""

    def list_workers(role=None):
        workers = []
        for child in psutil.Process(fork_server.process.pid).children():
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
                if child.status() != psutil.STATUS_ZOMBIE and role in (None, child.name()):
                    workers.append(child)
        return workers

    return list_workers


@pytest.fixture
def run_scenario(tmp_path, fork_server):
    """Return a decorator factory that runs `scenario(escrow, *owners)` at once."""

    def create_decorator(**options):
        async def run(scenario):
            async with (
                asyncio.timeout(120),
                run_members(tmp_path, fork_server, **options) as (escrow, owners),
            ):
                await scenario(escrow, *owners)

        return lambda scenario: uvloop.run(run(scenario))

    return create_decorator
