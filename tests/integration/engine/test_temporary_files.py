"""A flipped bit in a temporary file fails the operation, which can be repeated."""

import asyncio
import os
from unittest import mock

import pytest

from consentry.escrow.compute.function_runner import FunctionRunner
from consentry.model.errors import UnavailableError
from consentry.owner.scan.scanners import Scanners
from consentry.wire.contract import Function
from tests.support.engine import open_workspace, run_analysis, run_pooled, stage_job

ROWS_SQL = "SELECT (hash(range) >> 1)::BIGINT AS id FROM range(100000)"
SQL = "SELECT list_sum(list(id))::VARCHAR AS total FROM alliance.t"
FUNCTION_SOURCE = """
import consentry

@consentry.contract_function
def read_rows(context):
    return context.read()
"""


def flip_bit(file, offset=200_000):
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)


def test_corrupt_staged_input_fails_the_job(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, SQL)
            flip_bit(workspace._get_inputs(job)[0].data.file)
            with pytest.raises(UnavailableError, match="checksum"):
                await workspace.compute(job)


def test_corrupt_scan_output_is_neither_sent_nor_reused(run_scenario, monkeypatch):
    start_task = Scanners._start_task

    async def start_and_corrupt(*arguments):
        output = await start_task(*arguments)
        flip_bit(output.data.file)
        return output

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        with monkeypatch.context() as patch:
            patch.setattr(Scanners, "_start_task", start_and_corrupt)
            with pytest.raises(UnavailableError, match="checksum"):
                await run_analysis(escrow, [owner], SQL)
        assert (await run_analysis(escrow, [owner], SQL)).equals(run_pooled([owner], SQL))


def test_corrupt_input_of_a_function_fails_the_job(run_scenario, monkeypatch):
    run_function = FunctionRunner._run_function

    async def corrupt_and_run(runner, job, query_files, output_file):
        flip_bit(*query_files.values())
        await run_function(runner, job, query_files, output_file)

    monkeypatch.setattr(FunctionRunner, "_run_function", corrupt_and_run)

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        function = Function(name="read_rows", source=FUNCTION_SOURCE)
        with pytest.raises(UnavailableError, match="checksum"):
            await run_analysis(escrow, [owner], "SELECT id FROM alliance.t", function=function)


def test_deleted_part_is_closed_on_the_event_loop(run_scenario):
    """Another thread could close the file while a stream passes it to the sender."""

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, SQL)
            file = workspace._get_inputs(job)[0].data.file
            with mock.patch.object(asyncio.get_running_loop(), "run_in_executor") as run_in_thread:
                workspace.delete_parts(item.part for item in job.inputs)
            assert file.closed
            _, close_files, duplicates = run_in_thread.call_args.args
            close_files(duplicates)
