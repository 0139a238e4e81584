"""Local joins, and the shared join keys of outer joins, expressions and traces."""

from collections import Counter
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from consentry.ir.plan import GroupGuard
from consentry.model.errors import InvalidContractError
from consentry.planner.api import create_plan
from consentry.protocol.containment import find_excess, is_check_declared
from consentry.wire.flows import create_flows
from tests.support.planner.join_queries import ID_FORMS, create_alliance, create_query
from tests.support.planner.reduced_execution import ReducedRun

LOOKUP = (
    "SELECT p.id, a.name FROM alliance.payments p {} alliance.accounts a "
    "ON a.account = p.account {} WHERE p.id % 100 = 5"
)
JOIN = LOOKUP.format("JOIN", "")
ACCOUNT_COUNT, PAYMENT_COUNT = 75, 120  # Of all owners; the accounts with an id
TRACE = """
WITH RECURSIVE edges AS (FROM alliance.payments), reached(account, hop) AS (
  SELECT payee, 1 FROM edges WHERE id = 3
  UNION ALL SELECT e.payee, hop + 1 FROM reached JOIN edges e USING (account) WHERE hop < 3)
FROM reached"""
KEY_NAMES = [f"{t}.{c}" for t in ("accounts", "payments", "logins") for c in ("account", "name")]


@pytest.fixture(scope="module", params=ID_FORMS)
def banks(request):
    return create_alliance(request.param)


def run_query(banks, sql, **options):
    run = ReducedRun(banks, banks.plan(sql, **options))
    assert banks.assert_matches_pooled(run.plan, sql) > 0
    return run


@pytest.mark.parametrize(
    "sql",
    [
        JOIN,
        LOOKUP.format("LEFT JOIN", ""),
        "SELECT id, (SELECT max(name) FROM alliance.accounts a WHERE a.account = p.account) "
        "FROM alliance.payments p WHERE id % 100 = 5",
    ],
)
def test_owner_releases_only_the_accounts_that_it_references(banks, sql):
    run = run_query(banks, sql)
    assert run.outcomes in (["ranges"], ["key column"])
    assert 0 < run.count_rows()["accounts"] <= 6


@pytest.mark.parametrize("id_form", ID_FORMS)
@pytest.mark.parametrize(
    "change",
    [
        "UPDATE bank_01.payments SET account = format_id(220) WHERE id = 5",
        "INSERT INTO bank_03.accounts SELECT account, 'Twin', 1, NULL, 999 FROM bank_01.payments "
        "WHERE id = 5",
    ],
    ids=["foreign_reference", "account_at_two_owners"],
)
def test_one_reference_to_another_owner_fails_the_check(id_form, change):
    assert run_query(create_alliance(id_form, change), JOIN).outcomes == ["failed check"]


@pytest.mark.parametrize(
    "sql",
    [
        LOOKUP.format("JOIN", "AND a._owner = p._owner").replace("p.account", "p.payee"),
        JOIN + " AND a._owner = p._owner",
        JOIN.replace("alliance", "bank_02"),
    ],
)
def test_join_within_one_owner_needs_no_check(banks, sql):
    sql = sql.replace("% 100 = 5", "% 4 = 1")
    run = run_query(banks, sql)
    assert run.outcomes == ["unchecked"]
    assert create_flows(run.plan).key_checks == ()
    assert run.count_rows()["accounts"] < ACCOUNT_COUNT / 2


@pytest.mark.parametrize(
    "sql",
    [
        JOIN.replace("JOIN", "RIGHT JOIN").replace("WHERE", "AND"),
        JOIN.replace("JOIN", "FULL JOIN").replace("WHERE", "AND"),
        JOIN.replace("alliance.accounts", "(FROM alliance.accounts ORDER BY id LIMIT 9)"),
        JOIN.replace("alliance.accounts", "(SELECT account, lag(name) OVER (ORDER BY id) AS name "
                     "FROM alliance.accounts)"),
        JOIN + " UNION ALL SELECT count(account), max(name) FROM alliance.accounts",
        "SELECT id FROM alliance.payments WHERE id % 100 = 5 AND "
        "account NOT IN (SELECT account FROM alliance.accounts)",
    ],
)  # fmt: skip
def test_fragment_whose_unmatched_rows_matter_is_not_reduced(banks, sql):
    assert banks.plan(sql).local_joins == ()


def test_saved_steps_and_group_guards_have_no_check(banks):
    sql = f"WITH step AS (FROM alliance.accounts) {JOIN.replace('alliance.accounts', 'step')}"
    guard = GroupGuard(((None, "accounts"),))
    assert banks.plan(sql).local_joins
    assert not banks.plan(sql, save=["step"]).local_joins
    assert not create_plan(replace(banks.create_request(sql), group_guard=guard)).local_joins


