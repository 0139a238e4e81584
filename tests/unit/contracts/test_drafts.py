import datetime
import json
from decimal import Decimal

import msgspec
import pytest
import yaml

from consentry.contracts.drafts import draft_to_document, load_draft, parse_conditions, parse_draft
from consentry.contracts.parameters import create_parameters
from consentry.model.durations import format_duration, parse_duration
from consentry.model.errors import InvalidContractError
from consentry.wire.contract import Conditions, ContractDraft, Function, ReuseDraft

MINIMAL = {"purpose": "fraud_investigation", "owners": ["bank_01"], "sql": "SELECT 1"}
MINIMAL_YAML = "purpose: fraud_investigation\nowners: [bank_01]\nsql: SELECT 1\n"
FUNCTION = {"name": "train", "source": "def train(context): ..."}
ALIAS_EXPANSION = "a0: &a0 [x, x, x, x, x, x, x, x, x]\n" + "".join(
    f"a{level}: &a{level} [{', '.join([f'*a{level - 1}'] * 9)}]\n" for level in range(1, 12)
)


def test_parse_draft_reads_every_field():
    draft = parse_draft("""
        title: Accounts paid from three or more banks
        purpose: fraud_investigation
        case_reference: JFA-2027-0142
        owners: &banks [bank_01, bank_02]
        recipients: [bank_01/analyst]
        escrows: *banks
        approvers: regulator
        valid_for: 1d12h
        max_runs: 1e3
        parameters: {min_amount: 900}
        sql: |
          SELECT 1
        conditions:
          max_result_rows: 10_000
          pre: input.row_count >= 100
        reuse: {save: [transfers], retention: 12h}
        legal_basis:
    """)
    assert draft == ContractDraft(
        title="Accounts paid from three or more banks",
        purpose="fraud_investigation",
        case_reference="JFA-2027-0142",
        owners=("bank_01", "bank_02"),
        recipients=("bank_01/analyst",),
        escrows=("bank_01", "bank_02"),
        approvers=("regulator",),
        valid_for="1d12h",
        max_runs=1000,
        parameters={"min_amount": 900},
        sql="SELECT 1\n",
        conditions=Conditions(max_result_rows=10_000, pre=("input.row_count >= 100",)),
        reuse=ReuseDraft(save=("transfers",), retention="12h"),
    )


@pytest.mark.parametrize(
    "document",
    [
        pytest.param("\ufeff" + MINIMAL_YAML, id="byte_order_mark"),
        pytest.param(MINIMAL_YAML.replace("\n", "\r\n").encode("utf-8-sig"), id="windows_file"),
        pytest.param(json.dumps(MINIMAL, indent="\t"), id="json_with_tabs"),
        pytest.param(MINIMAL | {"owners": "bank_01"}, id="string_as_list"),
    ],
)
def test_parse_draft_accepts_equivalent_forms(document):
    assert parse_draft(document) == parse_draft(MINIMAL)


@pytest.mark.parametrize("text", ["0123", "1.10", "20270142", "2027-01-31", "no", "1e9", "12:30"])
def test_text_field_keeps_unquoted_scalar_as_written(text):
    assert parse_draft(f"{MINIMAL_YAML}case_reference: {text}").case_reference == text


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("NO", "NO"),
        ("false", False),
        ("'false'", "false"),
        ("0123", "0123"),
        ("+19075550100", "+19075550100"),
        ("12:30", "12:30"),
        ("-900", -900),
        ("1e9", 1e9),
        ("900.50", 900.5),
        ("12345678901234567.89", Decimal("12345678901234567.89")),
        ("{decimal: 900.50}", Decimal("900.50")),
        ("2027-01-31", datetime.date(2027, 1, 31)),
        ("2027-01-31 08:00:00", datetime.datetime(2027, 1, 31, 8)),
        ("2027-01-31T08:00:00-09:00", datetime.datetime(2027, 1, 31, 17, tzinfo=datetime.UTC)),
        ("[0123, 4567]", ["0123", "4567"]),
        ("[1, 2.5, null]", [1.0, 2.5, None]),
        ("~", None),
    ],
)
def test_parameter_type_follows_yaml_text(text, expected):
    value = parse_draft(f"{MINIMAL_YAML}parameters:\n  value: {text}").parameters["value"]
    assert repr(value) == repr(expected)


