"""Divides a query whose groups are checked: stages compute the groups, and nothing after them.

The checks run in the final job. An expression that failed earlier would test a small group.
"""

from consentry.ir.expressions import UnsupportedError, create_null, iter_subexpressions
from consentry.ir.relations import Aggregate, Project, Relation, Saved, list_relations
from consentry.planner.analysis.lineage import demand_columns, trace_columns
from consentry.planner.analysis.total_expressions import can_overflow_sum
from consentry.planner.privacy.group_checks import list_outer_relations


def project_groupings(root: Relation) -> dict[Relation, Relation]:
    """Map each outermost grouping of `root` to its rows, with NULL for each unread column.

    Raises `UnsupportedError` if the rest of `root` cannot be computed from those alone.
    """
    outer = [item for item in list_outer_relations(root) if not item.is_constant]
    groupings = [item for item in outer if isinstance(item, Aggregate)]
    staged = set(list_relations(groupings))
    for relation in set(outer).difference(groupings):
        if not relation.inputs or isinstance(relation, Saved) or relation in staged:
            raise UnsupportedError("a table, a step or another grouping follows a checked grouping")
    calls = (call for item in groupings for call in item.aggregates)
    operands = iter_subexpressions(*(child for call in calls for child in call.children))
    if any(can_overflow_sum(operand.type) for operand in operands):
        raise UnsupportedError("a sum may overflow before its group is checked")
    demands = trace_columns({root: demand_columns(range(len(root.types)))})
    return {
        item: Project(
            (item,),
            tuple(c if c.index in demands[item] else create_null("BOOLEAN") for c in item.columns),
        )
        for item in groupings
    }
