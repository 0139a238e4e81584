"""Mutated documents either raise the parser's own error or survive every later stage."""

import datetime
import json
import os
import random
from contextlib import contextmanager
from decimal import Decimal

import msgspec
import pytest

from consentry.contracts.description import summarize_contract
from consentry.contracts.drafts import draft_to_document, parse_draft, validate_contract
from consentry.model.encoding import decode, encode
from consentry.model.errors import InvalidContractError, InvalidPolicyError
from consentry.policy.document import Policy, parse_policy
from consentry.policy.evaluation import evaluate_contract
from tests.support.policies import FULL_POLICY, create_contract

CASE_COUNT = int(os.environ.get("CONSENTRY_FUZZ_CASES", "3000"))
FULL_CONTRACT = """
title: Large transfers
purpose: fraud_investigation
owners: &banks [bank_01, bank_02]
escrows: *banks
valid_for: 24h
max_runs: 3
parameters: {a: 900, b: [1.5, 2], c: 2027-01-31, d: {decimal: "9.50"}, e: 2027-01-31T08:00:00Z}
sql: |
  SELECT 1
function: {name: train, source: "def train(context): ..."}
inputs: {rows: SELECT 2}
conditions: {max_result_rows: 10, pre: ["input.row_count >= 100"]}
reuse: {save: [transfers], retention: 12h}
"""
TOKENS = [*"[]{}:,-#&*!|>'\"%@?~_.\\\n\t\0 09e\u00e9\u0663\ufeff\u2028\ud800", "9" * 70, "e999"]
VALUES = [
    *(None, True, 0, -1, 2**63, 10**5000, 0.5, 1e308, float("inf"), float("nan"), b"a", {1}),
    *("", " ", "*", "null", "\0", "\u0130", "9" * 5000, "2027-02-30", "0001-01-01T00:00:00+09:00"),
    *([], [None], [[]], [1, Decimal("0.5"), 1e300], {}, {1: 2}, {"decimal": "sNaN"}),
    *(Decimal("0E+99"), Decimal("-0"), Decimal("sNaN"), {"date": 10**5000}, {"": {"": ""}}),
    datetime.datetime.min.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=9))),
    datetime.date.max,
]


def mutate_text(text, generator):
    for _ in range(generator.randint(1, 3)):
        start = generator.randrange(len(text))
        end = start + generator.choice([0, 0, 1, 5])
        text = text[:start] + generator.choice([*TOKENS, text[start : end + 20]]) + text[end:]
    return text


def mutate_value(value, generator):
    if not isinstance(value, dict | list) or not value or generator.random() < 0.1:
        return generator.choice(VALUES)
    copy = value.copy()
    key = generator.choice(list(value) if isinstance(value, dict) else range(len(value)))
    copy[key] = mutate_value(value[key], generator)
    return copy


@contextmanager
def add_seed_to_errors(seed):
    try:
        yield
    except Exception as error:
        error.add_note(f"seed={seed}")
        raise


def check_draft(draft):
    assert parse_draft(json.dumps(draft_to_document(draft))) == draft
    contract = create_contract(values=draft.parameters, title=draft.title)
    validate_contract(decode(encode(contract), type(contract)))
    assert summarize_contract(contract)


def check_policy(policy):
    assert decode(encode(policy), Policy) == policy
    assert parse_policy(json.dumps(msgspec.to_builtins(policy))) == policy
    assert evaluate_contract(create_contract(subject="customer_id"), "bank_02", policy).message


@pytest.mark.parametrize(
    ("text", "parse", "check_result", "error_type"),
    [
        pytest.param(FULL_CONTRACT, parse_draft, check_draft, InvalidContractError, id="contract"),
        pytest.param(FULL_POLICY, parse_policy, check_policy, InvalidPolicyError, id="policy"),
    ],
)
@pytest.mark.parametrize("mutate", [mutate_text, mutate_value])
def test_parser_handles_mutated_document(text, parse, check_result, error_type, mutate):
    original = (
        text if mutate is mutate_text else msgspec.json.decode(msgspec.json.encode(parse(text)))
    )
    check_result(parse(original))
    messages = []
    for seed in range(CASE_COUNT):
        with add_seed_to_errors(seed):
            try:
                result = parse(mutate(original, random.Random(seed)))
            except error_type as error:
                messages.append(str(error).encode())
            else:
                check_result(result)
    assert CASE_COUNT / 10 < len(messages) < CASE_COUNT
    assert max(map(len, messages)) < 1000
