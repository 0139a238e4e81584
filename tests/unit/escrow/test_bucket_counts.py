from types import SimpleNamespace

import pytest

from consentry.consent.messages import InputRequest
from consentry.escrow.fetch.part_ranges import OwnerEstimate
from consentry.escrow.stages.layout import _iter_sources, choose_bucket_count
from consentry.ir.graph import Exchange
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.stages import FragmentLayout
from consentry.planner.api import create_plan
from consentry.workers.interface import InputEstimate

MIB = 1 << 20


@pytest.mark.parametrize(
    ("node_count", "is_retained", "expected_counts"),
    [
        (5, False, {40, 80, 160}),
        (5, True, {40, 160}),
        (3, False, {24, 48, 96}),
        (3, True, {24, 96}),
        (1, True, {8, 32, 128}),
    ],
)
def test_runs_with_retention_share_fewer_bucket_counts(node_count, is_retained, expected_counts):
    sizes = range(512 * MIB, 32_768 * MIB, 64 * MIB)
    counts = {choose_bucket_count(size, node_count, 8, 64 * MIB, is_retained) for size in sizes}
    assert counts == expected_counts


@pytest.mark.parametrize(
    ("where_clause", "byte_count", "expected_range_count", "expected_assignment_count"),
    [("", 256 * MIB, 2, 1), ("WHERE n > 5", 256 * MIB, 2, 5), ("WHERE n > 5", 1024 * MIB, 5, 1)],
)
def test_replicas_depend_on_the_run_only_for_few_ranges_of_filtered_rows(
    where_clause, byte_count, expected_range_count, expected_assignment_count
):
    queries = (("sql", f"FROM alliance.t {where_clause}"),)
    schemas = (TableSchema(None, "t", (Column("n", "BIGINT"),)),)
    (fragment,) = create_plan(PlanRequest(queries, schemas)).fragments
    graph = SimpleNamespace(
        result=SimpleNamespace(inputs=()),
        list_tasks=lambda _: [Exchange(FragmentLayout(fragment.name, (0,)))],
        get_fragment=lambda _: fragment,
    )
    roster = SimpleNamespace(get_member=lambda _: SimpleNamespace(nodes=range(5)))
    estimate = InputEstimate(byte_count, (1, 2, 3, 4))
    answers = [OwnerEstimate("bank_01", [InputRequest(fragment.name)], [estimate])]
    runs = (_iter_sources(roster, str(n), graph, answers, byte_count, 64 * MIB) for n in range(50))
    assignments = {tuple(source.node_index for source in sources) for sources in runs}
    assert len(assignments) == expected_assignment_count
    assert {len(set(item)) for item in assignments} == {expected_range_count}
