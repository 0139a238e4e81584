"""The revocation scopes of an approval, and their generations."""

from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.policy.evaluation import Evaluation
from consentry.wire.consent import Scope
from consentry.wire.contract import Contract
from consentry.wire.records import ScopeGeneration, ScopeRecord

SCOPE_PREFIX = "scope/"


def list_scopes(
    contract_id: str, contract: Contract, member: str, evaluation: Evaluation
) -> list[Scope]:
    """Return every scope whose revocation withdraws the approval of `member`."""
    parties = {*contract.approvers, *contract.recipient_members, *evaluation.escrows} - {member}
    scopes = [Scope("contract", contract_id), Scope("purpose", contract.purpose).fold_case()]
    scopes += [Scope("table", table) for table in contract.get_tables(member)]
    scopes += [Scope("counterparty", party) for party in sorted(parties)]
    scopes += [Scope("escrow", escrow) for escrow in evaluation.escrows]
    if evaluation.action == "approve" and evaluation.rule is not None:
        scopes.append(Scope("rule", evaluation.rule))
    return scopes


def list_escrow_scopes(contract: Contract, member: str) -> list[Scope]:
    """Return the scopes that an approval of `member` has for the escrows, if it trusts them all."""
    scopes = [Scope("counterparty", escrow) for escrow in contract.escrows if escrow != member]
    return scopes + [Scope("escrow", escrow) for escrow in contract.escrows]


def get_generation(scope: Scope, last_record: Record | None) -> tuple[ScopeGeneration, bool]:
    """Return the current generation and whether it is revoked, given the scope's last record."""
    if last_record is None:
        return ScopeGeneration(scope, 0), False
    current = decode(last_record.value, ScopeRecord).target
    return current, last_record.key == current.revocation_key
