"""A step's key needs the share of every approver of every origin."""

import pytest

from consentry.consent.messages import PermitGrant
from consentry.consent.permits.step_keys import derive_step_key
from consentry.escrow.store.objects import Origin
from consentry.wire.saved_steps import StepUnavailableError

ORIGINS = [Origin("1" * 64, ("a", "b"), None, None), Origin("2" * 64, ("a", "b", "c"), None, None)]
SHARES = {
    (name, o.origin_id): f"{name}{o.origin_id}".encode() for o in ORIGINS for name in o.approvers
}


def derive_key(shares):
    grants = {name: PermitGrant(None, step_key_shares={}) for name in "abc"}
    for (name, origin_id), share in shares.items():
        grants[name].step_key_shares[origin_id] = share
    return derive_step_key(ORIGINS, grants)


@pytest.mark.parametrize("index", range(len(SHARES)))
def test_key_depends_on_each_share(index):
    name = list(SHARES)[index]
    assert derive_key(SHARES | {name: b"other"}) != derive_key(SHARES)
    with pytest.raises(StepUnavailableError):
        derive_key({key: share for key, share in SHARES.items() if key != name})


def test_share_of_another_origin_does_not_change_the_key():
    assert derive_key(SHARES | {("c", ORIGINS[0].origin_id): b"other"}) == derive_key(SHARES)
