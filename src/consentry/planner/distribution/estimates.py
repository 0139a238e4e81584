"""Estimates sizes from those of the fragments. An error costs time, and never changes a result."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from consentry.ir.plan import Fragment
from consentry.ir.predicates import strip_casts
from consentry.ir.relations import (
    Aggregate,
    DistinctOn,
    Filter,
    Join,
    Limit,
    Project,
    Relation,
    Stored,
    Unnest,
    Values,
)
from consentry.model.thresholds import get_thresholds
from consentry.planner.distribution.keys import list_key_pairs

SMALL_RELATION_BYTES = 1 << 20  # Below it, one task reads the whole relation

# These are high, because an underestimate could broadcast a large relation.
_FILTER_SELECTIVITY = 0.4
_GROUPS_PER_ROW = 0.25
_ITEMS_PER_LIST = 4
_ROW_COUNT_MAX = 1e18
_VARIABLE_WIDTH_BYTES = 24
_NARROW_TYPES = ("BOOLEAN", "TINYINT", "SMALLINT", "INTEGER", "DATE", "FLOAT")
_WORD_TYPES = ("BIGINT", "UBIGINT", "DOUBLE", "TIME", "DECIMAL")


@dataclass(frozen=True, eq=False)
class SizedProject(Project):
    """A projection whose size the planner knows better than an estimate would."""

    row_count: int


def estimate_row_bytes(types: Iterable[str]) -> int:
    widths = (
        4 if name in _NARROW_TYPES else 8 if name.startswith(_WORD_TYPES) else _VARIABLE_WIDTH_BYTES
        for name in types
    )
    return max(1, sum(widths))


class RowEstimator:
    def __init__(
        self,
        fragments: Iterable[Fragment],
        fragment_bytes: Mapping[str, int],
        step_row_counts: Mapping[str, int],
    ) -> None:
        self._stored_row_counts = {
            item.name: fragment_bytes[item.name] / estimate_row_bytes(c.type for c in item.columns)
            for item in fragments
        } | dict(step_row_counts)
        self._row_counts: dict[Relation, float] = {}

    def estimate(self, relation: Relation) -> float:
        if relation not in self._row_counts:
            self._row_counts[relation] = min(max(1, self._derive(relation)), _ROW_COUNT_MAX)
        return self._row_counts[relation]

    def is_large(self, relation: Relation) -> bool:
        return self.estimate(relation) >= get_thresholds().large_relation_row_count

    def _derive(self, relation: Relation) -> float:
        counts = list(map(self.estimate, relation.inputs))
        match relation:
            case Stored():
                return self._stored_row_counts[relation.name]
            case SizedProject():
                return relation.row_count
            case Values():
                return len(relation.rows)
            case Filter():
                return counts[0] * _FILTER_SELECTIVITY
            case Aggregate() | DistinctOn():
                return counts[0] * _GROUPS_PER_ROW if relation.keys else 1
            case Unnest():
                return counts[0] * _ITEMS_PER_LIST
            case Limit(clauses=[clause, *_]) if clause.name.startswith("LIMIT"):
                text = strip_casts(clause.children[0]).name
                return min(counts[0], int(text)) if text.isdecimal() else counts[0]
            case Join() if relation.kind == "SINGLE" or not relation.outputs_right:
                return counts[0]
            case Join():
                return max(counts) if list_key_pairs(relation) else counts[0] * counts[1]
        return sum(counts)
