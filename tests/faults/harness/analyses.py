"""Draws the contracts of the load."""

from tests.faults.checker.dataset import CONDITIONS
from tests.faults.harness.proposal import REVIEW_PURPOSE, RULE_PURPOSES

SHORT_VALIDITY_SECONDS = 4

_TEMPLATE_WEIGHTS = {
    "totals": 20,
    "medians": 25,
    "rows": 15,
    "join": 15,
    "join_counts": 25,
    "archive": 6,
    "wires_inner": 3,
    "wires_outer": 4,
    "wires_by_key": 7,
    "wires_step": 6,
    "wires_step_counts": 8,
    "local_join": 8,
    "trace": 5,
}
_FUNCTION_WEIGHTS = {None: 91, "add_nonce": 8, "read_outside": 1}
_CONDITION_WEIGHTS = {None: 88, **dict.fromkeys(CONDITIONS, 1), "true_conditions": 8}
_SHARED_JOIN_TEMPLATES = ("join", "join_counts", "wires_step", "wires_step_counts")
_SHARED_JOIN_PURPOSES = RULE_PURPOSES[:2]


def draw_proposal(generator, users):
    template = draw_weighted(generator, _TEMPLATE_WEIGHTS)
    draw_terms = _draw_shared_join if template in _SHARED_JOIN_TEMPLATES else _draw_any_parties
    return users.create_proposal(
        template=template,
        min_amount=generator.choice([0, 250, 500]),
        function=draw_weighted(generator, _FUNCTION_WEIGHTS),
        condition=draw_weighted(generator, _CONDITION_WEIGHTS),
        is_saved=template in ("join", "wires_step"),
        max_runs=generator.randint(1, 2),
        **draw_terms(generator, users.banks),
    )


def _draw_any_parties(generator, banks):
    owners = generator.sample(banks, generator.randint(2, min(len(banks) - 2, 5)))
    others = [bank for bank in banks if bank not in owners]
    return {
        "bank": generator.choice(banks),
        "owners": owners,
        "escrows": generator.sample(banks if generator.random() < 0.25 else others, 2),
        "recipient": generator.choice(banks) if generator.random() < 0.2 else None,
        "approvers": generator.sample(others, generator.random() < 0.1),
        "purpose": generator.choice([*RULE_PURPOSES, *RULE_PURPOSES[:-1], REVIEW_PURPOSE]),
        "valid_seconds": draw_weighted(generator, {900: 95, SHORT_VALIDITY_SECONDS: 5}),
    }


def _draw_shared_join(generator, banks):
    """Few variants, so that later contracts find saved joins, under the same or other terms."""
    first = generator.randrange(2)
    owners = banks[first : first + 3]
    return {
        "bank": owners[generator.random() < 0.1],
        "owners": owners,
        "escrows": banks[-2:][::-1],
        "recipient": owners[generator.random() < 0.5] if generator.random() < 0.1 else None,
        "approvers": banks[-1:] if generator.random() < 0.1 else [],
        "purpose": generator.choice(_SHARED_JOIN_PURPOSES),
        "reuse_purposes": generator.choice([[], list(_SHARED_JOIN_PURPOSES)]),
        "retention_seconds": draw_weighted(generator, {900: 80, 2: 20}),
    }


def draw_weighted(generator, weights):
    (value,) = generator.choices(list(weights), list(weights.values()))
    return value
