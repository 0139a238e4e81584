"""Builds contracts with a fixed plan, so that these tests need no DuckDB."""

from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import (
    Column,
    ColumnUsage,
    PlanRequest,
    TableSchema,
)
from consentry.wire.contract import CONTRACT_FORMAT_VERSION, Contract
from consentry.wire.flows import Flows, FragmentFlow, JoinKeyFlow, QueryOutput

CREATED_AT = 1_800_000_000.0
DEFAULT_USES = {"account_id": ("join", "group"), "amount": ("filter", "aggregate")}


def create_contract(
    *,
    values=None,
    uses=DEFAULT_USES,
    sql="SELECT 1",
    subject=None,
    table_owner=None,
    saved_steps=(),
    fragment_fields=(),
    group_guard=None,
    **fields,
):
    """Return a valid contract over the table `transactions`. `fields` override the defaults."""
    parameters = create_parameters({"min_amount": 900} if values is None else values)
    columns = tuple(Column(name, "BIGINT") for name in uses)
    fragment = FragmentFlow(
        **{
            "name": "_fragment_0",
            "owner": table_owner,
            "table": "transactions",
            "source_columns": (*uses, subject) if subject else tuple(uses),
            **dict(fragment_fields),
        }
    )
    defaults = {
        "format_version": CONTRACT_FORMAT_VERSION,
        "title": "Large transfers",
        "purpose": "fraud_investigation",
        "requester": "bank_01",
        "requester_user": "analyst",
        "owners": ("bank_02", "bank_03"),
        "approvers": ("bank_01", "bank_02", "bank_03"),
        "recipients": ("bank_01",),
        "escrows": ("bank_04", "bank_05"),
        "computation": PlanRequest(
            queries=(("sql", sql),),
            tables=(TableSchema(table_owner, "transactions", columns, subject),),
            parameter_types=tuple((item.name, item.type) for item in parameters),
            saved_steps=saved_steps,
            group_guard=group_guard,
        ),
        "parameters": parameters,
        "flows": Flows(
            fragments=(fragment,),
            queries=(QueryOutput("sql", (Column("total", "BIGINT"),)),),
            column_usage=tuple(
                ColumnUsage(table_owner, "transactions", name, column_uses)
                for name, column_uses in uses.items()
            ),
        ),
        "max_runs": 1,
        "created_at": CREATED_AT,
        "expires_at": CREATED_AT + 86400,
        "nonce": "0" * 32,
    }
    return Contract(**defaults | fields)


def create_key_flow_contract(**fields):
    """Return a contract that sends the account ids of bank_02 to bank_03."""
    contract = create_contract(
        uses={"account_id": ("join", "output")}, table_owner="bank_02", **fields
    )
    (source,) = contract.flows.fragments
    target = replace(source, name="_fragment_1", owner="bank_03")
    flow = JoinKeyFlow(source.name, Column("account_id", "BIGINT"), target.name, "account_id")
    return replace(
        contract,
        computation=replace(contract.computation, shared_join_keys=("transactions.account_id",)),
        flows=replace(contract.flows, fragments=(source, target), key_flows=(flow,)),
    )


FULL_POLICY = f"""
trusted_escrows: [bank_04, bank_05]
host_for: ["*"]
required_officers: 2
tables:
  Transactions:
    columns: {{account_id: [join, group], customer_name: [], "*": [output]}}
    min_group_size: 5
    subject: Customer_ID
rules:
  - name: fraud
    when: contract.purpose == "fraud_investigation" && contract.parameters.min_amount > 5
    action: approve
    conditions: {{pre: input.row_count > 9, post: SELECT count(*) < 9 FROM result}}
templates:
  - name: mules
    hash: {"0" * 64}
    parameters:
      min_amount: {{min: 900, max: 1e6}}
      since: {{min: 2027-01-01}}
      countries: {{values: [NO, SE], max_items: 2}}
"""