@pytest.mark.parametrize(
    ("value", "expected_type"),
    [
        (900, "INTEGER"),
        (2**40, "BIGINT"),
        (900.0, "DOUBLE"),
        (Decimal("900.50"), "DECIMAL(5,2)"),
        ("2027-01-31", "VARCHAR"),
        ("\U0001f3e6 '; --", "VARCHAR"),
        (True, "BOOLEAN"),
        (datetime.date(2027, 1, 31), "DATE"),
        (datetime.datetime(2027, 1, 31, 8, 0, 0, 5), "TIMESTAMP"),
        (datetime.datetime(2027, 1, 31, tzinfo=datetime.UTC), "TIMESTAMP WITH TIME ZONE"),
        ([datetime.date(2027, 1, 31), None], "DATE[]"),
        ([Decimal("0.125"), Decimal("100")], "DECIMAL(6,3)[]"),
        ([], '"NULL"[]'),
        (None, '"NULL"'),
    ],
)
@pytest.mark.parametrize("encode", [json.dumps, msgspec.json.encode])
def test_parameter_survives_json(value, expected_type, encode):
    draft = parse_draft(MINIMAL | {"parameters": {"value": value}})
    received = parse_draft(encode(draft_to_document(draft)))
    assert repr(received.parameters["value"]) == repr(value)
    assert create_parameters(received.parameters)[0].type == expected_type


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"recipent": ["bank_01"]}, "unknown field 'recipent'; did you mean 'recipients'?"),
        ({"conditions": {"min_groupsize": 3}}, "conditions: unknown field 'min_groupsize'; did"),
        ({"reuse": {"save": "a", "retension": "1h"}}, "did you mean 'retention'?"),
        ({"purpose": None}, "missing required field 'purpose'"),
        ({"purpose": "a/b"}, "purpose: invalid name 'a/b'"),
        ({"owners": []}, "owners: must not be empty"),
        ({"owners": ["bank_01", "bank_01"]}, "owners: 'bank_01' appears more than once"),
        ({"owners": "bank_01, bank_02"}, "write a list as [first, second]"),
        ({"owners": ["bank_01\n"]}, "owners: invalid name"),
        ({"owners": [["bank_01"]]}, "owners[0]: expected text, got a list"),
        ({"recipients": ["bank_01/"]}, "recipients: invalid name"),
        ({"title": "x" * 1001}, "title: 1001 characters exceed the limit of 1000"),
        ({"valid_for": "0s"}, "valid_for: invalid duration '0s'"),
        ({"valid_for": "-1h"}, "valid_for: invalid duration '-1h'"),
        ({"valid_for": 24}, "with a unit"),
        ({"valid_for": "30d1s"}, "valid_for: expected a positive duration of at most 30 days"),
        ({"max_runs": 0}, "max_runs: expected an integer from 1 to 10,000, got 0"),
        ({"max_runs": 10_001}, "from 1 to 10,000"),
        ({"max_runs": 10**5000}, "got an integer of"),
        ({"max_runs": True}, "max_runs: expected an integer, got True"),
        ({"conditions": {"min_group_size": 0}}, "conditions.min_group_size: expected an integer"),
        ({"conditions": {"post": [" "]}}, "conditions.post[0]: must not be empty"),
        ({"sql": None}, "missing required field 'sql'"),
        ({"sql": " "}, "sql: the statement is empty"),
        ({"sql": "SELECT '\0'"}, "contains the character '\\x00'"),
        ({"sql": "\ud800"}, "contains the character '\\ud800'"),
        ({"sql": "x" * 300_000}, "size limit of 256 KB"),
        ({"inputs": {"rows": "SELECT 1"}}, "only a contract with a `function`"),
        ({"function": FUNCTION, "inputs": {"sql": "SELECT 1"}}, "reserved"),
        (
            {"function": FUNCTION, "inputs": {f"rows_{i}": "SELECT 1" for i in range(32)}},
            "inputs: 33 items exceed the limit of 32",
        ),
        ({"function": "model.py:train"}, "function: a node does not read files"),
        ({"reuse": {"save": []}}, "reuse.save: must not be empty"),
        ({"reuse": {"save": "a", "retention": "31d"}}, "reuse.retention: expected a positive"),
        ({"parameters": {"_owner": 1}}, "parameters: invalid name '_owner'"),
        ({"parameters": {"a": 1, "A": 2}}, "differ only in case"),
        ({"parameters": {1: 2}}, "parameters: expected text as a key"),
        ({"parameters": {"a": float("nan")}}, "parameters.a: expected a finite number"),
        ({"parameters": {"a": 2**63}}, "outside the 64-bit integer range"),
        ({"parameters": {"a": [1, "b"]}}, "must have one type, got int and str"),
        ({"parameters": {"a": [2**60 + 1, 0.5]}}, "an integer that a float cannot represent"),
        ({"parameters": {"a": [[1]]}}, "unsupported type list"),
        ({"parameters": {"a": {"b": 1}}}, "exactly one of the keys"),
        ({"parameters": {"a": {"decimal": "1e999999999"}}}, "exceeds the limit of 38"),
        ({"parameters": {"a": {"date": "tomorrow"}}}, "invalid date 'tomorrow'"),
    ],
)
def test_parse_draft_names_invalid_field(fields, expected_message):
    with pytest.raises(InvalidContractError) as exception_info:
        parse_draft(MINIMAL | fields)
    assert expected_message in str(exception_info.value)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        pytest.param("", "expected a mapping of fields, got nothing", id="empty"),
        pytest.param("- a", "expected a mapping of fields, got a list", id="list"),
        pytest.param("owners: [a\nsql: b", "invalid YAML at line 2, column 4", id="syntax"),
        pytest.param(f"{MINIMAL_YAML}sql: x", "line 4, column 1: duplicate key", id="duplicate"),
        pytest.param('{"sql": "a", "sql": "b"}', "duplicate key 'sql'", id="json_duplicate"),
        pytest.param(f"{MINIMAL_YAML}---\n{MINIMAL_YAML}", "one YAML document", id="two"),
        pytest.param(ALIAS_EXPANSION, "counting each use of a YAML alias", id="alias_expansion"),
        pytest.param("a: [" + "1," * 100_000, "limit of 25,000 values", id="long_list"),
        pytest.param("a: &a [*a]", "undefined or recursive alias", id="recursive_alias"),
        pytest.param("[" * 200_000, "nesting limit", id="json_nesting"),
        pytest.param("a: " + "[" * 200_000, "nesting", id="yaml_nesting"),
        pytest.param("- " * 100_000, "nesting limit", id="yaml_block_nesting"),
        pytest.param("#" * 300_000, "size limit of 256 KB", id="oversized"),
        pytest.param("a: !!python/name:os.getcwd", "tags are not supported", id="tag"),
        pytest.param(MINIMAL_YAML.encode("utf-16"), "not UTF-8", id="encoding"),
        pytest.param(f"{MINIMAL_YAML}parameters: {{a: 2027-02-30}}", "invalid date", id="date"),
    ],
)
def test_parse_draft_refuses_malformed_text(text, expected_message):
    with pytest.raises(InvalidContractError) as exception_info:
        parse_draft(text)
    assert expected_message in str(exception_info.value)


