import pytest
from msgspec import structs

from consentry.model.errors import InvalidContractError
from consentry.wire.flows import create_flows

KEYS = ["accounts.account"]
LISTED = "(FROM bank_01.accounts WHERE country = 'US')"
JOIN = f"SELECT id FROM alliance.payments JOIN {LISTED} ON account = dst"


@pytest.mark.parametrize(
    "sql",
    [
        JOIN,
        f"SELECT id, name FROM alliance.payments, {LISTED} WHERE dst = account AND amount > 100",
        f"SELECT id FROM alliance.payments SEMI JOIN {LISTED} ON account = dst",
        f"SELECT name FROM {LISTED} SEMI JOIN alliance.payments ON account = dst",
        f"SELECT id FROM alliance.payments WHERE dst IN (SELECT account FROM {LISTED})",
        f"SELECT id FROM alliance.payments WHERE EXISTS (FROM {LISTED} WHERE account = dst)",
        f"SELECT name FROM {LISTED} WHERE EXISTS (FROM alliance.payments WHERE account = dst)",
        "SELECT name, total FROM (SELECT dst, sum(amount) AS total FROM alliance.payments "
        f"GROUP BY dst) JOIN {LISTED} ON account = dst",
        "SELECT id, n FROM alliance.payments JOIN (SELECT account, count(*) AS n "
        f"FROM {LISTED} GROUP BY 1) ON account = dst",
        "SELECT n FROM (SELECT dst, rank() OVER (PARTITION BY dst ORDER BY id) AS n "
        f"FROM alliance.payments) JOIN {LISTED} ON account = dst",
    ],
)
def test_keys_reduce_the_other_fragment_and_keep_the_result(alliance, sql):
    plan = alliance.plan(sql, share=KEYS)
    (flow,) = plan.key_flows
    assert (flow.source_column.name, flow.target_column) == ("account", "dst")
    reduced = alliance.reduce_fragments(plan)
    assert alliance.assert_matches_pooled(reduced, sql) > 0
    whole_rows, reduced_rows = (
        alliance.release(item.get_fragment(flow.target_fragment), "bank_02", {}).num_rows
        for item in (plan, reduced)
    )
    assert 0 < reduced_rows < whole_rows / 2


def test_declaration_changes_only_the_flows_and_the_use_of_the_key_column(alliance):
    plain, plan = alliance.plan(JOIN), alliance.plan(JOIN, share=["Bank_01.Accounts.ACCOUNT"])
    assert plain.key_flows == ()
    flows = structs.replace(create_flows(plan), key_flows=(), column_usage=plain.column_usage)
    assert flows == structs.replace(create_flows(plain), key_checks=())
    assert plan.queries == plain.queries
    changed = [(u.column, u.uses) for u in plan.column_usage if u not in plain.column_usage]
    assert changed == [("account", ("join", "output"))]


def test_keys_reach_each_branch_of_a_union(alliance):
    sql = (
        "SELECT id FROM (FROM bank_01.payments UNION ALL FROM bank_02.payments) "
        f"JOIN {LISTED} ON account = dst"
    )
    plan = alliance.plan(sql, share=KEYS)
    assert len(plan.key_flows) == 2
    alliance.assert_matches_pooled(alliance.reduce_fragments(plan), sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT account FROM alliance.accounts",
        JOIN.replace("JOIN", "LEFT JOIN"),
        JOIN.replace("JOIN", "FULL JOIN"),
        JOIN.replace("JOIN", "ANTI JOIN"),
        JOIN.replace("account = dst", "account IS NOT DISTINCT FROM dst"),
        JOIN.replace("account = dst", "account + score = dst"),
        JOIN.replace("account = dst", "account = dst OR account = src"),
        JOIN.replace("alliance.payments", "(FROM alliance.payments ORDER BY id LIMIT 9)"),
        JOIN + " UNION ALL SELECT max(id + dst) FROM alliance.payments",
        f"SELECT id FROM alliance.payments WHERE dst NOT IN (SELECT account FROM {LISTED})",
        f"SELECT dst IN (SELECT account FROM {LISTED}) FROM alliance.payments",
        "SELECT n FROM (SELECT dst, rank() OVER (ORDER BY id) AS n FROM alliance.payments) "
        f"JOIN {LISTED} ON account = dst",
    ],
)
def test_query_that_needs_unmatched_rows_is_refused(alliance, sql):
    with pytest.raises(InvalidContractError, match=r"'accounts\.account' would reduce no fragment"):
        alliance.plan(sql, share=KEYS)


def test_error_lists_the_columns_that_qualify(alliance):
    with pytest.raises(InvalidContractError, match=r"qualify: accounts\.account, payments\.dst$"):
        alliance.plan(JOIN, share=["bank_02.accounts.account"])


def test_reduced_fragment_shares_no_keys(alliance):
    with pytest.raises(InvalidContractError, match=r"'payments\.dst' conflicts"):
        alliance.plan(JOIN, share=[*KEYS, "payments.dst"])
