"""Checks who receives the key shares of saved steps, and that no piece outlives its record."""

import asyncio

from consentry.consent.messages import PermitGrant
from consentry.escrow.store.objects import RETAINED_GROUP, SAVED_STEP_GROUP, LocalObject
from consentry.model.encoding import decode
from consentry.wire.consent import Permit, get_origin_id
from consentry.wire.signing import decode_document

_SWEEP_SECONDS = 70.0


def observe_key_shares(world):
    def check_grant(caller, callee, request, response):
        if not isinstance(response, PermitGrant) or not response.step_key_shares:
            return
        attempt, permit = request.attempt, decode_document(response.permit, Permit)
        guarded_ids = {*permit.origin_ids, get_origin_id(attempt.contract_id)}
        is_allowed = (attempt.kind, attempt.escrow) == (
            "execution",
            caller.member,
        ) and guarded_ids.issuperset(response.step_key_shares)
        world.require(is_allowed, "reuse", f"{callee} sent {caller} a share that no permit guards")

    world.network.response_observers.append(check_grant)


def list_unrecorded_pieces(world):
    piece_ids = []
    for machine in world.machines.values():
        if machine.step_store.piece_ids:
            records = machine.ledger.list_open_local(SAVED_STEP_GROUP)
            records += machine.ledger.list_open_local(RETAINED_GROUP)
            steps = [decode(record.value, LocalObject) for record in records]
            recorded_ids = {piece.piece_id for step in steps for piece in step.pieces}
            piece_ids += sorted(machine.step_store.piece_ids - recorded_ids)
    return piece_ids


async def check_recorded_pieces(world):
    """Call this once all runs have ended and all nodes serve. A session may have a lease left."""
    for _ in range(2):
        if list_unrecorded_pieces(world):
            await asyncio.sleep(_SWEEP_SECONDS)
    piece_ids = list_unrecorded_pieces(world)
    world.require(not piece_ids, "deletion", f"no open record names the pieces {piece_ids}")
