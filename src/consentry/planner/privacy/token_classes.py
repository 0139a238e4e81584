"""Finds the values that a query compares or unites, and every use that a token cannot serve.

Every expression has a `Value`. Equalities, unions and conditional expressions merge values into
classes. Any construct that this module does not know restricts the classes of all its operands.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple

from consentry.ir.expressions import (
    EQUALITY_TESTS,
    INTEGER_TYPES,
    NULL_TYPE,
    PLACEHOLDER,
    CallClause,
    Expression,
    get_arguments,
    renumber_columns,
)
from consentry.ir.relations import (
    Aggregate,
    DistinctOn,
    Extend,
    Filter,
    Join,
    Limit,
    Project,
    Recursion,
    Relation,
    Scan,
    SetOperation,
    Sort,
    Values,
    WorkingTable,
    list_relations,
)
from consentry.ir.scans import Output
from consentry.ir.tokens import ARROW_TYPES, format_column_name
from consentry.planner.analysis.decomposition import DISTINCT_COUNT_TEMPLATE
from consentry.planner.privacy.normalizations import find_normalized_column

Value = int

_NULL_TESTS = ("IS NULL", "IS NOT NULL")
_LIST_SEARCHES = ("contains", "list_contains", "list_has", "array_contains", "array_has")
# Each returns its first argument for one of the rows. The other arguments choose that row.
_SELECTING_CALLS = frozenset(
    """any_value arbitrary first last first_value last_value nth_value lag lead arg_min arg_max
    argmin argmax min_by max_by""".split()  # noqa: SIM905
)
# Their arguments after the first are lengths, positions, or characters to replace or pad with.
_FUNCTIONS_WITH_OPTIONS = frozenset(
    """left right substr substring array_slice array_extract lpad rpad trim ltrim rtrim
    replace""".split()  # noqa: SIM905
)
_INSERTED_TEXT_INDEX = 2  # Of that argument of `lpad`, `rpad` and `replace`
_DEFAULT_INDEX = 2  # Of that argument of `lag` and `lead`
# Clauses, mostly those by which the planner measures groups. These count their last operand,
_COUNTING_TEMPLATES = (
    DISTINCT_COUNT_TEMPLATE,
    f"CASE WHEN bool_or({{}}) THEN {DISTINCT_COUNT_TEMPLATE} END",
)
# and these return it.
_IDENTITY_TEMPLATES = ("TRY({})", "unnest({})", "CASE WHEN {} THEN {} END")


class Restriction(NamedTuple):
    """Says why the class of `value` cannot consist of tokens."""

    value: Value
    kind: Literal["order", "literal", "operand", "result"]
    name: str  # Of the operation, or the literal


class ValueClasses:
    def __init__(
        self,
        roots: Sequence[Relation],
        parameter_types: Mapping[str, str],
        moved: Mapping[tuple[str, str], Output] | None = None,
    ) -> None:
        """`moved` has the added columns of scans. Until then, a normalization keeps its class."""
        self._moved = moved
        self._parameter_types = parameter_types
        self.expression_values: dict[int, Value] = {}  # By `id`
        self.normalizations: list[tuple[Expression, Value]] = []  # Each call reads column 0
        self._parents: list[Value] = []
        self.columns: defaultdict[str, Value] = defaultdict(self._create_value)  # `table.column`
        self.parameters: defaultdict[str, Value] = defaultdict(self._create_value)
        self.restrictions: list[Restriction] = []
        self.outputs: dict[Relation, list[Value]] = {}
        self._recursions: defaultdict[tuple[int, int], Value] = defaultdict(self._create_value)
        for relation in list_relations(roots):
            self.outputs[relation] = self._visit_relation(relation)

    def find_class(self, value: Value) -> Value:
        while (parent := self._parents[value]) != value:
            self._parents[value] = value = self._parents[parent]
        return value

    def _create_value(self) -> Value:
        self._parents.append(len(self._parents))
        return self._parents[-1]

    def _unite_values(self, values: Iterable[Value]) -> Value:
        united = self._create_value()
        for value in list(values):
            self._parents[self.find_class(value)] = united
        return united

    def _create_clear_value(self, kind: Literal["literal", "result"], name: str) -> Value:
        self.restrictions.append(Restriction(value := self._create_value(), kind, name))
        return value

    def _visit_relation(self, relation: Relation) -> list[Value]:
        inputs = [self.outputs[child] for child in relation.inputs]
        row = [value for values in inputs for value in values]
        match relation:
            case Scan():
                return self._visit_scan(relation)
            case Values(rows=rows):
                cells = [self._visit_all(items, ()) for items in rows]
                indexes = range(len(relation.types))
                return [self._unite_values(items[i] for items in cells) for i in indexes]
            case WorkingTable(cte_index=cte_index) | Recursion(cte_index=cte_index):
                own = [self._recursions[cte_index, i] for i in range(len(relation.types))]
                return list(map(self._unite_values, zip(own, *inputs, strict=True)))
            case SetOperation():
                return list(map(self._unite_values, zip(*inputs, strict=True)))
            case Project(expressions=expressions):
                return self._visit_all(expressions, row)
            case Aggregate(keys=keys, aggregates=aggregates):
                return self._visit_all(keys + aggregates, row)
            case Extend(expressions=expressions):
                return row + self._visit_all(expressions, row)
            case Join(conditions=conditions):
                self._visit_all(conditions, row)
                if relation.outputs_right:
                    return row
                return [*inputs[0], self._create_value()][: len(relation.types)]
            case Filter(predicates=predicates):
                self._visit_all(predicates, row)
            case Sort(keys=keys):
                self._restrict_order(keys, row)
            case DistinctOn(keys=keys, sort_keys=sort_keys):
                self._visit_all(keys, row)
                self._restrict_order(sort_keys, row)
            case Limit(clauses=clauses):
                self._restrict_operands("LIMIT", clauses, row)
            case _:
                name = type(relation).__name__
                self.restrictions += (Restriction(value, "operand", name) for value in row)
                return [self._create_clear_value("result", name) for _ in relation.types]
        return row

    def _visit_scan(self, scan: Scan) -> list[Value]:
        table, row = scan.table.table, []
        for column in scan.table.columns:
            output = (self._moved or {}).get((table, column.name))
            name = output.expression.columns[0] if output and output.expression else column.name
            row.append(self.columns[format_column_name(table, name)])
        row += (self._create_clear_value("result", name) for name in scan.names[len(row) :])
        for item in scan.filters:
            self._visit_owner_filter(item, row)
        return row

    def _visit_owner_filter(self, predicate: Expression, row: Sequence[Value]) -> None:
        """An owner applies any test to clear values, but one operand then discloses the others."""
        if predicate.kind == "operator" and predicate.name in ("AND", "OR", "NOT"):
            for child in predicate.children:
                self._visit_owner_filter(child, row)
        else:
            leaves = _iter_operands(predicate)
            self._unite_values(self._evaluate_expression(item, row) for item in leaves)

    def _visit_all(self, expressions: Iterable[Expression], row: Sequence[Value]) -> list[Value]:
        return [self._visit_expression(item, row) for item in expressions]

    def _visit_expression(self, expression: Expression, row: Sequence[Value]) -> Value:
        value = self.expression_values[id(expression)] = self._evaluate_expression(expression, row)
        if expression.kind == "parameter":
            declared = self._parameter_types[expression.name.lower()]
            if not _keeps_text(declared, expression.type):
                name = f"the conversion of ${expression.name} to {expression.type}"
                self.restrictions.append(Restriction(value, "operand", name))
        return value

    def _evaluate_expression(self, expression: Expression, row: Sequence[Value]) -> Value:
        name, children = expression.name, expression.children
        match expression.kind:
            case "column":
                return row[expression.index]
            case "parameter":
                return self.parameters[name.lower()]
            case "constant" if name == "NULL":
                return self._create_value()
            case "constant":
                return self._create_clear_value("literal", name)
            case "cast" if _keeps_text(children[0].type, expression.type):
                return self._visit_expression(children[0], row)
            case "function" if self._moved is None and (item := find_normalized_column(expression)):
                call = renumber_columns(expression, lambda _: 0)
                self.normalizations.append((call, row[item.index]))
                return row[item.index]
            case "function" | "operator" if name in EQUALITY_TESTS or _is_list_search(expression):
                self._unite_values(self._visit_all(children, row))
            case "operator" if name in _NULL_TESTS:
                self._visit_all(children, row)
            case "operator" if name == "COALESCE":
                return self._unite_values(self._visit_all(children, row))
            case "operator" if name == "CASE":
                values = self._visit_all(children, row)
                return self._unite_values([*values[1::2], values[-1]])
            case "aggregate" | "window":
                return self._visit_call(expression, row)
            case "clause" if name.replace(PLACEHOLDER, "{}") in _IDENTITY_TEMPLATES:
                return self._visit_all(children, row)[-1]
            case "clause" if name.replace(PLACEHOLDER, "{}") in _COUNTING_TEMPLATES:
                self._visit_all(children, row)
            case _:
                name = name if expression.kind != "clause" and name else "this expression"
                self._restrict_operands(name, children, row)
        return self._create_clear_value("result", name)

    def _visit_call(self, call: Expression, row: Sequence[Value]) -> Value:
        name, arguments = call.name.partition(" ")[0], get_arguments(call)
        for index, clause in enumerate(call.children):
            if index in (CallClause.ARGUMENT_ORDER, CallClause.ORDER):
                self._restrict_order(clause.children, row)
            elif index == CallClause.FRAME:
                self._restrict_operands("a window frame", clause.children, row)
            elif index != CallClause.ARGUMENTS:
                self._visit_all(clause.children, row)
        if name == "count":
            self._visit_all(arguments, row)
        elif name in _SELECTING_CALLS and call.type == arguments[0].type:
            self._restrict_operands(name, arguments[1:_DEFAULT_INDEX], row)
            selected = (arguments[0], *arguments[_DEFAULT_INDEX:])
            return self._unite_values(self._visit_all(selected, row))
        else:
            self._restrict_operands(name, arguments, row)
        return self._create_clear_value("result", name)

    def _restrict_order(self, keys: Iterable[Expression], row: Sequence[Value]) -> None:
        for value in self._visit_all((item for key in keys for item in key.children), row):
            self.restrictions.append(Restriction(value, "order", "ORDER BY"))

    def _restrict_operands(
        self, name: str, operands: Iterable[Expression], row: Sequence[Value]
    ) -> None:
        for value in self._visit_all(operands, row):
            self.restrictions.append(Restriction(value, "operand", name))


def _is_list_search(call: Expression) -> bool:
    """For two texts, `contains` searches for a substring."""
    types = [child.type for child in call.children]
    return call.name in _LIST_SEARCHES and types == [f"{types[-1]}[]", types[-1]]


def _keeps_text(source_type: str, target_type: str) -> bool:
    """Return whether a cast cannot fail, and changes the text of no value or list item."""
    if source_type.endswith("[]") and target_type.endswith("[]"):
        return _keeps_text(source_type[:-2], target_type[:-2])
    if source_type in INTEGER_TYPES and target_type in INTEGER_TYPES:
        # Each signed type precedes the unsigned one of its width.
        source, target = map(INTEGER_TYPES.index, (source_type, target_type))
        return source == target or (source // 2 < target // 2 and source % 2 >= target % 2)
    is_text = source_type in ARROW_TYPES and target_type in ("VARCHAR", source_type)
    return is_text or source_type == NULL_TYPE


def _iter_operands(expression: Expression) -> Iterator[Expression]:
    """Yield the columns, parameters and literals, without the literal options of text functions."""
    if column := find_normalized_column(expression):
        yield column
        return
    if not expression.children:
        yield expression
    has_options = expression.kind == "function" and expression.name in _FUNCTIONS_WITH_OPTIONS
    for index, child in enumerate(expression.children):
        if not (has_options and index > 0 and _is_option(child, index)):
            yield from _iter_operands(child)


def _is_option(argument: Expression, index: int) -> bool:
    """Inserted text becomes part of the compared value, so only one character is an option."""
    is_inserted = index == _INSERTED_TEXT_INDEX and argument.type == "VARCHAR"
    while argument.kind == "cast":
        argument = argument.children[0]
    return argument.kind == "constant" and not (is_inserted and len(argument.name.strip("'")) > 1)
