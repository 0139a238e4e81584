"""No child exceeds its parent, and only `allow_standing` approves one."""

import random
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from consentry.contracts.drafts import parse_draft, validate_contract
from consentry.contracts.hashes import get_template_hash
from consentry.contracts.parameters import create_parameters
from consentry.contracts.standing import count_default_runs, create_child, create_terms
from consentry.model.errors import InvalidContractError
from consentry.policy.children import verify_child
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract
from consentry.policy.loosening import list_loosenings
from consentry.wire.contract import Conditions, Schedule, StandingTerms
from consentry.wire.parameter_limits import ParameterLimits
from tests.support.policies import CREATED_AT, create_contract

PARENT_ID, DAY_SECONDS = "a" * 64, 86400
START = datetime.fromtimestamp(CREATED_AT, UTC).replace(tzinfo=None)  # A whole hour
HOUR = timedelta(hours=1)
LIMITS = {"amount": ParameterLimits(min=900, max=2000), "country": ParameterLimits(values=["SE"])}
VALUES = {"amount": 1000, "country": "SE", "fixed": 7}
PARENT = create_contract(
    values=VALUES | {"window_start": START - HOUR, "window_end": START + HOUR},
    standing=StandingTerms(Schedule(3600, 7200, None), LIMITS),
    expires_at=CREATED_AT + 90 * DAY_SECONDS,
    max_runs=5000,
    conditions=Conditions(max_result_rows=10),
)
# Each has its allowed values first.
CANDIDATES = {
    "amount": ([900, 1000, 1999.5, 2000], [899, 2001, -1, None, "950", True, [950, 1], START]),
    "country": (["SE"], ["se", "", "NO", 1, None, ["SE", "NO"]]),
    "fixed": ([7], [8, 7.0, "7", None]),
}
OTHER_TERMS = {
    "purpose": "marketing",
    "owners": ("bank_02",),
    "approvers": ("bank_01",),
    "recipients": ("bank_09",),
    "escrows": ("bank_09",),
    "conditions": Conditions(),
    "max_runs": 2,
    "expires_at": PARENT.expires_at + 1,
    "max_staleness_seconds": 60.0,
    "hold_nonces": {"bank_02": "later"},
    "standing": StandingTerms(PARENT.schedule, {}),
    "flows": create_contract(uses={"amount": ("output",)}).flows,
    "computation": create_contract(sql="SELECT 2").computation,
    "parent": None,
}


def draw_child(generator):
    """Return a child, and whether it is within its parent."""
    is_scheduled, faults = generator.random() < 0.5, []

    def draw_value(allowed, refused):
        faults.append(generator.random() < 0.12)
        return generator.choice(refused if faults[-1] else allowed)

    values = {name: draw_value(*candidates) for name, candidates in CANDIDATES.items()}
    hours = [generator.randrange(1, 90 * 24), 1, 90 * 24 - 1, *([] if is_scheduled else [0])]
    end = START + HOUR * draw_value(hours, [-1, 1.5, 1 + 1e-7, 90 * 24, *[0] * is_scheduled])
    values |= {"window_start": end - HOUR * draw_value([2], [1, 3, -2]), "window_end": end}
    values |= draw_value([{}], [{"extra": 1}, {"window_end": end.replace(tzinfo=UTC)}])
    created_at = CREATED_AT + generator.randrange(89 * DAY_SECONDS)
    arguments = create_parameters(values), created_at, "nonce"
    child = create_child(PARENT_ID, PARENT, *arguments, is_scheduled=is_scheduled)
    changes = draw_value([{}], [{name: value} for name, value in OTHER_TERMS.items()])
    return replace(child, **changes), not any(faults)


def test_child_is_accepted_exactly_if_it_is_within_its_parent():
    generator, accepted_count = random.Random(1), 0
    validate_contract(PARENT)
    for _ in range(3000):
        child, is_within = draw_child(generator)
        if not is_within:
            with pytest.raises(InvalidContractError):
                verify_child(PARENT_ID, PARENT, child)
            continue
        verify_child(PARENT_ID, PARENT, child)
        validate_contract(child)
        assert child.expires_at <= min(PARENT.expires_at, child.created_at + 30 * DAY_SECONDS)
        accepted_count += 1
        with pytest.raises(InvalidContractError, match="not a standing contract"):
            verify_child(PARENT_ID, child, child)
    assert accepted_count > 1000


@pytest.mark.parametrize("kind", ["rules", "templates"])
def test_only_an_entry_with_allow_standing_approves(kind):
    entry = {"name": "entry", "when": "contract.schedule_every_seconds == 3600"}
    entry |= {"action": "approve"} if kind == "rules" else {"hash": get_template_hash(PARENT)}
    strict, loose = (
        parse_policy({"trusted_escrows": ["*"], kind: [entry | {"allow_standing": flag}]})
        for flag in (False, True)
    )
    assert evaluate_contract(PARENT, "bank_02", strict).action == "review"
    assert evaluate_contract(PARENT, "bank_02", loose).action == "approve"
    assert list_loosenings(strict, loose)
    assert not list_loosenings(loose, strict)


def test_higher_quota_is_a_loosening():
    low, high = (parse_policy({"quotas": [{"max_stored_bytes": s}]}) for s in ("1GB", "1GiB"))
    assert list_loosenings(low, high) == ["max_stored_bytes of requester * rises"]
    assert list_loosenings(low, parse_policy({}))
    assert not list_loosenings(high, low)


def parse_terms(**fields):
    return parse_draft({"purpose": "p", "owners": ["bank_01"], "sql": "SELECT 1", **fields})


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"valid_for": "31d"}, "only a contract with a schedule"),
        ({"max_runs": 10_001}, "max_runs"),
        ({"schedule": {"every": "1h"}, "valid_for": "367d"}, "valid_for"),
        ({"schedule": {"every": "1h"}, "max_runs": 1_000_001}, "max_runs"),
        ({"schedule": {"every": "500ms"}}, "at least 1s"),
        ({"schedule": {"every": "1h", "start": "soon"}}, "schedule.start"),
        ({"schedule": {"every": "1h"}, "parameters": {"Window_End": 1}}, "the schedule binds"),
        ({"run_parameters": {"a": {"min": 1}}}, "needs a default"),
        ({"run_parameters": {"a": {"min": 1}}, "parameters": {"a": 0}}, "outside its limits"),
    ],
)
def test_invalid_terms_are_refused(fields, expected_text):
    with pytest.raises(InvalidContractError, match=expected_text):
        parse_terms(**fields)


@pytest.mark.parametrize(
    ("fields", "expected_count"),
    [
        ({"schedule": {"every": "1h"}}, 365 * 24),
        ({"schedule": {"every": "1s"}}, 1_000_000),
        ({"schedule": {"every": "1d"}, "run_parameters": {"a": {}}}, 10_365),
    ],
)
def test_default_of_max_runs(fields, expected_count):
    terms, now = create_terms(parse_terms(parameters={"a": 1}, **fields)), CREATED_AT + 0.5
    assert count_default_runs(terms, now, now + 365 * DAY_SECONDS) == expected_count
