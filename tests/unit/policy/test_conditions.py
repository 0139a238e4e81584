"""A contract can neither drop nor evade the conditions of a rule or a template."""

import datetime

import pytest
from msgspec.structs import replace

from consentry.contracts.hashes import get_template_hash
from consentry.ir.plan import GroupGuard
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract
from consentry.policy.loosening import list_loosenings
from consentry.protocol.constraints import merge_constraints
from consentry.wire.consent import Permit
from consentry.wire.contract import Conditions
from tests.support.policies import create_contract

GUARD = GroupGuard(((None, "transactions"),))
TEMPLATE = {"name": "reviewed", "hash": get_template_hash(create_contract())}
UUID = "aaaaaaaa-0000-4000-8000-000000000000"
RULE = {"name": "all", "when": "true", "action": "approve"}


def evaluate_policy(contract, *violation, **fields):
    policy = parse_policy({"trusted_escrows": ["*"], **fields})
    return evaluate_contract(contract, "bank_02", policy, *violation)


def test_template_keeps_the_conditions_of_the_first_matching_rule():
    evaluation = evaluate_policy(
        create_contract(group_guard=GUARD),
        "it uses max",
        rules=[RULE | {"conditions": {"max_result_rows": 10, "min_group_size": 5}}],
        templates=[TEMPLATE | {"conditions": {"post": ["SELECT true"]}, "waive_group_size": True}],
    )
    assert (evaluation.action, evaluation.rule) == ("approve", "reviewed")
    assert evaluation.conditions == Conditions(10, post=("SELECT true",))


@pytest.mark.parametrize(("size", "expected_action"), [(None, "approve"), (5, "review")])
def test_template_under_a_group_size_admits_no_precondition_of_the_requester(size, expected_action):
    contract = create_contract(group_guard=GUARD, conditions=Conditions(pre=("true",)))
    tables = {"transactions": {"min_group_size": size}}
    assert (
        evaluate_policy(contract, None, tables=tables, templates=[TEMPLATE]).action
        == expected_action
    )


@pytest.mark.parametrize("own_subject", [None, "amount"])
def test_only_the_owners_own_subject_is_exempt_from_its_limits(own_subject):
    contract = create_contract(uses={"amount": ("aggregate",)}, subject="amount")
    tables = {"transactions": {"subject": own_subject, "columns": {"amount": ["aggregate"]}}}
    request = evaluate_policy(contract, tables=tables, rules=[RULE]).form_request
    assert bool(request.join_columns) == (not request.aggregate_only_columns) == bool(own_subject)


@pytest.mark.parametrize(
    ("value", "expected_action"), [(["a", "b"], "approve"), (7, "approve"), ("a, b, c", "review")]
)
def test_text_does_not_meet_max_items(value, expected_action):
    template = TEMPLATE | {"parameters": {"names": {"max_items": 2}}}
    contract = create_contract(values={"names": value})
    assert evaluate_policy(contract, templates=[template]).action == expected_action


@pytest.mark.parametrize(
    ("test", "approved_values", "reviewed_values"),
    [
        (
            '>= "2026-12-01"',
            ["2026-12-01", "2027-2-1", "2026-12-01 10:00", "2026-12-01T10:00:00+01:00"],
            ["2026-2-1", "2026/01/01", "epoch", "2026-12-01 (BC)", "2026-12-01T00:00:00+14:00"],
        ),
        ('<= "2026-12-01T08:00:00Z"', ["2026-12-01 07:00:00"], ["2026-12-01 09:00", " 2027-01-01"]),
        ('>= "17:00"', ["17:30"], ["9:00", "9:5:0"]),
        (f'!= "{UUID}"', [UUID.replace("a", "b")], [UUID.upper(), UUID.replace("-", "")]),
        ("!= 42", [41, "41", "x"], ["42", "042", "4.2e1", "0x2A"]),
        ('!= "0123"', ["0124", "x"], [123, "123"]),
        ('in ["0123", "NO"]', ["0123", "NO"], ["123"]),
        ('.startsWith("01")', ["0123"], []),
        ("!= true", [False], ["true", "T", 1]),
    ],
)
def test_rule_holds_for_each_value_that_the_sql_may_read(test, approved_values, reviewed_values):
    rules = [RULE | {"when": f"contract.parameters.value {test}"}]
    for values, expected_action in ((approved_values, "approve"), (reviewed_values, "review")):
        for value in values:
            evaluation = evaluate_policy(create_contract(values={"value": value}), rules=rules)
            assert evaluation.action == expected_action, value


