"""The checker accepts a mismatch only if it can show that the result is not defined."""

from contextlib import closing

import pyarrow
import pytest

from consentry.model.errors import RefusalReason, RefusedError
from tests.differential import __main__ as command
from tests.differential.checker import Case, Checker, Outcome
from tests.differential.flows import Run
from tests.differential.queries import Statement
from tests.differential.reference import Reference, find_difference, select_parameters

SEED = 1170201  # `span` of its facts has both 1 day and 24 hours
TABLE = "alliance.facts_11702"
DAYS = f"SELECT span FROM {TABLE} WHERE span = INTERVAL 1 DAY"


class StubTarget:
    """Answers every statement with the rows of `sql`, or fails if `sql` is None."""

    is_scaled = False
    flow_check_period = 2

    def __init__(self, sql, message="Conversion Error"):
        self._sql, self._message, self._parts = sql, message, {}

    def load_table(self, table, paths):
        self._parts[table] = paths

    def drop_table(self, table):
        del self._parts[table]

    def list_filter_terms(self, statement, owner):
        return [(next(iter(self._parts)), ["id > 0"])]

    def run_plain(self, statement):
        if self._sql is None:
            raise RefusedError(RefusalReason.EXECUTION_FAILED, "bank_01", self._message)
        with closing(Reference(self._parts)) as reference:
            return [Run(reference.run(Statement(self._sql, self._sql, {})))]

    def run_with_reuse(self, origin, label, statement):
        return []

    run_partitioned = run_with_local_joins = run_plain
    run_with_staged_reuse = run_with_reuse


@pytest.mark.parametrize(
    ("sql", "target_sql", "expected_verdict"),
    [
        pytest.param(
            f"SELECT DISTINCT span FROM ({DAYS} ORDER BY span::VARCHAR)",
            f"SELECT DISTINCT span FROM ({DAYS} ORDER BY span::VARCHAR DESC)",
            "undefined",
            id="another_representative",
        ),
        pytest.param(
            DAYS, f"SELECT INTERVAL 1 DAY AS span FROM ({DAYS})", "differing", id="changed_spelling"
        ),
        pytest.param(
            f"SELECT DISTINCT span FROM ({DAYS})",
            f"SELECT min(span) AS span FROM ({DAYS}) GROUP BY span::VARCHAR",
            "differing",
            id="equal_intervals_in_two_groups",
        ),
        pytest.param(
            "SELECT min(span) AS span FROM (VALUES (to_months(1)), (to_days(30))) AS _(span)",
            "SELECT to_months(1) AS span",
            "undefined",
            id="another_of_two_equal_literals",
        ),
        pytest.param(
            "SELECT min(span) AS span FROM (VALUES (to_months(1)), (to_days(30))) AS _(span)",
            "SELECT to_hours(720) AS span",
            "differing",
            id="spelling_of_neither_literal",
        ),
        pytest.param(DAYS, None, "differing", id="owner_fails_with_a_valid_filter"),
    ],
)
def test_verdict_of_a_mismatch(tmp_path, sql, target_sql, expected_verdict):
    with closing(Checker(StubTarget(target_sql), {}, tmp_path)) as checker:
        assert checker.check_case(Case(SEED, Statement(sql, sql, {}))).verdict == expected_verdict


@pytest.mark.parametrize(
    ("message", "expected_verdict"),
    [
        ("Conversion Error", "undefined"),
        ("Out of Range Error", "differing"),
        ("Binder Error", "differing"),
    ],
)
def test_failure_is_accepted_only_if_a_plan_has_its_kind(tmp_path, message, expected_verdict):
    sql = "SELECT id FROM (SELECT id, name::INTEGER FROM alliance.facts_0)"
    with closing(Checker(StubTarget(None, message), {}, tmp_path)) as checker:
        assert checker.check_case(Case(0, Statement(sql, sql, {}))).verdict == expected_verdict


class ReuseRefusingTarget(StubTarget):
    def run_with_reuse(self, origin, label, statement):
        raise RefusedError(RefusalReason.EXECUTION_FAILED, None, self._message)


@pytest.mark.parametrize(
    ("column_sql", "message", "expected_verdict"),
    [
        ("name::INTEGER", "Conversion Error", "compared"),
        ("name::INTEGER", "Out of Range Error", "differing"),
        ("name::INTEGER", "Binder Error", "differing"),
        ("name::INTEGER", "the worker ended abnormally", "differing"),
        ("name", "Conversion Error", "differing"),
    ],
)
def test_reuse_refusal_is_accepted_only_if_the_step_has_its_kind(
    tmp_path, column_sql, message, expected_verdict
):
    sql = f"WITH step AS (SELECT id, {column_sql} FROM alliance.facts_0) SELECT id FROM step"
    statement = Statement(sql, sql, {})
    with closing(Checker(ReuseRefusingTarget(sql, message), {}, tmp_path)) as checker:
        outcome = checker.check_case(Case(3, statement, label="step", later=statement))
    assert outcome.verdict == expected_verdict


