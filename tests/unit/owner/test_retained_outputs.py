"""An output's identity covers all that determines its rows, and nothing else."""

import pytest
from msgspec.structs import replace

from consentry.ir.plan import Column, Parameter
from consentry.ir.scans import KeyMatch, Limit, Output, ScanExpression, ScanSpec, Term
from consentry.owner.retained_outputs import compute_scan_identity
from consentry.protocol.retaining import list_covering_terms
from consentry.wire.retention import RetentionTerm
from consentry.workers.interface import BucketHash, Scan

AMOUNT, SCORE = Column("amount", "DECIMAL(15,2)"), Column("score", "INTEGER")
FILTER = ScanExpression("score > $low", "BOOLEAN", ("score",), ("low",))
SPEC = ScanSpec("payments", (Output(AMOUNT),), ("amount",), (Term(FILTER, "score > $low"),))
LOW, SHIFT = Parameter("Low", "INTEGER", "5"), Parameter("shift", "INTEGER", "1")
HASH = BucketHash("hash(amount + $shift)", 10, "1", frozenset({"shift"}))
SCAN = Scan(SPEC, (LOW, SHIFT), (AMOUNT, SCORE), (), HASH)
TERM = RetentionTerm("term", "payments", ("amount",), ("bank_03",), 60.0, 0, 0)
CHANGES = {
    "output type": {"spec": replace(SPEC, outputs=(Output(Column("amount", "DECIMAL(18,2)")),))},
    "filter": {"spec": replace(SPEC, terms=())},
    "type of a filtered column": {"table_columns": (AMOUNT, Column("score", "DOUBLE"))},
    "filter value": {"parameters": (replace(LOW, value="6"), SHIFT)},
    "parameter type": {"parameters": (replace(LOW, type="DOUBLE"), SHIFT)},
    "hash value": {"parameters": (LOW, replace(SHIFT, value="2"))},
    "hash key": {"bucket_hash": replace(HASH, sql="hash(amount - $shift)")},
    "bucket count": {"bucket_hash": replace(HASH, bucket_count=20)},
    "hash version": {"bucket_hash": replace(HASH, engine_version="2")},
}


@pytest.mark.parametrize("change", CHANGES)
def test_identity_differs(change):
    assert compute_scan_identity(replace(SCAN, **CHANGES[change])) != compute_scan_identity(SCAN)


def test_identity_ignores_unread_parameters_and_columns():
    scan = replace(
        SCAN,
        parameters=(Parameter("other", "INTEGER", "7"), SHIFT, LOW),
        table_columns=(AMOUNT, SCORE, Column("memo", "VARCHAR")),
        requester="bank_02/analyst",
    )
    assert compute_scan_identity(scan) == compute_scan_identity(SCAN)


@pytest.mark.parametrize(
    "fields",
    [
        {"key_match": KeyMatch(FILTER, "BOOLEAN")},
        {"reduction": Limit(ScanExpression("3", "BIGINT"), ())},
        {"source_columns": ("amount", "score")},
        {"table": "accounts"},
    ],
    ids=lambda fields: next(iter(fields)),
)
def test_term_does_not_cover_scan(fields):
    assert list_covering_terms([TERM], SPEC) == [TERM]
    assert list_covering_terms([TERM], replace(SPEC, **fields)) == []
