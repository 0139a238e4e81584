"""The condition of a deletion cannot read one node's clock."""

import pytest

from consentry.ir.plan import Column
from consentry.model.errors import InvalidRequestError
from consentry.tables.mutation_tasks import check_condition


@pytest.mark.parametrize(
    "expression",
    [
        "system.now()",
        'SYSTEM.main."Now"()',
        "system.today()",
        "system.main.current_localtimestamp()",
        "booked_at + system.age(booked_at)",
        "list_transform([1], lambda item: system.now())[1]",
        "uuid_extract_timestamp(uuidv7())",
    ],
)
def test_condition_that_reads_the_system_clock_is_refused(expression):
    with pytest.raises(InvalidRequestError, match="reads one node's clock"):
        check_condition((Column("booked_at", "TIMESTAMP"),), f"booked_at < {expression}")
