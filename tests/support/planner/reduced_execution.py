"""Releases fragments in the steps that key flows and local joins take, and counts the rows."""

from collections import Counter
from itertools import groupby

from msgspec.structs import replace

from consentry.ir.graph import (
    CheckKeys,
    SendKeys,
)
from consentry.ir.scan_sql import format_scan
from consentry.ir.scans import JOIN_KEYS_RELATION, KeyRange
from tests.support.planner.execution import fetch_table, format_matched_scan, narrow_fragments
from tests.support.task_graphs import create_key_plan


def _describe_check(check):
    if check is None:
        return "unchecked"
    return "ranges" if isinstance(check.proof.spec.reduction, KeyRange) else "key column"


class ReducedRun:
    """`plan` has fragments that select exactly the rows that the owners would have released."""

    def __init__(self, alliance, plan, values=None):
        self._alliance, self._values = alliance, values or {}
        self.plan = plan.apply_reductions()
        self.outcomes = []  # Of each local join or key flow
        self.key_counts = []  # Of each key set that left the escrow
        for join in self.plan.local_joins:
            self._apply_local_join(join)
        for _, (flow, *_) in groupby(self.plan.key_flows, lambda flow: flow.target_fragment):
            self._apply_key_flow(flow)

    def count_rows(self):
        """Return the number of released rows of each table."""
        counts = Counter()
        for fragment in self.plan.fragments:
            for owner in [fragment.owner] if fragment.owner else self._alliance.owners:
                table = self._alliance.release(fragment, owner, self._values)
                counts[fragment.table] += table.num_rows
        return counts

    def _set_sql(self, name, sql):
        self.plan = narrow_fragments(self.plan, {name: sql})

    def _query_escrow(self, plan):
        self._alliance.stage(plan, self._values)
        sql = f"SELECT CAST(key AS VARCHAR) FROM ({plan.queries[0].sql})"
        return fetch_table(self._alliance.escrow, sql, self._values)[1][0].to_pylist()

    def _bind_keys(self, flow, keys, is_first_hop=False):
        key_match = replace(flow.key_match, is_first_hop=is_first_hop)
        sql = format_matched_scan(self.plan, flow.target_fragment, key_match)
        key_type = key_match.key_type
        texts = ", ".join("'" + key.replace("'", "''") + "'" for key in keys)
        keys_sql = f"SELECT CAST(unnest(CAST([{texts}] AS VARCHAR[])) AS {key_type}) AS key"
        return f"(WITH {JOIN_KEYS_RELATION} AS ({keys_sql}) FROM ({sql}))"

    def _apply_local_join(self, join):
        if join.check is not None and self._query_escrow(
            create_key_plan(self.plan, CheckKeys(join))
        ):
            self.outcomes.append("failed check")
            return
        self.outcomes.append(_describe_check(join.check))
        source, target = map(self.plan.get_fragment, (join.source_fragment, join.target_fragment))
        spec = replace(source.spec, reduction=join.key_set)
        keys_sql = format_scan(spec, f"({self._format_own_table(source)})")
        sql = format_matched_scan(self.plan, target.name, join.key_match)
        self._set_sql(target.name, f"WITH {JOIN_KEYS_RELATION} AS ({keys_sql}) FROM ({sql})")

    def _format_own_table(self, fragment):
        is_released = f"_owner = '{fragment.owner}'" if fragment.owner else "true"
        return (
            f"SELECT * EXCLUDE (_owner) FROM alliance.{fragment.table} "
            f"WHERE _owner = $_owner AND {is_released}"
        )

    def _apply_key_flow(self, flow):
        if not flow.is_traced:
            keys = self._query_escrow(create_key_plan(self.plan, SendKeys((flow,))))
            self.outcomes.append("expression" if flow.source_key else "column")
            self.key_counts.append(len(keys))
            sql = self._bind_keys(flow, keys)
            self._set_sql(flow.target_fragment, f"FROM {sql}")
            return
        self.outcomes.append("traced")
        whole_sql = format_scan(self.plan.get_fragment(flow.target_fragment).spec)
        self._set_sql(flow.target_fragment, f"FROM ({whole_sql}) LIMIT 0")
        hops, sent = [], set()
        while (
            keys := set(self._query_escrow(create_key_plan(self.plan, SendKeys((flow,))))) - sent
        ) or not hops:
            hops.append(self._bind_keys(flow, keys, is_first_hop=not hops))
            self._set_sql(flow.target_fragment, " UNION ALL ".join(hops))
            self.key_counts.append(len(keys))
            sent |= keys
