import pytest
from msgspec.structs import replace

from consentry.contracts.description import describe_flows, summarize_contract
from consentry.contracts.drafts import validate_contract
from consentry.contracts.hashes import get_function_hash, get_template_hash
from consentry.ir.plan import Parameter
from consentry.model.errors import InvalidContractError
from consentry.wire.contract import Conditions, Function, ReuseTerms
from tests.support.policies import CREATED_AT, create_contract

FUNCTION = Function("train", "def train(context): ...")
REUSE = ReuseTerms(43_200.0, ("fraud_investigation",), ("bank_01",))
COMPUTATION = create_contract().computation


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"format_version": 0}, "unsupported contract format_version 0"),
        ({"approvers": ("bank_01", "bank_02")}, "lacks 'bank_03'"),
        ({"approvers": ("bank_02", "bank_03")}, "lacks 'bank_01'"),
        ({"owners": ()}, "owners: must not be empty"),
        ({"owners": ("bank_02", "bank_02")}, "appears more than once"),
        ({"escrows": ()}, "escrows: must not be empty"),
        ({"recipients": ()}, "recipients: must not be empty"),
        ({"requester_user": "\x1b[2J"}, "requester_user"),
        ({"max_runs": 10_001}, "max_runs"),
        ({"created_at": float("nan")}, "created_at"),
        ({"expires_at": float("nan")}, "valid_for"),
        ({"expires_at": float("inf")}, "valid_for"),
        pytest.param({"expires_at": CREATED_AT - 1}, "valid_for", id="expired_when_proposed"),
        ({"expires_at": CREATED_AT + 31 * 86400}, "at most 30 days"),
        ({"conditions": Conditions(min_group_size=-1)}, "min_group_size"),
        ({"parameters": ()}, "do not match computation.parameter_types"),
        ({"parameters": (Parameter("min_amount", "INTEGER", '"1 OR 1"'),)}, "not a value of type"),
        ({"parameters": (Parameter("min_amount", "INTEGER); --", "1"),)}, "not a value of type"),
        ({"parameters": (Parameter("min_amount", "INTEGER() --", "1"),)}, "canonical form"),
        ({"parameters": (Parameter("min_amount", "INTEGER", "1"),) * 2}, "canonical form"),
        ({"parameters": (Parameter("a", "INTEGER[]", str([1] * 30_000)),)}, "limit of 25,000"),
        ({"table_owner": "bank_09"}, "a table of 'bank_09', which is not listed"),
        ({"computation": replace(COMPUTATION, tables=COMPUTATION.tables * 2)}, "more than once"),
        ({"computation": replace(COMPUTATION, queries=(("rows", "SELECT 1"),))}, "`function`"),
        ({"computation": replace(COMPUTATION, queries=())}, "missing required field 'sql'"),
        ({"sql": "x" * 300_000}, "limit of 256 KB"),
        ({"saved_steps": ("transfers",)}, "saved_steps requires reuse terms"),
        ({"reuse": REUSE}, "reuse.save: must not be empty"),
        ({"reuse": replace(REUSE, retention_seconds=1e9), "saved_steps": ("a",)}, "retention"),
    ],
)
def test_validate_contract_names_violated_invariant(fields, expected_message):
    validate_contract(create_contract(function=FUNCTION, reuse=REUSE, saved_steps=("transfers",)))
    with pytest.raises(InvalidContractError) as exception_info:
        validate_contract(create_contract(**fields))
    assert expected_message in str(exception_info.value)


@pytest.mark.parametrize(
    ("fields", "is_same_template"),
    [
        ({"values": {"min_amount": 0.5}}, True),
        ({"owners": ("bank_02",)}, True),
        ({"sql": "SELECT 1\n"}, True),
        ({"sql": "SELECT 2"}, False),
        ({"function": FUNCTION}, False),
        ({"saved_steps": ("transfers",)}, False),
    ],
)
def test_template_hash_covers_only_the_computation(fields, is_same_template):
    hashes = {get_template_hash(create_contract()), get_template_hash(create_contract(**fields))}
    assert (len(hashes) == 1) is is_same_template


def test_function_hash_covers_name_and_source():
    functions = [FUNCTION, replace(FUNCTION, name="dump"), replace(FUNCTION, source="")]
    assert len({get_function_hash(create_contract(function=item)) for item in functions}) == 3
    assert get_function_hash(create_contract()) is None


@pytest.mark.parametrize(
    ("fragment_fields", "expected_content"),
    [
        ({}, "the columns account_id and amount of all rows"),
        ({"source_columns": ()}, "no column values, only the number of all rows"),
        (
            {"row_filter": "amount >= $Min_Amount AND memo <> '$min_amount' AND bank <> $_owner"},
            "the columns account_id and amount of the rows where "
            "amount >= 900 AND memo <> '$min_amount' AND bank <> 'bank_02'",
        ),
        (
            {"row_filter": "memo = $memo", "source_columns": ("amount",)},
            "the column amount of the rows where memo = 'x'' OR\\n$min_amount'",
        ),
        (
            {"aggregates": ("sum(amount)",), "group_by": ("account_id",)},
            "the aggregate sum(amount) for each value of account_id, over all rows",
        ),
    ],
)
def test_describe_flows_states_columns_rows_and_destination(fragment_fields, expected_content):
    values = {"min_amount": 900, "memo": "x' OR\n$min_amount"}
    flows = describe_flows(create_contract(values=values, fragment_fields=fragment_fields))
    assert [flow.owner for flow in flows] == ["bank_02", "bank_03"]
    assert flows[0].description == (
        "From its table transactions, bank_02 sends to the escrow bank_04 or bank_05 "
        f"{expected_content}."
    )


def test_summary_states_recipients_retention_and_trust():
    contract = create_contract(
        recipients=("bank_01", "bank_02/analyst"),
        reuse=REUSE,
        saved_steps=("transfers",),
        conditions=Conditions(100, 5, ("input.row_count > 9",), ("SELECT true",)),
    )
    summary = " ".join(summarize_contract(contract))
    for expected in [
        "$min_amount is 900",
        "operator is trusted",
        "rounded up to a power of two",
        "only to every analyst of bank_01 and the user bank_02/analyst",
        "all rows of the step transfers, encrypted, for 12 hours",
        "expires at 2027-01-16 08:00:00 UTC",
        "more than 100 rows",
        "smaller than 5",
        "input.row_count > 9",
        "SELECT true",
    ]:
        assert expected in summary