def test_parse_draft_refuses_cyclic_dict():
    document = dict(MINIMAL)
    document["parameters"] = document
    with pytest.raises(InvalidContractError, match="nesting limit"):
        parse_draft(document)


def write_function_contract(directory, reference, source):
    (directory / "model.py").write_bytes(source)
    path = directory / "contract.yaml"
    path.write_text(yaml.safe_dump(MINIMAL | {"function": reference}))
    return path


def test_load_draft_embeds_function_source(tmp_path):
    path = write_function_contract(tmp_path, "model.py:train", b"def train(context):\r\n  pass\r\n")
    draft = load_draft(path)
    assert draft.function == Function("train", "def train(context):\n  pass\n")
    assert parse_draft(json.dumps(draft_to_document(draft))) == draft


@pytest.mark.parametrize(
    ("reference", "source", "expected_message"),
    [
        ("model.py:trian", b"def train(context): ...", "did you mean 'train'?"),
        ("model.py:train", b"def train(", "model.py is not valid Python"),
        ("model.py", b"", "expected <file>:<name>"),
        ("other.py:train", b"", "No such file"),
    ],
)
def test_load_draft_reports_function_error(tmp_path, reference, source, expected_message):
    with pytest.raises(InvalidContractError) as exception_info:
        load_draft(write_function_contract(tmp_path, reference, source))
    assert expected_message in str(exception_info.value)


def test_parse_conditions_applies_limits():
    assert parse_conditions("min_group_size: 5") == Conditions(min_group_size=5)
    with pytest.raises(InvalidContractError, match="max_result_rows"):
        parse_conditions({"max_result_rows": -1})


@pytest.mark.parametrize(
    ("text", "expected_seconds", "expected_words"),
    [
        ("250ms", 0.25, "0.25 seconds"),
        ("90s", 90, "1 minute 30 seconds"),
        ("1.5h", 5400, "1 hour 30 minutes"),
        ("1d 12h", 129_600, "1 day 12 hours"),
        ("2w", 1_209_600, "14 days"),
    ],
)
def test_parse_and_format_duration(text, expected_seconds, expected_words):
    assert parse_duration(text) == expected_seconds
    assert format_duration(expected_seconds) == expected_words
