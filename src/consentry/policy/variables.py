"""The `contract.*` variables of a rule's `when` expression."""

import datetime
import math
import re
from collections.abc import Callable
from decimal import Decimal
from typing import Any

from consentry.contracts.hashes import get_function_hash, get_template_hash
from consentry.contracts.parameters import get_python_value
from consentry.policy.expressions import Dialect
from consentry.wire.contract import Contract


def get_column_uses(contract: Contract, member: str) -> dict[tuple[str, str], list[str]]:
    """Return the uses of each (table, column) of `member` that is read, with names in lower case.

    A column without a use only reaches a saved step or the measurement of group sizes.
    """
    uses: dict[tuple[str, str], list[str]] = {
        (fragment.table.lower(), column.lower()): []
        for fragment in contract.get_fragments(member)
        for column in fragment.source_columns
    }
    if member in contract.owners:
        for usage in contract.flows.column_usage:
            if usage.owner in (None, member):
                known = uses.setdefault((usage.table.lower(), usage.column.lower()), [])
                known.extend(use for use in usage.uses if use not in known)
    return uses


def _get_qualified_uses(contract: Contract, member: str) -> dict[str, list[str]]:
    return {".".join(name): uses for name, uses in get_column_uses(contract, member).items()}


def _list_join_keys(contract: Contract, member: str) -> list[str]:
    names = (
        f"{contract.flows.get_fragment(flow.source_fragment).table}.{flow.source_column.name}"
        for flow in contract.get_key_flows(member)
    )
    return list(dict.fromkeys(map(str.lower, names)))


def _get_parameters(contract: Contract, _member: str) -> dict[str, Any]:
    """Decimals stay exact for their readings. `convert_decimals` prepares a reading for CEL."""
    return {item.name.lower(): to_cel_value(get_python_value(item)) for item in contract.parameters}


def _get_valid_seconds(contract: Contract, _member: str) -> int:
    terms = contract.parent or contract
    return round(terms.expires_at - terms.created_at)


def _get_backfill_seconds(contract: Contract, _member: str) -> int:
    if contract.schedule is None or contract.schedule.start is None:
        return 0
    return max(math.ceil((contract.parent or contract).created_at - contract.schedule.start), 0)


def _list_run_parameters(contract: Contract, _member: str) -> list[str]:
    return [name.lower() for name in contract.standing.run_parameters] if contract.standing else []


def respell_parameters(parameters: dict[str, Any], expression: str) -> dict[str, Any]:
    """Key each parameter as `expression` spells its name, since SQL ignores the case of a name."""
    spellings: dict[str, set[str]] = {}
    for word in re.findall(r"\w+", expression):
        spellings.setdefault(word.lower(), set()).add(word)
    return {
        spelling: value
        for name, value in parameters.items()
        for spelling in sorted(spellings.get(name, [name]))
    }


def convert_decimals(value: Any) -> Any:
    """Return `value` with a double in place of each decimal, since CEL has no such type."""
    if isinstance(value, list):
        return [convert_decimals(item) for item in value]
    return float(value) if isinstance(value, Decimal) else value


def to_cel_value(value: Any) -> Any:
    match value:
        case list():
            return [to_cel_value(item) for item in value]
        case datetime.datetime():  # The library accepts no datetime unless protobuf is installed
            return f"{value.replace(tzinfo=None).isoformat()}Z"
        case datetime.date():
            return value.isoformat()
    return value


_TEXT, _TEXT_LIST = "string", "list<string>"

# Name -> (CEL type, function of the contract and the evaluating member)
VARIABLES: dict[str, tuple[str, Callable[[Contract, str], Any]]] = {
    "contract.title": (_TEXT, lambda contract, _: contract.title),
    "contract.purpose": (_TEXT, lambda contract, _: contract.purpose),
    "contract.case_reference": (_TEXT, lambda contract, _: contract.case_reference or ""),
    "contract.legal_basis": (_TEXT, lambda contract, _: contract.legal_basis or ""),
    "contract.requester": (_TEXT, lambda contract, _: contract.requester),
    "contract.requester_user": (_TEXT, lambda contract, _: contract.requester_user),
    "contract.owners": (_TEXT_LIST, lambda contract, _: list(contract.owners)),
    "contract.approvers": (_TEXT_LIST, lambda contract, _: list(contract.approvers)),
    # Members, so that `"bank_09" in contract.recipients` also catches `bank_09/<user>`.
    "contract.recipients": (_TEXT_LIST, lambda contract, _: contract.recipient_members),
    "contract.escrows": (_TEXT_LIST, lambda contract, _: list(contract.escrows)),
    "contract.tables": (_TEXT_LIST, Contract.get_tables),
    "contract.columns": (
        _TEXT_LIST,
        lambda contract, member: list(_get_qualified_uses(contract, member)),
    ),
    "contract.column_uses": ("map<string,list<string>>", _get_qualified_uses),
    "contract.parameters": ("map<string,dyn>", _get_parameters),
    "contract.max_runs": ("int", lambda contract, _: (contract.parent or contract).max_runs),
    "contract.valid_for_seconds": ("int", _get_valid_seconds),
    "contract.standing": ("bool", lambda contract, _: contract.standing is not None),
    "contract.schedule_every_seconds": (
        "int",
        lambda contract, _: contract.schedule.every_seconds if contract.schedule else 0,
    ),
    "contract.schedule_window_seconds": (
        "int",
        lambda contract, _: contract.schedule.window_seconds if contract.schedule else 0,
    ),
    "contract.schedule_backfill_seconds": ("int", _get_backfill_seconds),
    "contract.run_parameters": (_TEXT_LIST, _list_run_parameters),
    "contract.max_staleness_seconds": (
        "int",
        lambda contract, _: math.ceil(contract.max_staleness_seconds or 0),
    ),
    "contract.reuse": ("bool", lambda contract, _: contract.reuse is not None),
    "contract.retention_seconds": (
        "int",
        lambda contract, _: round(contract.reuse.retention_seconds) if contract.reuse else 0,
    ),
    "contract.reuse_purposes": (
        _TEXT_LIST,
        lambda contract, _: list(contract.reuse.purposes) if contract.reuse else [],
    ),
    "contract.reuse_recipients": (
        _TEXT_LIST,
        lambda contract, _: [
            recipient.partition("/")[0]
            for recipient in (contract.reuse.recipients if contract.reuse else ())
        ],
    ),
    "contract.join_keys": (_TEXT_LIST, _list_join_keys),
    "contract.join_key_receivers": (
        _TEXT_LIST,
        lambda contract, member: contract.get_key_receivers(*contract.get_key_flows(member)),
    ),
    "contract.partition_by": (
        _TEXT,
        lambda contract, _: contract.deliver.partition_by.lower() if contract.deliver else "",
    ),
    "contract.attached_frames": (
        "map<string,int>",
        lambda contract, _: {item.name: item.row_count for item in contract.attached_frames},
    ),
    "contract.attached_runs": (
        _TEXT_LIST,
        lambda contract, _: [item.name for item in contract.attached_runs],
    ),
    "contract.template_hash": (_TEXT, lambda contract, _: get_template_hash(contract)),
    "contract.function_hash": (_TEXT, lambda contract, _: get_function_hash(contract) or ""),
}

RULE_DIALECT = Dialect({name: cel_type for name, (cel_type, _) in VARIABLES.items()})
