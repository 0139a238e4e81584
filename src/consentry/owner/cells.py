"""Turns the scan of a fragment into a selection of cells, for an escrow that retains them."""

from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.consent.messages import InputRequest
from consentry.consent.resources import Resources
from consentry.ir.plan import Fragment
from consentry.model.encoding import encode
from consentry.protocol.retaining import OwnerState, grant_cells, select_column_terms
from consentry.wire.consent import Attempt, Permit
from consentry.wire.contract import Contract
from consentry.wire.records import RetentionNote
from consentry.wire.retention import (
    ROWS_PER_SELECTED_ROW_MAX,
    RetentionTerm,
    find_derivation,
    has_derivation,
)
from consentry.workers.interface import CellScan, Scan

_VALUE_BYTES = 8
# If the filter and DISTINCT leave fewer rows, releasing those is cheaper than loading all cells.
_ROWS_PER_DISTINCT_ROW_MAX = 16
_SELECTION_ROW_BYTES = 1 / 8


@dataclass(frozen=True, slots=True)
class CellRelease:
    scan: Scan
    guard: list[str]
    note: RetentionNote


def select_cell_terms(
    permit: Permit, fragment: Fragment, request: InputRequest, scan: Scan
) -> dict[str, RetentionTerm]:
    """Return no term if the rows should be sent afresh. `permit` is this member's own."""
    spec, estimate = scan.spec, scan.estimate
    if request.cells is None:
        return {}
    if spec.is_aggregated:
        is_suitable = spec.key_match is None
    elif request.part_range.part_ids:  # The estimate of the whole input has chosen cells.
        is_suitable = True
    elif estimate is None:
        is_suitable = not spec.is_grouped
    else:
        factor = _ROWS_PER_DISTINCT_ROW_MAX if spec.is_grouped else ROWS_PER_SELECTED_ROW_MAX
        is_suitable = factor * estimate.output_row_bytes >= _VALUE_BYTES * len(spec.columns)
    has_join_keys = request.keys is not None
    return select_column_terms(permit.retention, fragment, has_join_keys) if is_suitable else {}


def create_cell_release(
    resources: Resources,
    state: OwnerState,
    contract: Contract,
    attempt: Attempt,
    terms: Mapping[str, RetentionTerm],
    request: InputRequest,
    scan: Scan,
) -> CellRelease:
    """`scan` is what a fresh release would evaluate, and `terms` are from `select_cell_terms`."""
    spec, part_ids = scan.spec, {part.blob_id for part in scan.parts}
    derivation = find_derivation(spec) or ""
    grant = grant_cells(terms, request.cells or (), state)
    fills = {
        name: (term.term_id, state.now + term.retention_seconds)
        for name, term in grant.terms.items()
        if contract.retain_inputs
    }
    cells = CellScan(
        derivation=derivation,
        secret=resources.signer.derive_key(encode(("cells", attempt.escrow, spec.table))),
        contract_id=attempt.contract_id,
        retained={
            index: item
            for index, item in grant.usable.items()
            if item.part_id in part_ids and has_derivation(item, derivation)
        },
        fills=fills,
    )
    reused = tuple(dict.fromkeys(name for item in cells.retained.values() for name in item.columns))
    expiries = {name: expires_at for name, (_, expires_at) in fills.items()}
    if derivation:  # The audit trail names the table's columns.
        reused = spec.source_columns if reused else ()
        expiries = {name: time for time in expiries.values() for name in spec.source_columns}
    scan = _discount_retained_rows(replace(scan, cells=cells))
    return CellRelease(scan, list(grant.guard), RetentionNote(reused, expiries))


def _discount_retained_rows(scan: Scan) -> Scan:
    """A stream that sends few cells should not queue like one that sends them all."""
    if (estimate := scan.estimate) is None or scan.cells is None or scan.cells.derivation:
        return scan
    retained = scan.cells.retained.values()
    complete = {(item.part_id, n) for item in retained if item.is_complete for n in item.columns}
    columns = scan.spec.columns
    missing_count = sum(
        row_count * sum((part.blob_id, column.name) not in complete for column in columns)
        for part, row_count in zip(scan.parts, estimate.row_counts, strict=True)
    )
    share = missing_count / max(sum(estimate.row_counts) * len(columns), 1)
    row_bytes = share * estimate.output_row_bytes + _SELECTION_ROW_BYTES
    return replace(scan, estimate=replace(estimate, output_row_bytes=row_bytes))
