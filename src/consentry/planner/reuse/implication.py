"""Decides whether some predicates imply another, for known parameter values."""

from collections.abc import Iterable, Mapping
from typing import Any

from consentry.dialect.database import SqlError, evaluate_expression
from consentry.dialect.expression_sql import format_expression
from consentry.ir.expressions import (
    Expression,
    UnsupportedError,
    create_generated,
    get_column_indexes,
    has_exact_equality,
    is_comparison,
    split_terms,
    transform_expression,
)
from consentry.ir.predicates import find_equivalences
from consentry.planner.reuse.blocks import normalize_comparison

# (premise operator, conclusion operator) -> the required comparison of their bounds.
_BOUND_COMPARISONS = {
    (">=", ">="): ">=",
    (">=", ">"): ">",
    (">", ">="): ">=",
    (">", ">"): ">=",
    ("<=", "<="): "<=",
    ("<=", "<"): "<",
    ("<", "<="): "<=",
    ("<", "<"): "<=",
    ("=", "="): "=",
}
_VALUE_COUNT_MAX = 100  # Of an IN list that is tested value by value


class Premises:
    """A conjunction. `values` holds the value of each parameter that a predicate may use."""

    def __init__(self, predicates: Iterable[Expression], values: Mapping[str, Any]) -> None:
        predicates = list(predicates)
        self._values = values
        self._representatives = {
            expression: members[0]
            for expression, members in find_equivalences(predicates).items()
            if expression.kind == "column" and members[0].kind == "column"
        }
        self._predicates = [self.normalize(item) for item in predicates]

    def normalize(self, expression: Expression) -> Expression:
        """Replace each column by one fixed column that the premises make equal to it."""
        return normalize_comparison(transform_expression(expression, self._representatives.get))

    def implies(self, predicate: Expression) -> bool:
        """Return true only if `predicate` is true for every row that satisfies the premises."""
        conclusion = self.normalize(predicate)
        if conclusion.kind == "operator" and conclusion.name == "OR":
            terms = (split_terms(term) for term in conclusion.children)
            if any(all(map(self.implies, term)) for term in terms):
                return True
        return any(self._premise_implies(premise, conclusion) for premise in self._predicates)

    def _premise_implies(self, premise: Expression, conclusion: Expression) -> bool:
        if premise == conclusion:
            return True
        if not (is_comparison(premise) or (premise.kind, premise.name) == ("operator", "IN")):
            return False
        operand, *constants = premise.children
        if not get_column_indexes(operand) or get_column_indexes(*constants):
            return False
        operator = _BOUND_COMPARISONS.get((premise.name, conclusion.name))
        if operator and conclusion.kind == "function" and conclusion.children[0] == operand:
            bounds = (constants[0], conclusion.children[1])
            return self._is_true(create_generated("BOOLEAN", f"{{}} {operator} {{}}", *bounds))
        if premise.name not in ("=", "IN") or len(constants) > _VALUE_COUNT_MAX:
            return False
        return has_exact_equality(operand.type) and all(
            self._is_true(transform_expression(conclusion, {operand: constant}.get))
            for constant in constants
        )

    def _is_true(self, predicate: Expression) -> bool:
        if get_column_indexes(predicate):
            return False
        try:
            return evaluate_expression(format_expression(predicate, str), self._values) is True
        except (SqlError, UnsupportedError):
            return False
