"""Records who has started a further run of an ordinary contract, and applies the rules to them."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from consentry.consent.approval.renewals import Renewals
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources.ledger import LedgerResources
from consentry.contracts.validation import USER
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.encoding import decode
from consentry.model.errors import PermissionDeniedError, RefusalReason, RefusedError
from consentry.protocol.approving import adds_requirements
from consentry.wire.contract import is_recipient
from consentry.wire.records import DecisionRecord


def get_run_user_key(contract_id: str, run_id: str) -> str:
    """The value is the user, unless that is the proposer. The closure has that run's refusal."""
    return f"recipient/user/{contract_id}/{run_id}"


def has_colleagues(requester: str, proposer: str, recipients: tuple[str, ...]) -> bool:
    """Return whether `recipients` lets a user other than `proposer` start a run."""
    own = (name for name in recipients if name.partition("/")[0] == requester)
    return any(name != f"{requester}/{proposer}" for name in own)


async def record_run_user(
    resources: LedgerResources, entry: SignedContract, run_id: str, user: str
) -> None:
    """Call this before the run is pinned, so that each permit finds the record."""
    contract, key = entry.contract, get_run_user_key(entry.contract_id, run_id)
    USER.check_name("user", user)
    if contract.standing or not is_recipient(f"{contract.requester}/{user}", contract.recipients):
        raise PermissionDeniedError(f"{user} cannot start a run of contract {entry.contract_id}")
    if resources.ledger.get_local(key) is None:
        record = resources.create_record(key, user)
        resources.charge_records([contract.requester], [record])
        await resources.ledger.append(await resources.ledger.decide([record]))


async def check_run_user(
    resources: LedgerResources,
    renewals: Renewals,
    entry: SignedContract,
    run_id: str,
    approval: DecisionRecord,
    *,
    is_final: bool = True,
) -> None:
    """P1: raise `RefusedError` unless the policy treats the run's user as it treats the proposer.

    Permits and revocations know only the contract's approval, so the run can have no other terms.
    A refusal is recorded only if `is_final`.
    """
    contract, key = entry.contract, get_run_user_key(entry.contract_id, run_id)
    records = await resources.ledger.read([key, CLOSED_PREFIX + key])
    if (closure := records.get(CLOSED_PREFIX + key)) is None:
        user = decode(records[key].value, str)
        if (cause := await _find_refusal_cause(renewals, entry, user, approval)) is None:
            return
        # P4: a refusal is final, even if the policy is restored.
        closure = resources.create_closure(key, f"a run by {contract.requester}/{user}: {cause}")
        if is_final:
            await resources.ledger.append([closure])
    message = f"{resources.member} refused {decode(closure.value, str)}"
    raise RefusedError(RefusalReason.POLICY_VIOLATION, resources.member, message)


async def check_lineage_users(
    resources: LedgerResources,
    contracts: Contracts,
    renewals: Renewals,
    approvals: Mapping[str, DecisionRecord],
    runs: Iterable[tuple[str, str]] = (),
    *,
    is_final: bool = True,
) -> None:
    """Apply `check_run_user` to `runs`, and to each run that a contract of `approvals` attaches.

    `runs` has contract ids and run ids. Unless `is_final`, only the local replica names users.
    """
    entries = {contract_id: await contracts.get_contract(contract_id) for contract_id in approvals}
    attached = (item for entry in entries.values() for item in entry.contract.attached_runs)
    for contract_id, run_id in [*runs, *((item.contract_id, item.run_id) for item in attached)]:
        if (entry := entries.get(contract_id)) is None:
            continue
        contract, key = entry.contract, get_run_user_key(contract_id, run_id)
        if contract.standing or not has_colleagues(
            contract.requester, contract.requester_user, contract.recipients
        ):
            continue
        if await resources.find_record(key) if is_final else resources.ledger.get_local(key):
            approval = approvals[contract_id]
            await check_run_user(resources, renewals, entry, run_id, approval, is_final=is_final)


async def has_refused_attachment(
    resources: LedgerResources, contracts: Contracts, contract_ids: Iterable[str]
) -> bool:
    """Return whether the user of a run that one of `contract_ids` attaches has a final refusal."""
    keys = [
        CLOSED_PREFIX + get_run_user_key(item.contract_id, item.run_id)
        for contract_id in contract_ids
        for item in (await contracts.get_contract(contract_id)).contract.attached_runs
    ]
    return bool(keys and await resources.ledger.read(keys))


async def _find_refusal_cause(
    renewals: Renewals, entry: SignedContract, user: str, approval: DecisionRecord
) -> str | None:
    renamed = SignedContract(
        entry.contract_id, replace(entry.contract, requester_user=user), entry.signed
    )
    while True:
        proposers = await renewals.evaluate_renewal(entry, approval)
        users = await renewals.evaluate_renewal(renamed, approval)
        if proposers.policy_version == users.policy_version:
            break
    if not proposers.is_approved:  # The contract's own renewal refuses each permit.
        return None
    if users.is_approved and not adds_requirements(users, proposers):
        return None
    return (
        f"its policy does not treat that user like {entry.contract.requester_user}, who proposed "
        "the contract. Submit a contract of your own"
    )
