"""Each member plans a query shape once, and trusts no other member's plan."""

import re
from collections import Counter

import pytest
from msgspec.structs import replace

from bench.literals import inline_parameters
from consentry.client.profile import load_profile
from tests.support.alliances import OWNERS, assert_pooled_result, create_contract, create_policy
from tests.support.api.http_client import send_request

ESCROW = "bank_05"
SQL = """
SELECT channel, count(*) FILTER (amount > $high) AS high_count, sum(amount) AS total
FROM alliance.transactions WHERE amount >= $low AND channel NOT IN $channels GROUP BY channel
ORDER BY channel
"""
VALUES = [
    {"low": 20, "high": 900, "channels": ["card", "cash"]},
    {"low": 150, "high": 400, "channels": ["wire", "cash", "other"]},
    {"low": 7, "high": 70_000, "channels": ["card", "wire"]},
]


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=5, nodes_per_bank=1, policy=create_policy())


def count_planner_calls(alliance):
    counts = Counter()
    for node in alliance.nodes:
        profile = load_profile(alliance.get_profile_path(node.member, "admin"))
        response = send_request(replace(profile, urls=(node.api_url,)), "GET", "/v1/metrics")
        values = re.findall(rb"\nconsentry_planner_calls_total\S+ (.+)", response.data)
        counts[node.member] += sum(map(float, values))
    return counts


@pytest.mark.parametrize("has_literals", [False, True])
def test_each_member_calls_a_planner_once_per_shape(alliance, analyst, pooled, has_literals):
    analyst.explain(create_contract(escrows=[ESCROW]))  # The gateway fetches the catalogs.
    initial_counts = count_planner_calls(alliance)
    for values in VALUES:
        sql, parameters = (inline_parameters(SQL, values), {}) if has_literals else (SQL, values)
        contract = create_contract(sql=sql, parameters=parameters, escrows=[ESCROW])
        assert_pooled_result(analyst, pooled, contract)
        counts = count_planner_calls(alliance) - initial_counts
        assert counts == dict.fromkeys(["bank_01", *OWNERS, ESCROW], 1)
