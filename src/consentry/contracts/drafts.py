"""Parses contract drafts, and applies the same limits to contracts from other members."""

import ast
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from consentry.contracts import standing, validation
from consentry.contracts.attachments import validate_attachment_drafts, validate_attachments
from consentry.contracts.parameters import (
    add_type_tags,
    are_canonical,
    create_parameters,
    get_python_value,
    resolve_type_tags,
)
from consentry.contracts.term_versions import find_later_terms
from consentry.contracts.tokens import validate_tokens
from consentry.contracts.validation import COLUMN, IDENTIFIER, LABEL, MEMBER, QUERY, RECIPIENT, USER
from consentry.ir.plan import ATTACHED_SCHEMA, RESULT_QUERY
from consentry.model.conversion import convert_document, describe_value, suggest_name
from consentry.model.documents import (
    DOCUMENT_BYTES_MAX,
    find_ignored_text,
    load_document,
    reraise_as,
)
from consentry.model.durations import parse_duration, parse_optional_duration
from consentry.model.errors import InvalidContractError, InvalidRequestError
from consentry.wire.api import StartRunRequest
from consentry.wire.contract import (
    Conditions,
    Contract,
    ContractDraft,
    Function,
)

RUN_COUNT_MAX = 10_000
QUERY_COUNT_MAX = 32
# Canonical parameter values are longer than their YAML form, by quotes and escapes.
_CONTRACT_TEXT_LENGTH_MAX = 4 * DOCUMENT_BYTES_MAX


class _ParameterDocument(msgspec.Struct, forbid_unknown_fields=True):
    value: Any = None  # `convert_document` omits a null


def load_draft(path: str | Path) -> ContractDraft:
    """Read a YAML or JSON contract. A `function` path is relative to the file's directory."""
    with reraise_as(InvalidContractError, str(path)):
        return parse_draft(_read_file(Path(path)), Path(path).parent)


def parse_draft(
    document: Mapping[str, Any] | str | bytes, base_directory: Path | None = None
) -> ContractDraft:
    """Return the validated draft, or raise `InvalidContractError`.

    `function: <file>:<name>` is accepted only with `base_directory`, which a node never passes.
    """
    with reraise_as(InvalidContractError):
        fields = load_document(document)
        if isinstance(fields, Mapping) and isinstance(reference := fields.get("function"), str):
            with reraise_as(InvalidContractError, "function"):
                fields = {**fields, "function": _load_function(reference, base_directory)}
        draft = convert_document(fields, ContractDraft)
        draft = msgspec.structs.replace(draft, parameters=_resolve_parameters(draft.parameters))
        _validate_draft(draft)
        if (terms := standing.create_terms(draft)) is None:
            return draft
        return msgspec.structs.replace(draft, run_parameters=terms.run_parameters)


def draft_to_document(draft: ContractDraft) -> dict[str, Any]:
    """Return a JSON-compatible document from which `parse_draft` restores `draft`."""
    create_parameters(draft.parameters)  # JSON would silently turn some invalid values into others
    parameters = {name: add_type_tags(value) for name, value in draft.parameters.items()}
    if (terms := standing.create_terms(draft)) is not None:
        draft = msgspec.structs.replace(draft, run_parameters=terms.run_parameters)
    document: dict[str, Any] = msgspec.to_builtins(
        msgspec.structs.replace(draft, parameters=parameters)
    )
    return document


def parse_parameter(name: str, text: str) -> Any:
    """Return the value that the YAML `text` has under `parameters` in a contract file."""
    with reraise_as(InvalidContractError, f"parameters.{name[:80]}"):
        if not text.strip():  # As from an unset shell variable
            raise InvalidRequestError("has no value; write null, or '' for empty text")
        # In a document of its own, a number would be read as JSON and not by the YAML rules.
        document = load_document(f"value: {text}")
        if ignored_text := find_ignored_text(f"value: {text}"):
            raise InvalidRequestError(
                f"YAML would omit {ignored_text[:80]!r} as a comment or an anchor. Write the text "
                'in quotes, as in "INV #12"'
            )
        return resolve_type_tags(convert_document(document, _ParameterDocument).value)