@pytest.mark.parametrize(
    ("test", "value"),
    [
        ('== "NO" && contract.reuse == false', "NO"),
        ('<= 30 && (contract.reuse == false || contract.legal_basis != "0")', 0),
        ('in ["1", "01"]', "1"),
    ],
)
def test_literal_of_another_term_is_no_reading(test, value):
    rules = [RULE | {"when": f"contract.parameters.value {test}"}]
    assert (
        evaluate_policy(create_contract(values={"value": value}), rules=rules).action == "approve"
    )


@pytest.mark.parametrize("test", [".exists(id, id == 41 || id == 42)", '== ["42"]', "!= [42]"])
@pytest.mark.parametrize("first_action", ["approve", "review", "reject"])
def test_reject_rule_binds_under_any_reading(test, first_action):
    rule = {"name": "first", "when": f"contract.parameters.ids {test}", "action": first_action}
    last = RULE | {"action": "approve" if first_action == "reject" else "reject"}
    evaluation = evaluate_policy(create_contract(values={"ids": ["42"]}), rules=[rule, last])
    assert evaluation.action == (first_action if '"42"' in test else "reject")


@pytest.mark.parametrize(
    ("test", "approved_values", "reviewed_values"),
    [
        ('== "90 days"', ["30 days", "1 year", "x"], ["2160 hours", "3 months", "@ 90 D", "90d"]),
        ('in ["1 day", "2 days"]', ["3 days"], ["48:00:00", "1 day 24 hours"]),
        ('.exists(v, v == "1 day")', [["2 days"]], [["2 days", "24 hours"]]),
        ('== "[1, 2]"', ["x", 1], ["[1,2]", " [01, 2] ", [1, 2]]),
        ("== [1, 2]", [[1, 3], "x"], ["[1,2]"]),
        ('in ["a", "12 Main St"]', ["[draft]", "13 Main St"], []),
    ],
)
def test_other_spelling_of_an_interval_or_list_needs_an_officer(
    test, approved_values, reviewed_values
):
    for values, expected_action in ((approved_values, "approve"), (reviewed_values, "review")):
        for value in values:
            assert get_action("reject", test, value) == expected_action, value


def test_rule_decides_an_interval_only_in_its_own_spelling():
    assert get_action("reject", '== "90 days"', "90 days") == "reject"
    assert get_action("approve", 'in ["30 days", "1 month"]', "1 month") == "approve"
    assert get_action("approve", '!= "90 days"', "2160 hours") == "review"


def get_action(action, test, value):
    rule = {"name": "first", "when": f"contract.parameters.value {test}", "action": action}
    rules = [rule, RULE] if action == "reject" else [rule]
    return evaluate_policy(create_contract(values={"value": value}), rules=rules).action


@pytest.mark.parametrize("literal", ["2026-02-01", "2026-02-01 00:00:00", "2026-02-01T00:00:00Z"])
@pytest.mark.parametrize(
    "value",
    [
        datetime.date(2026, 2, 1),
        datetime.datetime(2026, 2, 1),
        "2026-02-01 00:00:00",
        "02026-02-01",
        "2026-2-1 0:00:00",
        "2026-02-01 00:00:00 UTC",
        "2026-01-31 24:00:00",
        "2026-01-31T23:00:00-01:00",
        "2026-02-01 01:00:00 Europe/Berlin",
    ],
)
def test_reject_rule_matches_each_spelling_of_midnight(literal, value):
    assert get_action("reject", f'== "{literal}"', value) == "reject"
    assert get_action("reject", f'.exists(day, day == "{literal}")', [value]) == "reject"
    assert get_action("reject", f'== "{literal.replace("-02-", "-03-")}"', value) == "approve"