@pytest.mark.parametrize(
    ("null_part", "bins_sql", "expected_verdict"),
    [
        ("entry", "[nullif(id, id)]", "undefined"),
        ("entry", "[id]", "differing"),
        ("list", "if(id IS NULL, [id], NULL)", "undefined"),
        ("list", "[id]", "differing"),
    ],
)
def test_null_histogram_bin_is_accepted_only_if_a_row_has_it(
    tmp_path, null_part, bins_sql, expected_verdict
):
    target = StubTarget(None, f"Binder Error: Histogram bin {null_part} cannot be NULL")
    call = f"histogram_exact(id, {bins_sql})"
    sql = f"SELECT id FROM (SELECT id, {call} FROM alliance.facts_0 GROUP BY id)"
    with closing(Checker(target, {}, tmp_path)) as checker:
        assert checker.check_case(Case(0, Statement(sql, sql, {}))).verdict == expected_verdict


class LeakingTarget(StubTarget):
    """Releases other bytes in every run, and refuses every statement but its own."""

    flow_check_period = 1

    def run_plain(self, statement):
        if statement.sql != self._sql:
            raise RefusedError(RefusalReason.EXECUTION_FAILED, None, "a value has no exact form")
        return super().run_plain(statement)

    def run_with_reuse(self, origin, label, statement):
        return self.run_plain(origin)

    def trace_flows(self, statement):
        return self.run_plain(statement)[0]._replace(releases=[object()])


@pytest.mark.parametrize("seed", [0, 1], ids=["parameters", "numbered_rows"])
def test_refusal_of_a_derived_statement_does_not_hide_a_leak(tmp_path, seed):
    sql = "SELECT count(*) + 2 FROM alliance.facts_0"
    with closing(Checker(LeakingTarget(sql), {}, tmp_path)) as checker:
        outcome = checker.check_case(Case(seed, Statement(sql, sql, {})))
    assert outcome.reason == "changed cells: other bytes were released"


@pytest.mark.parametrize("wrong_index", range(3))
def test_result_of_each_owner_order_is_compared(tmp_path, wrong_index):
    sql = "WITH step AS (SELECT id FROM alliance.facts_0) FROM step"
    statement, target = Statement(sql, sql, {}), StubTarget(sql)

    def run_with_reuse(*_):
        (run,) = target.run_plain(statement)
        return [Run(run.table.slice(int(index == wrong_index))) for index in range(3)]

    target.run_with_reuse = run_with_reuse
    with closing(Checker(target, {}, tmp_path)) as checker:
        outcome = checker.check_case(Case(3, statement, label="step", later=statement))
    assert outcome.verdict == "differing"


@pytest.mark.parametrize(
    ("verdict", "expected_code"), [("undefined", 0), ("differing", 1), ("unfinished", 1)]
)
def test_exit_code_of_the_command(monkeypatch, verdict, expected_code):
    outcome = Outcome(Case(0, Statement("", "", {})), verdict)
    monkeypatch.setattr(command.Worker, "check", lambda *_: outcome)
    monkeypatch.setattr(command, "list_calls", dict)
    monkeypatch.setattr("sys.argv", ["differential", "--count", "1"])
    assert command.main() == expected_code


def test_unordered_rows_are_matched_by_all_digits():
    table = pyarrow.table({"x": [16777216.0, 16777216.25]})
    assert find_difference(table, table.take([1, 0]), is_ordered=False) is None
    assert find_difference(table, table.take([0, 0]), is_ordered=False) is not None


@pytest.mark.parametrize(
    ("summand_sql", "expected_verdict"),
    [
        pytest.param(
            f"(1 - id % 2 * 2)::DECIMAL(1) * '{'9' * 38}'::DECIMAL(38)", "undefined", id="wide"
        ),
        pytest.param("amount", "differing", id="narrow"),
    ],
)
def test_overflow_of_a_sum_is_accepted_only_if_a_row_order_has_it(
    tmp_path, summand_sql, expected_verdict
):
    target = StubTarget(None, "Out of Range Error: Overflow in HUGEINT addition")
    sql = f"SELECT avg({summand_sql}) FROM alliance.facts_0"
    with closing(Checker(target, {}, tmp_path)) as checker:
        outcome = checker.check_case(Case(0, Statement(sql, sql, {})))
    assert outcome.verdict == expected_verdict


MONTH_SQL = "SELECT date_part('month', CASE $number WHEN 1 THEN DATE '2026-01-13' END) AS month"
TRY_SQL = f"SELECT id FROM alliance.facts_0 WHERE TRY((id + {2**63 - 6}) % 7 < 8)"


@pytest.mark.parametrize(
    ("sql", "target_sql", "expected_verdict"),
    [
        pytest.param(MONTH_SQL, "SELECT NULL::BIGINT AS month", "differing", id="unfolded_type"),
        pytest.param(MONTH_SQL, "SELECT NULL::INTEGER AS month", "differing", id="other_type"),
        pytest.param(MONTH_SQL, "SELECT 1::BIGINT AS month", "differing", id="other_value"),
        pytest.param(TRY_SQL, "SELECT range AS id FROM range(5)", "differing", id="lost_row"),
    ],
)
def test_mismatch_is_accepted_only_if_duckdb_gives_the_same_result(
    tmp_path, sql, target_sql, expected_verdict
):
    statement = Statement(sql, sql, select_parameters(sql, {"number": 2}))
    with closing(Checker(StubTarget(target_sql), {}, tmp_path)) as checker:
        assert checker.check_case(Case(0, statement)).verdict == expected_verdict
