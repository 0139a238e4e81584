"""Generates the case of a seed, and compares a target's results with the reference's."""

import re
import shutil
import threading
from contextlib import suppress
from dataclasses import dataclass, field, replace
from decimal import Decimal
from itertools import count
from random import Random

import duckdb

from consentry.dialect.database import format_query, parse_statements
from consentry.model.errors import InvalidContractError, RefusedError
from tests.differential.datasets import describe_tables, write_parts, write_stored_parts
from tests.differential.flows import write_changed_parts
from tests.differential.queries import QueryGenerator, Statement
from tests.differential.reference import (
    ORDER_COUNT,
    QUERY_ERRORS,
    SUM_OVERFLOW_MESSAGE,
    Reference,
    find_difference,
    select_parameters,
)
from tests.differential.sources import RejectedQueryError

SEEDS_PER_DATASET = 100
_VECTOR_SIZE = 2048
_REFERENCE_TIMEOUT_SECONDS = 30  # Without the optimizer, a window aggregate can be quadratic
_FACT_TABLE_PATTERN = re.compile(r"\b(?:alliance|bank_0\d)\.facts_\d+(?= AS t)")
_ID_RANGE_COUNT = 2
_OPEN_ORDER_PERIOD = 8
# Every numbering gives the same result, if `numbered` is evaluated once.
_NUMBERED_ROWS_SQL = (
    "WITH numbered AS MATERIALIZED "
    "(SELECT row_number() OVER () AS number, #1::VARCHAR AS text FROM ({})), "
    "copied AS (SELECT DISTINCT number, text FROM numbered) "
    "SELECT count(*) FROM copied JOIN numbered USING (number, text)"
)
# The first alternatives skip quoted names, parameters and floating-point numbers.
_LITERAL_PATTERN = re.compile(
    r""""[^"]*"|[$#]\w+|[\d.]+e-?\d+|('(?:[^']|'')*'|\b\d{1,9}(?:\.\d{1,9})?\b)"""
)
_SQL_LENGTH_LIMITS = [600, 900, 900, 1400, 3000]  # A short query finds as much, for less time


@dataclass(frozen=True)
class Case:
    seed: int
    statement: Statement
    features: frozenset[str] = frozenset()
    key_name: str | None = None  # For `share_join_keys`
    label: str | None = None  # For `reuse.save`
    later: Statement | None = None  # Can reuse the step `label`


@dataclass
class Outcome:
    """`verdict` is compared, refused, undefined (SQL allows several results), unfinished (the
    reference has no result) or differing.
    """

    case: Case
    verdict: str = "compared"
    reason: str = ""
    modes: list[str] = field(default_factory=list)  # One for each compared result
    has_rows: bool = False
    has_other_spelling: bool = False  # A result has an equal interval in place of an expected one


class VerdictError(Exception):
    pass