@pytest.mark.parametrize("value", ["2026-02-01 10:00:00", "2026-02-01T23:00:00-05:00"])
def test_reject_rule_matches_text_that_a_cast_truncates_to_its_date(value):
    assert get_action("reject", '== "2026-02-01"', value) == "reject"


@pytest.mark.parametrize(
    ("test", "value"),
    [
        ('== "20-12-15"', "20-12-15"),
        ('.startsWith("20-")', "20-12-15"),
        ('.startsWith("20-")', "20-02-31"),
        ('.startsWith("00-")', "00-12-15"),
        ('.startsWith("20-")', "20-12-15 12345678"),
        ('== "INF"', "INF"),
        ('== "9:00"', "9:00"),
        ('== "2026-02-01 10:00:00"', "2026-02-01 10:00:00"),
        ('<= "2026-02-01 23:59:59"', "2026-02-01 10:00:00"),
        ('>= "2026-02-01 09:00:00"', "2026-02-01 10:00:00"),
    ],
)
def test_text_in_the_form_of_the_rule_is_approved(test, value):
    assert get_action("approve", test, value) == "approve"
    assert get_action("reject", '.startsWith("99-")', value) == "approve"


def test_short_year_is_a_date_for_a_rule_on_dates():
    assert get_action("approve", '>= "2026-12-01"', "30-12-15") == "review"


@pytest.mark.parametrize(
    ("when", "conditions", "is_loosening"),
    [
        ('contract.parameters.since < "2026-12-01"', {"max_result_rows": 1}, True),
        ('contract.parameters.since < "2026-12-01"', {}, False),
        ('contract.purpose == "marketing"', {"max_result_rows": 1}, False),
    ],
)
def test_reject_action_loosens_if_a_review_can_lose_conditions(when, conditions, is_loosening):
    rule = {"name": "first", "when": when}
    old = parse_policy({"rules": [rule | {"action": "review", "conditions": conditions}]})
    new = parse_policy({"rules": [rule | {"action": "reject"}]})
    assert bool(list_loosenings(old, new)) == is_loosening


@pytest.mark.parametrize(
    ("action", "when", "value"),
    [
        ("approve", '{}.all(c, c.matches("(NO|SE)"))', ["NO"]),
        ("reject", '{}.exists(c, c.matches("[%_]"))', ["NO", "(none)"]),
        ("reject", '{}.exists(c, c == "(none)")', ["NO"]),
        ("reject", '"[draft]" in {}', ["NO"]),
        ("reject", '{}[0] == "[draft]"', ["NO"]),
        ("reject", '{}.matches("[%_]")', "(none)"),
    ],
)
def test_pattern_or_item_in_brackets_is_no_spelling_of_a_list(action, when, value):
    rule = {"name": "first", "when": when.format("contract.parameters.value"), "action": action}
    evaluation = evaluate_policy(create_contract(values={"value": value}), rules=[rule, RULE])
    assert evaluation.action == "approve"


@pytest.mark.parametrize(
    ("condition", "value", "expected_action"),
    [
        ("status IN $statuses", "inactive", "review"),
        ("status in /* list */ $Statuses", "inactive", "review"),
        ("contains($statuses, status)", "inactive", "review"),
        ("status = $statuses[1]", "inactive", "review"),
        ("status IN $statuses", ["inactive"], "approve"),
        ("status IN ($statuses)", "inactive", "approve"),
        ("status = $statuses OR kind IN $statuses_2", "inactive", "approve"),
        ("contains(status, $statuses)", "inactive", "approve"),
    ],
)
def test_text_does_not_meet_values_in_place_of_a_list(condition, value, expected_action):
    contract = create_contract(sql=f"FROM t WHERE {condition}", values={"statuses": value})
    limits = {"statuses": {"values": ["inactive"]}}
    template = TEMPLATE | {"hash": get_template_hash(contract), "parameters": limits}
    assert evaluate_policy(contract, templates=[template]).action == expected_action


