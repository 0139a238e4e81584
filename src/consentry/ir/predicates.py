"""Logical properties of predicates, and the predicates that others imply."""

from collections.abc import Iterable, Sequence

from consentry.ir.expressions import (
    INTEGER_TYPES,
    NOT_DISTINCT,
    Expression,
    combine_predicates,
    get_column_indexes,
    has_exact_equality,
    is_comparison,
    split_terms,
    transform_expression,
)

# Functions that raise an error for some values of a column.
_PARTIAL_FUNCTIONS = frozenset(
    """acos asin atanh chr decode error factorial from_base64 from_hex from_json gamma lgamma ln
    log log10 log2 make_date make_time make_timestamp map sqrt strptime unhex""".split()  # noqa: SIM905
).union(
    f"{prefix}_{name}"  # These refuse a NULL element
    for prefix in ("array", "list")
    for name in """cosine_distance cosine_similarity cross_product distance dot_product
    inner_product negative_dot_product negative_inner_product""".split()  # noqa: SIM905
)
_DIVISIONS = ("//", "%", "decimal_division", "divide", "mod")
_STRICT_COMPARISONS = ("=", "!=", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*")


def can_fail(expression: Expression) -> bool:
    """Return whether `expression` commonly fails for rows that an earlier operator would drop."""
    if expression.name == "TRY" or not expression.children:
        return False
    is_function, name = expression.kind == "function", expression.name
    if is_function and name in _DIVISIONS and get_column_indexes(expression.children[1]):
        return True
    if is_function and name == "time_bucket" and get_column_indexes(expression.children[0]):
        return True  # Not even TRY catches the error for an invalid width
    is_partial = (
        is_function and (name in _PARTIAL_FUNCTIONS or name.startswith(("json", "->")))
    ) or (name == "CAST" and _is_narrowing(expression.children[0].type, expression.type))
    return (
        bool(get_column_indexes(expression))
        if is_partial
        else any(map(can_fail, expression.children))
    )


def _is_narrowing(source: str, target: str) -> bool:
    if source in ("VARCHAR", "JSON", "BLOB"):
        return target != "VARCHAR"
    if source in INTEGER_TYPES and target in INTEGER_TYPES:
        return INTEGER_TYPES.index(target) < INTEGER_TYPES.index(source)
    return source in ("FLOAT", "DOUBLE") and (target in INTEGER_TYPES or "DECIMAL" in target)


def rejects_nulls(predicate: Expression, columns: range) -> bool:
    """Return whether `predicate` cannot be true when all `columns` are NULL."""
    if is_comparison(predicate, _STRICT_COMPARISONS):
        operands = predicate.children
    elif predicate.kind == "operator" and predicate.name in ("IN", "IS NOT NULL"):
        operands = predicate.children[:1]
    else:
        operands = (predicate,)
    return any(strip_strict_casts(operand).index in columns for operand in operands)


def strip_casts(expression: Expression) -> Expression:
    while expression.kind == "cast":
        expression = expression.children[0]
    return expression


def is_strict_cast(expression: Expression) -> bool:
    """Return whether `expression` is a cast that keeps NULL. A UNION takes it as a member."""
    return expression.kind == "cast" and '"id":"UNION"' not in expression.type


def strip_strict_casts(expression: Expression) -> Expression:
    while is_strict_cast(expression):
        expression = expression.children[0]
    return expression


def is_within(expression: Expression, columns: range) -> bool:
    return all(index in columns for index in get_column_indexes(expression))


def is_exact_equality(predicate: Expression) -> bool:
    """Return whether `predicate` makes two values that depend on columns interchangeable."""
    if not is_comparison(predicate, ("=", NOT_DISTINCT)):
        return False
    left, right = predicate.children
    return (
        left.type == right.type
        and has_exact_equality(left.type)
        and all(map(get_column_indexes, (left, right)))
    )


def is_hashable(key: Expression) -> bool:
    """Return whether `key` varies, and its equal values have equal hashes."""
    type_name = key.type.removesuffix("[]")
    has_hash = has_exact_equality(type_name) or type_name in ("FLOAT", "DOUBLE")
    return has_hash and bool(get_column_indexes(key))


def is_key_equality(predicate: Expression) -> bool:
    return (
        is_comparison(predicate, ("=", NOT_DISTINCT))
        and predicate.children[0].type == predicate.children[1].type
        and all(map(is_hashable, predicate.children))
    )


def find_equivalences(predicates: Iterable[Expression]) -> dict[Expression, list[Expression]]:
    """Map each operand of an exact equality to all the expressions that equal it."""
    classes: dict[Expression, list[Expression]] = {}
    for predicate in filter(is_exact_equality, predicates):
        left, right = (classes.setdefault(item, [item]) for item in predicate.children)
        if left is not right:
            left += right
            classes.update(dict.fromkeys(right, left))
    return classes


def derive_predicates(
    facts: Sequence[Expression], equalities: Iterable[Expression], columns: range
) -> list[Expression]:
    """Return predicates over `columns` alone that hold wherever `facts` and `equalities` hold."""
    substitutes: dict[Expression, Expression] = {}
    for expression, members in find_equivalences(equalities).items():
        if not is_within(expression, columns):
            candidates = [member for member in members if is_within(member, columns)]
            if candidates:
                substitutes[expression] = candidates[0]
    derived: list[Expression] = []
    for fact in facts:
        weakened = _weaken(transform_expression(fact, substitutes.get), columns)
        derived += split_terms(weakened) if weakened else ()
    return [
        predicate
        for predicate in dict.fromkeys(derived)
        if get_column_indexes(predicate)
        and not can_fail(predicate)
        and not (is_comparison(predicate) and predicate.children[0] == predicate.children[1])
    ]


def _weaken(predicate: Expression, columns: range) -> Expression | None:
    """Return a consequence of `predicate` that reads only `columns`, if there is one."""
    if is_within(predicate, columns):
        return predicate
    if predicate.kind != "operator" or predicate.name not in ("AND", "OR"):
        return None
    terms = [term for child in predicate.children if (term := _weaken(child, columns))]
    if not terms or (predicate.name == "OR" and len(terms) < len(predicate.children)):
        return None
    return combine_predicates(predicate.name, terms)