class Checker:
    describe_tables = staticmethod(describe_tables)

    def __init__(self, target, calls, directory):
        self._target, self._calls = target, calls
        self._directory = directory / "parts"
        self._dataset_key = self.reference = None

    def close(self):
        if self.reference is not None:
            self.reference.close()
            for table in self._tables:
                self._target.drop_table(table.name)
            shutil.rmtree(self._directory)
            self._dataset_key = self.reference = None

    def _load_dataset(self, seed, has_one_spelling=False):
        index = seed // SEEDS_PER_DATASET
        if (index, has_one_spelling) == self._dataset_key:
            return
        self.close()
        self._directory.mkdir()
        self._dataset_key, self._tables = (index, has_one_spelling), self.describe_tables(index)
        self._parts, self._other_parts = (
            {
                table.name: write_parts(table, self._directory, variant, has_one_spelling)
                for table in self._tables
            }
            for variant in (0, 1)
        )
        self.reference = Reference(self._parts)
        for table in self._tables:
            self._load_table(table, self._parts[table.name])

    def _load_table(self, table, paths):
        self._target.load_table(table.name, write_stored_parts(table, paths))

    def create_case(self, seed):
        """Return the seed's first query that DuckDB answers. Most have rows."""
        self._load_dataset(seed)
        for attempt in count():
            with suppress(RejectedQueryError, *QUERY_ERRORS):
                if case := self._draw_case(seed, Random(f"{seed} {attempt}")):
                    return case

    def _draw_case(self, seed, random):
        generator = QueryGenerator(random, self._tables, self._calls)
        statement = generator.create_statement()
        if len(statement.sql) > random.choice(_SQL_LENGTH_LIMITS):
            return None
        is_empty = self.reference.get_result(statement).num_rows == 0
        if not re.search(r"alliance\.|bank_0", statement.sql, re.IGNORECASE):
            return None
        if is_empty and random.random() >= 0.15:
            return None
        features = frozenset(generator.expressions.features)
        key_name = random.choice(generator.sources.key_names or [None])
        label = random.choice([name for name, *_ in generator.sources.ctes] or [None])
        label = label if label and label in statement.sql else None
        later = statement
        if label and random.random() < 0.7:
            try:
                self.reference.get_result(later := generator.create_statement(label))
            except (RejectedQueryError, *QUERY_ERRORS):
                later = statement
        return Case(seed, statement, features, key_name, label, later)

    def check_case(self, case):
        outcome = self._check_dataset(case, has_one_spelling=False)
        if outcome.verdict == "compared" and outcome.has_other_spelling:
            # Any of several equal values may come first, or represent its group. Without that
            # choice in the input, the result must be identical.
            statement, later = map(
                _use_one_spelling, (case.statement, case.later or case.statement)
            )
            respelled = replace(case, statement=statement, later=later)
            outcome = self._check_dataset(respelled, has_one_spelling=True)
            if outcome.verdict == "compared" and outcome.has_other_spelling:
                outcome.verdict, outcome.reason = "differing", "an interval has another spelling"
            elif outcome.verdict == "compared":
                outcome.verdict, outcome.reason = "undefined", "equal intervals tie"
        return outcome

    def _check_dataset(self, case, has_one_spelling):
        self._load_dataset(case.seed, has_one_spelling)
        outcome = self._outcome = Outcome(case)
        try:
            self._check_modes(case, outcome)
        except VerdictError as error:
            outcome.verdict, outcome.reason = error.args
        return outcome

    def _check_modes(self, case, outcome):
        target, statement = self._target, case.statement
        expected = self.reference.get_result(statement)
        outcome.has_rows = expected.num_rows > 0

        def check_mode(mode, run_mode, *arguments):
            runs = self._run_target(mode, statement, run_mode, *arguments)
            for run in runs:
                self._compare(mode, statement, run.table, expected)
                outcome.modes.append(run.mode or (mode if run.is_mode_used else "plain"))

        check_mode("plain", target.run_plain, statement)
        check_mode("second run", target.run_plain, statement)
        self._check_reference(statement, expected, outcome)
        check_mode("partitioned", target.run_partitioned, statement)
        check_mode("local joins", target.run_with_local_joins, statement)
        if case.key_name:
            check_mode("shared keys", target.run_with_keys, statement, case.key_name)
        if "select: aggregate" in case.features and case.seed % 3 == 0:
            check_mode("group size", target.run_plain, statement, 2)
        if case.label:
            self._check_reuse(statement, case.label, case.later)
        if target.is_scaled:
            self._check_id_ranges(case, outcome)
        if case.seed % target.flow_check_period == 0:
            self._check_flows(statement, expected, outcome)
        # Derived statements come last, because a verdict such as `refused` ends the case.
        if case.seed % _OPEN_ORDER_PERIOD == 1:
            numbered = _wrap_statement(statement, _NUMBERED_ROWS_SQL)
            if self._has_result(numbered):
                self._check_reuse(numbered, "copied", numbered, " numbered rows")
        self._check_parameters(_replace_literals(statement, Random(case.seed)))

    def _check_reuse(self, statement, label, later, name=""):
        target = self._target
        for suffix, run_mode in (
            (name, target.run_with_reuse),
            (f"{name} in stages", target.run_with_staged_reuse),
        ):
            runs = self._run_target("reuse", later, run_mode, statement, label, later)
            for index, run in enumerate(runs):
                mode, source = (
                    (f"reuse{suffix}", later) if index else (f"saving{suffix}", statement)
                )
                self._compare(mode, source, run.table, self.reference.get_result(source))
                self._outcome.modes.append(mode if run.is_mode_used else "plain")

    def _check_parameters(self, statement):
        if not self._has_result(statement):
            return
        expected = self.reference.get_result(statement)
        try:
            for run_mode in (self._target.run_plain, self._target.run_partitioned):
                if not (runs := self._run_target("parameters", statement, run_mode, statement)):
                    return
                for run in runs:
                    self._compare("parameters", statement, run.table, expected)
                    self._outcome.modes.append("parameters")
        except VerdictError:
            self._outcome.case = replace(self._outcome.case, statement=statement)
            raise

    def _has_result(self, statement):
        with suppress(*QUERY_ERRORS):
            self.reference.get_result(statement)
            return True
        return False

    def _check_id_ranges(self, case, outcome):
        """Ranges that contain the same parts share those parts' cached scans and retained cells."""
        statement, random = case.statement, Random(case.seed)
        sql, reference_sql = (
            _FACT_TABLE_PATTERN.sub(r"(FROM \g<0> WHERE id >= $low_id AND id < $high_id)", text)
            for text in (statement.sql, statement.reference_sql)
        )
        row_count = self._tables[0].count_rows()
        for _ in range(_ID_RANGE_COUNT * (sql != statement.sql)):
            low_id, high_gap = (random.randrange(row_count // 3) for _ in range(2))
            parameters = statement.parameters | {"low_id": low_id, "high_id": row_count - high_gap}
            ranged = replace(statement, sql=sql, reference_sql=reference_sql, parameters=parameters)
            try:
                expected = self.reference.get_result(ranged)
            except QUERY_ERRORS:
                continue  # An expression fails on the remaining rows, or a name is out of scope.
            for run in self._run_target("id ranges", ranged, self._target.run_twice, ranged):
                self._compare("id ranges", ranged, run.table, expected)
                outcome.modes.append("id ranges")

    def _run_target(self, mode, statement, run_mode, *arguments):
        try:
            return run_mode(*arguments)
        except InvalidContractError as error:
            # The query cannot save this step, share this key, or have a parameter there.
            if mode in ("shared keys", "reuse", "group size", "parameters", "optional mechanism"):
                self._outcome.modes.append(f"invalid with {mode}")
                return []
            raise VerdictError("refused", str(error).partition("\n")[0]) from None
        except RefusedError as error:
            if mode == "group size" and error.reason == "postcondition_failed":
                return []
            if "no exact form" in str(error):
                raise VerdictError("refused", str(error)) from None
            cause = error
            while isinstance(cause, RefusedError) and cause.__context__ is not None:
                cause = cause.__context__
            statements = [statement, arguments[0]] if mode == "reuse" else [statement]
            if mode == "reuse":  # A saved step is computed in full, even if the query needs less
                statements.append(select_step(*arguments[:2]))
                if self.reference.has_data_error(statements[-1], cause):
                    return []
            if any(self.reference.can_fail(item, cause) for item in statements):
                raise VerdictError(
                    "undefined", "a failure depends on the evaluation order"
                ) from None
            if error.member and any(self._has_failing_filter(s, error.member) for s in statements):
                raise VerdictError("refused", "an owner's filter fails on a row") from None
            if SUM_OVERFLOW_MESSAGE in str(cause) and any(
                map(self.reference.can_overflow_sum, statements)
            ):
                raise VerdictError("undefined", "a sum overflows in some row orders") from None
            raise VerdictError("differing", f"{mode}: the run failed: {cause!s:.300}") from None

    def _has_failing_filter(self, statement, owner):
        """An owner evaluates the approved filter on rows that only other owners' data excludes."""
        for table, terms in self._target.list_filter_terms(statement, owner):
            # Each term reads only the rows that pass the terms before it.
            value = "".join(f"CASE WHEN {term} THEN " for term in terms) + "1" + " END" * len(terms)
            sql = f"SELECT sum({value}) FROM (SELECT *, '{owner}' AS _owner FROM {owner}.{table})"
            values = select_parameters(sql, statement.parameters)
            if self.reference.has_data_error(Statement(sql, sql, values), is_optimized=False):
                return True
        return False

    def _compare(self, mode, statement, actual, expected):
        if difference := find_difference(actual, expected, statement.is_ordered):
            for order in range(1, ORDER_COUNT):
                try:
                    other = self.reference.run(statement, order=order)
                except QUERY_ERRORS:
                    raise VerdictError(
                        "undefined", "a failure depends on the evaluation order"
                    ) from None
                if find_difference(other, expected, statement.is_ordered):
                    raise VerdictError("undefined", "the result depends on the order of the rows")
            if find_difference(actual, expected, statement.is_ordered, ignores_spelling=True):
                raise VerdictError("differing", f"{mode}: {difference}")
            self._outcome.has_other_spelling = True

    def _check_reference(self, statement, expected, outcome):
        """The product shares DuckDB's defects, which show as a dependence on its settings."""
        is_large = self._tables[0].count_rows() > _VECTOR_SIZE
        for mode, settings in (
            ("optimizer off", {"is_optimized": False}),
            ("4 threads", {"thread_count": 4}),
        ):
            if "thread_count" in settings and not is_large and outcome.case.seed % 4:
                continue  # Few operators divide one vector of rows between threads
            timer = threading.Timer(_REFERENCE_TIMEOUT_SECONDS, self.reference.connection.interrupt)
            timer.start()
            try:
                actual = self.reference.run(statement, **settings)
            except QUERY_ERRORS:
                continue  # It timed out, or evaluated an expression that the other plan could skip
            finally:
                timer.cancel()
                timer.join()
            self._compare(mode, statement, actual, expected)
            outcome.modes.append(mode)

    def _check_flows(self, statement, expected, outcome):
        original = self._target.trace_flows(statement)
        self.reference.use_order(0)
        tables = [table for table in self._tables if re.search(rf"\.{table.name}\b", statement.sql)]
        try:
            for table in tables:
                paths = write_changed_parts(
                    self.reference.connection,
                    table,
                    self._parts[table.name],
                    self._other_parts[table.name],
                    original.flows,
                    statement.parameters,
                    self._directory,
                )
                self._load_table(table, paths)
            run = self._run_target("changed cells", statement, self._target.trace_flows, statement)
        except (duckdb.DataError, duckdb.InvalidInputException):
            return  # A term of a flow's filter fails, but the owner did not need to evaluate it
        finally:
            for table in tables:
                self._load_table(table, self._parts[table.name])
        self._compare("changed cells", statement, run.table, expected)
        if run.releases != original.releases:
            raise VerdictError("differing", "changed cells: other bytes were released")
        outcome.modes.append("changed cells")


def _wrap_statement(statement, template):
    sql, reference_sql = map(template.format, (statement.sql, statement.reference_sql))
    return replace(statement, sql=sql, reference_sql=reference_sql)


def _replace_literals(statement, random):
    """Return `statement` with parameters for up to two of its literals, wherever they occur."""
    literals = sorted(set(filter(None, _LITERAL_PATTERN.findall(statement.sql))))
    chosen = random.sample(literals, min(len(literals), random.randint(1, 2)))
    names = {text: f"literal_{index}" for index, text in enumerate(chosen)}
    sql, reference_sql = (
        _LITERAL_PATTERN.sub(lambda m: f"${names[m[0]]}" if m[0] in names else m[0], text)
        for text in (statement.sql, statement.reference_sql)
    )
    parameters = statement.parameters | {name: _parse_literal(text) for text, name in names.items()}
    return replace(statement, sql=sql, reference_sql=reference_sql, parameters=parameters)


def _parse_literal(text):
    if text.startswith("'"):
        return text[1:-1].replace("''", "'")
    return Decimal(text) if "." in text else int(text)


def _use_one_spelling(statement):
    """Two of the generator's literals are equal. Keep the one that the tables have."""
    sql, reference_sql = (
        text.replace("to_days(30)", "to_months(1)")
        for text in (statement.sql, statement.reference_sql)
    )
    return replace(statement, sql=sql, reference_sql=reference_sql)


def select_step(statement, label):
    """Return a statement for all rows and columns of the CTE `label`."""
    (root,), (query,) = map(parse_statements, (statement.reference_sql, f"FROM {label}"))
    sql = format_query(query | {"cte_map": root["cte_map"]})
    return Statement(sql, sql, select_parameters(sql, statement.parameters))
