"""One check per promise of docs/guarantees.md, and others for what other pages promise.

Nothing in this package imports the product.
"""

from tests.faults.checker.approval import check_approval
from tests.faults.checker.durability import check_durability
from tests.faults.checker.erasure import check_erasure
from tests.faults.checker.operations import check_operations
from tests.faults.checker.permits import check_permits
from tests.faults.checker.results import check_results
from tests.faults.checker.retention import check_retention
from tests.faults.checker.revocation import check_revocation
from tests.faults.checker.schedules import check_schedules
from tests.faults.checker.terms import check_terms

CHECKS = {
    "P1": check_approval,
    "P2": check_revocation,
    "P3": check_durability,
    "P4": check_results,
    "P5": check_permits,
    "terms": check_terms,
    "schedules": check_schedules,
    "retention": check_retention,
    "erasure": check_erasure,
    "operations": check_operations,
}


def check_promises(history):
    return {promise: check(history) for promise, check in CHECKS.items()}
