"""Inputs that release 0.4.0's manual admits. See journal/limits/conflicting-promises.md."""

import pyarrow
import pytest

from consentry.model.errors import InvalidRequestError
from tests.integration.analyses.test_known_issues import create_contract, shows_bug


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=3, nodes_per_bank=1)


def test_group_size_admits_an_enum_only_after_the_grouping(alliance):
    def submit_query(key):
        sql = f"""
            SELECT if(amount > 50, 'a', 'b')::ENUM('a', 'b'), count(*)
            FROM bank_02.transactions GROUP BY {key}
        """
        contract = create_contract(sql, ["bank_02"], conditions={"min_group_size": 2})
        return alliance.connect("bank_01").submit(contract)

    assert submit_query("amount > 50").wait(60).state == "ready"
    with pytest.raises(InvalidRequestError, match="key uses a cast to an ENUM"):
        submit_query("1")


@pytest.mark.parametrize("name", ["a_consentry", pytest.param("a__consentry", marks=shows_bug)])
def test_only_the_owner_column_is_reserved(alliance, name):
    try:
        alliance.connect("bank_02", "admin").load_table("names", pyarrow.table({name: [1]}))
    except InvalidRequestError as error:
        raise AssertionError(str(error)) from error
