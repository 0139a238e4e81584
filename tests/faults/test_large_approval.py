"""Analyses that need every bank's approval, while faults move between nodes."""

import math
import os
import random
from concurrent.futures import wait
from contextlib import ExitStack

import pytest

from tests.faults.scenarios import assert_delivered, submit_analysis

ANALYSIS_COUNT = 4
FAULT_SECONDS = 1
FULL_SIZE_CORE_COUNT = 8


@pytest.fixture(scope="module")
def bank_count():
    return 25 if len(os.sched_getaffinity(0)) >= FULL_SIZE_CORE_COUNT else 8


def choose_nodes(testbed, generator, node_count):
    """Return random nodes, at most two of each bank."""
    candidates = [
        n for bank in testbed.banks for n in generator.sample(testbed.list_nodes(bank), 2)
    ]
    return generator.sample(candidates, node_count)


@pytest.mark.parametrize("faulty_share", [0.01, 0.1])
def test_every_analysis_delivers_under_moving_faults(testbed, users, executor, faulty_share):
    generator = random.Random(faulty_share)
    node_count = math.ceil(faulty_share * len(testbed.nodes))

    def run_analyses():
        for _ in range(ANALYSIS_COUNT):
            proposal = submit_analysis(users, owners=testbed.banks, escrows=testbed.banks[-2:])
            assert sorted(assert_delivered(users, proposal)["batches"]) == testbed.banks

    def inject_faults():
        stack = ExitStack()
        for node in choose_nodes(testbed, generator, node_count):
            create_fault = generator.choice([testbed.pause_nodes, testbed.isolate_nodes])
            stack.enter_context(create_fault([node]))
        return stack

    analyses = None
    while analyses is None or not analyses.done():
        with inject_faults():
            analyses = analyses or executor.submit(run_analyses)
            wait([analyses], FAULT_SECONDS)
    analyses.result()
