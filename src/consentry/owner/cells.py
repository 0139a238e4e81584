"""Turns the scan of a fragment into a selection of cells, for an escrow that retains them."""

from dataclasses import dataclass

from msgspec.structs import replace

from consentry.consent.messages import InputRequest
from consentry.consent.resources import Resources
from consentry.engine.interface import CellScan, Scan
from consentry.model.consent import Attempt, Permit
from consentry.model.contract import Contract
from consentry.model.encoding import encode
from consentry.model.errors import InvalidRequestError
from consentry.model.records import RetentionNote
from consentry.model.retention import find_projection
from consentry.protocol.retaining import OwnerState, grant_cells, select_column_terms


@dataclass(frozen=True, slots=True)
class CellRelease:
    scan: Scan
    guard: list[str]
    note: RetentionNote


def create_cell_release(
    resources: Resources,
    state: OwnerState,
    contract: Contract,
    attempt: Attempt,
    permit: Permit,
    request: InputRequest,
    scan: Scan,
) -> CellRelease:
    """`permit` is this member's own, and `scan` is what a fresh release would evaluate."""
    terms = select_column_terms(permit.retention, scan.fragment, request.keys is not None)
    projection = find_projection(scan.fragment)
    if not terms or projection is None:
        raise InvalidRequestError(f"no retention term covers the flow {request.fragment_name!r}")
    grant = grant_cells(terms, request.cells or (), state)
    part_ids = {part.blob_id for part in scan.parts}
    fills = {
        name: (term.term_id, state.now + term.retention_seconds)
        for name, term in grant.terms.items()
        if contract.retain_inputs
    }
    cells = CellScan(
        projection=projection,
        secret=resources.signer.derive_key(encode(("cells", attempt.escrow, scan.fragment.table))),
        contract_id=attempt.contract_id,
        retained={index: item for index, item in grant.usable.items() if item.part_id in part_ids},
        fills=fills,
    )
    note = RetentionNote(
        tuple(dict.fromkeys(name for item in cells.retained.values() for name in item.columns)),
        {name: expires_at for name, (_, expires_at) in fills.items()},
    )
    return CellRelease(replace(scan, cells=cells), list(grant.guard), note)
