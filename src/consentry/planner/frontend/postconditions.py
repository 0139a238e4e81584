"""Checks the statements that an escrow evaluates over a result."""

from consentry.dialect.database import SqlError, bind_query, declare_tables, describe_query
from consentry.dialect.syntax import get_cte_names, iter_nodes
from consentry.ir.plan import Column
from consentry.model.sql import deduplicate_names
from consentry.planner.analysis.rewrite_causes import find_right_asof_join
from consentry.planner.frontend.binding import report_sql_errors
from consentry.planner.frontend.constants import check_table_query
from consentry.planner.frontend.validation import check_bound_plan, get_position, parse_select

RESULT_TABLE = "result"


def check_postconditions(
    statements: tuple[str, ...],
    result_columns: tuple[Column, ...] | None,
    token_indexes: tuple[int, ...] = (),
) -> None:
    """Raise `InvalidContractError` unless each statement is a deterministic test of `result`.

    If `result_columns` is None, names and types are not checked. No statement may read the
    columns at `token_indexes`, whose clear values the escrow lacks.
    """
    for index, sql in enumerate(statements):
        with report_sql_errors(name := f"conditions.post[{index}]", sql):
            _check_syntax(sql)
            if result_columns is not None:
                _check_binding(name, sql, result_columns, token_indexes)


def _check_syntax(sql: str) -> None:
    root = parse_select(sql)
    if join := find_right_asof_join(root):
        raise SqlError("a postcondition cannot use an ASOF RIGHT or FULL JOIN", get_position(join))
    table_names = [RESULT_TABLE, *get_cte_names(iter_nodes(root))]
    for node in iter_nodes(root):
        if node.get("class") == "PARAMETER":
            raise SqlError("a postcondition cannot use parameters", get_position(node))
        if node.get("type") == "BASE_TABLE":
            name = ".".join(node["qualified_name"]["path"])
            if name.lower() not in table_names:
                raise SqlError(
                    f"a postcondition reads only the table {RESULT_TABLE}, not {name!r}",
                    get_position(node),
                )


def _check_binding(
    name: str, sql: str, result_columns: tuple[Column, ...], token_indexes: tuple[int, ...]
) -> None:
    # A result can repeat a column name, which then refers to the first of those columns.
    names = deduplicate_names([column.name for column in result_columns])
    columns = list(map(Column, names, (column.type for column in result_columns)))
    with declare_tables({("main", RESULT_TABLE): columns}):
        check_bound_plan(nodes := list(iter_nodes(bind_query(sql))))
        types = [column.type for column in describe_query(sql)]
    scans = (node for node in nodes if node.get("type") == "LOGICAL_GET")
    for index in (item["index"] for node in scans for item in node["column_indexes"]):
        if index in token_indexes:
            raise SqlError(
                "the escrow cannot evaluate a postcondition that reads the tokenized column "
                f"{names[index]!r}. Test other columns or count(*), or omit that column"
            )
    if types != ["BOOLEAN"]:
        raise SqlError(f"expected one BOOLEAN column, found {', '.join(types)}")
    check_table_query(name, sql, RESULT_TABLE, columns)
