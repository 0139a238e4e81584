"""Assembles a `Plan` from analyzed queries."""

from consentry.model.plan import Plan, PlanRequest, Query
from consentry.planner.analysis import analyze_request, find_column_usage
from consentry.planner.database import quote_identifier
from consentry.planner.fragments import ScanFragments
from consentry.planner.lineage import demand_columns, trace_columns
from consentry.planner.relations import get_readable_columns, list_scans


def create_plan(request: PlanRequest) -> Plan:
    queries = analyze_request(request)
    demands = trace_columns({q.root: demand_columns(range(len(q.root.types))) for q in queries})
    fragments = ScanFragments((s, demands[s]) for s in list_scans(*(q.root for q in queries)))
    planned = []
    for query in queries:
        scans = {scan.read_index: scan for scan in list_scans(query.root)}
        reads = []
        for index, table in enumerate(query.bound.tables):
            columns = get_readable_columns(table)
            if index in scans:
                reads.append(
                    fragments.format_read(
                        scans[index], [(i, c.name) for i, c in enumerate(columns)]
                    )
                )
            else:
                items = (f"CAST(NULL AS {c.type}) AS {quote_identifier(c.name)}" for c in columns)
                reads.append(f"SELECT {', '.join(items)} WHERE false")
        sql = query.statement.format_for_execution(reads, query.removed_conjuncts, {})
        planned.append(Query(query.name, sql, query.bound.columns))
    return Plan(tuple(fragments.fragments), tuple(planned), find_column_usage(queries))