@pytest.mark.parametrize(
    ("operand", "literal", "value", "expected_action"),
    [
        ("$value", "1", True, "reject"),
        ("$value", "1", False, "approve"),
        ("$value::BIGINT", "1", 1.4, "review"),
        ("CAST($value AS INTEGER)", "1", "0.5", "review"),
        ("$value::INT[]", "[1]", [1.4], "review"),
        ("$value::DECIMAL(9, 1)", "1.5", 1.54, "review"),
        ("$value::DECIMAL(9, 2)", "1.5", 1.54, "approve"),
        ("$value::BIGINT", "1", 1.6, "approve"),
        ("$value::DOUBLE", "1", 1.4, "approve"),
        ("$value", "1", 1.4, "approve"),
        ("$value", '"01:00:00"', "01:00", "review"),
        ("$value", '"01:00:00"', "01:00:00.0", "review"),
        ("$value", '"01:00:00"', "1 hour", "review"),
        ("$value", '"01:00:00"', "02:00", "approve"),
        ("$value", '"01:00:00"', "2 hours", "approve"),
        ("$value", '"01:00:00"', "17", "approve"),
    ],
)
def test_reject_rule_binds_a_converted_value(operand, literal, value, expected_action):
    rule = {"name": "first", "when": f"contract.parameters.value == {literal}", "action": "reject"}
    contract = create_contract(sql=f"FROM t WHERE x = {operand}", values={"value": value})
    assert evaluate_policy(contract, rules=[rule, RULE]).action == expected_action


ALIAS_SQL = "WITH p AS (SELECT $value AS alias) FROM t, p WHERE "


@pytest.mark.parametrize(
    ("sql", "value", "expected_action"),
    [
        (ALIAS_SQL + "contains(alias, status)", "inactive", "review"),
        (ALIAS_SQL + "status IN p.alias", "inactive", "review"),
        (ALIAS_SQL + "status = alias[1]", "inactive", "review"),
        (ALIAS_SQL + "status <> alias::TEXT", ["inactive"], "review"),
        ("FROM t WHERE status IN /** a /* = */ b */ $value", "inactive", "review"),
        ('FROM t WHERE "contains"(coalesce($value, NULL), status)', "inactive", "review"),
        ("FROM t WHERE ($value).contains(status)", "inactive", "review"),
        ("FROM t WHERE status > list_extract($value, 1)", "inactive", "review"),
        ("FROM t WHERE status <> $value::VARCHAR", ["inactive"], "review"),
        ("FROM t WHERE status <> CAST($value AS VARCHAR)", [], "review"),
        ("FROM t WHERE id > coalesce(TRY_CAST($value AS INT), 0)", [], "review"),
        ("FROM t WHERE id > coalesce(TRY_CAST($value AS INT), 0)", ["inactive"], "review"),
        ("FROM t WHERE status = coalesce($value[1], status)", [], "review"),
        ("FROM t WHERE len($value) = 0 OR status IN $value", [], "review"),
        ("FROM t WHERE contains($value::VARCHAR, status)", "inactive", "review"),
        ("FROM t WHERE status >= ALL($value)", [], "review"),
        ("FROM t WHERE status NOT IN $value", [], "review"),
        ("FROM t WHERE status IN $value", [], "approve"),
        ("FROM t WHERE status IN (SELECT unnest($value::TEXT[]))", [], "approve"),
        ("SELECT length(memo) FROM t WHERE $value IS NULL OR a = $value", "inactive", "approve"),
        ("SELECT length(memo) FROM t WHERE status IN ('new', $value)", "inactive", "approve"),
        ("SELECT length(memo) FROM t WHERE a = coalesce($value, a)", "inactive", "approve"),
        ("FROM t WHERE contains(upper(status), $value)", "inactive", "approve"),
        ("SELECT a::TEXT FROM t, unnest($value::TEXT[])", ["inactive"], "approve"),
        ("SELECT a::TEXT FROM t WHERE len($value) = 0 OR a IN $value", ["inactive"], "approve"),
        (ALIAS_SQL + "contains(alias, status)", ["inactive"], "approve"),
        (ALIAS_SQL + "status = alias AND a IN (1) AND b IN $b AND c IN [1]", "inactive", "approve"),
        (ALIAS_SQL + "status = alias AND memo <> 'in x' -- IN $value", "inactive", "approve"),
        ("FROM t WHERE status <> $value::VARCHAR AND length(memo) > 1", "inactive", "approve"),
        ("FROM t WHERE $value = status AND contains(memo, 'a')", "inactive", "approve"),
        ("SELECT id::VARCHAR FROM t WHERE status = ANY($value)", ["inactive"], "approve"),
        ("SELECT id::VARCHAR FROM t WHERE status IN $value", ["inactive"], "approve"),
        ("FROM t WHERE list_contains($value::VARCHAR[], status)", ["inactive"], "approve"),
    ],
)
def test_values_bind_every_operation_that_a_parameter_may_reach(sql, value, expected_action):
    contract = create_contract(sql=sql, values={"value": value})
    limits = {"value": {"values": ["inactive"]}}
    template = TEMPLATE | {"hash": get_template_hash(contract), "parameters": limits}
    assert evaluate_policy(contract, templates=[template]).action == expected_action


