import asyncio
import contextlib

import psutil
import pytest
import uvloop

from consentry.workers.fork_server import start_template
from tests.support.engine import run_members


@pytest.fixture(scope="session")
def template():
    template = start_template()
    yield template
    template.close()
    template.process.wait()


@pytest.fixture
def list_workers(template):
    """Return a function that lists the template's live workers with the given role."""

    def list_workers(role=None):
        workers = []
        for child in psutil.Process(template.process.pid).children():
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
                if child.status() != psutil.STATUS_ZOMBIE and role in (None, child.name()):
                    workers.append(child)
        return workers

    return list_workers


@pytest.fixture
def run_scenario(tmp_path, template):
    """Return a decorator factory that runs `scenario(escrow, *owners)` at once."""

    def create_decorator(**options):
        async def run(scenario):
            async with (
                asyncio.timeout(120),
                run_members(tmp_path, template, **options) as (escrow, owners),
            ):
                await scenario(escrow, *owners)

        return lambda scenario: uvloop.run(run(scenario))

    return create_decorator
