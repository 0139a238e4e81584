"""Adds to audit records what their contracts say, and who approved them."""

from collections.abc import Awaitable, Callable, Iterable, Sequence

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.approval.run_users import get_run_user_key, has_colleagues
from consentry.consent.contracts import get_contract_key
from consentry.consent.tokens import decode_contract
from consentry.ir.plan import Parameter
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.wire.attachments import Attachment
from consentry.wire.contract import DeliveryTerms, Parent
from consentry.wire.records import DecisionRecord, get_sequence_key
from consentry.wire.signing import Signed, Signer
from consentry.wire.tokens import SealedKey
from consentry.wire.views import AuditedContract, AuditRecord

# Keeps a ledger reply that consists of large contracts within the frame limit.
CONTRACTS_PER_READ = 8


class _ContractHeader(Struct, frozen=True):
    """Decoding only these fields skips the flows, which are most of a contract."""

    title: str
    purpose: str
    requester: str
    requester_user: str
    recipients: tuple[str, ...]
    parameters: tuple[Parameter, ...] = ()
    deliver: DeliveryTerms | None = None
    attachments: tuple[Attachment, ...] = ()
    parent: Parent | None = None
    token_key: SealedKey | None = None


async def add_contracts(
    signer: Signer,
    items: Sequence[AuditRecord],
    read_records: Callable[[Iterable[str]], Awaitable[dict[str, Record]]],
) -> list[AuditRecord]:
    contract_ids = list(dict.fromkeys(item.contract_id for item in items if item.contract_id))
    decision_keys = {item: get_sequence_key(get_decision_prefix(item), 0) for item in contract_ids}
    decisions = await read_records(decision_keys.values())
    contracts: dict[str | None, AuditedContract] = {}
    parent_ids: dict[str | None, str] = {}
    shared_ids: set[str] = set()  # Of the contracts whose runs may have other users
    for start in range(0, len(contract_ids), CONTRACTS_PER_READ):
        group = contract_ids[start : start + CONTRACTS_PER_READ]
        records = await read_records(map(get_contract_key, group))
        for contract_id in group:
            if (record := records.get(get_contract_key(contract_id))) is not None:
                decision = decisions.get(decision_keys[contract_id])
                signed, tokenized = decode(record.value, Signed), tuple[str, ...]()
                header = decode(signed.payload, _ContractHeader)
                if header.token_key is not None:
                    contract = decode_contract(signer, signed)
                    header = replace(header, parameters=contract.parameters)
                    tokenized = tuple(
                        contract.flows.tokens.columns if contract.flows.tokens else ()
                    )
                described = _describe_contract(header, decision)
                contracts[contract_id] = replace(described, tokenized_columns=tokenized)
                if header.parent is not None:
                    parent_ids[contract_id] = header.parent.contract_id
                elif has_colleagues(header.requester, header.requester_user, header.recipients):
                    shared_ids.add(contract_id)
    user_keys = {
        (item.contract_id, item.run_id): get_run_user_key(item.contract_id, item.run_id)
        for item in items
        if item.contract_id and item.contract_id in shared_ids and item.run_id
    }
    users = await read_records(user_keys.values()) if user_keys else {}

    def get_contract(item: AuditRecord) -> AuditedContract | None:
        contract = contracts.get(item.contract_id)
        user = users.get(user_keys.get((item.contract_id or "", item.run_id or ""), ""))
        if contract is None or user is None:
            return contract
        member = contract.requester.partition("/")[0]
        return replace(contract, requester=f"{member}/{decode(user.value, str)}")

    return [
        replace(
            item,
            contract=get_contract(item),
            contract_id=parent_ids.get(item.contract_id, item.contract_id),
            child_contract_id=item.contract_id if item.contract_id in parent_ids else None,
        )
        for item in items
    ]


def _describe_contract(header: _ContractHeader, decision_record: Record | None) -> AuditedContract:
    approved_by: tuple[str, ...] = ()
    if decision_record and (decision := decode(decision_record.value, DecisionRecord)).is_approved:
        approved_by = decision.officers or (f"rule:{decision.rule}",)
    return AuditedContract(
        header.title,
        header.purpose,
        f"{header.requester}/{header.requester_user}",
        header.recipients,
        {parameter.name: parameter.value for parameter in header.parameters},
        approved_by,
        header.deliver.partition_by if header.deliver else None,
        header.attachments,
    )
