"""Each query in `disclosing_queries.sql` has a group of fewer than 10 subjects, and is refused.

A section starts with a comment that names its fixture and the subject of each limited table.
"""

import json
from pathlib import Path

import pytest

from consentry.planner.api import create_plan
from tests.support.planner.execution import Alliance
from tests.unit.planner.test_group_guards import banks, create_request, find_violation

__all__ = ["banks"]

SECTIONS = {
    header.removeprefix("-- "): statements
    for text in Path(__file__).with_name("disclosing_queries.sql").read_text().split("\n\n")
    for header, *statements in [text.splitlines()]
}


@pytest.fixture(scope="module")
def customers():
    setup_sql = """CREATE TABLE {0}.accounts (id BIGINT, customer BIGINT);
        CREATE TABLE {0}.payments (account BIGINT, customer BIGINT);"""
    owners = ("bank_01", "bank_02")
    return Alliance(owners, "".join(map(setup_sql.format, owners)))


@pytest.mark.parametrize("header", SECTIONS)
def test_disclosing_query_needs_a_waiver(request, header):
    fixture_name, subjects = header.split(" ", 1)
    alliance, options = (
        request.getfixturevalue(fixture_name),
        {"other_subjects": json.loads(subjects)},
    )
    assert SECTIONS[header]
    for sql in SECTIONS[header]:
        assert find_violation(alliance, sql, **options) is not None, sql
        (query,) = create_plan(create_request(alliance, sql, **options)).queries
        assert query.group_check_sql is None, sql