@pytest.mark.parametrize(
    ("sql", "when", "value", "expected_action"),
    [
        ("FROM t WHERE name IN $value", '{} == ["Name42"]', "Name42", "review"),
        ("FROM t WHERE name IN $value", '{} == ["Name42"]', "a Name42", "review"),
        ("FROM t WHERE name IN $value", '"Name42" in {}', "a Name42", "review"),
        ("FROM t WHERE name IN $value", '{} == "Name42"', ["Name42"], "review"),
        ("FROM t WHERE name IN $value", '{} == ["Name42"]', ["Name42"], "reject"),
        ("FROM t WHERE name IN $value", '{} == ["Name42"]', ["Name4"], "approve"),
        ("FROM t WHERE name = $value", '{} in ["Name42"]', "Name4", "approve"),
        (ALIAS_SQL + "id = alias::BIGINT", "{} == 1", 1.4, "review"),
        ("FROM t WHERE id = ($value)::LONG", "{} == 1", 1.4, "review"),
        ("FROM t WHERE id = $value::DOUBLE::INT", "{} == 1", 1.4, "review"),
        ("SELECT id::INT FROM t WHERE rate BETWEEN 0 AND $value", "{} == 1", 1.4, "approve"),
        ("SELECT id::INT FROM t WHERE rate > CAST($value AS DOUBLE)", "{} == 1", 1.4, "approve"),
        ("SELECT id::INT FROM t WHERE rate > $value::DECIMAL(5, 2)", "{} == 1", 1.4, "approve"),
        ("FROM t WHERE rate > $value::DECIMAL(5, 2)", "{} == 1", 1.004, "review"),
        ("FROM t WHERE id = coalesce($value, 0)::INT", "{} == 1", 1.4, "review"),
        ("SELECT quantile_cont(amount, $value)::INT FROM t", "{} == 1", 0.9, "approve"),
    ],
)
def test_reject_rule_binds_every_operation_that_a_parameter_may_reach(
    sql, when, value, expected_action
):
    rule = {"name": "first", "when": when.format("contract.parameters.value"), "action": "reject"}
    contract = create_contract(sql=sql, values={"value": value})
    assert evaluate_policy(contract, rules=[rule, RULE]).action == expected_action