def parse_run_request(document: bytes) -> StartRunRequest:
    """Parse the values of one run, which are written as a contract's. The body may be empty."""
    with reraise_as(InvalidContractError):
        request = convert_document(load_document(document.strip() or b"{}"), StartRunRequest)
        return StartRunRequest(_resolve_parameters(request.parameters))


def _resolve_parameters(document: Mapping[str, Any]) -> dict[str, Any]:
    values = {}
    for name, value in document.items():
        with reraise_as(InvalidContractError, f"parameters.{name[:80]}"):
            values[name] = resolve_type_tags(value)
    return {item.name: get_python_value(item) for item in create_parameters(values)}


def parse_conditions(document: Mapping[str, Any] | str | bytes) -> Conditions:
    """Parse the conditions that an officer adds to an approval."""
    with reraise_as(InvalidContractError):
        conditions = convert_document(load_document(document), Conditions)
        validation.check_conditions("conditions", conditions)
        return conditions


def validate_contract(contract: Contract) -> None:
    """Raise `InvalidContractError` unless `contract` is well formed.

    The caller still has to compare the times with its clock, and the flows with its own plan.
    """
    if (version := contract.format_version) < 1:
        raise InvalidContractError(f"unsupported contract format_version {version}")
    if terms := find_later_terms(contract, version):
        raise InvalidContractError(f"contract format_version {version} lacks {', '.join(terms)}")
    with reraise_as(InvalidContractError):
        _validate_terms(contract)
        _validate_parties(contract)
        _validate_times(contract)
        validation.check_length("nonce", contract.nonce)
        _validate_queries(contract.computation.queries, contract.function)
        _validate_computation(contract)
        COLUMN.check_names("tokenize", contract.computation.tokenized_columns)
        validate_tokens(contract)
        standing.validate_standing(contract)
        _validate_join_keys(contract.computation.shared_join_keys, contract)
        _validate_key_flows(contract)
        _validate_partitioning(contract)
        validate_attachments(contract)
        if (reuse := contract.reuse) is not None:
            _validate_reuse(contract.computation.saved_steps, reuse.purposes, reuse.recipients)
            validation.check_duration("reuse.retention", reuse.retention_seconds)
        elif contract.computation.saved_steps:
            raise InvalidContractError("saved_steps requires reuse terms")


def _read_file(path: Path) -> bytes:
    """Read at most one byte past the limit, which is enough for the size check to refuse."""
    try:
        with path.open("rb") as file:
            return file.read(DOCUMENT_BYTES_MAX + 1)
    except OSError as error:
        raise InvalidContractError(f"cannot read {path}: {error.strerror}") from None


def _load_function(reference: str, base_directory: Path | None) -> dict[str, str]:
    if base_directory is None:
        raise InvalidContractError(
            "a node does not read files; send {name: ..., source: ...} instead of a path"
        )
    file_name, _, name = reference.rpartition(":")
    if not file_name or not name:
        raise InvalidContractError(
            f"expected <file>:<name>, such as model.py:train, got {describe_value(reference)}"
        )
    data = _read_file(base_directory / file_name)
    if len(data) > DOCUMENT_BYTES_MAX:
        raise InvalidContractError(f"{file_name} exceeds {DOCUMENT_BYTES_MAX // 1024} KB")
    try:
        # Normalized line endings give a checkout on any platform the same function hash.
        source = data.decode("utf-8-sig").replace("\r\n", "\n")
        module = ast.parse(source, file_name)
    except (SyntaxError, ValueError, RecursionError) as error:
        raise InvalidContractError(f"{file_name} is not valid Python: {error}") from None
    names = [node.name for node in module.body if isinstance(node, ast.FunctionDef)]
    if name not in names:
        suggestion = suggest_name(name, names)
        raise InvalidContractError(f"{file_name} defines no function {name!r}; {suggestion}")
    return {"name": name, "source": source}