def test_flows_show_the_whole_fragment_and_declare_the_check(banks):
    request = banks.create_request(JOIN)
    plan = create_plan(request)
    (join,), flows = plan.local_joins, create_flows(plan)
    assert flows.get_fragment(join.target_fragment).row_filter is None
    assert not plan.get_fragment(join.target_fragment).spec.stated_terms
    assert is_check_declared(flows, plan, join)
    undeclared = replace(flows, key_checks=())
    assert not is_check_declared(undeclared, plan, join)
    assert find_excess(request, undeclared, plan) is None


@pytest.mark.parametrize("kind", ["LEFT JOIN", "ANTI JOIN", "ASOF LEFT JOIN"])
def test_keys_of_a_preserved_side_reduce_the_other(banks, kind):
    sql = (
        f"SELECT p.id FROM alliance.payments p {kind} alliance.logins l "
        "ON l.account = p.payee AND p.booked >= l.booked WHERE p.id % 50 = 5"
    )
    assert run_query(banks, sql, share=["payments.payee"]).count_rows()["logins"] < 15


def test_keys_of_an_expression_are_its_values(banks):
    sql = (
        "SELECT id FROM alliance.accounts WHERE regexp_replace(lower(name), '\\s', '') IN "
        "(SELECT lower(name) || left(name, 0 * id) FROM bank_01.payments WHERE name = 'ann')"
    )
    with pytest.raises(InvalidContractError, match=r"payments\.name with payments\.id"):
        banks.plan(sql, share=["payments.name"])
    run = run_query(banks, sql, share=["payments.name", "payments.id"])
    assert [flow.source_column.name for flow in run.plan.key_flows] == ["name", "id"]
    assert run.key_counts == [1]
    assert run.count_rows()["accounts"] < ACCOUNT_COUNT / 2


def test_reduced_fragment_passes_its_keys_on(banks):
    sql = (
        "SELECT p.id, a.name FROM alliance.logins l JOIN alliance.payments p USING (account) "
        "JOIN alliance.accounts a ON a.account = p.payee WHERE l.id IN (1, 2, 3)"
    )
    run = run_query(banks, sql, share=["payments.payee", "logins.account"])
    assert [flow.source_column.name for flow in run.plan.key_flows] == ["account", "payee"]
    assert max(run.count_rows().values()) < 20


@pytest.mark.parametrize(
    "sql",
    [
        TRACE,
        "WITH edges AS (FROM alliance.payments) SELECT a.id, b.id AS next, c.payee FROM edges a "
        "JOIN edges b ON b.account = a.payee JOIN edges c ON c.account = b.payee WHERE a.id = 3",
    ],
)
def test_trace_sends_each_frontier_and_stops_at_the_last_hop(banks, sql):
    run = run_query(banks, sql, share=["payments.payee"])
    assert run.outcomes == ["traced"]
    assert len(run.key_counts) == 3
    assert run.count_rows()["payments"] < PAYMENT_COUNT / 5


def test_plan_suggests_the_keys_of_a_selective_side_only(banks):
    suggestions = [banks.plan(sql).key_suggestions for sql in (JOIN, TRACE)]
    assert [item.key_names for (item,) in suggestions] == [
        ("payments.account",),
        ("payments.payee",),
    ]
    assert banks.plan(JOIN.partition("WHERE")[0]).key_suggestions == ()


def check_generated_query(banks, seed):
    """Return the reductions of `seed`, under each of which the result is the pooled one."""
    sql, values = create_query(banks, seed)
    shares = [[], *([name] for name in Random(seed).sample(KEY_NAMES[::2], 2))]
    shares += [[Random(seed).choice(KEY_NAMES[1::2])], KEY_NAMES[::2]]
    if "edges" in sql:
        shares = [["payments.payee"], ["payments.payee", "accounts.account"]]
    outcomes = []
    for share in shares:
        request = banks.create_request(sql, values, share=share)
        with suppress(InvalidContractError):
            plan = create_plan(request)
            assert find_excess(request, create_flows(plan), plan) is None
            run = ReducedRun(banks, plan, values)
            if run.outcomes:
                banks.assert_matches_pooled(run.plan, sql, values)
            outcomes += run.outcomes
    return outcomes


def test_generated_joins_match_the_pooled_database(banks):
    outcomes = Counter(item for seed in range(30) for item in check_generated_query(banks, seed))
    assert outcomes.keys() >= {"column", "traced"}
    assert outcomes["ranges"] + outcomes["key column"] > 0