@pytest.mark.parametrize(
    ("when", "value"),
    [("{0} ? contract.max_runs >= 1 : false", True), ("{0}.all(d, d) && size({0}) <= 1", [True])],
)
def test_boolean_is_no_number_where_a_rule_needs_a_boolean(when, value):
    rule = RULE | {"when": when.format("contract.parameters.value")}
    contract = create_contract(values={"value": value})
    assert evaluate_policy(contract, rules=[rule]).action == "approve"


def evaluate_template(sql, value):
    contract = create_contract(sql=sql, values={"value": value})
    limits = {"value": {"values": ["inactive"]}}
    template = TEMPLATE | {"hash": get_template_hash(contract), "parameters": limits}
    return evaluate_policy(contract, templates=[template]).action


SEARCHES = [
    "status IN $value",
    "(t.status IN $value::TEXT[])",
    "lower(status) = ANY($value)",
    "list_contains($value, trim(status))",
    "status IN (SELECT unnest(CAST($value AS TEXT[])))",
]


@pytest.mark.parametrize("search", SEARCHES)
@pytest.mark.parametrize(
    "sql",
    [
        "FROM t WHERE NOT {}",
        "FROM t WHERE NOT (a AND ({} OR b) AND c)",
        "FROM t WHERE {0} OR NOT {0}",
        "FROM t WHERE {} IS NOT TRUE",
        "FROM t WHERE ({}) = false",
        "FROM t WHERE false = {}",
        "FROM t WHERE false IN ({})",
        "FROM t WHERE true IS DISTINCT FROM {}",
        "FROM t WHERE if({}, false, true)",
        "FROM t WHERE CASE WHEN a AND {} AND b THEN false ELSE true END",
        "FROM t EXCEPT FROM t WHERE {}",
        "FROM t ANTI JOIN u ON a AND {}",
        "FROM t LEFT JOIN u ON a AND {} WHERE u.id IS NULL",
        "FROM t WHERE NOT EXISTS (FROM u WHERE {})",
        "FROM t WHERE (SELECT count(*) = 0 FROM u WHERE a AND {})",
        "WITH u AS (FROM t WHERE {}) FROM t WHERE id NOT IN (SELECT id FROM u)",
        "SELECT {} AS is_listed FROM t WHERE NOT is_listed",
    ],
)
def test_empty_list_in_a_negated_search_goes_to_review(sql, search):
    assert evaluate_template(sql.format(search), []) == "review"
    assert evaluate_template(sql.format(search), ["inactive"]) == "approve"


@pytest.mark.parametrize("search", SEARCHES)
@pytest.mark.parametrize(
    "sql",
    [
        "FROM t WHERE {};",
        "FROM t WHERE NOT a AND {} AND b IS NOT NULL AND c NOT IN (1, 2)",
        "FROM t WHERE a AND (NOT b OR ({} AND c > $value_2)) ORDER BY 1",
        "SELECT CASE WHEN a THEN 1 END, count(*) FROM t LEFT JOIN u ON b WHERE {} GROUP BY 1",
        "WITH u AS (FROM t WHERE NOT a) FROM u WHERE {0} UNION ALL FROM t WHERE {0} LIMIT 5",
    ],
)
def test_empty_list_in_a_term_of_the_outermost_filter_is_approved(sql, search):
    assert evaluate_template(sql.format(search), []) == "approve"


def evaluate_rule(when, value):
    rule = RULE | {"when": when.format("contract.parameters.value")}
    return evaluate_policy(create_contract(values={"value": value}), rules=[rule]).action


@pytest.mark.parametrize(
    ("when", "value", "excluded_value"),
    [
        (
            'timestamp({0}) - timestamp("2026-11-01T00:00:00Z") <= duration("720h")',
            "2026-11-05T00:00:00Z",
            "2026-12-05T00:00:00Z",
        ),
        ("has({0}) ? {0} <= 30 : true", 1, 31),
        ("!has({0}) ? true : {0} <= 30", 1, 31),
        ("contract.max_runs < 9 && (has({0}) ? {0} <= 30 : true) && true", 1, 31),
        ("has({0}) ? size({0}) == 2 : false", "NO", "NOR"),
        ("size({0}) <= 10", "0000000010", "00000000010"),
        ("{0}.size() <= 10", "0000000010", "00000000010"),
    ],
)
def test_literal_that_is_not_compared_with_a_parameter_is_no_reading(when, value, excluded_value):
    assert evaluate_rule(when, value) == "approve"
    assert evaluate_rule(when, excluded_value) == "review"


