"""Inputs that release 0.4.0's manual admits. See journal/limits/conflicting-promises.md."""

import pyarrow
import pytest

from consentry.model.errors import InvalidRequestError
from tests.integration.analyses.test_known_issues import create_contract, shows_bug


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=3, nodes_per_bank=1)


@pytest.mark.parametrize("type_name", ["VARCHAR", pytest.param("ENUM('a', 'b')", marks=shows_bug)])
def test_type_of_a_key_keeps_the_group_size(alliance, type_name):
    sql = f"""
        SELECT if(hash(booked_at) % 2 = 0, 'a', 'b')::{type_name}, count(*)
        FROM bank_02.transactions GROUP BY 1
    """
    contract = create_contract(sql, ["bank_02"], conditions={"min_group_size": 2})
    assert alliance.connect("bank_01").submit(contract).wait(60).state == "ready"


@pytest.mark.parametrize("name", ["a_consentry", pytest.param("a__consentry", marks=shows_bug)])
def test_only_the_owner_column_is_reserved(alliance, name):
    try:
        alliance.connect("bank_02", "admin").load_table("names", pyarrow.table({name: [1]}))
    except InvalidRequestError as error:
        raise AssertionError(str(error)) from error