def _validate_draft(draft: ContractDraft) -> None:
    _validate_terms(draft)
    with reraise_as(InvalidContractError, "valid_for"):
        valid_seconds = parse_duration(draft.valid_for)
    _validate_validity(draft, valid_seconds)
    if RESULT_QUERY in draft.inputs:
        raise InvalidContractError(f"inputs: the name {RESULT_QUERY!r} is reserved for `sql`")
    queries = [] if draft.sql is None else [(RESULT_QUERY, draft.sql)]
    _validate_queries([*queries, *draft.inputs.items()], draft.function)
    _validate_join_keys(draft.share_join_keys, draft)
    validate_attachment_drafts(draft.attachments)
    COLUMN.check_names("tokenize", draft.tokenize)
    IDENTIFIER.check_names("inputs", draft.inputs)
    if (reuse := draft.reuse) is not None:
        _validate_reuse(reuse.save, reuse.purposes, reuse.recipients)
        if reuse.retention is not None:
            _validate_duration("reuse.retention", reuse.retention)


def _validate_duration(path: str, text: str) -> None:
    with reraise_as(InvalidContractError, path):
        seconds = parse_duration(text)
    validation.check_duration(path, seconds)


def _is_standing(terms: ContractDraft | Contract) -> bool:
    if isinstance(terms, Contract):
        return terms.is_parent
    return terms.schedule is not None or bool(terms.run_parameters)


def _validate_validity(terms: ContractDraft | Contract, seconds: float) -> None:
    if _is_standing(terms):
        return validation.check_duration("valid_for", seconds, standing.VALID_SECONDS_MAX)
    try:
        validation.check_duration("valid_for", seconds)
    except InvalidRequestError as error:
        hint = "; only a contract with a schedule or run_parameters may last longer" * (seconds > 0)
        raise InvalidContractError(f"{error}{hint}") from None


def _validate_terms(terms: ContractDraft | Contract) -> None:
    LABEL.check_name("purpose", terms.purpose)
    validation.check_length("title", terms.title)
    validation.check_length("case_reference", terms.case_reference)
    validation.check_length("legal_basis", terms.legal_basis)
    is_contract = isinstance(terms, Contract)  # A draft leaves these lists to their defaults
    MEMBER.check_names("owners", terms.owners, is_required=True)
    MEMBER.check_names("approvers", terms.approvers)
    MEMBER.check_names("escrows", terms.escrows, is_required=is_contract)
    RECIPIENT.check_names("recipients", terms.recipients, is_required=is_contract)
    run_count_max = standing.RUN_COUNT_MAX if _is_standing(terms) else RUN_COUNT_MAX
    validation.check_range("max_runs", terms.max_runs, run_count_max)
    with reraise_as(InvalidContractError, "max_staleness"):
        staleness_seconds = (
            terms.max_staleness_seconds
            if isinstance(terms, Contract)
            else parse_optional_duration(terms.max_staleness)
        )
    if staleness_seconds is not None:
        validation.check_duration("max_staleness", staleness_seconds)
    validation.check_conditions("conditions", terms.conditions)


def _validate_queries(queries: Sequence[tuple[str, str]], function: Function | None) -> None:
    names = [name for name, _ in queries]
    if not queries and function is None:
        raise InvalidContractError("missing required field 'sql'")
    validation.check_count("inputs", names, QUERY_COUNT_MAX)
    QUERY.check_names("inputs", names)
    if function is not None:
        IDENTIFIER.check_name("function.name", function.name)
        validation.check_length("function.source", function.source, DOCUMENT_BYTES_MAX)
    elif names != [RESULT_QUERY]:
        raise InvalidContractError("inputs: only a contract with a `function` can have inputs")
    for name, statement in queries:
        if not statement.strip():
            raise InvalidContractError(f"{name}: the statement is empty")


def _validate_reuse(
    saved_steps: Sequence[str], purposes: Sequence[str], recipients: Sequence[str]
) -> None:
    validation.check_count("reuse.save", saved_steps, QUERY_COUNT_MAX)
    IDENTIFIER.check_names("reuse.save", saved_steps, is_required=True)
    LABEL.check_names("reuse.purposes", purposes)
    RECIPIENT.check_names("reuse.recipients", recipients)