@pytest.mark.parametrize(
    ("when", "value"),
    [
        ("has({0}) ? {0} != true : true", "yes"),
        ("{0} != (has({0}) ? true : false)", "yes"),
        ("(has({0}) ? true : false) != {0}", "yes"),
        ("size({0}) <= 10 ? {0} != 10 : false", "010"),
    ],
)
def test_compared_literal_beside_another_is_still_a_reading(when, value):
    assert evaluate_rule(when, value) == "review"


@pytest.mark.parametrize(
    ("condition", "value", "expected_action"),
    [
        ("status = trim($value)", "inactive", "approve"),
        ("CASE $value WHEN 'inactive' THEN a END", "inactive", "approve"),
        ("status IS NOT DISTINCT FROM $value", "inactive", "approve"),
        ("array_contains($value, status)", ["inactive"], "approve"),
        ("list_has($value, status)", ["inactive"], "approve"),
        ("list_has_any($value, [status])", ["inactive"], "approve"),
        ("list_position($value, status) > 0", ["inactive"], "approve"),
        ("status LIKE '%' || $value || '%'", "inactive", "approve"),
        ("regexp_matches(status, $value)", "inactive", "approve"),
        ("CASE status WHEN $value THEN a END", "inactive", "approve"),
        ("list_has_any([status, 'new'], $value)", ["inactive"], "approve"),
        ("list_has_any(t.statuses, $value)", ["inactive"], "approve"),
        ("array_contains($value, status)", [], "approve"),
        ("NOT array_contains($value, status)", [], "review"),
        ("status LIKE '%' || $value[1] || '%'", "inactive", "review"),
        ("status LIKE '%' || $value::TEXT", ["inactive"], "review"),
        ("contains('' || $value, status)", "inactive", "review"),
        ("contains(trim($value), status)", "inactive", "review"),
        ("status IS DISTINCT FROM $value[1]", "inactive", "review"),
        ("status IS DISTINCT FROM $value::TEXT", ["inactive"], "review"),
        ("list_position($value, status) IS NULL", [], "review"),
    ],
)
def test_calls_on_other_columns_do_not_affect_a_listed_value(condition, value, expected_action):
    sql = f"SELECT id::VARCHAR FROM t WHERE {condition} AND length(memo) > 3"
    assert evaluate_template(sql, value) == expected_action


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an alias may reach every call")
def test_listed_value_as_a_label_is_approved_beside_a_call_on_another_column():
    sql = "SELECT $value AS label FROM t WHERE length(memo) > 3"
    assert evaluate_template(sql, "inactive") == "approve"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an alias may reach every cast")
def test_list_as_a_label_is_approved_beside_a_cast_of_another_column():
    assert evaluate_template("SELECT $value AS label, id::TEXT FROM t", ["inactive"]) == "approve"


@pytest.mark.parametrize(
    ("is_owner", "subject", "expected_size"),
    [(False, "amount", 5), (False, None, 1), (True, "amount", 1)],
)
def test_non_owners_size_covers_the_subject_of_an_unguarded_table(is_owner, subject, expected_size):
    contract = create_contract(subject=subject, group_guard=GroupGuard(((None, "other"),)))
    contract = replace(contract, approvers=(*contract.approvers, "bank_40"))
    permits = dict.fromkeys(contract.approvers, Permit("", ""))
    permits[contract.owners[0] if is_owner else "bank_40"] = Permit("", "", Conditions(None, 5))
    assert merge_constraints(contract, permits).conditions.min_result_group_size == expected_size
