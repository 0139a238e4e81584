import os
import random
from pathlib import Path

import pytest
import yaml

from consentry.devtools.pooled import PooledDatabase, find_difference

CONTRACT_PATH = Path(__file__).parents[3] / "examples" / "fraud" / "fan_out.yaml"


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 8, reason="200 nodes need at least 8 cores")
def test_25_bank_analysis_delivers_with_two_nodes_of_every_bank_killed(create_alliance):
    alliance = create_alliance(bank_count=40, nodes_per_bank=5, synthetic_row_count=5000)
    generator = random.Random(0)
    contract = yaml.safe_load(CONTRACT_PATH.read_text())
    contract["owners"] = generator.sample(alliance.banks, 25)
    del contract["reuse"]  # The second run must read from the owners again.
    with PooledDatabase(alliance.data_directory) as pooled:
        expected = pooled.run_contract(contract)
    assert expected.num_rows > 0
    analyst = alliance.connect("bank_01")

    result = analyst.submit(contract).fetch_result(timeout_seconds=120)
    assert find_difference(result, expected) is None

    for bank in alliance.banks:
        for index in generator.sample(range(5), 2):
            alliance.kill_node(bank, index)
    result = analyst.submit(contract).fetch_result(timeout_seconds=120)
    assert find_difference(result, expected) is None
