"""Runs combinations of mechanisms on an alliance, and reports the pairs that each run used.

The evidence is what users see: results, refusals, statuses, holdings and audit trails.
"""

from collections import Counter
from dataclasses import replace

from consentry import RefusedError
from tests.differential.checker import Case, Checker, VerdictError, select_step
from tests.differential.datasets import OWNERS
from tests.differential.mechanism_queries import MechanismQueryGenerator, describe_mechanism_tables
from tests.differential.mechanisms import EXCLUDED_PAIRS, Combination, format_pairs, get_combination
from tests.differential.running import (
    ESCROW,
    GROUP_SIZES,
    RETAINED_PURPOSE,
    SCALED_NODE_COUNT,
    STAGED_ESCROW,
)


class MechanismChecker(Checker):
    """Its target is an `AllianceTarget` on an alliance with low thresholds.

    A case's `later` statement returns the joined rows behind its query.
    """

    describe_tables = staticmethod(describe_mechanism_tables)

    def _draw_case(self, seed, random):
        combination = get_combination(seed)
        label = None if combination.step == "no step" else f"saved_{seed}"
        generator = MechanismQueryGenerator(random, self._tables, self._calls, combination)
        statement, joined_rows = generator.create_mechanism_statements(label)
        self.reference.get_result(joined_rows)
        if label:
            self.reference.get_result(select_step(joined_rows, label))
        if self.reference.get_result(statement).num_rows == 0:
            return None
        features = frozenset(generator.expressions.features)
        return Case(seed, statement, features, generator.key_name, label, joined_rows)

    def _check_modes(self, case, outcome):
        requested, statement = get_combination(case.seed), case.statement
        outcome.has_rows = True
        purpose = RETAINED_PURPOSE if requested.inputs == "retained" else "comparison"
        common = {
            "purpose": purpose,
            "escrows": [STAGED_ESCROW if requested.layout == "stages" else ESCROW],
        }
        step = case.label and select_step(case.later, case.label)
        saving = {"reuse": {"save": [case.label]}}
        fields = common | ({"share_join_keys": [case.key_name]} if case.key_name else {})
        group_size = GROUP_SIZES["limited"] if requested.group_size == "guard" else None
        # The escrow keeps a filtered output at its second release.
        for _ in range(2 if requested.inputs == "retained" else 0):
            self._run_and_compare(case, statement, fields, group_size)
        if requested.step == "reuse":
            self._run_and_compare(case, step, common | saving)
        elif requested.step == "save":
            fields |= saving
        if (run := self._run_and_compare(case, statement, fields, group_size)) is None:
            return
        used = self._observe_run(run, requested)
        if used.step == "save":  # Reads the saved rows, if the conditions allow it
            self._run_and_compare(case, step, common)
        if group_size:  # Fails unless the guard refuses this run
            refused = _replace_table(statement, "limited", "unreachably_limited")
            self._run_and_compare(case, refused, fields, GROUP_SIZES["unreachably_limited"])
        else:
            self._run_and_compare(case, case.later, fields)
            if requested.reduction == "key check":
                self._run_and_compare(
                    case, _replace_table(case.later, "targets", "shifted"), fields
                )
        if excluded := used.list_pairs() & EXCLUDED_PAIRS:
            raise VerdictError("differing", f"the run combined {format_pairs(excluded)}")
        outcome.modes += format_pairs(used.list_pairs())

    def _run_and_compare(self, case, statement, fields, group_size=None):
        """Return the run, or None if its contract is invalid or a guard has refused it."""

        def run_contract():
            try:
                return [self._target.run_contract(statement, ESCROW, **fields)]
            except RefusedError as error:
                if group_size and error.reason == "postcondition_failed":
                    self._outcome.modes.append(f"refused under size {group_size}")
                    return []
                raise

        is_optional = "reuse" in fields or "share_join_keys" in fields
        mode = "optional mechanism" if is_optional else "plain"
        try:
            for run, table in self._run_target(mode, statement, run_contract):
                self._compare(str(fields), statement, table, self.reference.get_result(statement))
                if group_size and min(table.column(0).to_pylist()) < group_size:
                    raise VerdictError("differing", f"{fields}: a small group was delivered")
                return run
        except VerdictError:
            self._outcome.case = replace(case, statement=statement)
            raise
        return None

    def _observe_run(self, run, requested):
        """Return the mechanisms that `run` used."""
        records = self._target.list_audit_records(run, [*OWNERS, ESCROW])
        releases = [record.details for record in records if record.kind == "release"]
        key_set_counts = Counter(
            (record.attempt_id, record.destination)
            for record in records
            if record.kind == "join_keys"
        )
        reduction = "no keys"
        if any(record.kind == "key_check" for record in records):
            reduction = "key check"
        elif key_set_counts:
            has_hops = requested.reduction == "trace" and max(key_set_counts.values()) > 1
            reduction = "trace" if has_hops else "shared keys"
        # In stages, every node of the escrow has permits of its own.
        holders = {
            record.details["holder"]
            for record in records
            if record.kind == "permit" and "recipient" not in record.details
        }
        is_retained = any(item.get("retention", {}).get("reused_columns") for item in releases)
        step = "reuse" if run.get_status().reused_intermediates else "no step"
        return Combination(
            "stages" if len(holders) == SCALED_NODE_COUNT else "one job",
            reduction,
            "retained" if is_retained else "fresh",
            "save" if requested.step == "save" and self._target.has_saved_step(run) else step,
            requested.group_size,
        )


def _replace_table(statement, name, other_name):
    sql = statement.sql.replace(f"alliance.{name} ", f"alliance.{other_name} ")
    return replace(statement, sql=sql, reference_sql=sql)