def _validate_join_keys(names: Sequence[str], terms: ContractDraft | Contract) -> None:
    validation.check_count("share_join_keys", names, QUERY_COUNT_MAX)
    COLUMN.check_names("share_join_keys", names)
    if names and terms.reuse is not None:
        raise InvalidContractError(
            "share_join_keys: cannot be combined with reuse, because a saved step needs all rows"
        )
    if names and not terms.conditions.allows_single_values:
        raise InvalidContractError(
            "share_join_keys: cannot be combined with min_group_size, because a key is the value "
            "of a single row"
        )


def _validate_key_flows(contract: Contract) -> None:
    names = {fragment.name for fragment in contract.flows.fragments}
    for flow in contract.flows.key_flows:
        if not contract.computation.shared_join_keys:
            raise InvalidContractError("plan.key_flows requires computation.shared_join_keys")
        if not names.issuperset([flow.source_fragment, flow.target_fragment]):
            raise InvalidContractError("plan.key_flows: a flow names an unknown fragment")
    for check in contract.flows.key_checks:
        if not names.issuperset([check.source_fragment, check.target_fragment]):
            raise InvalidContractError("plan.key_checks: a check names an unknown fragment")


def _validate_partitioning(contract: Contract) -> None:
    """The escrow checks the columns of a function's result."""
    if (partitioning := contract.partitioning) is None:
        return
    validation.check_length("deliver.partition_by", name := partitioning.column_name)
    for query in () if contract.function else contract.flows.queries:
        names = [column.name for column in query.columns]
        if (index := partitioning.find_column(names)) is None:
            raise InvalidContractError(
                f"deliver.partition_by: the result needs exactly one column {name!r}; "
                f"{suggest_name(name, names)}"
            )
        if (column_type := query.columns[index].type) != "VARCHAR":
            raise InvalidContractError(
                f"deliver.partition_by: the column {name!r} has the type {column_type}; "
                "expected member names as VARCHAR"
            )


def _validate_parties(contract: Contract) -> None:
    USER.check_name("requester_user", contract.requester_user)
    if missing := {*contract.owners, contract.requester}.difference(contract.approvers):
        raise InvalidContractError(
            "approvers: must include every owner and the requester, "
            f"but lacks {describe_value(min(missing))}"
        )


def _validate_times(contract: Contract) -> None:
    if not 0 <= contract.created_at < 2**35:  # Also refuses NaN
        raise InvalidContractError(f"created_at: {contract.created_at} is not a valid Unix time")
    _validate_validity(contract, contract.expires_at - contract.created_at)


def _validate_computation(contract: Contract) -> None:
    computation, parameters = contract.computation, contract.parameters
    text_length = sum(len(statement) for _, statement in computation.queries)
    validation.check_count("parameters", parameters, validation.NAME_COUNT_MAX)
    if (
        text_length > DOCUMENT_BYTES_MAX
        or sum(len(parameter.value) for parameter in parameters) > _CONTRACT_TEXT_LENGTH_MAX
    ):
        raise InvalidContractError(
            f"the statements or parameters exceed the limit of {DOCUMENT_BYTES_MAX // 1024} KB"
        )
    if not are_canonical(parameters):
        raise InvalidContractError("parameters: not sorted, unique and in canonical form")
    # Key holders check the types of tokenized parameters, once they have opened them.
    sealed = contract.flows.tokens.parameters if contract.flows.tokens else {}
    declared = dict(computation.parameter_types)
    if computation.parameter_types != tuple(
        (item.name, declared.get(item.name) if item.name.lower() in sealed else item.type)
        for item in parameters
    ):
        raise InvalidContractError("parameters: do not match computation.parameter_types")
    validation.check_count("tables", computation.tables, validation.NAME_COUNT_MAX)
    if len({(table.owner, table.table) for table in computation.tables}) < len(computation.tables):
        raise InvalidContractError("computation.tables: a table appears more than once")
    table_owners = {table.owner for table in computation.tables}
    table_owners.update(fragment.owner for fragment in contract.flows.fragments)
    if unlisted := table_owners.difference(contract.owners, [None, ATTACHED_SCHEMA]):
        owner = describe_value(min(map(str, unlisted)))
        raise InvalidContractError(f"owners: the SQL reads a table of {owner}, which is not listed")
