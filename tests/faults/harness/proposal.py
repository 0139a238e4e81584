"""A contract that the load submits. Its terms are recorded for the checker."""

from dataclasses import dataclass

from tests.faults.checker import dataset

# Each of these purposes has a rule of the same name. Officers review all other purposes.
RULE_PURPOSES = ("fraud_0", "fraud_1", "fraud_2", "trial")
REVIEW_PURPOSE = "review"

DEFAULT_TERMS = {
    "purpose": RULE_PURPOSES[0],
    "min_amount": 0,
    "valid_seconds": 900,
    "approvers": [],  # Besides the requester and the owners
    "recipient": None,  # The bank whose analyst gets the result; by default the requester
    "max_runs": 1,
    "function": None,  # A name in `dataset.FUNCTION_SOURCE`
    "condition": None,  # A key of `dataset.CONDITIONS`
    "is_saved": False,
    "reuse_purposes": [],  # If empty, only the contract's own purpose
    "retention_seconds": 900,
    "partition_banks": [],  # The recipients of a partitioned result. The first is the requester
    "attached_key": None,  # Of the analysis that the template `attached` reads
    "tokenize": [],
}
_VERBATIM_TERMS = ("purpose", "owners", "escrows", "approvers", "max_runs")


@dataclass
class Proposal:
    key: str
    bank: str
    terms: dict
    run: object = None  # Set once a submit has succeeded
    has_second_run: bool = False
    attachments: dict | None = None

    @property
    def approvers(self):
        return list(dict.fromkeys([self.bank, *self.terms["owners"], *self.terms["approvers"]]))

    @property
    def recipient(self):
        return self.terms["recipient"] or self.bank

    @property
    def has_external_recipient(self):
        return self.recipient not in (*self.approvers, *self.terms["escrows"])

    @property
    def reviewing_banks(self):
        rules = {bank: dataset.find_rule(self.terms, self.bank, bank) for bank in self.approvers}
        approving_rules = (*RULE_PURPOSES, dataset.FUNCTION_RULE)
        return [bank for bank, rule in rules.items() if rule not in approving_rules]

    def create_contract(self):
        terms, template = self.terms, dataset.TEMPLATES[self.terms["template"]]
        contract = {
            "title": self.key,
            "parameters": {"min_amount": terms["min_amount"]},
            "sql": template.sql.format(step=terms["step"]),
            "valid_for": f"{terms['valid_seconds']}s",
            **{name: terms[name] for name in _VERBATIM_TERMS},
        }
        if terms["recipient"]:
            contract["recipients"] = [f"{terms['recipient']}/analyst"]
        if banks := terms["partition_banks"]:
            contract["sql"] = dataset.format_partitioned_query(contract["sql"], banks)
            contract |= {"recipients": banks, "deliver": {"partition_by": "payee"}}
        if terms["attached_key"]:
            del contract["approvers"]  # The gateway must add those of the attached run.
        if terms["is_saved"]:
            contract["reuse"] = {
                "save": [terms["step"]],
                "retention": f"{terms['retention_seconds']}s",
            }
            if terms["reuse_purposes"]:
                contract["reuse"]["purposes"] = terms["reuse_purposes"]
        if template.shared_join_keys:
            contract["share_join_keys"] = list(template.shared_join_keys)
        if terms["tokenize"]:
            contract["tokenize"] = terms["tokenize"]
        if terms["function"]:
            contract["function"] = {"name": terms["function"], "source": dataset.FUNCTION_SOURCE}
        if terms["condition"]:
            contract["conditions"] = dataset.CONDITIONS[terms["condition"]]
        return contract
