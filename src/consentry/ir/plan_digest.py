"""The digest by which the permits of an attempt name its plan."""

from msgspec.structs import replace

from consentry.ir.plan import Fragment, Plan, SqlTraits
from consentry.model.encoding import compute_digest


def compute_plan_digest(plan: Plan) -> str:
    """Digest what crosses members: scans, join keys, key checks and result columns.

    Adjacent releases may differ in everything else. A new field is covered unless cleared here.
    Only stages need the hash keys, so `FragmentLayout.keys_digest` covers those.
    """
    shared_plan = replace(
        plan,
        fragments=tuple(map(_clear_predicates, plan.fragments)),
        key_flows=tuple(replace(f, keys_sql="", traits=SqlTraits()) for f in plan.key_flows),
        local_joins=tuple(replace(join, check=None) for join in plan.local_joins),
        queries=(),
        column_usage=(),
        steps=(),
        key_suggestions=(),
        segment_filters=(),
        checked_parameters=(),
    )
    proofs = [join.check and _clear_predicates(join.check.proof) for join in plan.local_joins]
    return compute_digest((shared_plan, proofs, [(q.name, q.columns) for q in plan.queries]))


def _clear_predicates(fragment: Fragment) -> Fragment:
    """A term's predicate only restates its expression, for the owner's pruning and indexes."""
    terms = tuple(replace(term, predicate=None) for term in fragment.spec.terms)
    return replace(fragment, spec=replace(fragment.spec, terms=terms))
