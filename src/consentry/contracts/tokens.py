"""The rules for a contract with tokenized columns, and the words that describe them."""

from collections.abc import Iterator

from consentry.ir.tokens import ARROW_TYPES
from consentry.model.errors import InvalidContractError
from consentry.wire.contract import Contract, ContractDraft
from consentry.wire.tokens import ResultTokens


def list_key_holders(contract: Contract) -> list[str]:
    return list(dict.fromkeys([*contract.approvers, *contract.recipient_members]))


def get_result_tokens(contract: Contract) -> ResultTokens | None:
    layout, key = contract.flows.tokens, contract.token_key
    if layout is None or key is None or not layout.has_result_tokens:
        return None
    pairs = zip(layout.result_columns, contract.flows.queries[0].columns, strict=True)
    columns = tuple((item, ARROW_TYPES[column.type]) if item else None for item, column in pairs)
    return ResultTokens(key.select_members(contract.recipient_members), columns)


def check_token_terms(terms: ContractDraft | Contract) -> None:
    """Refuse the terms under which an escrow would need clear values."""
    if isinstance(terms, Contract):
        key_names = terms.computation.shared_join_keys
    else:
        key_names = terms.share_join_keys
    excluded = {
        "function": terms.function,
        "reuse": terms.reuse,
        "share_join_keys": key_names,
        "attachments": terms.attachments,
        "deliver": terms.deliver,
    }
    if names := [name for name, value in excluded.items() if value]:
        raise InvalidContractError(
            f"{names[0]}: cannot be combined with tokenized columns, which `tokenize` or an "
            f"owner's policy requires. Omit {names[0]}, or read none of those columns"
        )


def list_token_indexes(contract: Contract) -> tuple[int, ...]:
    """Return the indexes of the result columns that the escrow has only as tokens."""
    classes = contract.flows.tokens.result_columns if contract.flows.tokens else ()
    return tuple(index for index, item in enumerate(classes) if item is not None)


def validate_tokens(contract: Contract) -> None:
    layout, key = contract.flows.tokens, contract.token_key
    if layout is None and key is None and not contract.computation.tokenized_columns:
        return
    if layout is None or key is None or not contract.computation.tokenized_columns:
        raise InvalidContractError("tokenize: requires tokenized_columns, tokens and token_key")
    check_token_terms(contract)
    holders = list_key_holders(contract)
    if escrows := [name for name in contract.escrows if name in holders]:
        raise InvalidContractError(
            f"escrows: {escrows[0]} approves or receives this contract, so it has the key of the "
            "tokenized columns. Choose an escrow that is no owner, approver, requester or recipient"
        )
    if set(key.envelopes) != set(holders):
        raise InvalidContractError("token_key: must be sealed for each approver and recipient only")
    for name, limits in (contract.standing.run_parameters if contract.standing else {}).items():
        has_values = any(item is not None for item in (limits.values, limits.min, limits.max))
        if has_values and name.lower() in layout.parameters:
            raise InvalidContractError(
                f"run_parameters.{name}: the escrow would read these limits of a tokenized "
                "parameter. Omit values, min and max"
            )


def describe_tokens(contract: Contract) -> Iterator[str]:
    if (layout := contract.flows.tokens) is None:
        return
    names = [*layout.columns, *(f"${name}" for name in layout.parameters)]
    yield (
        f"The escrow receives only tokens of {', '.join(names)}, and all other columns in clear. "
        f"It does not have their key, which goes to {', '.join(list_key_holders(contract))}. "
        "It still sees which values are equal, how often each occurs, and their lengths."
    )
