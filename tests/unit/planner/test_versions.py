"""An approver derives a stored contract's plan again, so a version's plans must never change."""

import re

import pytest
from msgspec.structs import replace

from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidContractError
from consentry.model.plan import PLANNER_VERSION
from consentry.planner.api import create_plan
from tests.unit.planner.query_generator import EXTRA_TABLES, TABLES, QueryGenerator
from tests.unit.planner.test_equivalence import QUERIES, VALUES

# If a planner change alters a digest, make that change apply to a new version only.
PLAN_DIGESTS = {
    1: "57d47377c1596a90cec9ef1306f0606d36b3c9a00bf3b7bef2d261cbd812955d",
    2: "c9304c477b4c0f3060d2c58881096dc91963a38828734766ea7540be21608cd2",
}


def create_requests(alliance):
    for sql in QUERIES:
        values = {name: VALUES[name] for name in re.findall(r"\$(\w+)", sql)}
        yield alliance.create_request(sql, values)
    for seed in range(40):
        sql, cte_names = QueryGenerator(seed, TABLES + EXTRA_TABLES).generate_query()
        subjects = {"payments": "src"} if seed % 3 == 0 else None
        save = cte_names[: seed % 2]
        yield alliance.create_request(sql, {"minimum": 400}, save=save, subjects=subjects)


@pytest.mark.parametrize("version", range(1, PLANNER_VERSION + 1))
def test_plans_of_a_version_are_unchanged(alliance, version):
    plans = [create_plan(replace(r, planner_version=version)) for r in create_requests(alliance)]
    assert compute_digest(plans) == PLAN_DIGESTS[version]


@pytest.mark.parametrize("version", [0, PLANNER_VERSION + 1])
def test_unknown_version_is_refused(alliance, version):
    request = replace(alliance.create_request("SELECT 1"), planner_version=version)
    with pytest.raises(InvalidContractError, match=f"planner_version {version}"):
        create_plan(request)
