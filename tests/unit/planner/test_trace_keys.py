"""The keys of a trace disclose no column that lacks the use `output`."""

import pytest

TRACE = """
WITH RECURSIVE edges AS (FROM bank_01.payments), listed AS (FROM bank_02.accounts),
reached(account, hop) AS (
    SELECT dst, 1 FROM edges JOIN listed ON {column} = account WHERE kind = 'wire'
    UNION ALL
    SELECT dst, hop + 1 FROM reached JOIN edges ON src = account WHERE hop < 2)
SELECT count(*) FROM reached WHERE hop + 100 NOT IN (SELECT account FROM listed)
"""


@pytest.mark.parametrize(("column", "is_output"), [("dst", True), ("src", False)])
def test_trace_outputs_a_column_that_its_keys_equal(alliance, column, is_output):
    plan = alliance.plan(TRACE.format(column=column), share=["payments.dst"])
    assert plan.key_flows[0].is_traced
    uses = {usage.column: usage.uses for usage in plan.column_usage}
    assert ("output" in uses["account"]) == is_output
